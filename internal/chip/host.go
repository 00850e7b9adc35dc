package chip

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"

	"rookery/internal/image"
	"rookery/internal/instance"
)

// Share describes one machine's share of a chip whose description names hosts.
type Share struct {
	Options
	// Here is this machine's place among the hosts.
	Here int
	// Listener is at this host's address. Serve closes it.
	Listener net.Listener
	// Key is the chip's secret: see LoadKey.
	Key []byte
	// Say is told how things stand.
	Say func(string)
}

// Serve runs the share, with its state in a folder of this machine, until ctx is done or the chip is
// taken down. It resumes what the folder holds, or else joins the other hosts. If this process is
// killed, so are its instances.
func (s Share) Serve(ctx context.Context, state string) error {
	defer s.Listener.Close()
	c, err := s.open(state)
	if err != nil {
		return err
	}
	o := &office{process: rand.Text()}
	o.chip.Store(c)
	// The office stays open while the instances stop, so that they can still reach each other.
	open, closeOffice := context.WithCancel(context.WithoutCancel(ctx))
	defer closeOffice()
	go func() {
		if err := instance.ServeHost(open, o, s.Listener); err != nil {
			s.Say(err.Error())
		}
	}()
	if c, err = s.join(ctx, o); err != nil {
		return unlessStopped(ctx, err)
	}
	defer c.Close()
	s.watch(ctx, c)
	err = c.downHere(context.WithoutCancel(ctx))
	o.busy.Lock() // for good
	return err
}

func unlessStopped(ctx context.Context, err error) error {
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// open claims the folder, and returns the chip that it holds or that is to be made.
func (s Share) open(state string) (c *Chip, err error) {
	if c, err = Open(state); errors.Is(err, ErrNoChip) {
		c, err = plan(state, s.Options, instance.Power)
	} else if err == nil {
		err = errors.Join(c.checkBuild(), s.agreesWith(c), checkLimits(c.Description))
	}
	if err != nil {
		return nil, err
	}
	c.Here, c.Key, c.Hosts = s.Here, s.Key, s.Description.Hosts // their addresses may have changed
	if err := c.makePrivate(); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(c.path("processes"), 0o700); err != nil {
		return nil, err
	}
	if err := c.office().claim(); err != nil {
		return nil, fmt.Errorf("another `rookery host` is using %s: give each host a folder of its own (%w)", c.State, err)
	}
	return c, nil
}

func (s Share) agreesWith(c *Chip) error {
	d := s.Description
	if d.Durability == "" {
		d.Durability = c.Durability
	}
	if !d.Same(c.Description) || s.Here != c.Here {
		return fmt.Errorf("%s holds another chip, or another host's share: give the same chip file and name as before, or an empty folder", c.State)
	}
	return nil
}

// join returns the chip with its instances started.
func (s Share) join(ctx context.Context, o *office) (_ *Chip, err error) {
	c := *o.chip.Load()
	said := ""
	waiting := func(what string) {
		if what != said {
			s.Say(what)
		}
		said = what
	}
	var flags []string
	if c.Founders != nil {
		_, _, err = o.greetAll(ctx)
	} else {
		var record greeting
		record, err = o.found(ctx, waiting)
		c.Founders, c.ImageName, c.Image = record.Founders, record.ImageName, record.Image
		if slices.Contains(c.Founders, o.process) {
			flags = append(flags, firstFlag)
		}
	}
	if err != nil {
		return nil, err
	}
	if err := errors.Join(c.create(), c.liftHolds(), remove(c.path("faults.json"))); err != nil {
		return nil, err
	}
	if c.owner, err = newOwner(c.State, tiedFlag, flags...); err != nil {
		return nil, err
	}
	o.chip.Store(&c)
	err = until(ctx, func() bool {
		err := c.pullTrees(ctx, []image.Hash{c.Image}, 0)
		if err != nil {
			waiting(fmt.Sprintf("waiting for the image %q: %v", c.ImageName, err))
		}
		return err == nil
	})
	if err != nil {
		c.Close()
		return nil, err
	}
	c.owner.proceed()
	return &c, nil
}

// watch returns when ctx is done or the chip has been taken down.
func (s Share) watch(ctx context.Context, c *Chip) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		ids := c.local()
		s.Say(fmt.Sprintf("host %s runs %d of the %d instances", c.Hosts[c.Here].Name, len(ids), len(c.All())))
		err := c.Ready(ctx)
		if err == nil {
			s.Say("the chip is ready: use it with --state " + c.State)
			err = c.watch(ctx, ids, nil)
		}
		if unlessStopped(ctx, err) != nil {
			s.Say(err.Error())
		}
	}()
	_ = until(ctx, func() bool { return c.isDown() || !exists(c.path("chip.json")) }) // both ends are good ones
}
