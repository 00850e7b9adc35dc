package test

import (
	"io"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

// The job still holds its lock when the folder comes back, so the new server must have it.
func TestAJobKeepsItsLockThroughAnAbsence(t *testing.T) {
	t.Parallel()
	m, dir := remoteMachine(t), folderWith(t, ": >lock")
	job := m.leave(t, dir, "exec 7<lock; flock 7; mkfifo /tmp/back$$; echo $$ >pid",
		"echo held >log; read x </tmp/back$$; flock -u 7; flock lock echo again >>log")
	pid := onHost(t, dir, "tr -d '\n' <pid")
	job.run()
	m.attach(job.shell)
	if !eventually(func() bool { return hostLocks(t, dir) != "" }) {
		t.Fatal("the lock was not taken again")
	}
	m.job(t, "echo >/tmp/back"+pid).ends(0)
	job.done()
	job.exits(0)
	expect(t, "the log", onHost(t, dir, "cat log"), "held\nagain\n")
}

// increment is a script that adds one to the file "count" under a lock.
const increment = `locked wait sh -c 'read n <count; echo $((n + 1)) >count'`

// The job has read a count under its lock, for which the host waits, when its server is lost.
func TestALockOutlastsItsServer(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		for _, read := range []string{"flock 7; read n <count", "exec 6<count; sleep 0.1; flock 7; read n <&6"} {
			c := m.contest(t, read)
			m.killServer(c.job)
			c.wantBothUpdates()
		}
	})
}

func TestALockOutlastsDownAndItsKeeper(t *testing.T) {
	t.Parallel()
	m := localMachine(t)
	c := m.contest(t, "flock 7; read n <count")
	old := c.keeper()
	killAndAwait(must(rig.Hold(old))(t))
	c.keeper()
	run(t, on(t, m.chip, "down"))
	run(t, on(t, m.chip, "up"))
	c.wantBothUpdates()
}

func TestAProcessThatOutlivesItsJobKeepsItsLock(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, ": >lock; echo 0 >count")
	m.job(t, "mkfifo /tmp/go; exec 7<lock; flock 7; setsid sh -c 'read n <count; read x </tmp/go; echo $((n + 1)) >count' </dev/null >/dev/null 2>&1 &", "--dir", dir).ends(0)
	host := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-c", withLock["flock"]+increment)))
	waitUntil(t, "the host waits for the lock", func() bool { return strings.Contains(hostLocks(t, dir), "->") })
	run(t, on(t, m.chip, "down"))
	run(t, on(t, m.chip, "up"))
	m.job(t, "read n <count; test $n = 0; echo >/tmp/go", "--dir", dir).ends(0)
	host.ends(0)
	expect(t, "the count", onHost(t, dir, "cat count"), "2\n")
}

// The keeper goes with the server, as at a reboot. The job is by then waiting to write what it has worked out.
func TestAJobThatHasLostItsLockIsStopped(t *testing.T) {
	t.Parallel()
	m := remoteMachine(t)
	c := m.contest(t, "flock 7; read n <count")
	c.job.enter("mkfifo /tmp/go$$; echo $$ >pid; (trap 'echo last >count' TERM; read x </tmp/go$$; echo job >count) &\n")
	c.job.do(":")
	c.loseLock()
	c.host.ends(0)
	time.Sleep(trustSpan)
	m.job(t, "echo >/tmp/go"+onHost(t, c.dir, "tr -d '\n' <pid")).ends(0)
	m.awaitBlocked(c.job)
	c.wantStopped(m)
	expect(t, "the count", onHost(t, c.dir, "cat count"), "1\n")
	expect(t, "the files", onHost(t, c.dir, "echo *"), "count lock pid\n")
}

// The keeper has the files that were copied, and removed.
func TestALockIsLostWhenItsFolderIsCopied(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir old; : >old/lock")
	id := m.holdLock(t, "--dir", dir+"/old")
	run(t, on(t, m.chip, "down"))
	onHost(t, dir, "cp -a old new; rm -r old")
	run(t, on(t, m.chip, "up"))
	begin(t, on(t, m.chip, "attach", "--dir", dir+"/new", id)).ends(125, "lost its lock")
}

