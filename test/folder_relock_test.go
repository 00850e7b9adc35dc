package test

import (
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

// The job still holds its lock when the folder comes back, so the new server must take it again.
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

// The job has read a count under its lock when the lock goes with the server. The host then takes it, and changes the count.
// A server of the chip's own loses none.
func TestAnUpdateUnderALostLockIsAConflict(t *testing.T) {
	onLastingMachines(t, func(t *testing.T, m *machine) {
		for _, read := range []string{"flock 7; read n <count", "exec 6<count; sleep 0.1; flock 7; read n <&6"} {
			dir := folderWith(t, ": >lock; echo 0 >count")
			sh := m.shell(t, "--dir", dir)
			sh.enter("exec 7<lock; " + read + "\n")
			sh.do(":")
			host := begin(t, in(dir, exec.CommandContext(within(t, 1), "sh", "-c", withLock["flock"]+increment)))
			waitUntil(t, "the host waits for the lock", func() bool { return strings.Contains(hostLocks(t, dir), "->") })
			m.killServer(sh)
			if !m.clientServes { // the chip's next server has the lock
				sh.do("echo $((n + 1)) >count; flock -u 7")
				host.ends(0)
				sh.exits(0)
				expect(t, "the count", onHost(t, dir, "cat count"), "2\n")
				continue
			}
			host.ends(0)
			sh.do("echo $((n + 1)) >count; flock -u 7")
			sh.exits(125, "lock")
		}
	})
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
	m.job(t, "echo >/tmp/go; read x </tmp/done").ends(0)
	onHost(t, dir, "! flock -n lock true")
	resume()
	onHost(t, dir, "flock -w 60 lock true")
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
