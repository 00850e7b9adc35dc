package test

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

// project is a folder that make builds in two steps, so that the order among outputs matters too.
type project struct {
	t     *testing.T
	dir   string
	edits int
}

func newProject(t *testing.T) *project {
	p := &project{t: t, dir: t.TempDir()}
	onHost(t, p.dir, `printf 'prog: a.o b.o\n\tcat a.o b.o >prog\n%%.o: %%.c\n\tcat $< >$@\n' >Makefile; echo b >b.c; touch -d yesterday Makefile b.c`)
	return p
}

// editAndBuild wants an edit to rebuild just what depends on it, and the next job to rebuild nothing. The client's
// clock is so far ahead, and so is its editor's if the file system is on that machine.
func (p *project) editAndBuild(when string, chip *rig.Chip, client, editor time.Duration) {
	t := p.t
	t.Helper()
	p.edits++
	source, text := filepath.Join(p.dir, "a.c"), fmt.Sprintln("edit", p.edits)
	if must(0, os.WriteFile(source, []byte(text), 0o644))(t); editor != 0 {
		must(0, os.Chtimes(source, time.Time{}, time.Now().Add(editor)))(t)
	}
	build := func() string { return run(t, on(t, chip, "exec", "--dir", p.dir, "sh", "-c", "make 2>&1")) }
	want := "cat a.c >a.o\ncat a.o b.o >prog\n"
	if p.edits == 1 {
		want = strings.Replace(want, "\n", "\ncat b.c >b.o\n", 1)
	}
	expect(t, when+", the build", build(), want)
	expect(t, when+", the program", onHost(t, p.dir, "cat prog"), text+"b\n")
	times := []time.Time{p.mtime("a.c"), p.mtime("a.o"), p.mtime("prog"), time.Now().Add(client)}
	if editor > client {
		times = times[1:]
	}
	for i := range times[1:] {
		if !times[i].Before(times[i+1]) {
			t.Errorf("%s, these end with the object, the program and the client's present, and are out of order: %v", when, times)
		}
	}
	expect(t, when+", a second build", build(), "make: 'prog' is up to date.\n")
}

// clockMoved follows a step of the editor's clock. After a step back an edit would be older than the outputs, and
// Linux would miss it too. So the project begins anew.
func (p *project) clockMoved(by time.Duration) {
	if by < 0 {
		*p = *newProject(p.t)
	}
}

func (p *project) mtime(name string) time.Time {
	return must(os.Stat(filepath.Join(p.dir, name)))(p.t).ModTime()
}

// guestLead bounds how far a kernel's clock is ahead of this machine's.
func guestLead(t *testing.T, chip *rig.Chip, kernel int) (least, most time.Duration) {
	before := time.Now()
	text := run(t, on(t, chip, "exec", "--via", strconv.Itoa(kernel), "date", "+%s%N"))
	date := time.Unix(0, must(strconv.ParseInt(strings.TrimSpace(text), 10, 64))(t))
	return time.Until(date), date.Sub(before)
}

func skew(t *testing.T, chip *rig.Chip, by time.Duration) {
	direction := map[bool]string{true: "behind", false: "ahead"}[by < 0]
	run(t, on(t, chip, "fault", "skew", direction, by.Abs().String()))
}

func TestBuildsAreRightWhenTheOneHostsClockIsWrong(t *testing.T) {
	for _, by := range []time.Duration{10 * time.Minute, -10 * time.Minute} {
		t.Run(by.String(), func(t *testing.T) {
			t.Parallel()
			chip, p := up(t, 3), newProject(t)
			p.editAndBuild("at first", chip, 0, 0)
			skew(t, chip, by)
			p.clockMoved(by)
			p.editAndBuild("with the clock wrong", chip, by, by)
			run(t, on(t, chip, "exec", "sleep", "0.3"))
			if said := run(t, on(t, chip, "status")); strings.Contains(said, "which was set back") {
				t.Errorf("status says\n%s", said)
			}
			skew(t, chip, 0)
			p.clockMoved(-by)
			p.editAndBuild("with the clock mended", chip, 0, 0)
			run(t, on(t, chip, "fault", "restart", "0-2"))
			p.editAndBuild("after a restart", chip, 0, 0)
			if least, most := guestLead(t, chip, 0); least > time.Second || most < -time.Second {
				t.Errorf("the guests' clock is still between %v and %v ahead", least, most)
			}
		})
	}
}

