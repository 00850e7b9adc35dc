package test

import (
	"fmt"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

func TestAJobDoesNotPayForWhatItLeavesAlone(t *testing.T) {
	t.Parallel()
	for _, m := range []*machine{temporaryMachine(t), localMachine(t)} {
		dir := folderWith(t, "mkdir -p unused/deep; echo used >a; echo unused >b; : >unused/deep/c")
		watch := must(unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC))(t)
		defer unix.Close(watch)
		for _, name := range []string{"/b", "/unused", "/unused/deep"} {
			must(unix.InotifyAddWatch(watch, dir+name, unix.IN_ACCESS))(t)
		}
		expect(t, "the job", m.job(t, "ls; cat a; echo >made", "--dir", dir).ends(0), "a\nb\nunused\nused\n")
		if _, err := unix.Read(watch, make([]byte, 4096)); err != unix.EAGAIN {
			t.Errorf("%s has read what its job did not use: %v", m.verb, err)
		}
	}
}

func TestASmallChangeKeepsLittleDisk(t *testing.T) {
	t.Parallel()
	const jobs, mostEach = 5, 64 << 10
	home, dir := t.TempDir(), folderWith(t, "seq -f f%g.c 5000 | xargs touch")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3")
	kept := func(edit int) int {
		onHost(t, dir, fmt.Sprint("echo ", edit, " >edited"))
		expect(t, "the file", run(t, on(t, chip, "exec", "--dir", dir, "cat", "edited")), fmt.Sprintln(edit))
		// The logs are left out, since checkpoints bound them.
		return must(strconv.Atoi(strings.Fields(onHost(t, "/", "du -scb --exclude instances "+home+" "+chip.State+" | tail -1"))[0]))(t)
	}
	first, last := kept(0), 0
	for i := range jobs {
		last = kept(i + 1)
	}
	if each := (last - first) / jobs; each > mostEach {
		t.Errorf("each job has kept %d bytes", each)
	}
}

func TestRunKeepsNoCopyOfAFolder(t *testing.T) {
	t.Parallel()
	root := folderWith(t, "mkdir p tmp; echo token=hunter2 >p/env; seq 100000 >>p/env")
	b := rookery(t).With(store.HomeVariable, root+"/store").With("TMPDIR", root+"/tmp")
	run(t, b.Command(within(t, 1), "run", "--kernels", "3", "--dir", root+"/p", "cat", "env"))
	expect(t, "the files with its text", onHost(t, root, "grep -rl hunter2"), "p/env\n")
}

// A test driver on the host runs jobs side by side, and writes its log in their folder.
func TestJobsRunBesideAGrowingLog(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	log := must(os.OpenFile(dir+"/log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600))(t)
	defer log.Close()
	var drivers sync.WaitGroup
	for driver := range 6 {
		drivers.Go(func() {
			for i := range 8 {
				line := fmt.Sprintln("passed", driver, i)
				_, _ = log.WriteString(line) // the job tells if that failed
				if seen, err := rig.Output(on(t, chip, "exec", "--mount", dir+":ro", "cat", dir+"/log")); err != nil || !strings.Contains(seen, line) {
					t.Errorf("a job has read %q, without %q: %v", seen, line, err)
				}
			}
		})
	}
	drivers.Wait()
}
