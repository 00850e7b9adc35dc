// Package chip starts, watches, breaks and stops the processes of a simulated chip.
//
// All that there is to know is in the chip's state folder, so any command can act on a chip, and
// the chip outlives every one of them, its supervisor included:
//
//	chip.json          what the chip is. Its logs are of no use without that, so chip.copy.json has it too
//	collected/         how far the files of imported jobs have been put in place (package backup)
//	counters           the highest counts that a status has shown
//	counts/N/          counts the files that instance N has made (starts.go)
//	files/             second copies of the jobs' folders, unless other hosts have them (store.Spare)
//	folders/           says where the folders are that this host serves (folder_server.go)
//	down               is there while the chip is meant to be stopped
//	given-up/          the states of the chips that have been given up here
//	image-whole        has the time at which the store last had all of the image
//	rookery.bin        the program that made the chip, which a later release runs to upgrade it (version.go)
//	room               has how much of the store's disk was free when the supervisor began
//	roots/             names the roots that jobs with mounts have had (roots.go)
//	starts, starts.N   count the starts and stops (starts.go)
//	uses-store         is what the store's links lead to, which keep it from being pruned
//	processes/N.lock   locked by the process of instance N, which is how its pid is found
//	processes/N.log    what that process has said
//	processes/N.held   is there while instance N is meant to stay dead
//	processes/N.sealed is there if its last process synced and marked its disk
//	processes/trouble  why the supervisor cannot keep an instance up
//	processes/supervisor.{lock,log}, processes/folders.{lock,log,socket}, and processes/host.lock for `rookery host`
//
// A chip on several hosts has such a folder on each, and commands reach the others through RPCs. It also has:
//
//	addresses.json     where this host now looks for the others, but for what decrees say
//	members.json       the decrees by which the hosts have changed, as has members.copy.json
//	no-decrees         is there in their place, until the first
//	vote.json          this host's vote on the next
//	trees/             names the images and job folders that this host holds for the chip
//	stocked            says whether it has them all (stock.go)
//	succession.json    is there once a chip has been given up, and unfilled until the next has its files (succession.go)
//	replaced           is there once another process has been found in this host's place
//
// The rest belongs to package instance. Instances and the supervisor are the calling program
// itself, so that program must call Main first.
package chip

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"rookery/internal/release"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Options describes a chip to be made.
type Options struct {
	Description Description
	// Image is the name of an image, or a folder, or empty for none.
	Image string
	// Tree, if it is set, is in the place of Image: one of the store that has no name.
	Tree image.Hash
	// Store is empty for the user's own.
	Store store.Store
	// HostMemory is for the whole chip on this host. Zero is all that the host has, or its control group.
	HostMemory Bytes `json:",omitempty"`
	// FolderServer gives a temporary chip a process that serves its folders, as one that stays up has.
	FolderServer bool
	// LastJobID is the greatest id that the chips before this one have given to a job.
	LastJobID uint64
}

