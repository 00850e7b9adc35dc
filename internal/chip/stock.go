package chip

import (
	"context"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rookery/internal/image"
	"rookery/internal/parallel"
)

// A job's files go to every host that answers at the time (files.go), which may be just two. So each host notes the trees that it
// holds for the chip, and when the members change, or it starts, fetches those that only others have noted.

func (c *Chip) noteTrees(trees []image.Hash) error {
	err := os.MkdirAll(c.path("trees"), 0o700)
	for _, tree := range trees {
		err = errors.Join(err, touch(filepath.Join(c.path("trees"), hex.EncodeToString(tree[:]))))
	}
	return err
}

func (c *Chip) notedTrees() (trees []image.Hash) {
	entries, _ := os.ReadDir(c.path("trees")) // a host that has none has no such folder
	for _, e := range entries {
		if b, err := hex.DecodeString(e.Name()); err == nil && len(b) == len(image.Hash{}) {
			trees = append(trees, image.Hash(b))
		}
	}
	return trees
}

// stock fetches the trees that the other members have and this host lacks. It fails if one could not be reached.
func (c *Chip) stock(ctx context.Context) (failures error) {
	for _, host := range c.others(c.Here) {
		asking, cancel := context.WithTimeout(ctx, hostTimeout)
		o, err := c.ask(asking, host, errand{Verb: listTrees})
		cancel()
		failures = errors.Join(failures, err)
		have := c.notedTrees()
		for _, tree := range o.Trees {
			if _, found := slices.BinarySearchFunc(have, tree, func(a, b image.Hash) int { return slices.Compare(a[:], b[:]) }); found {
				continue
			}
			if err := c.pullTrees(ctx, []image.Hash{tree}, host); !errors.Is(err, errNoCopy) {
				failures = errors.Join(failures, err)
			}
		}
	}
	return failures
}

// stockAll has every other member do so, before one leaves. What is fetched in the time allowed is kept for the next try.
func (c *Chip) stockAll(ctx context.Context, leaving int) error {
	ctx, cancel := context.WithTimeout(ctx, hostTimeout)
	defer cancel()
	hosts := slices.DeleteFunc(c.Layout().Members(), func(host int) bool { return host == leaving })
	return parallel.Each(len(hosts), len(hosts), func(i int) error {
		_, err := c.ask(ctx, hosts[i], errand{Verb: stock})
		return err
	})
}

// keepStocked begins when the host has the image, and a supervisor.
func (s *steward) keepStocked(ctx context.Context) {
	const again = time.Second
	for stocked := -1; ctx.Err() == nil; sleep(ctx, again) {
		if version := s.chip.Layout().Version(); version != stocked && s.chip.stock(ctx) == nil {
			stocked = version
			s.update(func() { s.own.Stocked = true })
		}
	}
}
