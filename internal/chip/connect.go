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

	"rookery/internal/hostfile"
	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/instance"
)

// A machine that is no host learns what the chip is from one host, and from then on depends on none in particular.
// Its Here is instance.Outside, so every errand is another host's. Its State is only for the counters.

// Connect returns the chip that has a host at one of some addresses, which are separated by commas.
func Connect(ctx context.Context, addresses, keyFile string) (*Chip, error) {
	key, err := readKey(keyFile)
	if err != nil {
		return nil, err
	}
	c := &Chip{Here: instance.Outside, Key: key, Build: hostfile.Build(), flags: fmt.Sprintf("--connect %s --key %s", addresses, keyFile)}
	for address := range strings.SplitSeq(addresses, ",") {
		c.Hosts = append(c.Hosts, Host{Name: address, Address: address})
	}
	var g greeting
	err = c.onAnyHost(func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, errand{Verb: greet})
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
	c.Moves, c.HostMemory = g.Moves, g.HostMemory // kernels that are replayed here need the shares that they ran with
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

// catchUp learns of new decrees, from the first host that answers. A host needs none of that, since it has its steward.
func (c *Chip) catchUp(ctx context.Context) {
	if !c.IsOutside() {
		return
	}
	_ = c.onAnyHost(func(host int) error { // the caller asks again
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, errand{Verb: greet})
		if err == nil && !slices.Equal(o.Greeting.Founders, c.Founders) { // any office greets
			return errors.New("it belongs to another chip")
		}
		c.Instances().Knowing(o.Greeting.Decrees)
		return err
	})
}

// FollowHosts is for a command that may ask nothing for long. All the hosts that it knew could leave meanwhile.
func (c *Chip) FollowHosts(ctx context.Context) {
	const askEvery = 3 * time.Second
	for c.IsOutside() && sleep(ctx, askEvery) {
		c.catchUp(ctx)
	}
}

// faults returns those in force. Every host has them all.
func (c *Chip) faults(ctx context.Context) (f instance.Faults, err error) {
	if !c.IsOutside() {
		return instance.CurrentFaults(c.Instances())
	}
	err = c.onAnyHost(func(host int) error {
		ctx, cancel := context.WithTimeout(ctx, greetingTimeout)
		defer cancel()
		o, err := c.ask(ctx, host, errand{Verb: look})
		f = o.Faults
		return err
	})
	return f, err
}

// askAboutImage is CheckImageIsWhole from outside. If no host answers, the job waits for the chip like any other.
func (c *Chip) askAboutImage() (lost error) {
	_ = c.onAnyHost(func(host int) error {
		o, err := c.ask(context.Background(), host, errand{Verb: checkImage})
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
		o, err := c.ask(ctx, host, errand{Verb: lacks, Hashes: files})
		if err == nil && len(o.Lacking) > 0 {
			_, err = c.askWith(ctx, host, errand{Verb: receive, Hashes: o.Lacking}, func(conn net.Conn) error { return c.Store.Send(conn, o.Lacking) })
		}
		if err == nil {
			_, err = c.ask(ctx, host, errand{Verb: secure, Hashes: trees})
		}
		return err
	})
}

// receiveFiles keeps the files that follow an errand, and the end of its line.
func (c *Chip) receiveFiles(rest io.Reader, files []image.Hash) error {
	if _, err := io.CopyN(io.Discard, rest, 1); err != nil {
		return err
	}
	return c.ForFolders().Receive(rest, files)
}
