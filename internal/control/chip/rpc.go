package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/controller"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/harness/stamp"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/tuning"
)

// An RPC is something that has to be done on a particular host. On another host than this, it
// crosses a connection of its own as JSON, and is answered with an outcome.
type rpc struct {
	Verb verb
	// IDs are instances of that host.
	IDs []int
	// Hashes are files to send, or trees to pull from host From, or the sum of the trees that need not be listed.
	Hashes []image.Hash
	// OnlySound has a host that is to send files leave its damaged ones in place.
	OnlySound bool `json:",omitempty"`
	// Holder is the name under which those are held for a caller outside (holding.go).
	Holder string `json:",omitempty"`
	// From is the caller, too, of one who keeps feeling.
	From int
	// Depth is that of a look.
	Depth controller.Depth `json:",omitzero"`
	// Prefix starts the names of the files that are wanted of the disks.
	Prefix string
	// Known counts the decrees that one who feels the host's heartbeat knows, or that the host must know already to decide.
	Known int
	// Identity is that of the caller's chip, and Request is for the host's acceptor.
	Identity string
	Request  members.Request `json:",omitzero"`
	// Succession is for giveUp.
	Succession *Succession `json:",omitempty"`
}

// check refuses what no honest caller sends. Its bounds are loose, since the caller may know of more hosts than this one does.
func (e *rpc) check() error {
	const most = 1 << 16
	isFalse := func(number int) bool { return number < 0 || number >= most }
	if isFalse(len(e.IDs)) || slices.ContainsFunc(e.IDs, isFalse) || isFalse(e.From) || e.Known < 0 || e.Depth > controller.Verify || e.Verb == giveUp && e.Succession == nil {
		return fmt.Errorf("the RPC %.20q is malformed", e.Verb)
	}
	return nil
}

type verb string

const (
	greet        verb = "greet"
	send         verb = "send" // is answered with the files, and no outcome
	pull         verb = "pull"
	bring        verb = "bring" // is pull, with no promise to keep them
	lacks        verb = "lacks"
	putBack      verb = "put back"
	receive      verb = "receive" // is followed by the files
	secure       verb = "secure"
	endLeases    verb = "end leases"
	census       verb = "census" // is followed by its steps, and has no outcome
	checkImage   verb = "check image"
	disks        verb = "disks" // is answered with an archive, and no outcome
	look         verb = "look"
	shareOutlook verb = "outlook"
	measure      verb = "measure"
	kill         verb = "kill"
	stopCleanly  verb = "stop"
	wipe         verb = "wipe"
	restart      verb = "restart"
	pause        verb = "pause"
	resume       verb = "resume"
	revive       verb = "revive" // starts those that are held down, and wakes those that are paused
	down         verb = "down"
	stopToSave   verb = "stop to save"
	checkStopped verb = "check stopped" // ever since that
	giveUp       verb = "give up"
	filled       verb = "filled"
	revoked      verb = "revoked" // has public keys for its Hashes
	listTrees    verb = "list trees"
	stock        verb = "stock"
	mendCopies   verb = "mend copies"
	checkClaim   verb = "check claim"
	stamps       verb = "stamps"
	keepStamps   verb = "keep stamps"
	dropStamps   verb = "drop stamps"
	enter        verb = "enter" // it and the next last until the caller hangs up: see drain.go
	drain        verb = "drain"
	// These are for the controller, so even this host's own must go to its RPC server.
	decide      verb = "decide"
	feel        verb = "feel"
	keepFeeling verb = "keep feeling" // is answered with heartbeats, and no outcome
)

type outcome struct {
	Error string
	// Unreachable says that the Error is that of another host, which this one needed and could not reach.
	Unreachable bool
	// Full says that it is for want of room on a disk.
	Full      bool
	Greeting  greeting
	Instances []sighting
	Faults    hostnet.Faults
	Disk      DiskUsage           `json:",omitzero"`
	Room      controller.DiskRoom `json:",omitzero"`
	Lacking   []image.Hash
	Store     string               `json:",omitempty"` // its Identity
	Waits     []stamp.Wait         `json:",omitempty"`
	Trees     []image.Hash         `json:",omitempty"`
	Answer    members.Answer       `json:",omitzero"`
	Heartbeat controller.Heartbeat `json:",omitzero"`
	Outlook   outlook              `json:",omitzero"`
	// Version is that of the program which has given a Heartbeat.
	Version string `json:",omitempty"`
	// Decrees are those that a host knew when it had been taken down, or that it knows beside its Outlook if the caller knows fewer.
	Decrees []members.Decree `json:",omitempty"`
	// Restarted are the instances that fail checkStopped.
	Restarted []int `json:",omitempty"`
	// Afar are the members that it knew to be behind tunnels.
	Afar []int `json:",omitempty"`
	// Detours gives the relay by which the host reaches each that it cannot reach directly.
	Detours map[int]int
	// Unstocked is why the host cannot yet be counted on for the jobs' folders, if it cannot.
	Unstocked string `json:",omitempty"`
	// Mixed is why it cannot be counted on for its logs, if its folder is a mixture.
	Mixed string `json:",omitempty"`
	// ImageLost is why no job can start on the chip's image, if none can.
	ImageLost string `json:",omitempty"`
}

// sighting is an InstanceStatus with nothing left out.
type sighting struct {
	InstanceStatus
	Leads        []instance.KernelStatus
	ClockAhead   time.Duration
	Seating      replica.Seating
	WaitsForRoom bool
	Detours      []replica.Detour
	Awaited      string
	LostFile     bool
	VerifiedAgo  time.Duration
	Uses         tuning.Uses
}

