package client

import (
	"context"
	"syscall"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/control/gateway"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/replication/instance"
)

// ServeNetwork is the gateway of a job that has no client, until that ends.
func ServeNetwork(ctx context.Context, c *chip.Chip, id message.JobID, g *gateway.Gateway) error {
	return serveNetwork(ctx, c, nil, netmsg.Offer{Job: uint64(id), Stays: true}, g)
}

func serveNetwork(ctx context.Context, c *chip.Chip, via *int, offer netmsg.Offer, g *gateway.Gateway) error {
	anchor := message.JobID(offer.Job).Anchor(c.Kernels())
	return g.Serve(ctx, offer, anchor, func(ctx context.Context) (*instance.Attachment, error) {
		l, err := attachTo(ctx, c, anchor, via)
		return l.Attachment, err
	})
}

// network is the gateway that a session runs for its job.
type network struct {
	stop context.CancelFunc
	over chan struct{}
	err  error
}

// startNetwork is for a job that has started.
func (s *session) startNetwork(ctx context.Context) {
	if s.start.Network == nil || s.network != nil {
		return
	}
	if s.job.Network == nil {
		s.job.Network = &gateway.Gateway{Rules: *s.start.Network}
	}
	ctx, stop := context.WithCancel(ctx)
	s.network = &network{stop: stop, over: make(chan struct{})}
	go func() {
		defer close(s.network.over)
		if err := serveNetwork(ctx, s.chip, s.job.Via, netmsg.Offer{Job: uint64(s.id)}, s.job.Network); ctx.Err() == nil {
			s.network.err = err
		}
	}()
}

// lastSending bounds the wait for the peers of a job that has timed out. A gateway gives a peer that stalls a minute.
const lastSending = time.Minute + patience

// finishNetwork waits until the last that the job sent has left, unless the user wants it over.
func (s *session) finishNetwork() {
	n := s.network
	if n == nil {
		return
	}
	var tooLate <-chan time.Time
	if s.overdue {
		tooLate = time.After(lastSending)
	}
	const cutShort = "not all that the job sent may have arrived: its last connections were reset"
	for waits := s.complete; waits; {
		select {
		case <-tooLate:
			s.note(cutShort)
			waits = false
		case <-n.over:
			waits = false
		case sig := <-s.job.Signals:
			if sig := sig.(syscall.Signal); s.asksToEnd(sig) {
				s.note(cutShort)
				s.result.Status, waits = 128+int(sig), false
			}
		}
	}
	n.stop()
	<-n.over
	if n.err != nil && s.complete {
		s.note("the job's network was lost: %v", n.err)
	}
	hints, losses := s.job.Network.Notes()
	if s.result.Status != 0 {
		s.result.Notes = append(s.result.Notes, hints...)
	} else if len(losses) > 0 {
		s.result.Status = message.Failure
	}
	s.result.Notes = append(s.result.Notes, losses...)
}
