package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"rookery/internal/control/chip/statedir"

	"rookery/internal/harness/rig"
)

// TestPromisesOnHosts does each fault of a host, to chips with keepers and without.
func TestPromisesOnHosts(t *testing.T) {
	changes := "lose-hosts,late-host,swap-host"
	for _, c := range [][2]string{
		{"9", changes}, {"5", changes}, {"9", "slow-host"}, {"5", "full-host"},
		{"8", "old-host,host-link,slow-everywhere"}, {"5", "slow-network"}, {"4", "slow-processor"},
	} {
		t.Run(c[0]+"/"+c[1], func(t *testing.T) {
			t.Parallel()
			report, explained := verdict(t, rookery(t), "--kernels", c[0], "--hosts", "4", "--faults", c[1],
				"--duration", "0", "--seed", c[0], "--patience", patience.String())
			if len(report.Violations) > 0 {
				t.Fatal(explained)
			}
			if len(report.Faults) != len(strings.Split(c[1], ",")) {
				t.Errorf("too little was tried: %+v", report)
			}
		})
	}
}

func TestTwoOfFiveHostsAreLostWithTheirDisks(t *testing.T) {
	t.Parallel()
	c := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(5, "failures = 2\nlost_after = '3s'\n"+equalCores(10))
	const each = "for k in 0 1 2 3 4 5 6 7 8 9; do taskset -c $k sh -c "
	s := begin(t, on(t, c.hosts[0], "exec", "sh", "-c", each+`"echo $k >/tmp/$k"; done; echo ready
		while read round; do echo $round $(`+each+`"cat /tmp/$k"; done); done`))
	s.await("ready")
	for round, lost := range [][]int{{1, 3}, {2, 4}} {
		c.await(0, "5 seats, and the chip bears the loss of two", "status")
		run(t, on(t, c.hosts[0], "up"))
		for _, host := range lost {
			c.running[host].kill()
		}
		s.enter(fmt.Sprintln("round", round))
		s.await(fmt.Sprint("round ", round, " 0 1 2 3 4 5 6 7 8 9"))
		c.await(0, "(?s)absent.*absent.*3 seats, and the chip bears the loss of one host at a time: failures = 2 takes 5", "status")
		for _, host := range lost[:2*(1-round)] {
			eventually(func() bool { return len(processesNaming(c.hosts[host].State)) == 0 })
			must(0, os.RemoveAll(filepath.Dir(c.hosts[host].State)))(t)
			c.start(host)
		}
	}
}

func TestCheckSwapsAHostThoughEachKernelHasOne(t *testing.T) {
	t.Parallel()
	report, explained := verdict(t, rookery(t), "--kernels", "5", "--hosts", "5", "--faults", "swap-host",
		"--duration", "0", "--seed", "5", "--patience", patience.String())
	if len(report.Violations) > 0 || len(report.Faults) != 1 {
		t.Fatal(report.Faults, explained)
	}
}

