package store

import (
	"encoding/binary"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// builtFolder has been through two jobs, with an edit between them.
func builtFolder(t *testing.T) folder {
	f := newFolder(t)
	if err := unix.Setxattr(f.dir, "user.test", nil, 0); err != nil {
		t.Skip(err)
	}
	f.write("a.c", "one", -2*time.Hour)
	f.build("a.c now", "a.o")
	f.write("b.c", "one", 0)
	f.build("a.c a.o b.c now", "b.o")
	return f
}

// build runs a job that is parted from the edits around it by more than the file system's tick.
func (f folder) build(order, output string) {
	f.Helper()
	time.Sleep(2 * coarseTick)
	f.end(f.begin(order), output)
	time.Sleep(2 * coarseTick)
}

func (f folder) inAnotherStore() folder {
	f.store = must(Open(f.TempDir()))
	return f
}

func (f folder) copied(keeping string) folder {
	to := f.TempDir() + "/copy"
	check(f, exec.Command("cp", "-r", "--preserve="+keeping, f.dir, to).Run())
	f.dir = to
	return f
}

func TestAnotherStoreRebuildsAfterAnEditWithAnOldTime(t *testing.T) {
	const unchanged, outOfDate = "a.c a.o b.c b.o now", "a.o b.o a.c b.c now"
	for name, story := range map[string]func(f folder){
		"no edit": func(f folder) {
			check(f, os.Chmod(f.dir+"/a.c", 0o400))
			f.inAnotherStore().begin(unchanged)
			f.copied("all").inAnotherStore().begin(unchanged)
		},
		"an edit by the clock": func(f folder) {
			f.write("a.c", "two", 0)
			f.inAnotherStore().begin("a.o b.c b.o a.c now")
		},
		"an old edit": func(f folder) {
			f.write("a.c", "two", -time.Hour)
			f = f.inAnotherStore()
			f.begin(outOfDate)
			f.build(outOfDate, "a.o")
			f.build("b.o a.c b.c a.o now", "b.o")
			f.begin("a.c b.c a.o b.o now")
			f.inAnotherStore().begin("a.c b.c a.o b.o now")
		},
		"an old edit in a copy": func(f folder) {
			f.write("a.c", "two", -time.Hour)
			f.copied("all").inAnotherStore().begin(outOfDate)
		},
		"an edit with an output's time": func(f folder) {
			f.write("a.c", "two", 0)
			check(f, os.Chtimes(f.dir+"/a.c", time.Time{}, must(os.Stat(f.dir+"/a.o")).ModTime()))
			f.inAnotherStore().begin(outOfDate)
		},
		"an old edit that the first store saw and did not build": func(f folder) {
			f.write("a.c", "two", -time.Hour)
			f.build("a.o b.c b.o a.c now", "log")
			f.inAnotherStore().begin("a.o b.o log a.c b.c now")
		},
		"an old output put back": func(f folder) {
			f.write("a.o", "from a backup", -3*time.Hour)
			f.inAnotherStore().begin("b.o a.o a.c b.c now")
		},
		"back in the first store": func(f folder) {
			f.inAnotherStore().build(unchanged, "c.o")
			f.write("a.c", "two", -time.Hour)
			f.begin("a.o b.o c.o b.c a.c now")
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(builtFolder(t))
		})
	}
}

func TestASealCoversAllOutputsHoweverManyEditsPartThem(t *testing.T) {
	h := history{files: map[uint64]record{}}
	for i := range int64(4 * mostPeriods) {
		h.files[uint64(i)] = record{host: i, shown: i, flags: recordFlags(i % 2 * int64(output))}
	}
	var l seal
	l.summarize(&h)
	for _, r := range h.files {
		if in := l.periodOf(r.host); r.is(output) && in == nil || !r.is(output) && in != nil && !in.Mixed || len(l.outputs) > mostPeriods {
			t.Fatalf("%+v is in %v, of %d periods", r, in, len(l.outputs))
		}
	}
}

// Nothing in such a copy says that a job has built it, or what a.c then held.
func TestACopyWithNoSealIsTakenAsLinuxTakesIt(t *testing.T) {
	f := builtFolder(t)
	f.write("a.c", "two", -time.Hour)
	f = f.copied("timestamps").inAnotherStore()
	if job := f.begin("a.c a.o b.c b.o now"); job.Shown != job.Taken {
		t.Error("the job does not see the host's times")
	}
	if said, err := exec.Command("make", "-q", "-C", f.dir, "a.o").CombinedOutput(); err != nil {
		t.Errorf("the host's make does not take a.o for up to date: %v %s", err, said)
	}
}

func TestTracesFromBeforeThereWereInputsStillCount(t *testing.T) {
	f := builtFolder(t)
	var l seal
	data := must(readSeal(f.dir))
	l.decode(data)
	check(t, unix.Setxattr(f.dir, sealName, data[:len(data)-len(l.outputs)*binary.Size(periodInputs{})], 0))
	f.write("a.c", "two", -time.Hour)
	f.inAnotherStore().begin("a.o b.o a.c b.c now")

	name := f.store.path("histories", historyName(f.dir))
	check(t, os.Rename(name, strings.TrimSuffix(name, historyFormat)+formatWithoutInputs))
	check(t, unix.Removexattr(f.dir, sealName))
	f.begin("a.o b.c b.o a.c now")
}
