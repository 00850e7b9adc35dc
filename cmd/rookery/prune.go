package main

import (
	"context"
	"strings"

	"rookery/internal/control/chip"
	"rookery/internal/storage/store"
)

// prune first has the store's running chips give up what they no longer need.
func prune(ctx context.Context) error {
	s, err := store.Default()
	if err != nil {
		return err
	}
	var byChips int64
	for _, state := range s.Users() {
		c, err := chip.Open(state)
		if err != nil || c.CheckUsable() != nil { // what it had claimed stays
			continue
		}
		freed, err := c.FreeUnneeded(ctx)
		if byChips += freed; err != nil {
			say("kept all the files of the chip in %s, which cannot tell just now which it needs: %v", state, err)
		}
	}
	freed, err := s.Prune()
	if err == nil || freed+byChips > 0 {
		say("freed %.1f MiB in %s", float64(freed+byChips)/(1<<20), s)
	}
	if err != nil {
		return err
	}
	names, err := s.Names()
	for _, name := range names {
		if strings.HasPrefix(name, store.OrphansPrefix) {
			say("kept the files of chips that may only have been moved; if those are gone for good, run `rookery image remove %s`, and prune again", name)
		}
	}
	return err
}