// Chip is a handle on a chip's state folder. It is safe for concurrent use.
type Chip struct {
	// State is the absolute path of the folder.
	State string `json:"-"`
	Description
	// ImageName is only for people: the name may since have been given to another image.
	ImageName string      `json:"image_name"`
	Image     image.Hash  `json:"image"`
	Store     store.Store `json:"store"`
	// HostMemory is what each host had for the chip when that was made (memory.go). Until then it is only this one's.
	HostMemory []Bytes `json:"host_memory"`
	// OwnMemory is what this host had when it was given this folder. One that replaces a founder may have less than that did.
	OwnMemory Bytes `json:"own_memory,omitempty"`
	// HostCores is how many cores this host had then.
	HostCores int `json:"host_cores"`
	// Build is the release.Version that made the chip. No other could replay its logs.
	Build string `json:"build"`
	// BinaryID is the hostfile.Build of that program. It only spares the same binary the 2 ms that it takes to hash its source.
	BinaryID string `json:"binary_id,omitempty"`
	// JobBase is that of node.Config. It is zero unless the chip began with an archive.
	JobBase uint64 `json:"job_base,omitempty"`
	// Birth is random, and tells a chip on one machine from an earlier one in the same folder.
	Birth string `json:"birth,omitempty"`
	// Booted is when the chip was made or founded, in Unix nanoseconds. Guests count their uptime from it.
	Booted int64 `json:"booted,omitempty"`
	// Fleeting tells the other processes of a chip what IsTemporary tells its owner.
	Fleeting bool `json:"fleeting,omitempty"`
	// OwnerServes says that it has no folder server, since its jobs end with the process that owns it.
	OwnerServes bool `json:"owner_serves,omitempty"`

	// These are for a chip that has hosts. Here is the place of this one among them, and Founders tells
	// the chip from any other (founding.go).
	Here     int      `json:"here,omitempty"`
	Key      []byte   `json:"key,omitempty"`
	Founders []string `json:"founders,omitempty"`
	// FounderCores is how many cores each founder had.
	FounderCores []int `json:"founder_cores,omitempty"`
	// Weights has the founders' sizes, if they differed.
	Weights replica.Weights `json:"weights,omitempty"`
	// KeyFile is where this machine has the key, which no job may read.
	KeyFile string `json:"key_file,omitempty"`
	// Filed has the addresses that the chip file last gave, by name. Moves has those that replace a decree's (enrol.go).
	Filed map[string]string     `json:"filed,omitempty"`
	Moves map[int]instance.Move `json:"moves,omitempty"`

	// From outside, entry is the host that was first reached, and flags say how (connect.go).
	entry        int
	entryAddress string
	entryProcess string
	flags        string
	// entryUnfilled is what that host said of IsUnfilled. fills says that this is the handle by which the chip is filled.
	entryUnfilled, fills bool

	// anyHistory has calls made without the decrees, so that no host refuses them. It is for fetching files, which are known by their hashes.
	anyHistory bool

	owner *owner // in the process with which the chip's instances end, if there is one
}

// ErrNoChip says that a folder holds no chip.
var ErrNoChip = errors.New("there is no chip")

// ErrNoSuccessor is the ErrNoChip of a folder whose chip was given up. An empty chip there would pass for the one that has its files.
var ErrNoSuccessor = fmt.Errorf("%w", ErrNoChip)

// Open returns the chip in a state folder, whether it is running or not. It refuses a folder that another user could change.
func Open(state string) (*Chip, error) {
	state, err := hostfile.Abs(state)
	if err != nil {
		return nil, err
	}
	noChip := fmt.Errorf("%w in %s: start one with `rookery up --state %[2]s`", ErrNoChip, state)
	if err := hostfile.CheckPrivate(state, "chip.json", descriptionCopy, "processes", "sockets"); errors.Is(err, fs.ErrNotExist) {
		return nil, noChip
	} else if err != nil {
		return nil, err
	}
	c, damage := readDescription(state, "chip.json")
	if damage == nil {
		return c, nil
	}
	switch c, err = readDescription(state, descriptionCopy); {
	case err == nil:
		return c, nil
	case errors.Is(damage, fs.ErrNotExist) && exists(filepath.Join(state, GivenUpFolder)):
		return nil, fmt.Errorf("%w in %s, since `rookery give-up` has not finished: run it again with the same --into, or move %s away to start an empty one",
			ErrNoSuccessor, state, filepath.Join(state, GivenUpFolder))
	case errors.Is(damage, fs.ErrNotExist):
		return nil, noChip
	case errors.As(damage, new(*fs.PathError)):
		return nil, damage
	}
	return nil, fmt.Errorf("%s is damaged (%w), and has no good copy: restore it, or start a new chip in another folder", filepath.Join(state, "chip.json"), damage)
}

func readDescription(state, name string) (*Chip, error) {
	c := &Chip{State: state}
	text, err := os.ReadFile(c.path(name))
	if err != nil {
		return nil, err
	}
	return c, c.decode(text)
}

const descriptionCopy = "chip.copy.json"

