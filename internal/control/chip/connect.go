package chip

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rookery/internal/release"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A machine that is no host learns what the chip is from one host, and from then on depends on none in particular.
// Its Here is instance.Outside, so every RPC is another host's. Its State is only for the counters.

// Connect returns the chip that has a host at one of some addresses, which are separated by commas.
func Connect(ctx context.Context, addresses, keyFile string) (*Chip, error) {
	key, err := readKey(keyFile)
	if err != nil {
		return nil, err
	}
	c := &Chip{Here: instance.Outside, Key: key, Build: release.Version(), flags: fmt.Sprintf("--connect %s --key %s", addresses, keyFile)}
	c.KeyFile = keyFile
	for address := range strings.SplitSeq(addresses, ",") {
		c.Hosts = append(c.Hosts, Host{Name: address, Address: address})
	}
	var g greeting
	err = c.onAnyHost(func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, rpc{Verb: greet})
		if g = o.Greeting; err == nil && g.Founders == nil {
			return fmt.Errorf("the host at %s is still waiting for the chip's other hosts", c.Hosts[host].Address)
		}
		c.entryAddress, c.entryProcess = c.Hosts[host].Address, g.Process
		return err
	})
	if err != nil {
		return nil, fmt.Errorf("cannot connect to the chip: %w", err)
	}
	c.Description, c.Founders, c.ImageName, c.Image, c.entry = g.Description, g.Founders, g.ImageName, g.Image, g.Here
	c.Moves, c.HostMemory, c.Booted = g.Moves, g.HostMemory, g.Booted // kernels that are replayed here need the configuration that they ran with
	c.JobBase, c.Weights, c.entryUnfilled = g.JobBase, g.Weights, g.Unfilled
	if c.Store, err = store.Default(); err != nil {
		return nil, err
	}
	c.State = filepath.Join(string(c.Store), "connected", image.Sum([]byte(c.Founders[0])).String())
	if g.Here < len(c.Hosts) {
		c.Hosts[g.Here].Address = c.entryAddress
	}
	c.Instances().Knowing(g.Decrees)
	return c, hostfile.MakePrivate(c.State)
}

// IsOutside reports whether this machine is none of the chip's hosts.
func (c *Chip) IsOutside() bool { return c.Here == instance.Outside }

// Flags are those by which another command finds the chip.
func (c *Chip) Flags() string {
	if c.IsOutside() {
		return c.flags
	}
	return "--state " + c.State
}

// onAnyHost tries one other host after another, until one has done something.
func (c *Chip) onAnyHost(do func(host int) error) (failures error) {
	for _, host := range answeringFirst(c.others(c.entry)) {
		err := do(host)
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}

// catchUp learns of new decrees, from the first host that answers. A host needs none of that, since it has its controller.
// It reports whether one has answered whose decrees agree with those that are known here.
func (c *Chip) catchUp(ctx context.Context) (agreed bool) {
	if !c.IsOutside() {
		return false
	}
	_ = c.onAnyHost(func(host int) error { // the caller asks again
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, rpc{Verb: greet})
		if err == nil && !slices.Equal(o.Greeting.Founders, c.Founders) { // any RPC server greets
			return errors.New("it belongs to another chip")
		}
		known := c.Instances().Knowing(o.Greeting.Decrees).Membership()
		agreed = err == nil && members.Agree(known.Decrees(), o.Greeting.Decrees)
		return err
	})
	return agreed
}

// otherHistory is catchUp, and returns the membership with which the chip has gone on from a backup, if that has parted ways with the one
// that is known here. No later decree can be learnt then. It takes the word of most of that membership's members: one host may be of the history that was given up.
func (c *Chip) otherHistory(ctx context.Context) *members.Membership {
	if c.catchUp(ctx) {
		return nil
	}
	hosts := make([]int, c.membership().Hosts()) // the backup's members may have been removed since it was made
	for host := range hosts {
		hosts[host] = host
	}
	heard := c.greetings(ctx, hosts)
	known := c.membership().Decrees()
	best, backers := mostAgreed(slices.DeleteFunc(heard, func(g greeting) bool { return members.Agree(g.Decrees, known) }))
	if theirs := members.Found(c.Description.Layout().Weighted(c.Weights)).With(best.Decrees); 2*backers > len(theirs.Layout().Members()) {
		return theirs
	}
	return nil
}

