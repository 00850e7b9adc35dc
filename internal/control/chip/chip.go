// Package chip starts, watches, breaks and stops a simulated chip, on one machine or on several. Each of its parts
// depends only on those above it:
//
//	config       what a chip file says
//	limits       what this machine can carry
//	process      Linux processes that are found by their locks
//	statedir     the state folder, which has all that there is to know
//	supervisor   keeps this host's processes running, and stops them
//	rpcClient    calls the other hosts, whose rpcServer answers (rpc.go)
//	Files        keeps enough copies of images and of jobs' folders
//	Chip         what commands do to a whole chip
//	Share        the life of one host, with its controller (package controller)
//
// Instances and the supervisor are the calling program itself, so that program must call Main first.
package chip

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/limits"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/release"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
	"rookery/internal/wait"
)

// Options describes a chip to be made.
type Options struct {
	Description config.Description
	// Image is the name of an image, or a folder, or empty for none.
	Image string
	// Tree, if it is set, is in the place of Image: one of the store that has no name.
	Tree image.Hash
	// Store is empty for the user's own.
	Store store.Store
	// HostMemory is for the whole chip on this host. Zero is all that the host has, or its control group.
	HostMemory config.Bytes `json:",omitempty"`
	// FolderServer gives a temporary chip a process that serves its folders, as one that stays up has.
	FolderServer bool
	// LastJobID is the greatest id that the chips before this one have given to a job.
	LastJobID uint64
}

// Chip is a command's handle on a whole chip. It is safe for concurrent use.
type Chip struct {
	statedir.Dir

	// From outside, entryProcess is that of the host that was first reached, and flags say how (connect.go).
	entryProcess string
	flags        string
	// entryUnfilled is what that host said of IsUnfilled. fills says that this is the handle by which the chip is filled.
	entryUnfilled, fills bool
	// archive and filler are as in a host's greeting.
	archive, filler string
	// succeeds is as in Share.
	succeeds bool

	// anyHistory has calls made without the decrees, so that no host refuses them. It is for fetching files, which are known by their hashes.
	anyHistory bool

	holding *holding          // of a handle from Holding
	owner   *supervisor.Owner // in the process with which the chip's instances end, if there is one
}

// Open returns the chip in a state folder, whether it is running or not.
func Open(state string) (*Chip, error) {
	d, err := statedir.Open(state)
	if err != nil {
		return nil, err
	}
	return &Chip{Dir: *d}, nil
}

func (c *Chip) processes() supervisor.Processes {
	return supervisor.Processes{Dir: &c.Dir, Owner: c.owner}
}

func (c *Chip) peers() rpcClient { return rpcClient{&c.Dir, c.anyHistory} }

// Files are the chip's images and job folders.
func (c *Chip) Files() Files {
	return Files{rpcClient: c.peers(), temporary: c.IsTemporary(), holding: c.holding}
}

// plan checks that this host can run a chip, and finds its image. It writes no state.
func plan(state string, opts Options, durability hostnet.Durability) (c *Chip, err error) {
	c = &Chip{Dir: statedir.Dir{Description: opts.Description, ImageName: opts.Image, Store: opts.Store, Build: release.Version(), BinaryID: hostfile.Build()}}
	if c.Durability == "" {
		c.Durability = durability
	}
	if c.State, err = hostfile.Abs(state); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.Check(), c.CheckFailures()); err != nil {
		return nil, err
	}
	if err := limits.Check(c.Description); err != nil {
		return nil, err
	}
	c.Birth, c.Booted = rand.Text(), time.Now().UnixNano()
	if kernels := uint64(c.Kernels()); opts.LastJobID > 0 {
		c.JobBase = (opts.LastJobID/kernels + 1) * kernels
	}
	c.HostMemory, c.HostCores = []config.Bytes{cmp.Or(opts.HostMemory, limits.HostMemory())}, runtime.GOMAXPROCS(0)
	if err := checkHostMemory(c.Description, c.HostMemory[0]); err != nil {
		return nil, err
	}
	if c.Store == "" {
		if c.Store, err = store.Default(); err != nil {
			return nil, err
		}
	}
	if c.Image = opts.Tree; c.Image == (image.Hash{}) {
		c.Image, err = c.Store.Resolve(opts.Image)
	}
	return c, err
}

// create writes the state of a new chip into its folder.
func (c *Chip) create() error {
	text, err := json.MarshalIndent(&c.Dir, "", "  ")
	if err != nil {
		return err
	}
	text = hostfile.WithSum(text)
	if err := os.MkdirAll(c.Path("processes"), 0o700); err != nil {
		return err
	}
	if c.IsTemporary() { // nothing will look for it after a reboot
		return os.WriteFile(c.Path("chip.json"), text, 0o600)
	}
	if err := c.KeepBinary(); err != nil {
		return fmt.Errorf("keeping a copy of this program: %w", err)
	}
	if hostfile.IsGone(c.Path("instances")) {
		if err := c.BeginClaim(); err != nil {
			return err
		}
	}
	return errors.Join(c.Store.Sync(), c.ClaimStore(c.NotedTrees()...), hostfile.Write(c.Path(statedir.DescriptionCopy), text), hostfile.Write(c.Path("chip.json"), text),
		hostfile.SyncName(c.State))
}

// CheckUsable fails unless this program can give the chip work.
func (c *Chip) CheckUsable() error {
	if c.IsUnfilled() && !c.fills {
		return errUnfilled
	}
	if c.IsOutside() {
		return c.Store.CheckPrivate()
	}
	if err := cmp.Or(c.CheckBuild(), c.Store.CheckPrivate(), c.Instances().CheckSockets()); err != nil {
		return err
	}
	switch {
	case c.owner != nil || c.processes().Running() || c.runsAfterRoll():
		return nil
	case c.processes().CheckInReach() != nil:
		return c.processes().CheckInReach()
	case len(c.Hosts) > 0:
		return fmt.Errorf("the host in %s is down: resume it with `rookery host`, or use the state of another host", c.State)
	}
	return fmt.Errorf("the chip in %s is %w: resume it with `rookery up --state %[1]s`", c.State, ErrDown)
}

// ErrDown is in the error of CheckUsable for a chip that Up would start.
var ErrDown = errors.New("down")

// AwaitAnother returns the error of CheckSame as soon as there is one, or nil when ctx is done.
// From outside, a chip that has been put back to a backup counts as another once its hosts are not those that are known here.
func (c *Chip) AwaitAnother(ctx context.Context) (err error) {
	if c.IsOutside() {
		return c.awaitPutBack(ctx, c.hasOtherHosts)
	}
	for err == nil && wait.Sleep(ctx, time.Second) {
		err = c.CheckSame()
	}
	return err
}
