package folder

import (
	"context"
	"sync/atomic"
	"testing"

	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// countingContents always holds something.
type countingContents struct {
	Contents
	secures, cuts *atomic.Int32
}

func (c countingContents) ForServer() Contents { return c }
func (countingContents) IsHolding() bool       { return true }

func (c countingContents) CutHold() func() {
	c.cuts.Add(1)
	return func() {}
}

func (c countingContents) Secure(context.Context, []image.Entry) error {
	c.secures.Add(1)
	return nil
}

func TestAFileIsSecuredOnceUnderEachHold(t *testing.T) {
	g, c := newGateway(t, "printf text >file"), countingContents{secures: new(atomic.Int32), cuts: new(atomic.Int32)}
	g.wrap = func(inner Contents) Contents {
		c.Contents = inner
		return c
	}
	// The host's clock must pass the file's before its copy is trusted, and a hold lasts a second.
	awaitCut := func() {
		ctx, cancel := context.WithTimeout(g.Context(), patience)
		defer cancel()
		cuts := c.cuts.Load()
		g.check(wait.Until(ctx, func() bool { return c.cuts.Load() > cuts }))
	}
	g.serve().fetch("file")
	for range 2 {
		awaitCut()
		cuts, secures := c.cuts.Load(), c.secures.Load()
		for range 20 {
			expect(g, "the content", g.fetch("file").Stat.Content, image.Sum([]byte("text")))
		}
		if secures, holds := c.secures.Load()-secures, c.cuts.Load()-cuts+1; secures < 1 || secures > holds {
			t.Errorf("it was secured %d times under %d holds", secures, holds)
		}
	}
}
