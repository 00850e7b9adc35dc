package store

import (
	"os/exec"
	"testing"
	"time"
)

// sh runs a script in the folder, a tick of the file system's clock after all that went before.
func (f folder) sh(script string) {
	f.Helper()
	const tick = 15 * time.Millisecond
	time.Sleep(tick)
	cmd := exec.Command("sh", "-ec", script)
	cmd.Dir = f.dir
	if out, err := cmd.CombinedOutput(); err != nil {
		f.Fatalf("%s: %v: %s", script, err, out)
	}
	time.Sleep(tick)
}

func TestAHistoryFollowsAFolderThatIsMovedOrCopied(t *testing.T) {
	for _, how := range []string{"mv", "cp -a"} {
		f := newFolder(t)
		f.write("a.c", "one", -2*time.Hour)
		f.end(f.begin("a.c now"), "a.o")
		for range 2 {
			to := t.TempDir() + "/there"
			f.sh(how + ` "$PWD" ` + to)
			f.dir = to
			f.write("a.c", to, -time.Hour)
			f.end(f.begin("a.o a.c now"), "a.o")
			f.begin("a.c a.o now")
		}
	}
}

func TestAnEditIsNewerThanWhatCameFromAFastMachine(t *testing.T) {
	f := newFolder(t)
	f.write("prog", "", 11*time.Minute)
	f.write("a.o", "", 10*time.Minute)
	f.write("b.c", "", 9*time.Minute)
	f.sh("echo two >a.c")
	f.begin("b.c a.o prog a.c now")
	f.begin("b.c a.o prog a.c now")
}

// The outputs are of a build on the host, by a clock that has since been set back.
func TestAnEditIsNewerThanOutputsThatNoJobWrote(t *testing.T) {
	f := newFolder(t)
	f.write("a.c", "one", -time.Hour)
	f.write("a.o", "", -time.Minute)
	f.begin("a.c a.o now")
	check(t, f.store.changeHistory(f.dir, func(h *history) {
		r := h.files[keyOf("a.o")]
		r.shown += int64(time.Hour)
		h.files[keyOf("a.o")] = r
	}))
	f.sh("echo two >a.c")
	f.begin("a.o a.c now")
}

func TestOldOutputsThatAreMovedBackStayOld(t *testing.T) {
	f := newFolder(t)
	f.sh("mkdir build; touch build/a.o; mv build ../away")
	f.sh("echo two >a.c")
	f.end(f.begin("a.c now"), "b.o")
	f.sh("mv ../away build; touch -d 2000-01-01 build")
	f.begin("build a.o a.c b.o now")
}

func TestASourceThatIsTouchedIntoTheFutureIsShownThere(t *testing.T) {
	f := newFolder(t)
	f.write("a.c", "one", -time.Hour)
	f.end(f.begin("a.c now"), "a.o")
	f.sh("touch -d +1hour a.c")
	f.begin("a.o now a.c")
	f.sh("echo two >a.c")
	f.begin("a.o a.c now")
}

func TestEditsThatKeepTheSizeAndTheTime(t *testing.T) {
	f := newFolder(t)
	f.sh("echo one >a.c; touch -r a.c ../time")
	f.end(f.begin("a.c now"), "a.o")
	for _, edit := range []string{"echo two >a.c; touch -r ../time a.c", "echo six >../new; touch -r ../time ../new; cp -p ../new a.c", "rm a.c; echo ten >a.c"} {
		f.sh(edit)
		f.end(f.begin("a.o a.c now"), "a.o")
		f.begin("a.c a.o now")
	}
}

func TestOnlyTimesThatAreAGuessAreSuspect(t *testing.T) {
	f := newFolder(t)
	f.write("a.c", "one", -time.Hour)
	f.write("a.o", "", time.Hour)
	if job := f.begin("a.c a.o now"); job.Suspects != 1 || job.Suspect != "a.o" {
		t.Errorf("at first: %+v", job)
	}
	f.write("a.c", "two", time.Minute)
	if job := f.begin("a.o a.c now"); job.Suspects != 0 {
		t.Errorf("with a history: %+v", job)
	}
}

func TestASlowCopyFromAFastMachineKeepsItsOrder(t *testing.T) {
	f := newFolder(t)
	f.write("a.c", "", 10*time.Minute)
	f.sh("touch -d now ../time; sleep 0.02; cp -p ../time a.o")
	f.begin("a.o a.c now")
}

func TestAFolderThatTakesThePlaceOfAnotherKeepsItsOwnHistory(t *testing.T) {
	f := newFolder(t)
	other := folder{t, f.store, t.TempDir(), f.taken}
	other.write("b.c", "", -time.Hour)
	other.end(other.begin("b.c now"), "b.o")
	f.write("a.c", "one", -2*time.Hour)
	f.end(f.begin("a.c now"), "a.o")
	f.sh(`rm -r ` + other.dir + `; cp -a "$PWD" ` + other.dir)
	other.write("a.c", "two", -time.Hour)
	other.begin("a.o a.c now")
}

func TestAJobThatIsCollectedThroughAnotherStore(t *testing.T) {
	f := newFolder(t)
	f.write("a.c", "one", -2*time.Hour)
	f.sh("echo >b.c")
	job := f.begin("a.c b.c now")
	f.store = must(Open(t.TempDir()))
	must(f.store.TakeIn(f.dir)) // as the chip hands the tree over
	f.write("a.c", "two", -time.Hour)
	f.end(job, "a.o")
	f.begin("b.c a.o a.c now")
}
