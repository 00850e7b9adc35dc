package test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

// A machine is one of the ways to run jobs that have folders. All of them keep one contract.
type machine struct {
	verb string    // run or exec
	chip *rig.Chip // nil for run
	// clientServes says that a job's client serves its folders or starts their server, and not the chip.
	clientServes bool
	// client prepares one of rookery's commands. The other client has another store, where a chip allows that.
	client func(t *testing.T, other bool, command string, args ...string) *exec.Cmd
}

// lastingMachines have a chip that stays up.
var lastingMachines = map[string]func(*testing.T) *machine{"exec": localMachine, "hosts": hostedMachine, "connect": remoteMachine}

// onLastingMachines runs a test on each of them.
func onLastingMachines(t *testing.T, test func(*testing.T, *machine)) {
	t.Parallel()
	for name, start := range lastingMachines {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, start(t))
		})
	}
}

// onAllMachines runs it with `rookery run` too.
func onAllMachines(t *testing.T, test func(*testing.T, *machine)) {
	onLastingMachines(t, test)
	t.Run("run", func(t *testing.T) {
		t.Parallel()
		test(t, temporaryMachine(t))
	})
}

// temporaryMachine gives each job a chip of its own.
func temporaryMachine(t *testing.T) *machine {
	debian(t)
	return &machine{verb: "run", clientServes: true, client: func(t *testing.T, _ bool, command string, args ...string) *exec.Cmd {
		return rookery(t).Command(within(t, 1), append([]string{command, "--kernels", "3", "--image", imageName}, args...)...)
	}}
}

func machineOf(chip *rig.Chip) *machine {
	return &machine{verb: "exec", chip: chip, client: func(t *testing.T, _ bool, command string, args ...string) *exec.Cmd {
		return on(t, chip, command, args...)
	}}
}

// localMachine is a chip on one host, which has the folders.
func localMachine(t *testing.T) *machine { return machineOf(up(t, 3)) }

// threeHostsWithTheImage returns the first host of a new chip, and the flags with which a client connects to that.
func threeHostsWithTheImage(t *testing.T) (first *rig.Chip, connect []string) {
	debian(t)
	root := t.TempDir()
	hosts, addresses := threeHosts(t, root, 3)
	must(0, os.WriteFile(root+"/chip.toml.key", make([]byte, 32), 0o600))(t)
	var running []*session
	for i, host := range hosts {
		host.Binary = rookery(t) // its store has the image
		cmd := host.Binary.Command(t.Context(), "host", "--state", host.State, "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i),
			"--image", imageName, "--durability", "crash")
		running = append(running, begin(t, cmd))
	}
	t.Cleanup(func() { // the end of the test's context has sent them SIGTERM
		for _, host := range running {
			_ = host.cmd.Wait()
		}
		eventually(func() bool { return len(processesNaming(root+"/")) == 0 })
	})
	for _, host := range running {
		host.awaitSaid("ready")
	}
	return hosts[0], []string{"--connect", addresses[0], "--key", root + "/chip.toml.key"}
}

// hostedMachine is a chip on three hosts, of which the first has the folders.
func hostedMachine(t *testing.T) *machine {
	chip, _ := threeHostsWithTheImage(t)
	return machineOf(chip)
}

// remoteMachine is a chip on three hosts, whose clients have the folders and use --connect.
func remoteMachine(t *testing.T) *machine {
	stores := map[bool]string{false: laptopStore(t), true: laptopStore(t)}
	chip, connect := threeHostsWithTheImage(t)
	return &machine{verb: "exec", chip: chip, clientServes: true, client: func(t *testing.T, other bool, command string, args ...string) *exec.Cmd {
		args = slices.Concat([]string{command}, connect, args)
		return rookery(t).With(store.HomeVariable, stores[other]).Command(within(t, 1), args...)
	}}
}

// subtests makes one test of several that can share a machine.
func subtests(tests map[string]func(*testing.T, *machine)) func(*testing.T, *machine) {
	return func(t *testing.T, m *machine) {
		for name, test := range tests {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				test(t, m)
			})
		}
	}
}

// command prepares a job that runs a script.
func (m *machine) command(t *testing.T, script string, flags ...string) *exec.Cmd {
	return m.client(t, false, m.verb, append(flags, "sh", "-ec", fails+script)...)
}

// job begins one.
func (m *machine) job(t *testing.T, script string, flags ...string) *session {
	t.Helper()
	return begin(t, m.command(t, script, flags...))
}

// shell returns once a shell runs as a job.
func (m *machine) shell(t *testing.T, flags ...string) *shell {
	t.Helper()
	return newShell(t, fails+"\n", func(args ...string) *exec.Cmd {
		return apart(t, m.client(t, false, m.verb, append(flags, args...)...))
	})
}

// attach gives a shell a new client.
func (m *machine) attach(sh *shell) {
	sh.t.Helper()
	cmd := m.client(sh.t, sh.otherClient, "attach", m.listing(sh).ID.String())
	if home := storeOf(sh.cmd); home != "" { // on the same machine
		cmd.Env = append(cmd.Env, store.HomeVariable+"="+home)
	}
	sh.session = begin(sh.t, cmd)
	sh.await("begin")
}

// listing returns what `rookery jobs` says of a shell.
func (m *machine) listing(sh *shell) listedJob {
	sh.t.Helper()
	jobs := jobsOf(sh.t, m.chip)
	i := slices.IndexFunc(jobs, func(job listedJob) bool { return slices.Contains(job.Args, sh.tag) })
	if i < 0 {
		sh.t.Fatalf("no job has the argument %s: %+v", sh.tag, jobs)
	}
	return jobs[i]
}

// strike causes a fault, and returns what mends it. The kind is kill, wipe, pause or cut.
func (m *machine) strike(t *testing.T, kind, instance string) (mend func()) {
	run(t, on(t, m.chip, "fault", kind, instance))
	cure := map[string][]string{"kill": {"restart", instance}, "wipe": {"restart", instance}, "pause": {"resume", instance}, "cut": {"heal"}}
	return func() {
		run(t, on(t, m.chip, "fault", cure[kind]...))
		awaitWhole(t, m.chip)
	}
}

// killServer kills the process that serves a shell's folder. The shell has a client afterwards.
func (m *machine) killServer(sh *shell) {
	if m.clientServes {
		sh.kill()
		m.attach(sh)
		return
	}
	old := m.server(sh)
	must(0, rig.Signal(old, syscall.SIGKILL))(sh.t)
	eventually(func() bool { return m.server(sh) != old })
}

func (m *machine) pauseServer(sh *shell) (resume func()) {
	resume = sync.OnceFunc(must(rig.Pause(m.server(sh)))(sh.t))
	sh.t.Cleanup(resume)
	return resume
}

func (m *machine) server(sh *shell) (pid int) {
	if m.chip == nil {
		return sh.cmd.Process.Pid
	} else if m.clientServes {
		waitUntil(sh.t, "the client has a server", func() bool { pid = sh.backgroundServer(); return pid > 0 })
		return pid
	}
	if !eventually(func() bool { pid = status(sh.t, m.chip).FolderServer; return pid > 0 }) {
		sh.t.Fatal("no process serves the chip's folders")
	}
	return pid
}
