package chip

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// A chip that has lost kernels is given up as a whole, since the others hold pages, names and grants of theirs. The hosts that are left
// set its files aside and found a new one in the same folders, which package giveup then fills.
//
// Invariant: a host that has recorded a Succession runs no instance of the chips that it ends, ever again. It tells whoever greets it, and
// a host of such a chip greets those that it does not hear. So a disk that comes back is shut out, even if others come back with it.
//
// Invariant: one command at a time gives a chip up and fills the next. Each takes the GiveUpLock of its own folder, which stays through
// the succession, and then asks the other hosts about theirs. spec/filling is the model.

// A Succession is the end of a chip, and the plan for the next.
type Succession struct {
	// Ends has the chip's Name, after those of any that it succeeded.
	Ends []string
	Next Options
}

// Name tells the chip from any other.
func (c *Chip) Name() string {
	if len(c.Founders) > 0 {
		return c.Founders[0]
	}
	return c.Birth
}

func (s Succession) ends(founders []string) bool {
	return len(founders) > 0 && slices.Contains(s.Ends, founders[0])
}

// readSuccession returns the last that a state folder has recorded, or the zero one.
func readSuccession(state string) (s Succession, _ error) {
	text, err := os.ReadFile(filepath.Join(state, statedir.SuccessionFile))
	if err == nil {
		err = hostfile.UnmarshalSummed(text, &s)
	}
	if err != nil && !hostfile.IsGone(filepath.Join(state, statedir.SuccessionFile)) {
		return s, fmt.Errorf("reading %s in %s: %w", statedir.SuccessionFile, state, err)
	}
	return s, nil
}

func (c *Chip) isGivenUp() bool {
	s, _ := readSuccession(c.State) // the next start of the host fails for that
	return s.ends(c.Founders)
}

// BeginGivingUp keeps any other command from giving up this chip or the next, until the result is closed.
func (c *Chip) BeginGivingUp(ctx context.Context) (io.Closer, error) {
	held, err := statedir.GiveUpLock.Take(c.State)
	if errors.Is(err, statedir.ErrLocked) {
		return nil, errOtherGiveUp("in " + c.State)
	} else if err != nil {
		return nil, err
	}
	if err := cmp.Or(c.CheckSame(), c.checkOthersDoNotGiveUp(ctx)); err != nil {
		return nil, errors.Join(err, held.Close())
	}
	return held, nil
}

// CheckGivesUpAlone repeats what BeginGivingUp has checked. A host that did not answer then may do so now.
func (c *Chip) CheckGivesUpAlone(ctx context.Context) error {
	return cmp.Or(c.checkOthersDoNotGiveUp(ctx), c.CheckSame())
}

func (c *Chip) checkOthersDoNotGiveUp(ctx context.Context) error {
	if len(c.Hosts) == 0 {
		return nil
	}
	others := c.Others(c.Here)
	ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
	defer cancel()
	return parallel.Each(len(others), max(1, len(others)), func(i int) error {
		if o, _ := c.peers().askRPCServer(ctx, others[i], rpc{Verb: greet}); o.Greeting.GivesUp { // whichever chip it is in by now
			return errOtherGiveUp("on host " + c.HostName(others[i]))
		}
		return nil
	})
}

func errOtherGiveUp(where string) error {
	return fmt.Errorf("another `rookery give-up` is at work %s, or waits for its answer: let that finish, or end it", where)
}

// StopToSave is Stop for instances whose disks are to be salvaged. Other commands can start them again, so CheckStopped must follow.
func (c *Chip) StopToSave(ctx context.Context, ids []int) error {
	return c.everywhere(ctx, stopToSave, ids)
}

// CheckStopped fails if a host says that one of those may have run since, and so may have confirmed what the salvage lacks.
// One that does not answer counts as those that were lost: the next chip waits for it.
func (c *Chip) CheckStopped(ctx context.Context, ids []int) error {
	return c.byHost(ids, func(host int, ids []int) error {
		if o, _ := c.ask(ctx, host, rpc{Verb: checkStopped, IDs: ids}); len(o.Restarted) > 0 {
			return fmt.Errorf("instance %d has been started again since its disk was saved, as by `rookery up`, so nothing has been given up: run this again", o.Restarted[0])
		}
		return context.Cause(ctx)
	})
}

