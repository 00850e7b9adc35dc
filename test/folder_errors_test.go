package test

import (
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"rookery/internal/harness/need"
)

// failsOpenly wants an error of the host's to have reached the job, which then failed, or else the command's own status 125.
// Either way stderr names the file and the cause.
func (s *session) failsOpenly(file, cause string) {
	s.t.Helper()
	_ = s.cmd.Wait() // the status tells
	said := strings.ToLower(s.stderr.String())
	if s.cmd.ProcessState.ExitCode() <= 0 || !strings.Contains(said, strings.ToLower(file)) || !regexp.MustCompile(cause).MatchString(said) {
		s.t.Errorf("the command ended with %v, and should name %s and %q: %s", s.cmd.ProcessState, file, cause, &s.stderr)
	}
}

// onSmallDisk runs a script where the directory p is a file system of its own. `$job` begins a command line for a job in p.
func onSmallDisk(t *testing.T, verb, options, script string) *session {
	needMounts(t)
	debian(t)
	const flags = " --kernels 3 --image " + imageName
	start := map[string]string{
		"run":  `job="$rookery run` + flags + ` --dir p"`,
		"exec": `$rookery up --state chip --durability crash` + flags + ` >&2; trap '$rookery down --state chip >&2' EXIT; job="$rookery exec --state chip --dir p"`,
	}
	cmd := exec.CommandContext(within(t, 1), "unshare", "-Urm", "sh", "-ec", "mkdir p; mount -t tmpfs -o "+options+" none p; "+start[verb]+"\n"+script)
	cmd.Dir, cmd.Env = t.TempDir(), append(os.Environ(), "rookery="+rookery(t).Path, "TMPDIR="+t.TempDir())
	return begin(t, cmd)
}

func TestADiskThatRefusesAChangeFailsItsJob(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ options, script, file, cause string }{
		"no room":   {"size=1m", `$job dd if=/dev/urandom of=big bs=1M count=4`, "big", "no space left"},
		"an append": {"size=1m", `echo >p/log; cat /dev/zero >p/filler 2>&- || $job sh -c 'seq 10000 | tee -a log >/dev/null'`, "log", "no space left"},
		"no inodes": {"nr_inodes=10", `$job sh -ec 'for i in $(seq 20); do mkdir dir$i; done'`, "dir", "no space left"},
		"read-only": {"size=1m", `echo old >p/file; mount --options-mode ignore -o remount,ro p; $job sh -c 'echo new >file'`, "file", "read-only"},
	} {
		for _, verb := range []string{"run", "exec"} {
			t.Run(name+"/"+verb, func(t *testing.T) {
				t.Parallel()
				onSmallDisk(t, verb, c.options, c.script).failsOpenly(c.file, c.cause)
			})
		}
	}
}

// The job's write has succeeded, so the bytes must be somewhere: in a file that the command names, or on the chip.
func TestWhatAFullDiskRefusesIsNotLost(t *testing.T) {
	t.Parallel()
	for _, verb := range []string{"run", "exec"} {
		t.Run(verb, func(t *testing.T) {
			t.Parallel()
			onSmallDisk(t, verb, "size=1m", `$job sh -c 'seq 400000 >big' 2>said || status=$?
				cat said >&2
				[ $status != 1 ] || exit 0 # seq was told
				test $status = 125
				mount --options-mode ignore -o remount,size=8m p
				for id in $(sed -n 's/.*keeps job \([0-9]*\).*/\1/p' said); do $rookery attach --state chip $id; done
				for file in p/big $(grep -o '/[^ ,;:"]*' said); do seq 400000 | cmp -s - $file && rm $file && exit; done
				exit 1`).ends(0, "o space left")
		})
	}
}

func TestAFolderThatHasGoneFailsItsJob(t *testing.T) {
	onAllMachines(t, subtests(map[string]func(*testing.T, *machine){
		"removed": func(t *testing.T, m *machine) {
			root := folderWith(t, "mkdir p")
			job := m.job(t, "echo ready; read x; echo result >"+root+"/p/file", "--dir", root+"/p")
			job.await("ready")
			onHost(t, root, "rmdir p; mkdir p")
			job.enter("\n")
			job.failsOpenly(root+"/p", "no such file|nonexistent|gone|removed")
			expect(t, "another folder at that path", onHost(t, root, "ls -A p"), "")
		},
		"but not one that is moved": func(t *testing.T, m *machine) {
			root := folderWith(t, "mkdir p")
			sh := m.shell(t, "--dir", root+"/p")
			onHost(t, root, "mv p moved; mkdir p")
			sh.do("echo result >file")
			sh.exits(0)
			expect(t, "the folders", onHost(t, root, "grep -r ."), "moved/file:result\n")
		},
	}))
}