// planHosts describes a chip of five kernels on so many hosts, and returns a way to start each.
func planHosts(t *testing.T, count int) (hosts []*rig.Chip, start func(host int) *session) {
	debian(t)
	root, file := t.TempDir(), "[[cores]]\ntype = 'a'\ncount = 5\n"
	for i := range count {
		file += hostEntry(i, freeAddress(t))
		hosts = append(hosts, &rig.Chip{Binary: rookery(t), State: fmt.Sprint(root, "/", i)})
	}
	must(0, os.WriteFile(root+"/chip.toml", []byte(file), 0o600))(t)
	return hosts, func(i int) *session {
		return begin(t, on(t, hosts[i], "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i), "--image", imageName, "--durability", "crash"))
	}
}

func hostsInOneChip(t *testing.T, count int) (hosts []*rig.Chip, running []*session) {
	hosts, start := planHosts(t, count)
	for i := range hosts {
		running = append(running, start(i))
	}
	for _, host := range running {
		host.awaitSaid("ready")
	}
	return hosts, running
}

func TestOneOfFiveHostsCannotMoveTheClock(t *testing.T) {
	t.Parallel()
	const count, wrong = 5, 1
	hosts, running := hostsInOneChip(t, count)
	expectRightClock := func(when string) {
		t.Helper()
		if least, most := guestLead(t, hosts[0], wrong); least > time.Second || most < -time.Second {
			t.Errorf("%s, the guests' clock is between %v and %v ahead", when, least, most)
		}
	}
	awaitStatus := func(words string, said bool) {
		t.Helper()
		if !eventually(func() bool { return strings.Contains(run(t, on(t, hosts[0], "status")), words) == said }) {
			t.Fatalf("status says\n%s", run(t, on(t, hosts[0], "status")))
		}
	}
	near, far := newProject(t), newProject(t)
	for _, by := range []time.Duration{10 * time.Minute, -time.Minute} {
		skew(t, hosts[wrong], by)
		run(t, on(t, hosts[0], "fault", "restart", strconv.Itoa(wrong)))
		awaitWhole(t, hosts[0])
		words := map[bool]string{true: "clock is 10m0s ahead of", false: "clock is 1m0s behind"}[by > 0]
		awaitStatus("host h1: its "+words, true)
		running[wrong].awaitSaid("this host's " + words)
		expectRightClock("after a restart")
		near.clockMoved(by)
		near.editAndBuild("from the host whose clock is wrong", hosts[wrong], by, by)
		far.editAndBuild("from another", hosts[0], 0, 0)
		run(t, on(t, hosts[0], "fault", "kill", strconv.Itoa(wrong)))
		far.editAndBuild("after a take-over", hosts[0], 0, 0)
		run(t, on(t, hosts[0], "fault", "restart", strconv.Itoa(wrong)))
		awaitWhole(t, hosts[0])
		expectRightClock("after a hand-back")
		skew(t, hosts[wrong], 0)
		awaitStatus("clock", false)
		near.clockMoved(-by)
		near.editAndBuild("with the clock mended", hosts[wrong], 0, 0)
	}
	run(t, on(t, hosts[0], "down"))
	for _, host := range running {
		host.ends(0)
	}
}

func TestTimesInTheFuturePassUnchanged(t *testing.T) {
	t.Parallel()
	chip, p := up(t, 3), newProject(t)
	onHost(t, p.dir, "touch -d +1hour moved changed; touch -d 2200-01-01 far")
	before := p.mtime("moved")
	id := detach(t, chip, "--dir", p.dir, "sh", "-ec", "mv moved here; echo x >changed; touch -r far farther; touch new; test new -ot here")
	run(t, on(t, chip, "attach", id))
	expect(t, "the folder", onHost(t, p.dir, "LC_ALL=C ls -A | xargs"), "Makefile b.c changed far farther here new\n")
	if !p.mtime("here").Equal(before) || !p.mtime("farther").Equal(p.mtime("far")) || p.mtime("changed").After(time.Now()) {
		t.Error(onHost(t, p.dir, "ls -l --full-time"))
	}
}

func uptimeOf(t *testing.T, chip *rig.Chip, kernel int) time.Duration {
	text := run(t, on(t, chip, "exec", "--via", strconv.Itoa(kernel), "cut", "-d", " ", "-f1", "/proc/uptime"))
	return must(time.ParseDuration(strings.TrimSpace(text) + "s"))(t)
}

// watchUptime returns a check that the monotonic clock of each of the first two kernels has kept pace with this machine's.
func watchUptime(t *testing.T, chip *rig.Chip) func(when string) {
	const slack = time.Second
	before := time.Now()
	first, after := uptimeOf(t, chip, 0), time.Now()
	return func(when string) {
		t.Helper()
		for kernel := range 2 {
			least := time.Since(after) - slack
			if passed := uptimeOf(t, chip, kernel) - first; passed < least || passed > time.Since(before)+slack {
				t.Errorf("%s, %v have passed on kernel %d, and %v here", when, passed, kernel, time.Since(before))
			}
		}
	}
}

func TestTheMonotonicClockDoesNotJumpWithTheDate(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	expectSteady := watchUptime(t, chip)
	skew(t, chip, time.Hour)
	run(t, on(t, chip, "fault", "restart", "0-2"))
	if _, most := guestLead(t, chip, 0); most < time.Hour-time.Second {
		t.Errorf("the date is only %v ahead", most)
	}
	expectSteady("with the date set forward, and new instances")
	skew(t, chip, 0)
	expectSteady("with the date set back")
}

func TestTheSlowerOfTwoHostsLeavesNoMark(t *testing.T) {
	t.Parallel()
	const by = -10 * time.Minute
	hosts, running := hostsInOneChip(t, 2)
	awaitStatus := func(said bool) {
		t.Helper()
		for _, host := range hosts {
			if !eventually(func() bool { return strings.Contains(run(t, on(t, host, "status")), "host h0: its clock") == said }) {
				t.Fatalf("status says\n%s", run(t, on(t, host, "status")))
			}
		}
	}
	right, slow, expectSteady := newProject(t), newProject(t), watchUptime(t, hosts[0])
	buildBoth := func(when string, skew time.Duration) {
		right.editAndBuild(when, hosts[0], 0, 0)
		slow.editAndBuild(when, hosts[1], skew, skew)
		expectSteady(when)
	}
	buildBoth("at first", 0)
	skew(t, hosts[1], by)
	awaitStatus(true)
	slow.clockMoved(by)
	buildBoth("with one clock slow", by)
	skew(t, hosts[1], 0)
	awaitStatus(false)
	buildBoth("with that mended", 0)
	for kernel := range 5 {
		if !eventually(func() bool {
			least, most := guestLead(t, hosts[0], kernel)
			return least < time.Second && most > -time.Second
		}) {
			t.Errorf("the date of kernel %d stays wrong", kernel)
		}
	}
	run(t, on(t, hosts[0], "down"))
	for _, host := range running {
		host.ends(0)
	}
}

// While only two hosts run, the date is the slower one's.
func TestOneSlowClockMakesNoLeapAcrossAReboot(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	uptime := func() time.Duration {
		return must(time.ParseDuration(strings.Fields(run(t, on(t, c.hosts[0], "exec", "cat", "/proc/uptime")))[0] + "s"))(t)
	}
	skew(t, c.hosts[2], -time.Hour)
	c.stop(1)
	c.running[0].awaitSaid("this host's clock is 1h0m0s ahead")
	before := uptime()
	c.stop(0)
	c.stop(2)
	for host, chip := range c.hosts {
		onHost(t, chip.State, "rm monotonic-*") // which a new boot does not read
		c.start(host)
	}
	c.running[0].awaitSaid("ready")
	run(t, on(t, c.hosts[0], "up"))
	if passed := uptime() - before; passed > 30*time.Minute {
		t.Errorf("the monotonic clock has moved by %v", passed)
	}
}

// The boot finds a clock that is an hour slow, as it does if the date is that of two hosts of which one is.
func TestTheMonotonicTimeRunsAfterABootWithASlowClock(t *testing.T) {
	t.Parallel()
	const boot = "rm monotonic-*; printf 3600000000000 >date-set"
	runs := func(t *testing.T, chip *rig.Chip) {
		uptime := func(kernel int) time.Duration {
			text := run(t, on(t, chip, "exec", "--via", fmt.Sprint(kernel), "cat", "/proc/uptime"))
			return must(time.ParseDuration(strings.Fields(text)[0] + "s"))(t)
		}
		before := max(uptime(0), uptime(1), uptime(2))
		time.Sleep(4 * time.Second) // which is what is measured
		if passed := min(uptime(0), uptime(1), uptime(2)) - before; passed < 2500*time.Millisecond || passed > 30*time.Minute {
			t.Errorf("in 4 s or more, the monotonic clock has moved by %v", passed)
		}
	}
	t.Run("one host", func(t *testing.T) {
		t.Parallel()
		d := newDesk(t)
		d.found("3", "power")
		d.write("early")
		d.do("down")
		onHost(t, d.State, boot)
		d.do("up")
		runs(t, d.Chip)
	})
	t.Run("three hosts", func(t *testing.T) {
		t.Parallel()
		c := newCluster(t, 3, threeKernels)
		run(t, on(t, c.hosts[0], "exec", "true"))
		for host, chip := range c.hosts {
			c.stop(host)
			onHost(t, chip.State, boot)
		}
		for host := range c.hosts {
			c.start(host)
		}
		c.running[0].awaitSaid("ready")
		runs(t, c.hosts[0])
	})
}
