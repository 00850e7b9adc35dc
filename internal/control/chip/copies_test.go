package chip

import (
	"os"
	"path/filepath"
	"testing"

	"rookery/internal/storage/image"
)

func TestAHostMendsItsCopiesOfAJobsFiles(t *testing.T) {
	chips := rpcServers(t, 2, 2)
	c := chips[0]
	tree := noise(t, c, 2)
	check(t, c.Files().Secure(t.Context(), tree))
	files, err := c.Store.Files(tree)
	check(t, err)
	check(t, c.Spare().KeepUsed(c.Store, files))
	places := []string{string(c.Store), string(c.Spare())}
	for _, damaged := range [][]string{places[:1], places[1:], places} {
		for _, place := range damaged {
			for _, h := range files {
				path := filepath.Join(place, "objects", h.String())
				check(t, os.Chmod(path, 0o600))
				check(t, os.WriteFile(path, []byte("damage"), 0))
			}
		}
		check(t, chips[1].verifyCopies(t.Context()))
		for _, place := range places {
			for _, h := range files {
				if data, err := os.ReadFile(filepath.Join(place, "objects", h.String())); image.Sum(data) != h {
					t.Fatalf("after damage in %v, %s lacks a good copy of %v: %v", damaged, place, h, err)
				}
			}
		}
	}
}