// The folder that has the lock is moved away, so no server ever tells what has become of that.
func TestALockInAFolderThatHasGoneHoldsUpOnlyWhatItMayGuard(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir work read written; : >work/lock")
	id := m.holdLock(t, "--dir", dir+"/work", "--mount", dir+"/read:ro", "--mount", dir+"/written")
	run(t, on(t, m.chip, "down"))
	onHost(t, dir, "mv work moved")
	run(t, on(t, m.chip, "up"))
	m.job(t, "ls", "--dir", dir+"/read").ends(0)
	waiter := m.job(t, "ls", "--dir", dir+"/written")
	waitUntil(t, "the job is blocked for its folder", func() bool {
		return slices.ContainsFunc(jobsOf(t, m.chip), func(job listedJob) bool { return job.ID.String() != id && job.WaitsFor == "folder" })
	})
	onHost(t, dir, "! flock -n moved/lock true")
	run(t, on(t, m.chip, "kill", id))
	waiter.ends(0)
	onHost(t, dir, "flock -w 60 moved/lock true")
}

// holdLock detaches a job that locks the file "lock", and returns its id once it sleeps.
func (m *machine) holdLock(t *testing.T, flags ...string) string {
	id := strings.TrimSpace(run(t, m.command(t, "exec 7<lock; flock 7; exec sh -c 'cd /; echo locked; exec sleep 600'", append(flags, "--detach")...)))
	waitUntil(t, "the job has its lock", func() bool { return strings.Contains(run(t, m.client(t, false, "logs", id)), "locked") })
	return id
}

// No server can come with that key, and the chip does not answer the keeper's question.
func TestALockEndsWhenItsKeyIsRevoked(t *testing.T) {
	t.Parallel()
	c, dir := newCluster(t, 3, threeKernels), folderWith(t, ": >lock")
	onHost(t, dir, "cp "+compile(t, crossCompiler, "testdata/lock_holder.c")+" guest")
	job := begin(t, c.addUser("ann")("exec", "--dir", dir, "./guest", "lock"))
	waitUntil(t, "the job has its lock", func() bool { return hostLocks(t, dir) != "" })
	run(t, c.userCommand("revoke", "ann"))
	job.ends(125, "revoked")
	onHost(t, dir, "flock -w 60 lock true")
}

// No server comes to tell the keeper.
func TestALockEndsWithAJobThatIsDiscardedWhileItsFolderIsAway(t *testing.T) {
	t.Parallel()
	m := remoteMachine(t)
	c := m.contest(t, "flock 7")
	id := m.listing(c.job).ID.String()
	c.job.kill()
	run(t, m.client(t, true, "kill", "--discard", id))
	c.host.ends(0)
}

// Each has one more group than the chip, so that the chip's own server is not theirs.
func TestALockOfAnEmulatedProgramOutlastsAnother(t *testing.T) {
	t.Parallel()
	need.Root(t, "to add a group")
	m, dir := localMachine(t), folderWith(t, ": >lock")
	program := compile(t, crossCompiler, "testdata/lock_holder.c")
	start := func(args ...string) (*exec.Cmd, io.Closer) {
		cmd := in(dir, rookery(t).With("ROOKERY_STATE", m.chip.State).Command(within(t, 1), append([]string{"riscv64", program}, args...)...))
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Groups: []uint32{4242}}}
		input, output := must(cmd.StdinPipe())(t), must(cmd.StdoutPipe())(t)
		must(0, cmd.Start())(t)
		must(output.Read(make([]byte, 16)))(t)
		return cmd, input
	}
	first, firstInput := start()
	holder, holdersInput := start("lock")
	host := begin(t, in(dir, exec.CommandContext(within(t, 1), "flock", "lock", "test", "-e", "done")))
	waitUntil(t, "the host waits for the lock", func() bool { return strings.Contains(hostLocks(t, dir), "->") })
	firstInput.Close()
	must(0, first.Wait())(t)
	holdersInput.Close()
	must(0, holder.Wait())(t)
	host.ends(0)
}