// awaitPutBack follows the hosts from outside. It fails once the chip has gone on in another history that matters, and returns nil when ctx is done.
func (c *Chip) awaitPutBack(ctx context.Context, matters func(theirs *members.Membership) bool) error {
	const askEvery = 3 * time.Second
	for sleep(ctx, askEvery) {
		if theirs := c.otherHistory(ctx); theirs != nil && matters(theirs) {
			return fmt.Errorf("the chip that this command knew has been put back to a backup, so %w: see `rookery jobs %s`", ErrAnotherChip, c.Flags())
		}
	}
	return nil
}

// hasOtherHosts reports whether a membership of another history differs in more than its marks. Until it does, a client finds its way.
func (c *Chip) hasOtherHosts(theirs *members.Membership) bool {
	own := c.membership()
	return !own.IsCoveredBy(theirs.Decrees()) || !theirs.IsCoveredBy(own.Decrees())
}

// FollowHosts is for a command that may ask nothing for long. All the hosts that it knew could leave meanwhile.
// It fails if they cannot be followed any more, or are those of a chip that has been replaced.
func (c *Chip) FollowHosts(ctx context.Context) error {
	if c.IsOutside() {
		return c.awaitPutBack(ctx, func(*members.Membership) bool { return true })
	}
	for sleep(ctx, time.Second) {
		// A new chip in the folder is shown rightly if it too is on this machine alone, and has the same cores.
		if now, err := Open(c.State); err == nil && (len(c.Hosts)+len(now.Hosts) > 0 || !slices.Equal(now.Cores, c.Cores)) {
			if err := c.CheckSame(); err != nil {
				return err
			}
		}
	}
	return nil
}

// faults returns those in force. Every host has them all.
func (c *Chip) faults(ctx context.Context) (f instance.Faults, err error) {
	if !c.IsOutside() {
		return instance.CurrentFaults(c.Instances())
	}
	err = c.onAnyHost(func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, rpc{Verb: look})
		f = o.Faults
		return err
	})
	return f, err
}

// askAboutImage is CheckImageIsWhole from outside. If no host answers, the job waits for the chip like any other.
func (c *Chip) askAboutImage() (lost error) {
	_ = c.onAnyHost(func(host int) error {
		o, err := c.ask(context.Background(), host, rpc{Verb: checkImage})
		if o.ImageLost != "" {
			lost = fmt.Errorf("host %s: %s", c.hostName(host), o.ImageLost)
		}
		return err
	})
	return lost
}

// push is Secure from outside. It sends one host the files that it lacks, and has that one secure them.
func (c *Chip) push(ctx context.Context, trees []image.Hash) error {
	files, err := c.Store.Files(trees...)
	if err != nil {
		return err
	}
	return c.onAnyHost(func(host int) error {
		o, err := c.ask(ctx, host, rpc{Verb: lacks, Hashes: files})
		if err == nil && len(o.Lacking) > 0 {
			_, err = c.askWith(ctx, host, rpc{Verb: receive, Hashes: o.Lacking}, func(conn net.Conn) error { return c.Store.Send(conn, o.Lacking) })
		}
		if err == nil {
			_, err = c.ask(ctx, host, rpc{Verb: secure, Hashes: trees})
		}
		return err
	})
}

// receiveFiles keeps the files that follow an RPC, and the end of its line.
func (c *Chip) receiveFiles(rest io.Reader, files []image.Hash) error {
	if _, err := io.CopyN(io.Discard, rest, 1); err != nil {
		return err
	}
	return c.ForFolders().Receive(rest, files)
}
