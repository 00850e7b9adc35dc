package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"rookery/internal/chip"
	"rookery/internal/codec"
	"rookery/internal/instance"
)

// firstTry is how long one kernel is given to answer before another is tried.
const firstTry = 2 * time.Second

// link is an attachment that carries the values of package message.
type link struct{ *instance.Attachment }

// attach opens a link to kernel via, through that instance alone. With no via it draws one of the
// fastest cores, so that no kernel anchors every job; and if that one is silent, any other.
func attach(ctx context.Context, c *chip.Chip, via *int, fresh bool) (link, error) {
	if via != nil {
		if err := c.CheckInstances(*via); err != nil {
			return link{}, err
		}
		a, err := instance.Attach(ctx, c.Instances(), *via, *via)
		if err != nil {
			return link{}, fmt.Errorf("reaching kernel %d through its instance: %w", *via, err)
		}
		return link{a}, nil
	}
	choices := c.Fastest()
	if fresh {
		choices = choices[:1] // the first to start
	}
	for patience := firstTry; ; patience, choices = min(2*patience, time.Minute), c.All() {
		kernel := choices[rand.IntN(len(choices))]
		try, cancel := context.WithTimeout(ctx, patience)
		a, err := instance.Attach(try, c.Instances(), kernel, instance.AnyInstance)
		silent := errors.Is(try.Err(), context.DeadlineExceeded) && ctx.Err() == nil
		cancel()
		if err == nil {
			return link{a}, nil
		}
		if !silent {
			return link{}, fmt.Errorf("reaching kernel %d: %w", kernel, err)
		}
	}
}

// send drops its error: whatever fails a send also fails the next receive.
func (l link) send(ctx context.Context, m any) { _ = l.Send(ctx, codec.Append(nil, m)) }

func (l link) receive(ctx context.Context) (any, error) {
	b, err := l.Recv(ctx)
	if err != nil {
		return nil, err
	}
	return codec.Decode(b)
}