// carryOut does an RPC on this host.
func (c *Chip) carryOut(ctx context.Context, e rpc) (o outcome, err error) {
	c = c.holdingFor(e.Holder)
	defer c.Release()
	switch e.Verb {
	case pull:
		return outcome{Store: c.Store.Identity()}, c.Files().pullTrees(ctx, e.Hashes, e.From)
	case bring:
		return o, c.Files().bringTrees(ctx, e.Hashes, e.From)
	case lacks:
		c.Files().hold().Files(e.Hashes...)
		o.Lacking = c.Store.Lacking(e.Hashes)
		return o, nil
	case endLeases:
		claim, err := c.StoreClaim()
		if err == nil {
			err = claim.EndLeases(e.Holder)
		}
		return o, err
	case putBack:
		for _, h := range e.Hashes {
			err = errors.Join(err, c.Files().askInstancesFor(h, c.Local()))
		}
		return o, err
	case secure:
		if err := c.Files().bringTrees(ctx, e.Hashes, c.Here); err != nil { // which shows that they are whole
			return o, err
		}
		if err := c.Store.Sync(); err != nil {
			return o, err
		}
		return o, c.Files().secureHere(ctx, e.Hashes) // once: if this host is cut off, the caller has others to ask
	case checkImage:
		if err := c.Files().CheckImageIsWhole(); err != nil {
			o.ImageLost = err.Error()
		}
		return o, nil
	case listTrees:
		trees, err := c.ReadNotes()
		if !slices.Contains(e.Hashes, statedir.SumOfTrees(trees)) {
			o.Trees = trees
		}
		o.Store = c.Store.Identity()
		return o, err
	case stamps:
		o.Waits, err = c.readStamps()
		return o, err
	case keepStamps:
		return o, os.MkdirAll(c.ownStampsPath(), 0o700)
	case dropStamps:
		return o, os.RemoveAll(c.ownStampsPath())
	case mendCopies:
		return o, c.Files().mendCopies(ctx)
	case checkClaim:
		return o, c.verifyClaim(ctx)
	case stock:
		return o, c.Files().stockUp(ctx)
	case look:
		o.Faults, _ = c.faults(ctx) // instances cannot apply what cannot be read
		o.Instances, o.Detours = c.lookHere(ctx, e.IDs, e.Depth), c.Instances().Detours(ctx)
		o.Unstocked, o.Mixed, o.Disk = c.Files().unstocked(), c.whyMixed(), c.diskUsage()
		return o, nil
	case shareOutlook:
		if o.Outlook, err = c.outlookForOutside(ctx); e.Known < c.Membership().Len() {
			o.Decrees = c.Membership().Decrees()
		}
		return o, err
	case measure:
		o.Room = controller.DiskRoom{Free: instance.Room(c.Instances()), OldDisks: instance.OldDisks(c.Instances())}
		return o, nil
	case giveUp:
		return o, c.recordSuccession(*e.Succession)
	case checkStopped:
		o.Restarted = slices.DeleteFunc(slices.Clone(e.IDs), func(id int) bool { return c.Process(id).HasMarkedHold() })
		return o, nil
	case filled:
		return o, c.markUnfilled(false)
	case revoked:
		for _, key := range e.Hashes {
			err = errors.Join(err, c.recordRevokedHere(key))
		}
		return o, err
	case resume:
		return o, cmp.Or(c.processes().CheckInReach(), c.processes().Resume(e.IDs))
	case down:
		o.Afar, err = c.afar(), c.processes().Down(ctx)
		o.Decrees = c.Membership().Decrees() // which may have brought in a host that the caller does not know
		return o, err
	}
	if err := c.processes().CheckInReach(); err != nil {
		return o, err
	}
	return o, c.Exclusively(func() error {
		ctx, cancel := context.WithTimeout(ctx, supervisor.ProcessTimeout)
		defer cancel()
		switch e.Verb {
		case kill:
			return c.processes().Kill(ctx, e.IDs)
		case stopCleanly:
			return c.processes().Stop(ctx, e.IDs)
		case stopToSave:
			return c.stopToSaveHere(ctx, e.IDs)
		case wipe:
			return c.processes().Wipe(ctx, e.IDs)
		case restart:
			return c.restartHere(ctx, e.IDs)
		case revive:
			return c.processes().Revive(ctx)
		case pause:
			return c.processes().Pause(ctx, e.IDs)
		}
		return fmt.Errorf("no RPC is called %q", e.Verb)
	})
}

// ask has an RPC done on a host, which may be this one.
func (c *Chip) ask(ctx context.Context, host int, e rpc) (o outcome, err error) {
	if host == c.Here {
		return c.carryOut(ctx, e)
	}
	return c.peers().askRPCServer(ctx, host, e)
}

// byHost calls do for each host that has any of the instances, all at once.
func (c *Chip) byHost(ids []int, do func(host int, ids []int) error) error {
	chip := c.Instances()
	layout, shares := chip.Layout(), make([][]int, max(1, len(chip.Hosts)))
	for _, id := range ids {
		host := layout.HostOf(id)
		shares[host] = append(shares[host], id)
	}
	errs := make([]error, len(shares))
	var wg sync.WaitGroup
	for host, share := range shares {
		if len(share) > 0 {
			wg.Go(func() { errs[host] = do(host, share) })
		}
	}
	wg.Wait()
	return errors.Join(errs...)
}

// everywhere has something done to instances, each on its own host.
func (c *Chip) everywhere(ctx context.Context, v verb, ids []int) error {
	if err := c.CheckInstances(ids...); err != nil {
		return err
	}
	return c.byHost(ids, func(host int, ids []int) error {
		_, err := c.ask(ctx, host, rpc{Verb: v, IDs: ids})
		return err
	})
}
