package test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// storeOf is the store that a command has been given.
func storeOf(cmd *exec.Cmd) (home string) {
	for _, pair := range cmd.Env {
		if value, is := strings.CutPrefix(pair, store.HomeVariable+"="); is {
			home = value
		}
	}
	return home
}

// backgroundServers are those of the clients with --connect that have a store.
func backgroundServers(home string) []int {
	if home == "" {
		return nil
	}
	return processesNaming(home + "/connected/")
}

// backgroundServer returns that of a running client with --connect, or 0.
func (s *session) backgroundServer() int {
	mounts := func(pid int) string {
		namespace, _ := os.Readlink(fmt.Sprintf("/proc/%d/ns/mnt", pid))
		return namespace
	}
	if slices.Contains(s.cmd.Args, "--connect") {
		for _, pid := range backgroundServers(storeOf(s.cmd)) {
			if mounts(pid) == mounts(s.cmd.Process.Pid) {
				return pid
			}
		}
	}
	return 0
}

// killAndAwait ends a process that is not the test's child.
func killAndAwait(p *os.Process) {
	_ = p.Kill() // or else it has ended
	eventually(func() bool {
		threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.Pid))
		args, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", p.Pid))
		return len(threads) <= 1 && len(args) == 0 || p.Signal(syscall.Signal(0)) != nil
	})
}

// kill ends a shell's client. With --connect it ends its server too, as the loss of their machine would.
func (sh *shell) kill() {
	if pid := sh.backgroundServer(); pid != 0 {
		defer killAndAwait(must(rig.Hold(pid))(sh.t))
	}
	sh.session.kill()
}

// laptopStore returns a new store for clients with --connect.
func laptopStore(t *testing.T) string {
	home := t.TempDir()
	t.Cleanup(func() { killBackgroundServers(t, home) }) // those of jobs that were never collected
	return home
}

func killBackgroundServers(t *testing.T, home string) {
	for _, pid := range backgroundServers(home) {
		killAndAwait(must(rig.Hold(pid))(t))
	}
}

// apart puts a client with --connect on a machine of its own, so that it shares its server with no other.
func apart(t *testing.T, cmd *exec.Cmd) *exec.Cmd {
	if slices.Contains(cmd.Args, "--connect") {
		cmd.Env = append(cmd.Env, store.HomeVariable+"="+laptopStore(t))
	}
	return cmd
}

// A laptop is one machine's clients of a chip that has --connect.
type laptop struct {
	*machine
	home string
}

func (m *machine) laptop(t *testing.T) laptop {
	own, home := *m, laptopStore(t)
	own.client = func(t *testing.T, other bool, command string, args ...string) *exec.Cmd {
		cmd := m.client(t, other, command, args...)
		cmd.Env = append(cmd.Env, store.HomeVariable+"="+home)
		return cmd
	}
	return laptop{&own, home}
}

// detach starts a job whose server stays, and returns its id.
func (l laptop) detach(t *testing.T, script, dir string) string {
	return strings.TrimSpace(run(t, l.command(t, script, "--detach", "--dir", dir)))
}

func (l laptop) awaitNothingLeft(t *testing.T) {
	t.Helper()
	waitUntil(t, "the server has ended", func() bool { return len(backgroundServers(l.home)) == 0 })
	expect(t, "its files", onHost(t, l.home, "find connected -path '*/servers*'"), "")
}

// echoWord is a script that shows whether its folder is live.
const echoWord = "exec >log; echo begun; until [ -s d/word ]; do sleep 0.02; done; cat d/word"

func expectLive(t *testing.T, dir string) {
	t.Helper()
	awaitFile(t, dir+"/log", "begun\n")
	onHost(t, dir, "mkdir d; echo heard >d/word")
	awaitFile(t, dir+"/log", "begun\nheard\n")
}