// Each holds one byte, and asks for the next one's. The last is the host's, and the others are jobs'.
func TestADeadlockWithTheHostEndsAJobsWait(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, ": >lock")
	native := compile(t, "gcc", "testdata/lock_circle.c")
	onHost(t, dir, "cp "+compile(t, crossCompiler, "testdata/lock_circle.c")+" guest")
	for _, jobs := range []int{1, 2} {
		var all []*session
		for i := range jobs + 1 {
			args := []string{strconv.Itoa(i), strconv.Itoa((i + 1) % (jobs + 1))}
			if i < jobs {
				all = append(all, m.job(t, "./guest "+strings.Join(args, " "), "--dir", dir))
			} else {
				all = append(all, begin(t, in(dir, exec.CommandContext(within(t, 1), native, args...))))
			}
			all[i].await("held")
		}
		onHost(t, dir, ": >go")
		var said string
		for _, s := range all {
			said += s.ends(0)
		}
		expect(t, "how many met a deadlock", strconv.Itoa(strings.Count(said, "deadlock")), "1")
		onHost(t, dir, "rm go")
	}
}

// A contest is a job that has the file "lock" as its descriptor 7 and has locked it, and a program of the host's that waits to increment.
type contest struct {
	*testing.T
	dir  string
	job  *shell
	host *session
}

func (m *machine) contest(t *testing.T, script string, flags ...string) contest {
	dir := folderWith(t, ": >lock; echo 0 >count")
	sh := m.shell(t, append(flags, "--dir", dir)...)
	sh.enter("exec 7<lock; " + script + "\n")
	sh.do(":")
	host := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-c", withLock["flock"]+increment)))
	waitUntil(t, "the host waits for the lock", func() bool { return strings.Contains(hostLocks(t, dir), "->") })
	return contest{t, dir, sh, host}
}

func (c contest) wantBothUpdates() {
	c.job.do("echo $((n + 1)) >count; flock -u 7")
	c.host.ends(0)
	c.job.exits(0)
	expect(c.T, "the count", onHost(c.T, c.dir, "cat count"), "2\n")
}

// keeper returns the process that keeps the lock. It is named after a ledger of the server that has the file open.
func (c contest) keeper() (pid int) {
	waitUntil(c.T, "the lock has a keeper", func() bool {
		servers := `$(find /proc/[0-9]*/fd -lname "$(pwd -P)/lock" -printf '%h\n' 2>/dev/null | sort -u)`
		for term := range strings.Lines(onHost(c.T, c.dir, "find /dev/null "+servers+` -lname '*.term' -printf '%l\n' 2>/dev/null || :`)) {
			for _, pid = range processesNaming(strings.TrimSuffix(term, ".term\n")) {
				return true
			}
		}
		return false
	})
	return pid
}

// loseLock is for a job with --connect.
func (c contest) loseLock() {
	keeper := must(rig.Hold(c.keeper()))(c.T)
	c.job.kill()
	killAndAwait(keeper)
}

func (c contest) wantStopped(m *machine) {
	attach := begin(c.T, m.client(c.T, false, "attach", m.listing(c.job).ID.String()))
	attach.ends(125, "lost its lock")
}

// hostLocks returns Linux's lines for the locks on the file "lock". In a pid namespace, /proc/locks leaves out one that
// a process took which has died since, but the descriptor that holds it still has its line.
func hostLocks(t *testing.T, dir string) string {
	return onHost(t, dir, `echo /proc/locks /proc/[0-9]*/fdinfo/* | xargs grep -hs ":$(stat -c %i lock) " || :`)
}