// isDescribed reports that the state has not been removed. To lose one copy of the description is no sign of that,
// and nor is a disk that fails for a moment: the chip would be stopped for it, and a temporary one removed.
func (c *Chip) isDescribed() bool {
	return !isGone(c.path("chip.json")) || !isGone(c.path(descriptionCopy))
}

// mendDescription makes a damaged or missing copy anew from a good one.
func (c *Chip) mendDescription() error {
	paths := [2]string{c.path("chip.json"), c.path(descriptionCopy)}
	for i, path := range paths {
		if text, err := os.ReadFile(path); err == nil && new(Chip).decode(text) == nil {
			if other, _ := os.ReadFile(paths[1-i]); bytes.Equal(other, text) {
				break
			}
			return hostfile.Write(paths[1-i], text)
		}
	}
	return nil
}

// longestDescription is far more than any chip.json has.
const longestDescription = 16 << 20

// decode reads the text of a chip.json.
func (c *Chip) decode(text []byte) error {
	if len(text) > longestDescription {
		return errors.New("it is too long")
	}
	if err := hostfile.UnmarshalSummed(text, c); err != nil {
		return err
	}
	if c.Durability == "instance" { // the first release had this second name for it
		c.Durability = instance.Crash
	}
	return c.check()
}

// isDescriptionName ignores case, as some file systems do.
func isDescriptionName(name string) bool {
	return strings.EqualFold(name, "chip.json") || strings.EqualFold(name, descriptionCopy)
}

// MakesState reports whether the file at path, if it had that name in some folder, could make Open take the folder for a chip's.
func MakesState(name, path string) bool {
	if !isDescriptionName(name) {
		return false
	}
	if _, err := os.Readlink(path); err == nil { // what it leads to may come later
		return true
	}
	f, err := hostfile.OpenRegular(path, os.O_RDONLY)
	if err != nil {
		return false
	}
	defer f.Close()
	text, err := io.ReadAll(io.LimitReader(f, longestDescription+1))
	return err != nil || new(Chip).decode(text) == nil
}

// IsState reports whether a folder is the state of a chip, whoever's it is. It may be damaged, or be of a host that still waits for the others.
func IsState(dir string) bool {
	if info, err := os.Lstat(dir + "/chip.json"); err != nil {
		return exists(dir+"/processes/host.lock") || MakesState(descriptionCopy, dir+"/"+descriptionCopy)
	} else if info.Mode().IsRegular() && MakesState("chip.json", dir+"/chip.json") {
		return true
	}
	return exists(dir + "/processes/supervisor.lock")
}

// makePrivate makes the state folder if it is missing, and fails if another user could change any of it, or the store.
func (c *Chip) makePrivate() error {
	if err := hostfile.MakePrivate(c.State); err != nil {
		return fmt.Errorf("the state folder: %w", err)
	}
	return cmp.Or(hostfile.CheckContents(c.State), c.Store.CheckPrivate(), c.checkUnplanted())
}

// checkUnplanted fails if a folder that is about to become a chip's has a link that leads elsewhere. Until now it was a folder
// like any other, in which a job or an archive can have put one, and the chip would write through it.
func (c *Chip) checkUnplanted() error {
	if exists(c.path("chip.json")) {
		return nil
	}
	return filepath.WalkDir(c.State+"/.", func(path string, _ fs.DirEntry, _ error) error {
		if target, _ := os.Readlink(path); target == ".." || strings.Contains(target, "/") {
			return fmt.Errorf("%s is a link, which a job may have made and the chip could write through: remove it, or give --state a new folder", path)
		}
		return nil
	})
}

// TakeImage puts what the argument of --image stands for in the user's store into the chip's, on this machine.
func (c *Chip) TakeImage(nameOrDir string) (image.Hash, error) {
	own, err := store.Default()
	if err != nil {
		return image.Hash{}, err
	}
	h, err := own.Resolve(nameOrDir)
	if err != nil && nameOrDir == c.ImageName {
		return c.Image, nil
	} else if err != nil || own == c.Store {
		return h, err
	}
	files, err := own.Files(h)
	if err != nil {
		return h, err
	}
	return h, own.CopyTo(c.Store, files)
}

