package fs

import (
	"runtime"
	"slices"
	"strings"
	"testing"

	"rookery/internal/kernel/node"
)

// surveyed returns what a survey finds, and how many bytes it has allocated on the way.
func (c *chip) surveyed() (Findings, uint64) {
	var before, after runtime.MemStats
	survey := new(Survey)
	runtime.ReadMemStats(&before)
	found := c.must(0, func(t *node.Task, _ *node.Ask) (any, error) { return survey.Step(t, c.job.Top()) }).(Findings)
	runtime.ReadMemStats(&after)
	return found, after.TotalAlloc - before.TotalAlloc
}

func TestARemovedTreeIsOneChange(t *testing.T) {
	c := newChip(t, 3, nil, []string{strings.Repeat("d/", 300) + "f"})
	c.must(0, c.path("/job/d").renaming(c.path("/job/e"), 0))
	found, _ := c.surveyed()
	var removed []string
	for change := found.Take(c.Nodes[0]); change != nil; change = found.Take(c.Nodes[0]) {
		if change.Removed {
			removed = append(removed, change.Path)
		}
	}
	if !slices.Equal(removed, []string{"d"}) {
		t.Errorf("%d paths are listed as removed", len(removed))
	}
}

func TestASurveyTakesNoMemoryForDepth(t *testing.T) {
	const files = 2000
	cost := func(depth int) uint64 {
		c := newChip(t, 3, nil, numbered(strings.Repeat(strings.Repeat("d", 200)+"/", depth)+"%d", files))
		c.must(0, c.path("/job/"+strings.Repeat("d", 200)).renaming(c.path("/job/e"), 0))
		_, allocated := c.surveyed()
		return allocated / files
	}
	if shallow, deep := cost(1), cost(100); deep > 2*shallow {
		t.Errorf("a file takes %d bytes at the top, and %d far down", shallow, deep)
	}
}
