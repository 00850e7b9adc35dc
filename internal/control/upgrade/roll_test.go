package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"rookery/internal/control/chip"
	"rookery/internal/harness/rig"
	"rookery/internal/storage/hostfile"
)

// pointRelease is built from this source with another name, and with other rules for a host's cores.
var pointRelease = built("point", func(path string) error {
	return shell(`cd ../../..; name=$PWD/internal/release/name.go; rules=$PWD/internal/replication/cores/turns.go
		sed 's/^const Name = .*/const Name = "9.9.9"/' "$name" >"$0.name"
		{ cat "$rules"; echo 'var _ = "a later rule"'; } >"$0.rules"
		printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$name" "$0.name" "$rules" "$0.rules" >"$0.overlay"
		go build -overlay "$0.overlay" -o "$0" ./cmd/rookery`, path)
})

// A load is jobs that run until it ends, and clients that start one job after another. It fails the test if any job fails, or a line is lost or doubled.
type load struct {
	ending  atomic.Bool
	clients sync.WaitGroup
	started []*atomic.Int64
	ends    []func()
}

// keepCounting starts a job that numbers lines, in its output and in a file of its folder.
func (l *load) keepCounting(s site) {
	dir := s.t.TempDir()
	job := s.start("exec", "--dir", dir, guest(s.t), "count").says("3\n")
	l.ends = append(l.ends, func() {
		check(s.t, os.WriteFile(dir+"/stop", nil, 0o600))
		var want, got strings.Builder
		for line := range strings.Lines(job.ends(0)) {
			if !strings.HasPrefix(line, "rookery: ") {
				got.WriteString(line)
				fmt.Fprintln(&want, strings.Count(got.String(), "\n"))
			}
		}
		file, err := os.ReadFile(dir + "/counted")
		check(s.t, err)
		same(s.t, "the output", got.String(), want.String())
		same(s.t, "the file", string(file), want.String())
	})
}

func (l *load) keepStarting(s site, flags ...string) {
	started := new(atomic.Int64)
	l.started = append(l.started, started)
	s.t.Cleanup(l.stop)
	l.clients.Go(func() {
		for !l.ending.Load() {
			word := fmt.Sprint("job-", started.Add(1))
			out, err := rig.Output(s.bare(append(append([]string{"exec"}, flags...), "echo", word)...))
			if (err != nil || out != word+"\n") && s.t.Context().Err() == nil {
				s.t.Errorf("%s, with %q, has printed %q: %v", word, flags, out, err)
			}
		}
	})
}

// goesOn returns once each client has run another job.
func (l *load) goesOn(t *testing.T) {
	for _, started := range l.started {
		before := started.Load()
		await(t, "another job", func() bool { return started.Load() > before+1 })
	}
}

func (l *load) stop() {
	l.ending.Store(true)
	l.clients.Wait()
}

func (l *load) end() {
	l.stop()
	for _, end := range l.ends {
		end()
	}
}

// runs checks the program of every process that has a role in the folder.
func (s site) runs(binary string) {
	s.t.Helper()
	c, err := chip.Open(s.state)
	check(s.t, err)
	for _, p := range append(c.ProcessesOf(c.Local()), c.SupervisorProcess()) {
		program, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", p.PID()))
		same(s.t, "the program of "+filepath.Base(string(p)), program, binary)
	}
}

func TestAChipRollsWhileJobsRun(t *testing.T) {
	t.Parallel()
	old := newChip(t, thisVersion(t), "--kernels", "8", "--durability", "power")
	next := old.with(pointRelease(t))
	var l load
	l.keepCounting(old)
	l.keepStarting(old, "--state", old.state)
	l.keepStarting(next, "--state", old.state)
	for _, s := range []site{next, old} {
		s.start("upgrade").ends(0, "now runs")
		s.runs(s.binary)
		s.start("upgrade").ends(0, "has this version already")
		l.goesOn(t)
	}
	l.end()

	start(t, old.doomed("starting this program#1")).ends(killed)
	next.start("upgrade").ends(0, "now runs rookery 9.9.9")
	next.guest("write", "/root/kept", "by the point release")
	later := old.with(otherVersion(t))
	later.start("upgrade").ends(0, "it is up")
	same(t, "the file", later.do("exec", "cat", "/root/kept"), "by the point release")
}

