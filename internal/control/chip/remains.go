package chip

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"rookery/internal/kernel"
	"rookery/internal/kernel/node"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Remains is what can be brought back of a chip from its disks.
type Remains struct {
	// Histories replays each in turn, as replica.Salvage does. There is at least one.
	Histories iter.Seq[History]
	Disk      *store.Disk
	// Troubles are for the user. They name the hosts that are LeftOut, whose disks could not be copied whole.
	Troubles []string
	LeftOut  []int

	missed *sync.Map // has those of Missed
}

// Missed lists the hosts that were out of reach when the Disk wanted a file that no other gave.
func (r Remains) Missed() (hosts []int) {
	for host := range r.missed.Range {
		hosts = append(hosts, host.(int))
	}
	slices.Sort(hosts)
	return hosts
}

// History is a replica.History.
type History struct {
	// Kernels has nil for those that are lost.
	Kernels  []*node.Node
	Outvoted bool
	// Entries counts those of all their logs.
	Entries uint64
	// Troubles are for the user: kernels that are lost or could not be replayed to the end.
	Troubles []string
}

// Remains reads the disks of this host, of every other that answers, and of any in other state folders. It changes none
// of them, and works on copies in the folder scratch.
func (c *Chip) Remains(ctx context.Context, folders []string, scratch string) (r Remains, err error) {
	if err := c.CheckBuild(); err != nil {
		return r, err
	}
	sources := c.Files().sources() // before any decree is learned: a host that has been removed since may have the only copy of a file
	var others []*Chip
	for _, folder := range folders {
		other, err := Open(folder)
		if err != nil {
			return r, err
		}
		if len(c.Founders) == 0 || !slices.Equal(other.Founders, c.Founders) {
			return r, fmt.Errorf("%s is not the state of another host of this chip", folder)
		}
		others = append(others, other)
		c.Instances().Knowing(other.Membership().Decrees()) // it may have joined since this host last ran
	}
	var copies []string
	next := func() string {
		dir := filepath.Join(scratch, strconv.Itoa(len(copies)))
		copies = append(copies, dir)
		return dir
	}
	if !c.IsOutside() {
		if err := c.gather(ctx, c.Here, "", next()); err != nil {
			return r, err
		}
	}
	r.LeftOut, r.Troubles = c.gatherRunning(ctx, others, next)
	if !c.IsOutside() && c.Membership().Len() == 0 && hostnet.CheckMembership(c.Instances()) != nil {
		r.Troubles = append(r.Troubles, fmt.Sprintf("%s is missing or damaged, so any host that has joined the chip may have been left out; "+
			"run `rookery host` on another, or name a copy of its state folder", c.Path("members.json")))
	}
	for _, other := range others {
		if other.Here >= c.Membership().Hosts() {
			r.Troubles = append(r.Troubles, fmt.Sprintf("left out %s, whose host is of another history than %s: one of them is from before a restore", other.State, c.State))
		} else if err := other.gather(ctx, other.Here, "", next()); err != nil {
			return r, err
		}
	}
	var aside []string
	for _, dir := range copies {
		aside = append(aside, asidesIn(dir)...)
	}
	c.Files().remakeImage()
	r.Disk = c.Store.Disk()
	r.Disk.GivesUp = true // a file that stays unreadable must not keep all others from being saved
	sources = append(sources, slices.DeleteFunc(c.Files().sources(), func(host int) bool { return slices.Contains(sources, host) })...)
	caller := *c
	caller.anyHistory = true
	r.missed = new(sync.Map)
	r.Disk.Fetch = func(h image.Hash, into store.Receiver) error {
		missed, err := caller.fetchOnce(ctx, h, into, others, sources, r.LeftOut)
		for _, host := range missed {
			r.missed.Store(host, true)
		}
		return err
	}
	replayed := instance.Salvage(c.Instances(), copies, aside, c.factoryOn(r.Disk, kernel.Host{}))
	r.Histories = func(yield func(History) bool) {
		replayed(func(h replica.History) bool { return yield(historyOf(h)) })
	}
	return r, ctx.Err()
}

