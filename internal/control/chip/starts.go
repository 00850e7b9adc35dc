package chip

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
)

// A backup that is copied over a folder replaces the files of the same names, and leaves the later logs beside them, which would win.
// So a chip counts its starts and stops twice: in a file, which the copy sets back, and in a name, which it does not. In between, each
// instance counts the files that it makes in the same way, since the backup may be of a running chip.
//
// Invariant: no name has a greater count than its file, unless that has happened. A later copy over an earlier one is harmless, and passes.

// A tally is the file of such a count.
type tally struct {
	Count int
	// That of an instance is not synced unless its logs are. So it says nothing after the next start or stop, or in another Boot.
	Starts int    `json:",omitempty"`
	Boot   string `json:",omitempty"`
}

// The names of the tallies: one in the state folder, and one in each folder of countsDir.
const startsTally, filesTally = "starts", "files"

// countsDir is outside the instances' disks. To put back only one of those is a fault, and no attempt to put back the chip.
func (c *Chip) countsDir() string { return c.path("counts") }

func tallyName(base string, count int) string { return base + "." + strconv.Itoa(count) }

// readTally returns the file, or the zero one if that is absent or damaged, and the greatest count in a name. If anything is unread,
// nobody may count on from those: the file could fall behind a name that was missed, and look like a backup's.
func readTally(dir, base string) (file tally, inName int, unread error) {
	entries, unlisted := os.ReadDir(dir) // the names come first, since the count may be going up
	for _, e := range entries {
		if rest, is := strings.CutPrefix(e.Name(), base+"."); is {
			count, _ := strconv.Atoi(rest)
			inName = max(inName, count)
		}
	}
	text, err := os.ReadFile(filepath.Join(dir, base))
	if err != nil || hostfile.UnmarshalSummed(text, &file) != nil {
		file = tally{}
	}
	return file, inName, cmp.Or(unlessGone(unlisted), unlessGone(err))
}

func unlessGone(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, unix.ENOTDIR) {
		return nil
	}
	return err
}

// countStart does not keep a chip from starting on a full disk.
func (c *Chip) countStart() {
	file, inName, unread := readTally(c.State, startsTally)
	if unread != nil {
		return
	}
	count := max(file.Count, inName) + 1
	if hostfile.Write(c.path(startsTally), hostfile.WithSum(fmt.Appendf(nil, `{"Count":%d}`, count))) == nil {
		_, _ = touch(c.path(tallyName(startsTally, count))), remove(c.path(tallyName(startsTally, inName)))
	}
}

// countStop tells a copy that was taken while the chip ran from what came after.
func (c *Chip) countStop() {
	if file, _, _ := readTally(c.State, startsTally); file.Count > 0 && cmp.Or(c.findMixture()) == nil {
		c.countStart()
	}
}

// fileCounter returns an instance's Config.MadeFile, or nil. A count that cannot be kept does not stop the instance.
func (c *Chip) fileCounter(id int) func() {
	path := filepath.Join(c.countsDir(), strconv.Itoa(id))
	if c.Fleeting || os.MkdirAll(path, 0o700) != nil {
		return nil
	}
	dir, err := os.OpenRoot(path) // so that a process whose folder has been replaced does not count in its successor's
	if err != nil {
		return nil
	}
	starts, _, _ := readTally(c.State, startsTally)
	boot := c.tallyBoot()
	file, inName, unread := readTally(path, filesTally)
	if unread != nil {
		dir.Close()
		return nil
	}
	count := max(file.Count, inName)
	var mu sync.Mutex
	countOne := func() {
		mu.Lock()
		defer mu.Unlock()
		count++
		f, err := dir.OpenFile(filesTally, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return
		}
		defer f.Close()
		// The text keeps its length, and is within one sector.
		_, err = f.Write(hostfile.WithSum(fmt.Appendf(nil, `{"Count":%19d,"Starts":%19d,"Boot":%q}`, count, starts.Count, boot)))
		if err != nil || boot == "" && unix.Fdatasync(int(f.Fd())) != nil {
			return
		}
		if name := tallyName(filesTally, count); dir.Rename(tallyName(filesTally, inName), name) == nil || dir.WriteFile(name, nil, 0o600) == nil {
			inName = count
		}
	}
	if c.Instances().Mode().Flushes() { // an instance's loop then waits for no sync, and the count may trail the file by one
		return func() { go countOne() }
	}
	return countOne
}