func TestHostsRollWhileJobsRun(t *testing.T) {
	t.Parallel()
	f, old, next := newFleet(t, 4), thisVersion(t), pointRelease(t)
	hosts := f.serve(old, 0, 1, 2, 3)
	c, err := chip.Open(f.sites[0].state)
	check(t, err)
	var l load
	l.keepCounting(f.sites[0])
	l.keepCounting(f.sites[1].with(next))
	l.keepStarting(f.sites[0], "--state", f.sites[0].state)
	l.keepStarting(f.sites[2].with(next), "--state", f.sites[2].state)
	l.keepStarting(newSite(t, old), "--connect", c.Hosts[1].Address, "--key", f.file+".key")
	upgrade := func(binary string, which ...int) (upgrades []*process) {
		for _, i := range which {
			upgrades = append(upgrades, f.sites[i].with(binary).start("upgrade"))
		}
		return upgrades
	}

	upgrade(next, 0)[0].ends(0, "host h0 now runs rookery 9.9.9")
	f.sites[1].start("status").ends(0, "several versions", "on h1, h2, h3")

	// A host is lost in the middle, and no other is taken out until it is back.
	check(t, hosts[3].cmd.Process.Signal(syscall.SIGKILL))
	hosts[3].ends(killed)
	upgrades := upgrade(next, 1, 2)
	for _, u := range upgrades {
		u.says("waiting for host h3, which does not answer")
	}
	l.goesOn(t)
	f.sites[1].runs(old)
	f.sites[2].runs(old)
	hosts[3] = f.host(next, 3)
	allEnd(0, upgrades)
	for _, s := range f.sites {
		s.runs(next)
	}
	l.goesOn(t)

	check(t, os.Remove(f.file)) // a host that rolls does not read it again
	allEnd(0, upgrade(old, 0, 1, 2, 3))
	for _, s := range f.sites {
		s.runs(old)
	}
	l.goesOn(t)
	l.end()
	f.sites[0].do("down")
	allEnd(0, hosts)
}

func TestHostsRollOneAtATime(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.serve(thisVersion(t), 0, 1, 2)
	door, err := chip.Enter(f.sites[0].state) // a job that is starting holds h0's upgrade up, in its turn
	check(t, err)
	first := f.sites[0].with(pointRelease(t)).start("upgrade")
	await(t, "the turn of h0", func() bool { return strings.Contains(f.sites[0].do("status"), "new jobs wait") })
	second := f.sites[1].with(pointRelease(t)).start("upgrade").says("waiting for the upgrade of another host")
	f.sites[1].runs(thisVersion(t))
	check(t, first.cmd.Process.Kill())
	second.ends(0, "host h1 now runs")
	check(t, door.Close())
	f.sites[0].runs(thisVersion(t))
}

func TestAHostKeepsItsProgramIfItCannotRunTheNext(t *testing.T) {
	t.Parallel()
	f, gone := newFleet(t, 3), filepath.Join(t.TempDir(), "rookery")
	hosts := f.serve(thisVersion(t), 0, 1, 2)
	check(t, shell(`cp "$0" "$1"`, pointRelease(t), gone))
	door, err := chip.Enter(f.sites[0].state)
	check(t, err)
	upgrade := f.sites[0].with(gone).start("upgrade")
	await(t, "the turn of h0", func() bool { return strings.Contains(f.sites[0].do("status"), "new jobs wait") })
	check(t, os.Remove(gone))
	check(t, door.Close())
	upgrade.ends(125, "goes on as it was")
	hosts[0].says("cannot change to the program")
	same(t, "a job's output", f.sites[0].do("exec", "echo", "ran"), "ran\n")
}

// Linux runs no file that is open for writing, and the host finds that out only when its instances have stopped.
func TestAHostGoesOnIfItsExecFails(t *testing.T) {
	t.Parallel()
	f, busy := newFleet(t, 1), filepath.Join(t.TempDir(), "rookery")
	host := f.serve(thisVersion(t), 0)[0]
	check(t, shell(`cp "$0" "$1"`, thisVersion(t), busy))
	writer, err := os.OpenFile(busy, os.O_WRONLY, 0)
	check(t, err)
	defer writer.Close()
	check(t, hostfile.Write(f.sites[0].state+"/processes/next-program", fmt.Appendf(nil, `{"Path": %q, "Build": %q}`, busy, hostfile.BuildOfFile(busy))))
	host.says("text file busy")
	same(t, "a job's output", f.sites[0].do("exec", "echo", "ran"), "ran\n")
}

// A host that rolls has no instances for a moment, but it is not down.
func TestCommandsWaitForAHostThatRolls(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 3)
	f.serve(thisVersion(t), 0, 1, 2)
	var l load
	t.Cleanup(l.stop)
	for range 4 {
		l.clients.Go(func() {
			for !l.ending.Load() {
				if _, err := rig.Output(f.sites[0].bare("jobs", "--state", f.sites[0].state, "--timeout", "2m")); err != nil && t.Context().Err() == nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for _, binary := range []string{pointRelease(t), thisVersion(t)} {
		f.sites[0].with(binary).start("upgrade").ends(0, "host h0 now runs")
	}
	l.stop()
}