func TestAFoldersServerOutlivesAClientThatConnects(t *testing.T) {
	t.Parallel()
	tests := map[string]func(*testing.T, laptop){
		"a detached job stays live": func(t *testing.T, l laptop) {
			dirs := []string{t.TempDir(), t.TempDir()}
			ids := []string{l.detach(t, echoWord, dirs[0]), l.detach(t, echoWord, dirs[1])}
			servers := backgroundServers(l.home)
			if shown := run(t, l.client(t, false, "status", "--json")); len(servers) != 1 || !strings.Contains(strings.ReplaceAll(shown, " ", ""), fmt.Sprintf(`"folder_server":%d`, servers[0])) {
				t.Errorf("the servers are %v, and the status is %s", servers, shown)
			}
			for i, dir := range dirs {
				expectLive(t, dir)
				run(t, l.client(t, false, "attach", ids[i]))
			}
			l.awaitNothingLeft(t)
		},
		"so does one whose client's group is killed": func(t *testing.T, l laptop) {
			dir := t.TempDir()
			cmd := l.command(t, "echo started; "+echoWord, "--name", "bereft", "--dir", dir)
			cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
			job := begin(t, cmd)
			job.await("started")
			must(0, rig.SignalGroup(cmd.Process, syscall.SIGKILL))(t)
			_ = cmd.Wait()
			expectLive(t, dir)
			run(t, l.client(t, false, "kill", "--discard", "bereft"))
			l.awaitNothingLeft(t)
		},
		"a successor takes over all folders": func(t *testing.T, l laptop) {
			dir, other := t.TempDir(), t.TempDir()
			id := l.detach(t, echoWord, dir)
			job := l.job(t, "echo started; "+echoWord, "--dir", other)
			job.await("started")
			killAndAwait(must(rig.Hold(job.backgroundServer()))(t))
			expectLive(t, dir)
			expectLive(t, other)
			job.ends(0)
			run(t, l.client(t, false, "attach", id))
			l.awaitNothingLeft(t)
		},
		"commands that race leave nothing": func(t *testing.T, l laptop) {
			dir := t.TempDir()
			for range 4 {
				var jobs []*session
				for range 4 {
					jobs = append(jobs, l.job(t, "echo x >>log", "--dir", dir))
				}
				for _, job := range jobs {
					job.ends(0)
				}
			}
			expect(t, "the log", onHost(t, dir, "cat log"), strings.Repeat("x\n", 16))
			l.awaitNothingLeft(t)
		},
		"it serves a process that outlives its job": func(t *testing.T, l laptop) {
			dir := t.TempDir()
			l.job(t, "("+echoWord+") </dev/null >/dev/null 2>&1 &", "--dir", dir).ends(0)
			expectLive(t, dir)
			l.awaitNothingLeft(t)
		},
		"its first client's limits bind no other": func(t *testing.T, l laptop) {
			dir := t.TempDir()
			run(t, startedBy(t, l.command(t, "sleep 1000", "--detach", "--dir", t.TempDir()), "sh", "-c", `ulimit -f 16384; exec "$@"`, "sh"))
			l.job(t, "truncate -s 20M large", "--dir", dir).ends(0)
			expect(t, "the size", onHost(t, dir, "stat -c %s large"), "20971520\n")
		},
		"it ends with its store": func(t *testing.T, l laptop) {
			l.detach(t, "sleep 1000", t.TempDir())
			onHost(t, l.home, "rm -r connected")
			waitUntil(t, "the server has ended", func() bool { return len(backgroundServers(l.home)) == 0 })
		},
	}
	m := remoteMachine(t)
	for name, test := range tests {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, m.laptop(t))
		})
	}
}

func TestADetachedJobOfAClientWithOtherRightsStaysLive(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), t.TempDir()
	run(t, boundByModes(t, m.command(t, echoWord+"; sleep 1000", "--detach", "--dir", dir)))
	expectLive(t, dir)
	run(t, on(t, m.chip, "down"))
	waitUntil(t, "its server has ended with the chip", func() bool { return len(processesNaming(m.chip.State)) == 0 })
	expect(t, "its files", onHost(t, m.chip.State, "find . -name servers"), "")
}