// tallyBoot is empty if the instances' tallies are synced.
func (c *Chip) tallyBoot() (boot string) {
	if c.Durability != instance.Power {
		boot, _ = c.Instances().Boot() // without it no instance starts
	}
	return boot
}

// checkUnmixed fails only for a mixture that is seen.
func (c *Chip) checkUnmixed() error {
	mixed, _ := c.findMixture()
	return mixed
}

// mayBeMixed is for a greeting. Another host sets its logs aside on the word that this folder is in order, so a doubt counts against that.
func (c *Chip) mayBeMixed() bool { return cmp.Or(c.findMixture()) != nil }

// findMixture is for a start, which must not go on in doubt either: it would wipe out the trace.
func (c *Chip) findMixture() (mixed, doubt error) {
	starts, inName, unread := readTally(c.State, startsTally)
	later, uncounted := c.hasLaterFiles(starts.Count)
	trace := ""
	if starts.Count > 0 && inName > starts.Count {
		trace = c.path(tallyName(startsTally, inName))
	} else if later {
		trace = c.countsDir()
	} else if err := cmp.Or(unread, uncounted); err != nil {
		return nil, fmt.Errorf("cannot tell whether a backup has been copied over later files in %s: try again, or remove %s and %s to go on unchecked: %w",
			c.State, c.path(startsTally), c.countsDir(), err)
	} else {
		return nil, nil
	}
	return fmt.Errorf("a backup has been copied over later files in %s, which would be used in its place: copy it into an empty folder, "+
		"or remove %s to try the mixture", c.State, trace), nil
}

// hasLaterFiles reports whether an instance has made a file that is later than its tally, with no start or stop in between.
func (c *Chip) hasLaterFiles(starts int) (later bool, unread error) {
	boot := c.tallyBoot()
	folders, err := os.ReadDir(c.countsDir())
	unread = unlessGone(err)
	for _, e := range folders {
		file, inName, err := readTally(filepath.Join(c.countsDir(), e.Name()), filesTally)
		if file.Count > 0 && inName > file.Count && file.Starts == starts && file.Boot == boot {
			return true, nil
		}
		unread = cmp.Or(unread, err)
	}
	return false, unread
}

// A host with a mixture cannot tell whether it is one old disk, or whether the whole chip is being put back, with the other folders in
// any order and either way. spec/mixtures is the model.
//
// Invariant: no instance of a host starts on a mixture. Its files are set aside first, so that the other hosts' disks decide.

// awaitUnmixed holds up a host whose folder is a mixture until it may be the one bad disk, and then empties its instances' disks.
func (c *Chip) awaitUnmixed(ctx context.Context, say func(string)) error {
	mixed, doubt := c.findMixture()
	if mixed == nil || c.hasMostSeats() {
		return cmp.Or(mixed, doubt)
	}
	if err := until(ctx, func() bool {
		if c.isDown() || c.mayBeTheOneMixture(ctx) {
			return true
		}
		say(fmt.Sprintf("waiting for the other members' folders to be in order, since %v", mixed))
		return false
	}); err != nil {
		return err
	}
	if c.isDown() {
		return errTakenDown
	}
	say(fmt.Sprintf("a backup has been copied over later files in %s, so this host takes the chip's state from the others: "+
		"its own logs are in instances/*/%s* until the chip is ready", c.State, asideName))
	for _, id := range c.local() {
		if err := setAside(c.Instances().Dir(id)); err != nil {
			return fmt.Errorf("%w (%w)", mixed, err)
		}
	}
	if err := instance.ForgetUnborn(c.State); err != nil {
		return err
	}
	c.countStart()
	return cmp.Or(c.findMixture()) // or the next start would set good logs aside
}