// A job's folder is taken in while only two hosts can have it. In the end neither is there, nor a majority of the founders.
func TestAJobOutlivesTheHostsThatHadIt(t *testing.T) {
	t.Parallel()
	root, job := t.TempDir(), t.TempDir()
	var hosts [5]*rig.Chip
	var running [5]*session
	var addresses [5]string
	for i := range hosts {
		dir := fmt.Sprint(root, "/", i)
		hosts[i], addresses[i] = &rig.Chip{Binary: rookery(t).With("ROOKERY_HOME", dir+"/store"), State: dir + "/state"}, freeAddress(t)
	}
	describe := func(named ...int) {
		file := "lost_after = '3s'\n[[cores]]\ntype = 'a'\ncount = 9\n"
		for _, i := range named {
			file += hostEntry(i, addresses[i])
		}
		must(0, os.WriteFile(root+"/chip.toml", []byte(file), 0o600))(t)
	}
	start := func(i int, flags ...string) *session {
		running[i] = begin(t, on(t, hosts[i], "host", append(flags, "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i))...))
		return running[i]
	}
	kill := func(i int) {
		_ = running[i].cmd.Process.Kill()
		waitUntil(t, "the host's processes have ended", func() bool { return len(processesNaming(hosts[i].State)) == 0 })
	}
	awaitList := func(from int, pattern string) {
		t.Helper()
		var list string
		if !eventually(func() bool {
			list = run(t, on(t, hosts[from], "hosts", "list"))
			return regexp.MustCompile(pattern).MatchString(list)
		}) {
			t.Fatalf("the list never matches %q:\n%s", pattern, list)
		}
	}
	describe(0, 1, 2)
	start(0, "--image", smallImage(t))
	start(1)
	start(2).awaitSaid("ready")
	begin(t, on(t, hosts[0], "hosts", "remove", "h1")).ends(125, "at least 3 hosts")

	onHost(t, job, "echo one >a")
	kill(2)
	id := strings.TrimSpace(run(t, on(t, hosts[0], "exec", "--detach", "--dir", job, "sh", "-c", "until test -e /tmp/go; do :; done; cat a")))
	start(2).awaitSaid("ready")

	// One host is started before it is added, and the other after. Their chip file names few of the founders.
	describe(4, 3, 1)
	start(3).awaitSaid("waiting for `rookery hosts add h3")
	run(t, on(t, hosts[1], "hosts", "add", "h3", addresses[3]))
	begin(t, on(t, hosts[1], "hosts", "add", "h4", addresses[4])).ends(0, "when it is started")
	start(4)
	awaitList(3, `h4 +\S+ +[12] +up`)
	awaitWhole(t, hosts[3])

	// A host that was there before goes round a broken link to a new one.
	run(t, on(t, hosts[1], "fault", "cut-link", "h1", "h4"))
	if !eventually(func() bool {
		return strings.Contains(run(t, on(t, hosts[1], "status")), "between hosts h1 and h4 is broken")
	}) {
		t.Fatal("the link to the new host is never gone round")
	}
	awaitWhole(t, hosts[1])
	run(t, on(t, hosts[1], "fault", "heal"))

	run(t, on(t, hosts[4], "hosts", "remove", "h0"))
	kill(0)
	kill(1)
	for _, gone := range []string{"0", "1"} {
		must(0, os.RemoveAll(filepath.Join(root, gone)))(t)
	}
	awaitList(3, `(?s)h0 +\S+ +0 +removed.*h1 +\S+ +0 +absent`)
	awaitWhole(t, hosts[3])

	run(t, on(t, hosts[2], "down"))
	describe(2, 3, 4)
	for _, i := range []int{2, 3, 4} {
		running[i].ends(0)
		start(i)
	}
	running[3].awaitSaid("ready")
	run(t, on(t, hosts[3], "exec", "sh", "-c", "echo >/tmp/go"))
	expect(t, "the job's file", run(t, on(t, hosts[4], "attach", id)), "one\n")
}

// startMembers runs a chip on so many hosts, which are named from h0 on. file is the chip file but for them.
func startMembers(t *testing.T, count int, file string) (hosts []*rig.Chip, addresses []string, key string) {
	return startMembersOf(t, rookery(t), count, file, "--image", smallImage(t))
}

func startMembersOf(t *testing.T, b rig.Binary, count int, file string, flags ...string) (hosts []*rig.Chip, addresses []string, key string) {
	root := t.TempDir()
	key = root + "/chip.toml.key"
	for i := range count {
		addresses = append(addresses, freeAddress(t))
		file += hostEntry(i, addresses[i])
	}
	must(0, os.WriteFile(root+"/chip.toml", []byte(file), 0o600))(t)
	var running []*session
	for i := range count {
		dir := fmt.Sprint(root, "/", i)
		hosts = append(hosts, &rig.Chip{Binary: b.With("ROOKERY_HOME", dir+"/store"), State: dir + "/state"})
		running = append(running, begin(t, on(t, hosts[i], "host", append([]string{"--chip", root + "/chip.toml", "--name", fmt.Sprint("h", i)}, flags...)...)))
		if i == 0 {
			waitUntil(t, "the key is written", func() bool { _, err := os.Stat(key); return err == nil })
		}
	}
	running[1].awaitSaid("ready")
	return hosts, addresses, key
}

// catsOutside starts so many clients on a machine that is no host, and sees each answer. Their jobs start on several kernels.
func catsOutside(t *testing.T, count int, addresses []string, key string) (clients []*session) {
	laptop := rookery(t).With("ROOKERY_HOME", t.TempDir())
	for range count {
		c := begin(t, laptop.Command(within(t, 1), "exec", "--connect", strings.Join(addresses, ","), "--key", key, "cat"))
		c.enter("before\n")
		c.await("before")
		clients = append(clients, c)
	}
	return clients
}

// A host that is frozen, or has lost power, closes no connection. So nothing but silence tells a client to look for its kernel elsewhere.
func TestAClientOutsideFollowsItsKernelFromAFrozenHost(t *testing.T) {
	t.Parallel()
	hosts, addresses, key := startMembers(t, 5, "lost_after = '3s'\n[[cores]]\ntype = 'a'\ncount = 10\n")
	clients := catsOutside(t, 6, addresses, key)

	for _, pid := range processesNaming(hosts[0].State) {
		t.Cleanup(freeze(t, pid))
	}
	absent := regexp.MustCompile(`h0 +\S+ +0 +absent`)
	if !eventually(func() bool { return absent.MatchString(run(t, on(t, hosts[1], "hosts", "list"))) }) {
		t.Fatal("the frozen host is never given up")
	}
	awaitWhole(t, hosts[1])
	waitUntil(t, "the kernels are back on their own instances, in their new places", func() bool {
		return !slices.ContainsFunc(status(t, hosts[1]).Kernels, func(k rig.Kernel) bool { return k.Instance != k.ID })
	})
	for _, c := range clients {
		c.enter("after\n")
		c.await("after")
	}
}

// A leader that is cut off still answers its clients, and a keeper that has lost its seat hangs up on nobody. So nothing tells a
// client that its kernel has gone to a host which joined after it came.
func TestAClientOutsideFollowsItsKernelToAHostThatJoinedLater(t *testing.T) {
	t.Parallel()
	hosts, addresses, key := startMembers(t, 4, "[[cores]]\ntype = 'a'\ncount = 12\n")
	run(t, on(t, hosts[0], "hosts", "remove", "h3"))
	awaitWhole(t, hosts[0])
	clients := catsOutside(t, 16, addresses[:1], key)
	run(t, on(t, hosts[0], "hosts", "add", "h3", addresses[3]))

	for _, host := range []string{"h0", "h1", "h2"} {
		awaitWhole(t, hosts[0])
		var own []string
		for _, inst := range status(t, hosts[0]).Instances {
			if inst.Host == host {
				own = append(own, fmt.Sprint(inst.ID))
			}
		}
		run(t, on(t, hosts[0], "fault", "cut", strings.Join(own, ",")))
		for _, c := range clients {
			c.enter("without " + host + "\n")
		}
		for _, c := range clients {
			c.await("without " + host)
		}
		run(t, on(t, hosts[0], "fault", "heal"))
	}
}

// The chip goes on without a host, and so must a benchmark. Its waits then leave that host's out, which it must say.
func TestABenchmarkGoesOnWithoutAHost(t *testing.T) {
	t.Parallel()
	debian(t)
	root, file := t.TempDir(), "[[cores]]\ntype = 'a'\ncount = 9\n"
	var hosts [3]*rig.Chip
	var running [len(hosts)]*session
	for i := range hosts {
		file += hostEntry(i, freeAddress(t))
		hosts[i] = &rig.Chip{Binary: rookery(t), State: fmt.Sprint(root, "/", i)}
	}
	must(0, os.WriteFile(root+"/chip.toml", []byte(file), 0o600))(t)
	must(0, os.WriteFile(root+"/chip.toml.key", make([]byte, 32), 0o600))(t)
	for i := range hosts {
		running[i] = begin(t, on(t, hosts[i], "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i), "--image", imageName))
	}
	for _, host := range running {
		host.awaitSaid("ready")
	}
	_ = running[2].cmd.Process.Kill()
	waitUntil(t, "the host's processes have ended", func() bool { return len(processesNaming(hosts[2].State)) == 0 })

	table := run(t, on(t, hosts[0], "bench", "revoke", "--image", imageName, "--scale", "0.001"))
	if !regexp.MustCompile(`waits are missing from +1 hosts`).MatchString(table) || !strings.Contains(table, "wait for") {
		t.Errorf("the report is:\n%s", table)
	}
}

// A host that is cut off from the others never hears that they have removed it. A client that reaches them all may still ask it first.
func TestAClientOutsideIsNotHeldUpByAHostThatIsCutOff(t *testing.T) {
	t.Parallel()
	hosts, addresses, key := startMembers(t, 4, "lost_after = '3s'\n[[cores]]\ntype = 'a'\ncount = 8\n")
	awaitWhole(t, hosts[1])
	for _, other := range []string{"h1", "h2", "h3"} {
		run(t, on(t, hosts[1], "fault", "cut-link", "h0", other))
	}
	gone := regexp.MustCompile(`h0 +\S+ +0 +(absent|joining)`)
	if !eventually(func() bool { return gone.MatchString(run(t, on(t, hosts[1], "hosts", "list"))) }) {
		t.Fatal("the host is never given up")
	}
	awaitWhole(t, hosts[1])
	laptop, job := rookery(t).With("ROOKERY_HOME", t.TempDir()), t.TempDir()
	outside := func(command string, args ...string) string {
		return run(t, laptop.Command(within(t, 1), append([]string{command, "--connect", addresses[0], "--key", key}, args...)...))
	}
	if list := outside("hosts", "list"); !gone.MatchString(list) {
		t.Errorf("the hosts are:\n%s", list)
	}
	onHost(t, job, "echo one >a")
	expect(t, "the job's output", outside("exec", "--dir", job, "cat", "a"), "one\n")
}

// The first loss leaves the backups so placed that a second would give one host half of the kernels.
func TestUpWaitsUntilTheNextHostCanBeLost(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 5, "lost_after = '3s'\n"+equalCores(8))
	c.kill(1)
	c.running[0].awaitSaid("host h1 was not heard from")
	run(t, on(t, c.hosts[0], "up"))
	if !must(statedir.Open(c.hosts[0].State))(t).Layout().IsSettled() {
		t.Error("seats have yet to move")
	}
}