// With `run` the client serves the folder, and strace makes its calls on one name fail.
func TestAFailedCallOfTheHostIsAnError(t *testing.T) {
	t.Parallel()
	m := temporaryMachine(t)
	need.Programs(t, "strace")
	if err := exec.Command("strace", "-o", os.DevNull, "true").Run(); err != nil {
		t.Skip("strace does not work here: ", err)
	}
	const opens, stats = "openat,openat2", "newfstatat,statx,fstat"
	for name, c := range map[string]struct{ calls, path, script string }{
		"open to read":  {opens + ",read,pread64,copy_file_range,mmap", "dir/file", "cat dir/file"},
		"read":          {"read,pread64,copy_file_range,mmap,ioctl", "dir/file", "cat dir/file"},
		"stat":          {stats, "dir/file", "cat dir/file"},
		"list":          {"getdents64", "dir", "ls dir"},
		"look up":       {"getdents64," + stats, "dir", "cat dir/file"},
		"write":         {"write,pwrite64,ftruncate", "dir/file", "echo new | tee dir/file"},
		"stat to write": {stats, "dir/file", "echo new | tee dir/file"},
		"sync":          {"fsync,fdatasync,syncfs", "dir/file", "echo new | tee dir/file"},
		"remove":        {"unlinkat,renameat,renameat2", "dir", "rm dir/file"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir, trace := folderWith(t, "mkdir dir; echo old >dir/file"), t.TempDir()+"/trace"
			job := m.command(t, c.script, "--dir", dir)
			cmd := exec.CommandContext(within(t, 1), "strace", append([]string{"-f", "-b", "execve", "-o", trace,
				"-P", dir + "/" + c.path, "-P", c.path, "-P", strings.TrimPrefix(c.path, "dir/"), "-e", "trace=" + c.calls, "-e", "inject=" + c.calls + ":error=EIO"}, job.Args...)...)
			begin(t, cmd).failsOpenly(c.path, "input/output error")
			onHost(t, dir, "grep -q INJECTED "+trace)
		})
	}
}

func TestAJobReachesNothingOutsideItsFolders(t *testing.T) {
	const describe = `find outside -printf '%p %m %n %T@ %s\n' | sort; grep -r . outside`
	const setUp = "mkdir -p p/d/e outside/e; echo secret | tee outside/file outside/e/file >/dev/null; echo inside >p/d/file"
	tests := map[string]func(*testing.T, *machine){
		"a link out of the folder dangles, and is named": func(t *testing.T, m *machine) {
			root := folderWith(t, setUp+"; ln -s ../outside/file p/relative; ln -s $PWD/outside/file p/absolute")
			for _, link := range []string{"relative", "absolute"} {
				m.job(t, "test ! -e "+link, "--dir", root+"/p").ends(0, link)
			}
		},
	}
	// The job has been in d, and its shell still is in d/e.
	for name, change := range map[string]string{
		"a directory becomes a link": "mv p/d p/was; ln -s ../outside p/d",
		"a file becomes a link":      "ln -sf ../../outside/file p/d/file",
		"a directory is moved out":   "mv p/d/e outside/moved",
	} {
		tests[name] = func(t *testing.T, m *machine) {
			root := folderWith(t, setUp)
			sh := m.shell(t, "--dir", root+"/p", "--cwd", "d/e")
			sh.do("ls -lR /job/")
			onHost(t, root, change)
			before := onHost(t, root, describe)
			sh.send(`set +e; for d in /job/d /job/d/e . .. ../e /job/../outside; do cat $d/file; echo job >>$d/file; chmod 600 $d/file; echo job >$d/new; rm $d/file; done`)
			if output, _ := sh.answer(); strings.Contains(output, "secret") {
				t.Errorf("the job has read %q", output)
			}
			sh.exits(0)
			expect(t, "what is outside", onHost(t, root, describe), before)
		}
	}
	onAllMachines(t, subtests(tests))
}

func TestAFoldersDiskCanBeUnmountedAfterItsJob(t *testing.T) {
	t.Parallel()
	onSmallDisk(t, "exec", "size=1m", `for i in $(seq 30); do
		$job sh -c 'mkdir d; echo a >d/a; for i in 1 2 3 4; do echo b >>b; done; flock d/a cat d/a b'; umount p; mount -t tmpfs none p; done`).ends(0)
}

