package instance_test

import (
	"context"
	"os"
	"slices"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

// Checkpoints need descriptors, and so does a status.
func TestClientsCannotTakeAllDescriptors(t *testing.T) {
	const files = 100
	c := newChip(t, 1, hostnet.Crash)
	c.files = files
	c.spawn(0, true)
	first := c.attach(0, 0)
	ctx, cancel := context.WithTimeout(c.ctx, 2*time.Second)
	defer cancel()
	tried := make(chan *instance.Attachment)
	for range files {
		go func() {
			a, _ := instance.Attach(ctx, c.Chip, 0, 0) // not all get in
			tried <- a
		}()
	}
	for range files {
		if a := <-tried; a != nil {
			defer instance.Abandon(a)
		}
	}
	for range 40 {
		_, err := call(c.ctx, first, toy.Job{Cargo: make([]byte, 200<<10)})
		c.must(err)
	}
	c.awaitWhole()
}

// The inherited files stand for a keeper's sockets to the other instances of a large chip.
func TestClientsGetInThoughTheChipHasTheLowDescriptors(t *testing.T) {
	c := newChip(t, 1, hostnet.Crash)
	c.files, c.inherited = 200, slices.Repeat([]*os.File{c.log}, 130)
	c.spawn(0, true)
	ctx, cancel := context.WithTimeout(c.ctx, 30*time.Second)
	defer cancel()
	for range 100 { // one that has gone makes room for another
		a, err := instance.Attach(ctx, c.Chip, 0, 0)
		c.must(err)
		instance.Abandon(a)
	}
}
