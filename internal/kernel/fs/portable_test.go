package fs

import (
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
)

func TestTheCloseOfAMovedFileWaitsForItsHolder(t *testing.T) {
	c := newChip(t, 4, nil, nil)
	c.must(1, c.path("f").writing(0, "x"))
	ticket := c.must(1, c.path("f").opening(abi.O_WRONLY)).(caps.Ticket)
	holder := c.Nodes[1]
	table := caps.NewTable(holder)
	table.Add(ticket, 0)
	table = caps.ImportTable(c.Nodes[2], table.Export())
	c.must(2, func(task *node.Task, _ *node.Ask) (any, error) {
		err := table.CloseAll(task)
		if err == nil && len(part.Of(holder).accesses) > 0 {
			t.Error("the close has returned, and the file still has a writer where it was opened")
		}
		return nil, err
	})
}