func (c *Chip) stopToSaveHere(ctx context.Context, ids []int) error {
	err := c.processes().Stop(ctx, ids)
	for _, id := range ids {
		err = cmp.Or(err, c.Process(id).MarkHold())
	}
	return err
}

// PlanSuccession describes a chip like this one on some of its hosts, whose jobs have greater ids than lastJob.
func (c *Chip) PlanSuccession(hosts []int, lastJob uint64) (Succession, error) {
	s, err := readSuccession(c.State)
	s.Ends = append(s.Ends, c.Name())
	s.Next = Options{Description: c.Description, Image: c.ImageName, Tree: c.Image, Store: c.Store, HostMemory: c.memoryHere(), LastJobID: lastJob}
	s.Next.Description.Hosts, s.Next.Description.WasLarge = nil, c.HasBeenLarge()
	for _, host := range hosts {
		s.Next.Description.Hosts = append(s.Next.Description.Hosts, c.AllHosts()[host])
	}
	return s, err
}

// HasBeenLarge is the WasLarge of a chip that is to take this one's place on fewer hosts.
func (c *Chip) HasBeenLarge() bool { return c.Failures == 0 && c.Layout().Promises() > 1 }

// GiveUp ends a chip on hosts, and returns the next once that is ready. Only that handle can give it work until Filled.
func (c *Chip) GiveUp(ctx context.Context, s Succession) (*Chip, error) {
	heirs := s.Next.Description.Hosts
	_ = parallel.Each(len(heirs), len(heirs), func(i int) error { // one that misses it learns of it from the others
		if host := statedir.PlaceOf(c.AllHosts(), heirs[i].Name); host != c.Here {
			_, _ = c.peers().askRPCServer(ctx, host, rpc{Verb: giveUp, Succession: &s})
		}
		return nil
	})
	if c.CheckSame() == nil {
		if _, err := c.peers().askRPCServer(ctx, c.Here, rpc{Verb: giveUp, Succession: &s}); err != nil && !c.isGivenUp() {
			return nil, err
		}
	}
	next, err := s.AwaitNext(ctx, c.State)
	if err == nil && (!next.IsUnfilled() || next.IsFilledAnywhere(ctx)) { // by a command on a host that was out of reach
		return nil, errors.New("another command has given the chip up meanwhile, and has filled the next")
	}
	return next, err
}

// AwaitNext returns the chip that the hosts found in a state folder, once that is ready.
func (s Succession) AwaitNext(ctx context.Context, state string) (next *Chip, _ error) {
	err := wait.Until(ctx, func() bool {
		next, _ = Open(state)
		return next != nil && !s.ends(next.Founders) && next.processes().Running()
	})
	if err != nil {
		return nil, fmt.Errorf("the hosts have yet to found the new chip, which needs them all: %w", err)
	}
	next.fills = true
	return next, next.Ready(ctx)
}

// recordSuccession has this host stop. Share.Serve then goes on with succeed.
func (c *Chip) recordSuccession(s Succession) error {
	text, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return c.Exclusively(func() error {
		if err := hostfile.Write(c.Path(statedir.UnfilledFile), nil); err != nil {
			return err
		}
		if err := hostfile.Write(c.Path(statedir.SuccessionFile), hostfile.WithSum(text)); err != nil {
			return err
		}
		return c.processes().MarkDown()
	})
}

// heedSuccessions greets the members that are not heard, now and then until ctx is done, in case they have given this chip up.
func (c *Chip) heedSuccessions(ctx context.Context, st *controller.Controller) {
	const greetEvery = 2 * time.Second
	for wait.Sleep(ctx, greetEvery) {
		unheard := c.Others(c.Here)
		if st != nil {
			heard := st.HeardMembers(c.Layout())
			unheard = slices.DeleteFunc(unheard, func(host int) bool { return slices.Contains(heard, host) })
		}
		asking, cancel := context.WithTimeout(ctx, greetingTimeout)
		_ = parallel.Each(len(unheard), max(1, len(unheard)), func(i int) error {
			o, _ := c.peers().askRPCServer(asking, unheard[i], rpc{Verb: greet})
			return c.heed(o.Greeting) // it is tried again
		})
		cancel()
	}
}

