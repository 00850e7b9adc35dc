package store

import (
	"cmp"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"rookery/internal/storage/image"
)

// folder stands in for a client and its jobs, whose clock is that of the test.
type folder struct {
	*testing.T
	store Store
	dir   string
	taken *time.Time // when the last job began
}

func newFolder(t *testing.T) folder {
	return folder{t, must(Open(t.TempDir())), t.TempDir(), new(time.Time)}
}

func (f folder) write(name, text string, ahead time.Duration) {
	check(f, os.WriteFile(f.dir+"/"+name, []byte(text), 0o600))
	if ahead != 0 {
		check(f, os.Chtimes(f.dir+"/"+name, time.Time{}, time.Now().Add(ahead)))
	}
}

// begin takes the folder in, and wants the job to see its files in this order, with "now" among them.
func (f folder) begin(order string) Folder {
	f.Helper()
	now := time.Now()
	*f.taken = now
	job := must(ForFolders{Store: f.store}.TakeInForJob([]Place{{f.dir, "/job"}}, func() (time.Time, error) { return now, nil }))[0]
	tree, times, names := must(f.store.Disk().OpenTree(job.Shown)), map[string]int64{"now": now.UnixNano()}, []string{"now"}
	for node := image.Root + 1; int(node) < tree.Len(); node++ {
		times[tree.Name(node)], names = tree.Mtime(node), append(names, tree.Name(node))
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(times[a], times[b]) })
	if got := strings.Join(names, " "); got != order {
		f.Errorf("the job sees %q, and should see %q", got, order)
	}
	return job
}

func (f folder) end(job Folder, output string) {
	shown := time.Now().UnixNano()
	f.write(output, "out", time.Nanosecond)
	outputs := []Output{{Path: output, Type: image.Regular, Size: 3, Host: must(os.Stat(f.dir + "/" + output)).ModTime().UnixNano(), Shown: shown}}
	disk := f.store.Disk()
	visit := Visit{Place{f.dir, "/job"}, must(disk.OpenTree(job.Taken)), must(disk.OpenTree(job.Shown)), outputs}
	check(f, f.store.NoteJob(Job{Visits: []Visit{visit}, Began: f.taken.UnixNano(), Ended: shown}))
}

func TestAChangedSourceIsNewerThanTheOutputs(t *testing.T) {
	f := newFolder(t)
	f.write("a.c", "one", -2*time.Hour)
	job := f.begin("a.c now")
	if job.Shown != job.Taken {
		t.Error("times were changed, though all clocks agree")
	}
	f.end(job, "a.o")
	f.begin("a.c a.o now")
	f.write("a.c", "two", -time.Hour)
	f.write("new", "", -time.Minute)
	f.write("old", "", -3*time.Hour)
	job = f.begin("old a.o a.c new now")
	f.begin("old a.o a.c new now")
	f.end(job, "a.o")
	f.begin("old a.c new a.o now")
	f.write("a.o", "from a backup", -4*time.Hour)
	f.begin("a.o old a.c new now")
}

func TestAnEditDuringAJobIsNewerThanItsOutputs(t *testing.T) {
	for _, seenMeanwhile := range []bool{false, true} {
		f := newFolder(t)
		f.write("a.c", "one", 0)
		job := f.begin("a.c now")
		if f.write("a.c", "two", 0); seenMeanwhile {
			f.begin("a.c now")
		}
		f.end(job, "a.o")
		f.begin("a.o a.c now")
	}
}

func TestOnlyAFarFutureIsShownAsTheFuture(t *testing.T) {
	f := newFolder(t)
	f.write("far", "", 1000*time.Hour)
	f.write("later", "", 2*time.Hour)
	f.write("soon", "", time.Hour)
	f.end(f.begin("soon later now far"), "out")
	must(f.store.Prune())
	f.begin("soon later out now far")
}

func TestAScanDoesNotUndoWhatAJobHasNotedMeanwhile(t *testing.T) {
	f := newFolder(t)
	f.write("a.c", "one", -time.Hour)
	f.end(f.begin("a.c now"), "earlier.o")
	job := f.begin("a.c earlier.o now")
	f.sh("echo two >a.c")
	must(ForFolders{Store: f.store}.TakeInForJob([]Place{{f.dir, "/job"}}, func() (time.Time, error) {
		f.end(job, "a.o") // after the scan, and before the history is written
		return time.Now(), nil
	}))
	f.begin("earlier.o a.o a.c now")
}

func TestAnotherJobsOutputDoesNotPassForOneWithARoundedTime(t *testing.T) {
	ours := Output{Type: image.Regular, Size: 3, Host: 1_700_000_001_234_567_891}
	for mtime, is := range map[int64]bool{ours.Host: true, 1_700_000_001_234_567_800: true, 1_700_000_000e9: true, 1_700_000_001_111_111_100: false} {
		if ours.isAt(&found{entry: image.Entry{Mode: image.Regular, Size: 3, Mtime: mtime}}) != is {
			t.Errorf("a file with the time %d is the output: %v", mtime, !is)
		}
	}
}

// The earlier build may also be used again between two jobs of this one.
func TestAnEditIsNotLostToAnUpgrade(t *testing.T) {
	for _, knownBefore := range []bool{false, true} {
		f := newFolder(t)
		f.write("a.c", "one", -2*time.Hour)
		if knownBefore {
			f.begin("a.c now")
		}
		f.write("a.o", "out", -time.Minute)
		data := append([]byte(f.dir), make([]byte, 1+len(image.Hash{}))...)
		source := digestOf(image.Entry{Mode: image.Regular, Content: image.Sum([]byte("one"))})
		for name, r := range map[string]record{"a.c": {digest: source}, "a.o": {digest: 3, flags: output | unread}} {
			mtime := uint64(must(os.Stat(f.dir + "/" + name)).ModTime().UnixNano())
			data = must(binary.Append(data, binary.LittleEndian, []uint64{keyOf(name), r.digest, mtime, mtime, uint64(r.flags)}))
		}
		check(t, os.WriteFile(f.store.path("histories", image.Sum([]byte(f.dir)).String()), data, 0o600))
		must(f.store.Prune())
		f.write("a.c", "two", -3*time.Hour)
		f.end(f.begin("a.o a.c now"), "a.o")
		f.begin("a.c a.o now")
	}
}
