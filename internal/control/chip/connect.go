package chip

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/release"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/members"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// A machine that is no host learns what the chip is from one host, and from then on depends on none in particular.
// Its Here is hostnet.Outside, so every RPC is another host's. Its State is only for the counters.

// Connect returns the chip that has a host at one of some addresses, which are separated by commas.
func Connect(ctx context.Context, addresses, keyFile string) (*Chip, error) {
	key, err := readKey(keyFile)
	if err != nil {
		return nil, err
	}
	c := &Chip{Dir: statedir.Dir{Here: hostnet.Outside, Key: key, Build: release.Version()}, flags: fmt.Sprintf("--connect %s --key %s", addresses, keyFile)}
	c.KeyFile = keyFile
	for address := range strings.SplitSeq(addresses, ",") {
		c.Hosts = append(c.Hosts, config.Host{Name: address, Address: address})
	}
	var g greeting
	err = c.peers().onAnyHost(func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, rpc{Verb: greet})
		if g = o.Greeting; err == nil && g.Founders == nil {
			return fmt.Errorf("the host at %s is still waiting for the chip's other hosts", c.Hosts[host].Address)
		}
		c.EntryAddress, c.entryProcess = c.Hosts[host].Address, g.Process
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("cannot connect to the chip: %w", err)
	}
	c.Description, c.Founders, c.ImageName, c.Image, c.Entry = g.Description, g.Founders, g.ImageName, g.Image, g.Here
	c.Moves, c.HostMemory, c.Booted = g.Moves, g.HostMemory, g.Booted // kernels that are replayed here need the configuration that they ran with
	c.JobBase, c.Weights, c.entryUnfilled = g.JobBase, g.Weights, g.Unfilled
	if c.Store, err = store.Default(); err != nil {
		return nil, err
	}
	_ = c.NoteKey(keyFile) // it may be a pipe, and this command hides it anyway
	c.State = filepath.Join(string(c.Store), "connected", image.Sum([]byte(c.Founders[0])).String())
	if g.Here < len(c.Hosts) {
		c.Hosts[g.Here].Address = c.EntryAddress
	}
	c.Instances().Knowing(g.Decrees)
	return c, hostfile.MakePrivate(c.State)
}

// Flags are those by which another command finds the chip.
func (c *Chip) Flags() string {
	if c.IsOutside() {
		return c.flags
	}
	return "--state " + c.State
}

// awaitPutBack follows the hosts from outside. It fails once the chip has gone on in another history that matters, and returns nil when ctx is done.
func (c *Chip) awaitPutBack(ctx context.Context, matters func(theirs *members.Membership) bool) error {
	const askEvery = 3 * time.Second
	for wait.Sleep(ctx, askEvery) {
		if theirs := c.peers().otherHistory(ctx); theirs != nil && matters(theirs) {
			return fmt.Errorf("the chip that this command knew has been put back to a backup, so %w: see `rookery jobs %s`", statedir.ErrAnotherChip, c.Flags())
		}
	}
	return nil
}

// hasOtherHosts reports whether a membership of another history differs in more than its marks. Until it does, a client finds its way.
func (c *Chip) hasOtherHosts(theirs *members.Membership) bool {
	own := c.Membership()
	return !own.IsCoveredBy(theirs.Decrees()) || !theirs.IsCoveredBy(own.Decrees())
}

// FollowHosts is for a command that may ask nothing for long. All the hosts that it knew could leave meanwhile.
// It fails if they cannot be followed any more, or are those of a chip that has been replaced.
func (c *Chip) FollowHosts(ctx context.Context) error {
	if c.IsOutside() {
		return c.awaitPutBack(ctx, func(*members.Membership) bool { return true })
	}
	for wait.Sleep(ctx, time.Second) {
		// A new chip in the folder is shown rightly if it too is on this machine alone, and has the same cores.
		if now, err := Open(c.State); err == nil && (len(c.Hosts)+len(now.Hosts) > 0 || !now.SameCores(c.Description)) {
			if err := c.CheckSame(); err != nil {
				return err
			}
		}
	}
	return nil
}

// faults returns those in force. Every host has them all.
func (c *Chip) faults(ctx context.Context) (f hostnet.Faults, err error) {
	if !c.IsOutside() {
		return hostnet.CurrentFaults(c.Instances())
	}
	err = c.peers().onAnyHost(func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, rpc{Verb: look})
		f = o.Faults
		return err
	})
	return f, err
}
