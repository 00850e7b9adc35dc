package chip

import (
	"fmt"
	"os"
	"testing"

	"rookery/internal/storage/image"
)

func TestOnlyJobsMakeACensusDue(t *testing.T) {
	c := rpcServers(t, 1, 0)[0]
	heavyTree := func(name string) image.Hash {
		const size = 1 << 30
		content, b := image.Sum([]byte(name)), new(image.Builder)
		path := fmt.Sprint(c.Store, "/objects/", content) // which is never read
		check(t, os.WriteFile(path, nil, 0o600))
		check(t, os.Truncate(path, size))
		check(t, b.Add(name, image.Entry{Mode: image.Regular, Content: content, Size: size}))
		tree, err := c.Store.PutTree(b)
		check(t, err)
		return tree
	}
	c.Image = heavyTree("image")
	check(t, c.BeginClaim())
	claim, err := c.StoreClaim()
	check(t, err)
	tally := c.newTally()
	for _, tree := range []image.Hash{c.Image, heavyTree("job")} {
		hold := c.Store.HoldFor(c.UsesStore())
		hold.Trees(tree)
		hold.Release()
		check(t, tally.Merge(claim))
		if due := c.isCensusDue(claim, &tally, true); due == (tree == c.Image) {
			t.Errorf("at a weight of %d, a census is due: %v", tally.Weight, due)
		}
	}
}