// heed records the Succession of a greeting, if that ends this chip.
func (c *Chip) heed(g greeting) error {
	if !g.Succession.ends(c.Founders) {
		return nil
	}
	return c.recordSuccession(g.Succession)
}

// succeed returns the share that a folder is to serve, which differs if its chip has been given up and the next is yet to be founded.
func (s Share) succeed(state string, last Succession) (Share, error) {
	name := s.Description.Hosts[s.Here].Name
	here := statedir.PlaceOf(last.Next.Description.Hosts, name)
	c, err := Open(state)
	switch {
	case err == nil && last.ends(c.Founders) && here < 0:
		return s, fmt.Errorf("the chip in %s has been given up, and its other hosts have gone on without this one: `rookery salvage` can still read it. "+
			"To join them, start with an empty folder, and run `rookery hosts add %s ADDRESS`", c.State, name)
	case err == nil && last.ends(c.Founders):
		if err := c.SetStateAside(); err != nil {
			return s, err
		}
	case !errors.Is(err, statedir.ErrNoChip) || here < 0 || !hostfile.Exists(filepath.Join(state, statedir.UnfilledFile)):
		return s, nil
	}
	s.Say("the chip has been given up, and this host helps to found the next")
	if c != nil {
		s.Store, s.HostMemory = c.Store, c.memoryHere()
	}
	last.Next.Store, last.Next.HostMemory = s.Store, s.HostMemory
	if !s.Succeeds {
		s.Succeeds, s.Filed = true, map[string]string{}
		for _, h := range s.Description.Hosts {
			s.Filed[h.Name] = h.Address
		}
	}
	s.Options, s.Here, s.Archive = last.Next, here, ""
	return s, nil
}

// SetStateAside moves a chip that has stopped into the GivenUpFolder. If it is cut short, it can be done again.
func (c *Chip) SetStateAside() error {
	aside := filepath.Join(c.State, statedir.GivenUpFolder, c.Name())
	entries, err := os.ReadDir(c.State)
	if err := errors.Join(err, os.MkdirAll(aside, 0o700), hostfile.SyncDir(filepath.Dir(aside))); err != nil {
		return err
	}
	// The disks go first, so that a chip of which anything has been moved cannot run.
	isDisks, isRest := func(name string) bool { return name == "instances" }, func(name string) bool { return !statedir.IsDescriptionName(name) }
	for _, isDue := range []func(string) bool{isDisks, isRest, statedir.IsDescriptionName} {
		for _, e := range entries {
			if name := e.Name(); IsChips(name) && isDue(name) {
				if err := os.Rename(c.Path(name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("setting the old chip aside: %w", err)
				}
			}
		}
		if err := errors.Join(hostfile.SyncDir(aside), hostfile.SyncDir(c.State)); err != nil {
			return err
		}
	}
	return nil
}

// IsGivenUp reports whether the chip is past going on: some host has recorded its end, or SetStateAside has begun.
func (c *Chip) IsGivenUp(ctx context.Context) bool {
	if moved, _ := os.ReadDir(filepath.Join(c.State, statedir.GivenUpFolder, c.Name())); len(moved) > 0 || c.isGivenUp() {
		return true
	}
	return len(c.Hosts) > 0 && slices.ContainsFunc(c.peers().greetings(ctx, c.Others(c.Here)), func(g greeting) bool { return g.Succession.ends(c.Founders) })
}

// changedIn returns the hosts to which a chip file gives other addresses than it last did. A successor is founded with those that
// the hosts have, which the file may have never had.
func (c *Chip) changedIn(file []config.Host) []config.Host {
	return slices.DeleteFunc(slices.Clone(file), func(h config.Host) bool { return h.Address == c.Filed[h.Name] })
}