// SQLite removes its journal once fsync has said that the database is written.
func TestFsyncFailsIfTheHostHasRefusedTheBytes(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"conv=fsync", "oflag=sync"} {
		onSmallDisk(t, "run", "size=1m", `$job sh -c 'dd if=/dev/urandom of=big bs=1M count=4 `+how+` && touch believed' || test ! -e p/believed`).
			ends(0, "No space left on device")
	}
}

func TestADirectoryThatIsMountedTwiceIsInBothPlaces(t *testing.T) {
	t.Parallel()
	onSmallDisk(t, "run", "size=1m", `mkdir -p p/a/d p/b; echo 1 >p/a/d/f; mount --bind p/a p/b
		$job sh -ec 'test "$(find . -name f | sort | xargs)" = "./a/d/f ./b/d/f"; echo 2 >>b/d/f; echo 3 >b/g; cmp a/d/f b/d/f'
		test "$(cat p/a/d/f p/a/g | xargs)" = "1 2 3"`).ends(0)
}

// Before each input the chip is told what the host has of the file, which is only its beginning.
func TestLaterWritesLeaveTheRescuedVersionWhole(t *testing.T) {
	t.Parallel()
	needMounts(t)
	m, dir, tmp := temporaryMachine(t), t.TempDir(), t.TempDir()
	sh := newShell(t, "exec 4>plain\n", func(args ...string) *exec.Cmd {
		cmd := m.client(t, false, m.verb, append([]string{"--dir", dir}, args...)...)
		return startedBy(t, cmd, "unshare", "-Urm", "sh", "-ec", `mount -t tmpfs -o size=64k none "$0"; exec "$@"`, dir, "env", "TMPDIR="+tmp)
	})
	for _, lines := range []string{"1 30000", "30001 30005", "30006 30010"} {
		sh.do("seq " + lines + " >>appended; seq " + lines + " >&4")
		sh.do("cat appended plain >/dev/null")
	}
	sh.exits(125, "the job's version is")
	onHost(t, tmp, "for f in appended plain; do seq 30010 | cmp - rookery-results-*/$f; done")
}

// withSmallFolder returns a machine, and a folder that has room for 64 KiB.
func withSmallFolder(t *testing.T) (*machine, string) {
	need.Root(t, "to mount")
	m, dir := localMachine(t), t.TempDir()
	if err := exec.Command("mount", "-t", "tmpfs", "-o", "size=64k", "none", dir).Run(); err != nil {
		t.Skip("nothing can be mounted here: ", err)
	}
	t.Cleanup(func() { _ = exec.Command("umount", "-l", dir).Run() })
	return m, dir
}

// The first shell keeps the folder served throughout.
func TestOneJobsFullDiskDivertsNoOthersWritesInSilence(t *testing.T) {
	t.Parallel()
	m, dir := withSmallFolder(t)
	idle, running := m.shell(t, "--dir", dir), m.shell(t, "--dir", dir)
	m.job(t, "seq 30000 >a; seq 30000 >b", "--dir", dir).ends(125, "the job's version is")
	running.do("seq 30000 >c; seq 30000 >d; sync c d || :")
	onHost(t, dir, "mount -o remount,size=9m .")
	m.job(t, "echo new >a; echo end >>b; echo new >c", "--dir", dir).ends(0)
	m.job(t, "echo end >>d", "--dir", dir).ends(125, dir+"/d could not be written")
	m.killServer(idle)
	m.job(t, "echo more >>a", "--dir", dir).ends(0)
	expect(t, "the files", onHost(t, dir, "cat a c; tail -c4 b"), "new\nmore\nnew\nend\n")
	running.exits(125, "the job's version is")
	idle.exits(0)
}

// The logger keeps its file open and prints nothing, and writes after each other job, before that closes the file. So they share a flush.
func TestEachJobWithAPartInARefusedFlushIsTold(t *testing.T) {
	t.Parallel()
	m, dir := withSmallFolder(t)
	logger := m.shell(t, "--dir", dir)
	ask, done := "/tmp/ask"+logger.tag, "/tmp/done"+logger.tag
	logger.do("mkfifo " + ask + " " + done + "; seq 30000 >log; sync log || :")
	for _, last := range []string{":", "sync log || touch told"} {
		logger.send("exec 4>>log; read x <" + ask + "; echo logger >&4; echo >" + done)
		m.job(t, "exec 4>>log; echo other >&4; echo >"+ask+"; read x <"+done+"; "+last, "--dir", dir).ends(125, dir+"/log could not be written")
		logger.done()
	}
	onHost(t, dir, "test -e told")
	logger.exits(125, "the job's version is")
}

