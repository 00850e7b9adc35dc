package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"rookery/internal/codec"
	"rookery/internal/control/chip"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/instance"
)

// firstTry is how long one kernel is given to answer before another is tried.
const firstTry = 2 * time.Second

// link is an attachment that carries the values of package message.
type link struct {
	*instance.Attachment
	kernel int
}

// attachTo opens a link to one kernel: through instance via alone, if that is given.
func attachTo(ctx context.Context, c *chip.Chip, kernel int, via *int) (link, error) {
	through, how := instance.AnyInstance, ""
	if via != nil {
		through, how = *via, " through its instance"
	}
	a, err := instance.Attach(ctx, c.Instances(), kernel, through)
	if err != nil {
		return link{}, fmt.Errorf("reaching kernel %d%s: %w", kernel, how, err)
	}
	if err := c.CheckSame(); err != nil { // not before: a chip's folder describes it before any kernel answers
		a.Close()
		return link{}, err
	}
	return link{a, kernel}, nil
}

// askAny sends a request that any kernel can serve, and returns the link on which the answers come.
func askAny(ctx context.Context, c *chip.Chip, request any) (link, error) {
	if err := c.CheckUsable(); err != nil {
		return link{}, err
	}
	l, err := attach(ctx, c, nil, c.Fastest())
	if err == nil {
		l.send(ctx, request)
	}
	return l, err
}

// attach opens a link to kernel via, through that instance alone. With no via it draws one of the
// choices; and if that one is silent, any other.
func attach(ctx context.Context, c *chip.Chip, via *int, choices []int) (link, error) {
	if via != nil {
		if err := c.CheckInstances(*via); err != nil {
			return link{}, err
		}
		if c.Layout().IsKeeper(*via) {
			return link{}, fmt.Errorf("instance %d is a keeper, and has no kernel: choose one below %d", *via, c.Kernels())
		}
		return attachTo(ctx, c, *via, via)
	}
	choices = unblocked(c, choices)
	for patience := firstTry; ; patience, choices = min(2*patience, time.Minute), c.KernelIDs() {
		try, cancel := context.WithTimeout(ctx, patience)
		l, err := attachTo(try, c, choices[rand.IntN(len(choices))], nil)
		silent := errors.Is(try.Err(), context.DeadlineExceeded) && ctx.Err() == nil
		if cancel(); err == nil || !silent {
			return l, err
		}
	}
}

// send drops its error: whatever fails a send also fails the next receive.
func (l link) send(ctx context.Context, m any) { _ = l.Send(ctx, codec.Append(nil, m)) }

func (l link) receive(ctx context.Context) (any, error) {
	return node.ReadAsClient(func() ([]byte, error) { return l.Recv(ctx) })
}

// currentLink is a session's link, which is replaced when it expires. What is sent meanwhile is lost: see resume.go.
type currentLink struct{ atomic.Pointer[link] }

func (c *currentLink) send(ctx context.Context, m any) { c.Load().send(ctx, m) }