// Nothing of the host's competes, so no loss of the server may cost an update, give two jobs one lock, or leave one behind.
func TestJobsTakeTurnsThroughLostServers(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		for _, locked := range withLock {
			dir := folderWith(t, ": >lock; echo 0 >count")
			shells := []*shell{m.shell(t, "--dir", dir), m.shell(t, "--dir", dir), m.shell(t, "--dir", dir)}
			for _, sh := range shells {
				sh.send(locked + "until [ -e stop ]; do " + increment + "; echo >>turns; done")
			}
			for round := range 12 {
				before := onHost(t, dir, "cat turns 2>/dev/null | wc -l")
				waitUntil(t, "the jobs go on", func() bool { return onHost(t, dir, "cat turns 2>/dev/null | wc -l") != before })
				m.killServer(shells[round%len(shells)])
			}
			onHost(t, dir, ": >stop")
			for _, sh := range shells {
				sh.done()
			}
			onHost(t, dir, locked+"locked try true")
			for _, sh := range shells {
				sh.exits(0)
			}
			expect(t, "the count", onHost(t, dir, "cat count"), onHost(t, dir, "wc -l <turns"))
		}
	})
}

// One job holds the lock and another waits for it, while the server is lost again and again.
func TestALockAndItsWaiterOutlastLostServers(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		for _, locked := range withLock {
			dir := folderWith(t, ": >lock")
			holder, waiter := m.shell(t, "--dir", dir), m.shell(t, "--dir", dir)
			holder.send(locked + "locked wait sh -c 'echo first >log; until [ -e go ]; do sleep 0.02; done; echo last >>log'")
			awaitFile(t, dir+"/log", "first\n")
			waiter.send(locked + "locked wait sh -c 'echo waiter >>log'")
			for _, sh := range []*shell{holder, waiter, holder, waiter} {
				m.killServer(sh)
				waitUntil(t, "the lock is taken again", func() bool { return hostLocks(t, dir) != "" })
			}
			onHost(t, dir, ": >go")
			holder.done()
			waiter.done()
			onHost(t, dir, locked+"locked try true")
			holder.exits(0)
			waiter.exits(0)
			expect(t, "the log", onHost(t, dir, "cat log"), "first\nlast\nwaiter\n")
		}
	})
}

func TestALockThatEndsWhileItsServerIsDeadIsReleased(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, ": >lock")
	sh := m.shell(t, "--dir", dir)
	sh.enter("exec 7<lock; flock 7; mkfifo /tmp/go /tmp/done; (read x </tmp/go; flock -u 7; echo >/tmp/done) &\n")
	sh.do(":")
	supervisor := status(t, m.chip).Supervisor
	resume := must(rig.Pause(supervisor))(t)
	defer resume()
	must(0, rig.Signal(m.server(sh), syscall.SIGKILL))(t)
	onHost(t, dir, "! flock -n lock true")
	m.job(t, "echo >/tmp/go; read x </tmp/done").ends(0)
	onHost(t, dir, "flock -w 60 lock true")
	resume()
	sh.do("flock 7")
	onHost(t, dir, "! flock -n lock true")
	sh.exits(0)
}

func TestAProcessThatOutlivesItsJobKeepsItsFolder(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), t.TempDir()
	m.job(t, "mkfifo /tmp/go; setsid sh -c 'while read x; do echo $x >>log; done <>/tmp/go' </dev/null >/dev/null 2>&1 &", "--dir", dir).ends(0)
	old := status(t, m.chip).FolderServer
	must(0, rig.Signal(old, syscall.SIGKILL))(t)
	waitUntil(t, "there is another server", func() bool { pid := status(t, m.chip).FolderServer; return pid != 0 && pid != old })
	m.job(t, "echo one >/tmp/go").ends(0)
	awaitFile(t, dir+"/log", "one\n")
	run(t, on(t, m.chip, "down"))
	run(t, on(t, m.chip, "up"))
	m.job(t, "echo two >/tmp/go").ends(0)
	awaitFile(t, dir+"/log", "one\ntwo\n")
}