func TestACutFileReplacesNoGoodOneAfterAnotherJobsAppend(t *testing.T) {
	t.Parallel()
	m, dir := withSmallFolder(t)
	onHost(t, dir, "echo good >good")
	sh := m.shell(t, "--dir", dir)
	sh.do("seq 30000 >draft; sync draft || :")
	m.job(t, "echo end >>draft", "--dir", dir).ends(125, dir+"/draft could not be written")
	expect(t, "the calls that failed", sh.do("sync draft || echo sync; mv draft good || echo mv"), "sync\nmv\n")
	sh.exits(125, "the job's version is")
	expect(t, "the good file", onHost(t, dir, "head -n2 good"), "good\n")
}

func TestTheRescuedVersionOfAnUnreadLogIsWhole(t *testing.T) {
	t.Parallel()
	onSmallDisk(t, "run", "size=64k", `seq 1000 >p/log
		$job sh -c 'seq 1001 2000 >>log; seq 2001 30000 >>log; seq 30001 30010 >>log' || test $? = 125
		seq 30010 | cmp - $TMPDIR/rookery-results-*/log >&2`).ends(0, "the job's version is")
}

// Reading its holes would take the server many minutes.
func TestAHugeSparseFileIsRescued(t *testing.T) {
	t.Parallel()
	onSmallDisk(t, "run", "size=64k", `echo first >p/log; truncate -s 1T p/log
		$job sh -c 'seq 30000 >>log' || test $? = 125
		kept=$(echo $TMPDIR/rookery-results-*/log)
		test "$(head -c 5 $kept) $(tail -c 6 $kept)" = "first 30000"`).ends(0, "the job's version is")
}

// touchCut has the host keep changing p/d once it is full. Otherwise the chip would not take the cut version.
const touchCut = `(until [ -e over ]; do ! ls $TMPDIR/rookery-results-*/d >/dev/null 2>&1 || touch -c p/d; sleep 0.05; done) &
	trap ': >over; wait' EXIT; `

func TestSortingACutFileLeavesTheRescuedVersionWhole(t *testing.T) {
	t.Parallel()
	onSmallDisk(t, "run", "size=64k", touchCut+`$job sh -c 'seq 30000 >d; while test $(wc -l <d) = 30000; do :; done; sort -n -o d d' || test $? = 125
		seq 30000 | cmp - $TMPDIR/rookery-results-*/d >&2`).ends(0, "the job's earlier version is")
}

func TestAWriteAtTheEndOfACutFileLeavesTheRescuedVersionWhole(t *testing.T) {
	t.Parallel()
	onSmallDisk(t, "run", "size=64k", touchCut+`$job sh -c 'seq 30000 >d; while test $(wc -l <d) = 30000; do :; done
			echo end | dd of=d bs=4 seek=$(wc -c <d) oflag=seek_bytes conv=notrunc' || test $? = 125
		seq 30000 | cmp - $TMPDIR/rookery-results-*/d >&2
		grep -q end $TMPDIR/rookery-results-*/d-2`).ends(0, "the job's earlier version is")
}

// No event tells of chattr, and the job's second open may not ask the host. The job learns of it by its input, or by a file.
func TestALogThatTheHostHasMadeImmutableCannotBeReopened(t *testing.T) {
	t.Parallel()
	need.Root(t, "to make a file immutable")
	need.Programs(t, "chattr")
	m := localMachine(t)
	for _, wait := range []string{"read x", "until [ -e go ]; do :; done"} {
		for _, use := range []string{"echo 1 >>log", "for i in 1 2 3 4 5; do echo 1 >>log; done", ": >>log", ": <log", "ls -l"} {
			dir := folderWith(t, "echo 0 >log")
			if exec.Command("chattr", "-i", dir+"/log").Run() != nil {
				t.Skip("the disk has no such attribute")
			}
			t.Cleanup(func() { onHost(t, dir, "chattr -i log") })
			job := m.job(t, use+"; echo closed; "+wait+"; sh -c 'echo 2 >>log' 2>&1 | grep -q 'not permitted'", "--dir", dir)
			job.await("closed")
			onHost(t, dir, "chattr +i log; : >go")
			job.enter("go\n")
			job.ends(0)
		}
	}
}