// gatherRunning copies the disks of the other hosts, but for those whose folders are named, and says which did not give all.
// This host's membership may be old or lost, so it goes on to the hosts that those have heard of.
func (c *Chip) gatherRunning(ctx context.Context, named []*Chip, next func() string) (leftOut []int, troubles []string) {
	var failures []error // by host
	for len(failures) < c.Membership().Hosts() {
		var heard []greeting
		for host, known := len(failures), c.Membership().Hosts(); host < known; host++ {
			failures = append(failures, nil)
			if host == c.Here || slices.ContainsFunc(named, func(other *Chip) bool { return other.Here == host }) {
				continue
			}
			o, err := c.peers().askRPCServer(ctx, host, rpc{Verb: greet})
			if err == nil {
				err = c.gather(ctx, host, "", next())
			}
			if failures[host] = err; slices.Equal(o.Greeting.Founders, c.Founders) {
				heard = append(heard, o.Greeting)
			}
		}
		best, _ := mostAgreed(heard)
		c.Instances().Knowing(best.Decrees) // only now, since a host of another history would refuse one who has them
	}
	for host, err := range failures {
		if err != nil && c.Membership().Concerns(host) {
			leftOut = append(leftOut, host)
			troubles = append(troubles, fmt.Sprintf("left out the disks of %v; run `rookery host` there, or name a copy of its state folder", err))
		}
	}
	return leftOut, troubles
}

func historyOf(replayed replica.History) History {
	h := History{Outvoted: replayed.Outvoted}
	var lost []int
	for id, remnant := range replayed.Remnants {
		if h.Kernels = append(h.Kernels, nil); remnant.Machine == nil {
			lost = append(lost, id)
			continue
		}
		h.Entries += remnant.Entries
		if h.Kernels[id] = remnant.Machine.(*kernel.Kernel).Node(); remnant.Trouble != nil {
			why, _, _ := strings.Cut(remnant.Trouble.Error(), "\n")
			h.Troubles = append(h.Troubles, fmt.Sprintf("kernel %d was not replayed to the end of its log: %s", id, why))
		}
	}
	if len(lost) > 0 {
		h.Troubles = append(h.Troubles, fmt.Sprintf("nothing can be read of kernels %s, nor of any job that was started on them", spans(lost)))
	}
	return h
}

// fetchOnce looks for a file in the stores of other state folders and on other hosts, and waits for none.
// If it fails, it returns the hosts that were out of reach, but for those that are known to be gone.
func (c *Chip) fetchOnce(ctx context.Context, h image.Hash, into store.Receiver, others []*Chip, hosts, gone []int) (missed []int, _ error) {
	files := []image.Hash{h}
	for _, other := range others { // pullFiles says what is still amiss
		_ = other.Store.CopyTo(into, files)
		_ = other.Spare().Restore(into, files)
	}
	failure := c.Files().pullFiles(ctx, into, files, hosts)
	if !isUnreachable(failure) {
		return nil, failure
	}
	for _, host := range hosts {
		if slices.Contains(gone, host) || !c.Membership().Concerns(host) {
			continue
		}
		if err := c.pullFrom(ctx, host, into, files); errors.Is(err, errOutOfReach) {
			missed = append(missed, host)
		} else if err == nil || errors.Is(err, store.ErrCannotKeep) {
			return nil, err
		}
	}
	return missed, failure
}

var errOutOfReach = errors.New("the host is out of reach")

// pullFrom tells a host that is out of reach from one that cannot read a file. That hangs up too, but answers all else.
func (c *Chip) pullFrom(ctx context.Context, host int, into store.Receiver, files []image.Hash) (err error) {
	const tries = 3
	for range tries {
		if err = c.Files().pullFiles(ctx, into, files, []int{host}); !isUnreachable(err) {
			break
		}
		if len(c.peers().greetings(ctx, []int{host})) == 0 {
			return errOutOfReach
		}
	}
	return err
}