// mayBeTheOneMixture reports that another member's folder is in order, and that none is heard to be a mixture.
func (c *Chip) mayBeTheOneMixture(ctx context.Context) bool {
	heard := c.greetings(ctx, c.others(c.Here))
	// A backup that had no decrees yet has left the later ones, and the others must not learn those from here.
	knowsAll := func(g greeting) bool { return len(g.Decrees) >= c.membership().Len() }
	return slices.ContainsFunc(heard, knowsAll) && !slices.ContainsFunc(heard, func(g greeting) bool { return g.Mixed })
}

// A copy over the folder of a host that runs is damage, which its instances mend from their memory. Only the tallies would stay behind,
// and have the next start set good logs aside, when another disk may be the bad one.
//
// Invariant: a host's instances are not shown as up while its folder counts as a mixture.

// whyMixed is for a status. It is empty unless this is a host with a mixture.
func (c *Chip) whyMixed() string {
	if len(c.Hosts) < 2 || c.checkUnmixed() == nil {
		return ""
	}
	return "a backup has been copied over its host's folder: to put the chip back, stop all hosts and copy each into an empty folder"
}

// keepUnmixed mends the tallies of a host that runs. If others have mixtures too, somebody is putting the chip back, and the traces stay.
func (c *Chip) keepUnmixed(ctx context.Context, say func(string)) {
	for sleep(ctx, time.Second) {
		if c.checkUnmixed() == nil || !c.mayBeTheOneMixture(ctx) {
			continue
		}
		_ = c.exclusively(func() error { // it is tried again
			if ctx.Err() == nil && !c.isDown() { // or else the instances may not have had the time
				c.countStart()
			}
			return nil
		})
		if c.checkUnmixed() == nil {
			say(fmt.Sprintf("a backup has been copied over %s while this host ran, which goes on with the chip's later state", c.State))
		}
	}
}

// hasMostSeats reports whether some kernel cannot do without this host's disks.
func (c *Chip) hasMostSeats() bool {
	layout := c.Layout()
	return slices.ContainsFunc(c.KernelIDs(), func(kernel int) bool {
		here := slices.DeleteFunc(slices.Clone(layout.Seats(kernel)), func(id int) bool { return layout.HostOf(id) != c.Here })
		return 2*len(here) > len(layout.Seats(kernel))
	})
}

// asideName begins those of folders in an instance's own, which may be a disk by itself.
const asideName = "mixed"

// setAside keeps the files, since more disks may turn out to be bad. If it is cut short, the folder still counts as a mixture.
func setAside(dir string) error {
	entries, err := os.ReadDir(dir)
	aside := asideFor(dir, entries)
	if err := os.MkdirAll(aside, 0o700); err != nil {
		return err
	}
	for _, e := range entries {
		if !e.IsDir() {
			err = errors.Join(err, os.Rename(filepath.Join(dir, e.Name()), filepath.Join(aside, e.Name())))
		}
	}
	return errors.Join(err, hostfile.SyncDir(aside), hostfile.SyncDir(dir))
}

// asideFor is the last folder that was used, which may have been cut short, or a new one if any file would be replaced there:
// an emptied disk uses the same names again, and the earlier files may be the only good ones.
func asideFor(dir string, entries []fs.DirEntry) string {
	exists := func(path string) bool { _, err := os.Lstat(path); return err == nil }
	aside := filepath.Join(dir, asideName)
	isTaken := func(e fs.DirEntry) bool { return exists(filepath.Join(aside, e.Name())) }
	for n := 2; ; n++ {
		next := filepath.Join(dir, tallyName(asideName, n))
		if !exists(next) && !slices.ContainsFunc(entries, isTaken) {
			return aside
		}
		aside = next
	}
}

// asidesIn returns the folders of files that were set aside.
func asidesIn(dir string) (folders []string) {
	names, _ := fs.Glob(os.DirFS(dir), asideName+"*") // the pattern is good
	for _, name := range names {
		folders = append(folders, filepath.Join(dir, name))
	}
	return folders
}

// dropAside is for when every instance is up.
func (c *Chip) dropAside() {
	for _, id := range c.local() {
		for _, aside := range asidesIn(c.Instances().Dir(id)) {
			_ = os.RemoveAll(aside) // it only takes room
		}
	}
}