// CheckImage fails if the argument of --image stands for another image than the chip's, in the user's store.
func (c *Chip) CheckImage(nameOrDir string) error {
	own, err := store.Default()
	if err != nil {
		return err
	}
	switch h, err := own.Resolve(nameOrDir); {
	case err == nil && h == c.Image, err != nil && nameOrDir == c.ImageName:
		return nil
	case nameOrDir == c.ImageName:
		return fmt.Errorf("the chip in %s has the image %q as it was when the chip was made, and that is another now", c.State, c.ImageName)
	}
	return fmt.Errorf("the chip in %s has the image %q", c.State, c.ImageName)
}

// plan checks that this host can run a chip, and finds its image. It writes no state.
func plan(state string, opts Options, durability instance.Durability) (c *Chip, err error) {
	c = &Chip{Description: opts.Description, ImageName: opts.Image, Store: opts.Store, Build: release.Version(), BinaryID: hostfile.Build()}
	if c.Durability == "" {
		c.Durability = durability
	}
	if c.State, err = hostfile.Abs(state); err != nil {
		return nil, err
	}
	if err := cmp.Or(c.check(), c.checkFailures()); err != nil {
		return nil, err
	}
	if err := checkLimits(c.Description); err != nil {
		return nil, err
	}
	c.Birth, c.Booted = rand.Text(), time.Now().UnixNano()
	if kernels := uint64(c.Kernels()); opts.LastJobID > 0 {
		c.JobBase = (opts.LastJobID/kernels + 1) * kernels
	}
	c.HostMemory, c.HostCores = []Bytes{cmp.Or(opts.HostMemory, hostMemory())}, runtime.GOMAXPROCS(0)
	if err := c.checkHostMemory(c.HostMemory[0]); err != nil {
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
	text, err := json.MarshalIndent(c, "", "  ")
	if err != nil {
		return err
	}
	text = hostfile.WithSum(text)
	if err := os.MkdirAll(c.path("processes"), 0o700); err != nil {
		return err
	}
	if c.IsTemporary() { // nothing will look for it after a reboot
		return os.WriteFile(c.path("chip.json"), text, 0o600)
	}
	if err := keepBinary(c); err != nil {
		return fmt.Errorf("keeping a copy of this program: %w", err)
	}
	return errors.Join(c.Store.Sync(), c.claimStore(c.notedTrees()...), hostfile.Write(c.path(descriptionCopy), text), hostfile.Write(c.path("chip.json"), text),
		hostfile.SyncDir(filepath.Dir(c.State)))
}

// claimStore keeps the store from being pruned while the chip exists, and its image and some trees while it may. The bare
// image can always be made again.
func (c *Chip) claimStore(trees ...image.Hash) error {
	trees = slices.DeleteFunc(slices.Concat(trees, []image.Hash{c.Image}), func(h image.Hash) bool { return h == c.Image && c.ImageName == "" })
	err := c.Store.NeededBy(c.path("uses-store"), trees...)
	if err == nil && len(c.Hosts) > 1 { // a state that has no spares takes no copy along, wherever it is moved
		err = c.Store.KeepFor(c.path("uses-store"), trees...)
	}
	return err
}

// Instances is what package instance needs to reach the chip.
func (c *Chip) Instances() instance.Chip {
	chip := instance.Chip{State: c.State, Kernels: c.Kernels(), Durability: c.Durability, Here: c.Here, Entry: c.entry, EntryAddress: c.entryAddress, Key: c.Key, Build: c.Build}
	chip.Birth, chip.Moves, chip.Failures, chip.Weights = c.Birth, c.Moves, c.Failures, c.Weights
	for _, h := range c.Hosts {
		chip.Hosts = append(chip.Hosts, h.Address)
	}
	if len(c.Founders) > 0 {
		chip.Identity = c.Founders[0]
	}
	return chip.Current()
}

// Layout says which instances a new chip has, and where if its hosts are alike.
func (d Description) Layout() replica.Layout {
	return replica.Layout{Kernels: d.Kernels(), Hosts: len(d.Hosts), Failures: d.Failures}
}

// All lists the instances, keepers included.
func (c *Chip) All() (ids []int) {
	layout := c.Layout()
	for id := range layout.Instances() {
		if layout.Exists(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// KernelIDs lists the kernels.
func (c *Chip) KernelIDs() []int { return c.All()[:c.Kernels()] }

// CheckUsable fails unless this program can give the chip work.
func (c *Chip) CheckUsable() error {
	if c.IsUnfilled() && !c.fills {
		return errors.New("`rookery give-up` has yet to fill this chip with the last one's files: wait for it or, if it was interrupted, run it again")
	}
	if c.IsOutside() {
		return c.Store.CheckPrivate()
	}
	if err := cmp.Or(c.checkBuild(), c.Store.CheckPrivate(), c.Instances().CheckSockets()); err != nil {
		return err
	}
	switch {
	case c.owner != nil || c.running():
		return nil
	case c.checkInReach() != nil:
		return c.checkInReach()
	case len(c.Hosts) > 0:
		return fmt.Errorf("the host in %s is down: resume it with `rookery host`, or use the state of another host", c.State)
	}
	return fmt.Errorf("the chip in %s is %w: resume it with `rookery up --state %[1]s`", c.State, ErrDown)
}

// ErrDown is in the error of CheckUsable for a chip that Up would start.
var ErrDown = errors.New("down")

// ErrAnotherChip is in the error of CheckSame.
var ErrAnotherChip = errors.New("another is there now")

// AwaitAnother returns the error of CheckSame as soon as there is one, or nil when ctx is done.
// From outside, a chip that has been put back to a backup counts as another once its hosts are not those that are known here.
func (c *Chip) AwaitAnother(ctx context.Context) (err error) {
	if c.IsOutside() {
		return c.awaitPutBack(ctx, c.hasOtherHosts)
	}
	for err == nil && sleep(ctx, time.Second) {
		err = c.CheckSame()
	}
	return err
}

// CheckSame fails if the folder has been given to another chip since it was opened. That one numbers its jobs in the same way.
func (c *Chip) CheckSame() error {
	if c.IsOutside() {
		return nil
	}
	now, err := Open(c.State)
	if err != nil || slices.Equal(now.Founders, c.Founders) && (c.Founders != nil || now.Birth == c.Birth) {
		return nil
	}
	return fmt.Errorf("the chip in %s has been removed, and %w", c.State, ErrAnotherChip)
}

func (c *Chip) path(name string) string { return filepath.Join(c.State, name) }

// process is the process of instance id.
func (c *Chip) process(id int) process { return process(c.path("processes/" + strconv.Itoa(id))) }

func (c *Chip) supervisor() process { return process(c.path("processes/supervisor")) }

// rpcServer is the process of `rookery host`.
func (c *Chip) rpcServer() process { return process(c.path("processes/host")) }

func (c *Chip) isDown() bool { return exists(c.path("down")) || c.owner != nil && c.owner.down.Load() }

func (c *Chip) running() bool {
	if c.isDown() {
		return false
	}
	for _, id := range c.local() {
		if c.process(id).pid() != 0 {
			return true
		}
	}
	return c.supervisor().pid() != 0
}

// checkInReach fails if the chip runs where this process cannot signal it. It must then not be taken to have stopped.
func (c *Chip) checkInReach() error {
	if c.owner == nil && slices.ContainsFunc(append(c.processes(c.local()), c.supervisor()), process.isElsewhere) {
		return fmt.Errorf("the chip in %s runs in another container, or on another machine: give this command there", c.State)
	}
	return nil
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

// isGone reports that there is sure to be nothing at a path.
func isGone(path string) bool {
	_, err := os.Lstat(path)
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR)
}
