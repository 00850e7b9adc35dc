package test

import (
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// justAfter runs a job whose script has two halves, and has the host act between them. The job prints nothing before that, and the
// host does not linger, so only the job's open can have told the folder's server what is open.
func justAfter(t *testing.T, m *machine, dir, first string, host func(), second string) *session {
	job := m.job(t, first+"; : >opened; until [ -e acted ]; do :; done; "+second, "--dir", dir)
	for wait := within(t, 1); wait.Err() == nil && !isThere(dir+"/opened"); {
		time.Sleep(100 * time.Microsecond)
	}
	host()
	must(0, os.WriteFile(dir+"/acted", nil, 0o644))(t)
	return job
}

// No job has listed the directory that the file goes to.
func TestAFileIsTheSameFromTheMomentThatItIsOpened(t *testing.T) {
	const setUp = "mkdir -p p/new p/far; echo old >p/new/a"
	move := func(t *testing.T, root, to string) { must(0, os.Rename(root+"/p/new/a", root+"/"+to))(t) }
	tests := map[string]func(*testing.T, *machine){
		"the host writes it after its removal": func(t *testing.T, m *machine) {
			root := folderWith(t, setUp)
			hidden := must(os.OpenFile(root+"/p/new/a", unix.O_PATH, 0))(t)
			job := justAfter(t, m, root+"/p", "exec 4<new/a", func() {
				must(0, os.Remove(root+"/p/new/a"))(t)
				must(0, os.WriteFile("/proc/self/fd/"+strconv.Itoa(int(hidden.Fd())), []byte("newer\n"), 0))(t)
				hidden.Close()
			}, "flock 4; cat <&4")
			expect(t, "the file", job.ends(0), "newer\n")
		},
	}
	for _, to := range []string{"p/far/a", "outside"} {
		tests["the job writes it in "+to] = func(t *testing.T, m *machine) {
			root := folderWith(t, setUp)
			justAfter(t, m, root+"/p", "exec 4>>new/a", func() { move(t, root, to) }, "echo more >&4; chmod 600 /proc/self/fd/4").ends(0)
			expect(t, "the file", onHost(t, root, "stat -c %a "+to+"; cat "+to), "600\nold\nmore\n")
		}
		tests["the host writes it in "+to] = func(t *testing.T, m *machine) {
			root := folderWith(t, setUp)
			job := justAfter(t, m, root+"/p", "exec 4<new/a", func() {
				move(t, root, to)
				must(0, os.WriteFile(root+"/"+to, []byte("newer\n"), 0))(t)
			}, "flock opened true; stat -Lc %h /proc/self/fd/4; cat <&4")
			expect(t, "its links and bytes", job.ends(0), "1\nnewer\n")
		}
		tests["the host locks it in "+to] = func(t *testing.T, m *machine) {
			root := folderWith(t, setUp)
			locked := must(os.Open(root + "/p/new/a"))(t)
			defer locked.Close()
			must(0, unix.Flock(int(locked.Fd()), unix.LOCK_EX))(t)
			job := justAfter(t, m, root+"/p", "exec 4<new/a", func() { move(t, root, to) }, "flock -n 4 || echo busy")
			expect(t, "the lock", job.ends(0), "busy\n")
		}
	}
	onAllMachines(t, subtests(tests))
}

func TestTheHostTakesEachNewFileAwayAtOnce(t *testing.T) {
	t.Parallel()
	const files = 150
	dir := folderWith(t, "mkdir in done")
	job := temporaryMachine(t).job(t, "for i in $(seq "+strconv.Itoa(files)+"); do exec 4>in/$i; echo a >&4; echo b >&4; done", "--dir", dir)
	for i, wait := 1, within(t, 1); i <= files && wait.Err() == nil; {
		if os.Rename(dir+"/in/"+strconv.Itoa(i), dir+"/done/"+strconv.Itoa(i)) == nil {
			i++
		}
	}
	job.ends(0)
	expect(t, "the lines", onHost(t, dir, "cat done/* | wc -l"), strconv.Itoa(2*files)+"\n")
}

// Each story is played on the host alone too, and must give the same output.
func TestAnOpenFileThatHasLeftItsFolderIsStillTheHosts(t *testing.T) {
	const look = "stat -Lc '%h %a' /proc/self/fd/4; cat <&4"
	tests := map[string]func(*testing.T, *machine){}
	for name, c := range map[string]struct{ leave, job string }{
		"it is removed":                {"rm p/d/a", look},
		"its directory is removed":     {"rm -r p/d", look + "; ln -L /proc/self/fd/4 kept 2>/dev/null || echo refused"},
		"its directory is moved out":   {"mv p/d .", look},
		"it is moved out, and back in": {"mv p/d/a .; echo 3 >>a; mv a p/far", look},
	} {
		tests[name] = func(t *testing.T, m *machine) {
			const setUp, change = "mkdir -p p/d p/far; echo 1 >p/d/a", "echo 2 >&5; chmod 600 /proc/self/fd/5"
			root := folderWith(t, setUp)
			onHostToo := must(os.OpenFile(root+"/p/d/a", os.O_WRONLY|os.O_APPEND, 0))(t)
			defer onHostToo.Close()
			sh := m.shell(t, "--dir", root+"/p")
			sh.enter("exec 4<d/a\n")
			sh.do(":")
			onHost(t, root, c.leave)
			sh.do(":")
			must(onHostToo.WriteString("2\n"))(t)
			sh.do(":")
			must(0, onHostToo.Chmod(0o600))(t)
			expect(t, "the output", sh.do(c.job), onHost(t, folderWith(t, setUp), "exec 4<p/d/a 5>>p/d/a; "+c.leave+"; "+change+"; cd p; "+c.job))
			sh.exits(0)
		}
	}
	onAllMachines(t, subtests(tests))
}

func TestAnOpenFileThatMovesWhileThereIsNoServerIsNamed(t *testing.T) {
	t.Parallel()
	m := remoteMachine(t)
	for _, maker := range []string{"touch", "mkdir"} {
		testMoveWithNoServer(t, m, folderWith(t, "mkdir old; echo 1 >log; "+maker+" lock"))
	}
}

func testMoveWithNoServer(t *testing.T, m *machine, dir string) {
	locked := must(os.Open(dir + "/lock"))(t)
	defer locked.Close()
	must(0, unix.Flock(int(locked.Fd()), unix.LOCK_EX))(t)
	job := m.leave(t, dir, "exec 4>>log 5<lock", "{ flock -n 5 2>&1 || echo failed; } >/tmp/tried & echo 2 >&4; wait; cp /tmp/tried .")
	killFileKeeper(t, dir)
	onHost(t, dir, "mv log lock old; echo other >log")
	job.run()
	job.collect(125, dir+"/log could not be written")
	expect(t, "the logs and the lock", onHost(t, dir, "cat old/log log tried"), "1\nother\nflock: 5: Stale file handle\nfailed\n")
	if kept := rescued(t, &job.stderr); !strings.HasSuffix(kept, "2\n") {
		t.Errorf("the job's version has %q", kept)
	}
}

func TestAnAppendGoesToNoOtherFileIfItsOwnLeftWhileThereWasNoServer(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, "echo 1 >log")
	job := m.leave(t, dir, "exec 4>>log", "echo 2 >&4")
	killFileKeeper(t, dir)
	onHost(t, dir, "mv log "+t.TempDir()+"; echo other >log")
	job.run()
	m.attach(job.shell)
	job.exits(125, dir+"/log could not be written", "while no server had it open")
	expect(t, "the new log", onHost(t, dir, "cat log"), "other\n")
}

func TestAnOpenFileIsFollowedWhenAJobOfAnotherFolderMovesItsDirectory(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir -p w/d w/e; echo old >w/d/f")
	sh := m.shell(t, "--dir", dir)
	sh.enter("exec 4<w/d/f\n")
	expect(t, "the file", sh.do("cat <&4"), "old\n")
	m.job(t, "mv d e", "--dir", dir+"/w").ends(0)
	onHost(t, dir, "echo new >>w/e/d/f")
	expect(t, "the rest of it", sh.do("cat <&4"), "new\n")
	sh.exits(0)
}
