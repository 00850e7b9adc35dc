package statedir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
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
const StartsTally, FilesTally = "starts", "files"

// countsDir is outside the instances' disks. To put back only one of those is a fault, and no attempt to put back the chip.
func (d *Dir) countsDir() string { return d.Path("counts") }

func TallyName(base string, count int) string { return base + "." + strconv.Itoa(count) }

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

// CountStart does not keep a chip from starting on a full disk.
func (d *Dir) CountStart() {
	file, inName, unread := readTally(d.State, StartsTally)
	if unread != nil {
		return
	}
	count := max(file.Count, inName) + 1
	if hostfile.Write(d.Path(StartsTally), hostfile.WithSum(fmt.Appendf(nil, `{"Count":%d}`, count))) == nil {
		_, _ = hostfile.Touch(d.Path(TallyName(StartsTally, count))), hostfile.Remove(d.Path(TallyName(StartsTally, inName)))
	}
}

// CountStop tells a copy that was taken while the chip ran from what came after.
func (d *Dir) CountStop() {
	if file, _, _ := readTally(d.State, StartsTally); file.Count > 0 && cmp.Or(d.FindMixture()) == nil {
		d.CountStart()
	}
}

// FileCounter returns an instance's Config.MadeFile, or nil. A count that cannot be kept does not stop the instance.
func (d *Dir) FileCounter(id int) func() {
	path := filepath.Join(d.countsDir(), strconv.Itoa(id))
	if d.Fleeting || os.MkdirAll(path, 0o700) != nil {
		return nil
	}
	dir, err := os.OpenRoot(path) // so that a process whose folder has been replaced does not count in its successor's
	if err != nil {
		return nil
	}
	starts, _, _ := readTally(d.State, StartsTally)
	boot := d.tallyBoot()
	file, inName, unread := readTally(path, FilesTally)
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
		f, err := dir.OpenFile(FilesTally, os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return
		}
		defer f.Close()
		// The text keeps its length, and is within one sector.
		_, err = f.Write(hostfile.WithSum(fmt.Appendf(nil, `{"Count":%19d,"Starts":%19d,"Boot":%q}`, count, starts.Count, boot)))
		if err != nil || boot == "" && unix.Fdatasync(int(f.Fd())) != nil {
			return
		}
		if name := TallyName(FilesTally, count); dir.Rename(TallyName(FilesTally, inName), name) == nil || dir.WriteFile(name, nil, 0o600) == nil {
			inName = count
		}
	}
	if d.Instances().Mode().Flushes() { // an instance's loop then waits for no sync, and the count may trail the file by one
		return func() { go countOne() }
	}
	return countOne
}

// tallyBoot is empty if the instances' tallies are synced.
func (d *Dir) tallyBoot() (boot string) {
	if d.Durability != hostnet.Power {
		boot, _ = d.Instances().Boot() // without it no instance starts
	}
	return boot
}

// CheckUnmixed fails only for a mixture that is seen.
func (d *Dir) CheckUnmixed() error {
	mixed, _ := d.FindMixture()
	return mixed
}

// MayBeMixed is for a greeting. Another host sets its logs aside on the word that this folder is in order, so a doubt counts against that.
func (d *Dir) MayBeMixed() bool { return cmp.Or(d.FindMixture()) != nil }

// FindMixture is for a start, which must not go on in doubt either: it would wipe out the trace.
func (d *Dir) FindMixture() (mixed, doubt error) {
	starts, inName, unread := readTally(d.State, StartsTally)
	later, uncounted := d.hasLaterFiles(starts.Count)
	trace := ""
	if starts.Count > 0 && inName > starts.Count {
		trace = d.Path(TallyName(StartsTally, inName))
	} else if later {
		trace = d.countsDir()
	} else if err := cmp.Or(unread, uncounted); err != nil {
		return nil, fmt.Errorf("cannot tell whether a backup has been copied over later files in %s: try again, or remove %s and %s to go on unchecked: %w",
			d.State, d.Path(StartsTally), d.countsDir(), err)
	} else {
		return nil, nil
	}
	return fmt.Errorf("a backup has been copied over later files in %s, which would be used in its place: copy it into an empty folder, "+
		"or remove %s to try the mixture", d.State, trace), nil
}

// hasLaterFiles reports whether an instance has made a file that is later than its tally, with no start or stop in between.
func (d *Dir) hasLaterFiles(starts int) (later bool, unread error) {
	boot := d.tallyBoot()
	folders, err := os.ReadDir(d.countsDir())
	unread = unlessGone(err)
	for _, e := range folders {
		file, inName, err := readTally(filepath.Join(d.countsDir(), e.Name()), FilesTally)
		if file.Count > 0 && inName > file.Count && file.Starts == starts && file.Boot == boot {
			return true, nil
		}
		unread = cmp.Or(unread, err)
	}
	return false, unread
}
