package test

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// scribe makes files on several kernels, removes one that it was given, and waits.
const scribe = `taskset -c 4 sh -c 'echo four >four'; taskset -c 5 sh -c 'i=0; while test $i -lt 3000; do echo $i; i=$((i+1)); done >long'
	cat sub/a same >/dev/null; echo more >>sub/a; echo ready; read x`

func scribesFolder(t *testing.T) string {
	return folderWith(t, "mkdir sub; echo one >sub/a; echo same >same; ln -s same link")
}

// leaveJob returns when a detached job has finished.
func leaveJob(t *testing.T, chip *rig.Chip, args ...string) {
	t.Helper()
	id := detach(t, chip, args...)
	finished := func(job listedJob) bool { return job.ID.String() == id && job.State == "finished" }
	if !eventually(func() bool { return slices.ContainsFunc(jobsOf(t, chip), finished) }) {
		t.Fatal("the job does not end")
	}
}

func TestSalvage(t *testing.T) {
	t.Parallel()
	chip, job := up(t, 9), scribesFolder(t)
	script := strings.Replace(scribe, "echo ready", "rm same; taskset -c 2 mkdir made; taskset -c 3 cp long made; echo ready", 1)
	s := begin(t, on(t, chip, "exec", "--via", "0", "--dir", job, "sh", "-c", script))
	s.await("ready")
	time.Sleep(time.Second) // a backup that no commit has needed is sent the last entries later, and only such a one may be left
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	salvage := func(status int, said string) (folder, stdout string) {
		into := t.TempDir()
		stdout = begin(t, on(t, chip, "salvage", "--into", into)).ends(status, "may be behind", said)
		return must(filepath.Glob(into + "/*"))(t)[0], stdout
	}
	empty := func(ids ...int) {
		for _, id := range ids {
			must(0, os.RemoveAll(filepath.Join(chip.State, "instances", fmt.Sprint(id))))(t)
		}
	}
	const look = "find . | LC_ALL=C sort | tr '\\n' ' '; cat sub/a; seq 0 2999 | cmp - long; cmp long made/long; readlink link"

	// One keeper is all that is left of some kernels.
	empty(0, 3, 4, replica.Layout{Kernels: 9}.Seats(4)[1])
	begin(t, on(t, chip, "up")).ends(125, "rookery salvage")
	folder, _ := salvage(0, "")
	expect(t, "the files", onHost(t, folder, look+"; cat four"), ". ./four ./link ./long ./made ./made/long ./sub ./sub/a one\nmore\nsame\nfour\n")
	begin(t, on(t, chip, "salvage", "--into", folder)).ends(125, "not an empty folder")
}

// nineCores has kernel 0 as the only fast one, which makes it the gateway of the host's folders.
var nineCores = "[[cores]]\ntype = 'fast'\ncount = 1\nclock = '2GHz'\n" + equalCores(8)

// withAndWithoutAFolder runs a test for jobs that work in /job, and for jobs that work in a folder of the host's.
func withAndWithoutAFolder(t *testing.T, test func(t *testing.T, inFolder bool)) {
	t.Parallel()
	for name, inFolder := range map[string]bool{"in the chip": false, "in a folder": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, inFolder)
		})
	}
}

// leaveText leaves a finished job that has a text in the file a: one that it has made, or one of the host's that it has read.
func leaveText(t *testing.T, chip *rig.Chip, via, text string, inFolder bool) {
	t.Helper()
	if inFolder {
		leaveJob(t, chip, "--via", via, "--dir", folderWith(t, "echo "+text+" >a"), "cat", "a")
	} else {
		leaveJob(t, chip, "--via", via, "sh", "-c", "echo "+text+" >a")
	}
}

func TestSalvageNamesWhatIsLost(t *testing.T) { withAndWithoutAFolder(t, salvageWithAKernelLost) }

func salvageWithAKernelLost(t *testing.T, inFolder bool) {
	hosts, running, _, _ := startHostsOf(t, nineCores)
	job := []string{"taskset", "-c", "0", "sh", "-c", "echo one >a; echo same >same; " + strings.ReplaceAll(scribe, "sub/a", "a")}
	old, all := "a", "a four long same same\none\nmore\n"
	if inFolder {
		job = []string{"--dir", scribesFolder(t), "sh", "-c", scribe}
		old, all = "sub/a", "four link long same sub same\none\nmore\n"
	}
	s := begin(t, on(t, hosts[0], "exec", append([]string{"--via", "0"}, job...)...))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	salvage := func(status int, others ...string) (files, stdout string) {
		into := t.TempDir()
		stdout = begin(t, on(t, hosts[0], "salvage", append([]string{"--into", into}, others...)...)).ends(status, "may be behind")
		return onHost(t, into, "cd *; ls | tr '\\n' ' '; cat same "+old), stdout
	}
	files, _ := salvage(0)
	expect(t, "with every host there", files, all)

	// Only kernel 4's own host is left with a log of it, and that host is stopped.
	for _, host := range running {
		_ = host.cmd.Process.Signal(syscall.SIGTERM)
		host.ends(0)
	}
	for _, keeper := range (replica.Layout{Kernels: 9, Hosts: 3}).Seats(4)[1:] {
		must(0, os.RemoveAll(filepath.Join(hosts[keeper%3].State, "instances", fmt.Sprint(keeper))))(t)
	}
	files, _ = salvage(0, hosts[1].State, hosts[2].State)
	expect(t, "with the folders of the others", files, all)
	files, said := salvage(1, hosts[2].State)
	expect(t, "without one", files, strings.Replace(all, "four ", "", 1))
	if !strings.Contains(said, "lost: four: it was on kernel 4") {
		t.Errorf("it says %q", said)
	}
}

func TestSalvageKeepsHardLinks(t *testing.T) {
	t.Parallel()
	chip, job, into := up(t, 3), t.TempDir(), t.TempDir()
	onHost(t, job, "echo same >old; cp old twin")
	s := begin(t, on(t, chip, "exec", "--dir", job, "sh", "-c", "cat old twin; mkdir sub; echo new >new; ln new sub/new; ln old sub/old; echo ready; read x"))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	expect(t, "the links", onHost(t, into, "cd *; test new -ef sub/new; test old -ef sub/old; stat -c %h new old twin; cat sub/*"), "2\n2\n1\nnew\nsame\n")
}

func TestSalvageReadsAHostThatTheFirstFolderDoesNotKnow(t *testing.T) {
	t.Parallel()
	c := newBackedUp(t)
	c.replace(0)
	job := t.TempDir()
	onHost(t, job, "echo kept >a")
	s := begin(t, on(t, c.hosts[3], "exec", "--dir", job, compile(t, crossCompiler, "testdata/parrot.c"), "a")) // so that the chip has it
	s.enter("ready\n")
	s.await("kept\nready")
	_ = s.cmd.Process.Kill()
	c.down(1, 2, 3)
	c.putBack("backup", 0)
	// Only the new host is left with any log.
	for _, host := range c.hosts[:3] {
		must(0, os.RemoveAll(host.State+"/instances"))(t)
	}
	into := t.TempDir()
	begin(t, on(t, c.hosts[0], "salvage", "--into", into, c.hosts[1].State, c.hosts[2].State, c.hosts[3].State)).ends(0)
	expect(t, "the job's file", onHost(t, into, "cat */a"), "kept\n")
}

// Only a host that has joined later is left with the job, and the folder in which salvage is run does not know of that host.
func TestSalvageFindsAHostThatItsMembershipLacks(t *testing.T) {
	t.Parallel()
	c, job := newBackedUp(t), t.TempDir()
	c.replace(0)
	awaitWhole(t, c.hosts[3])
	c.stop(1) // so that nothing is committed without the new host
	onHost(t, job, "echo kept >a")
	run(t, on(t, c.hosts[3], "exec", "--detach", "--name", "reader", "--dir", job, compile(t, crossCompiler, "testdata/parrot.c"), "a"))
	waitUntil(t, "the chip has the file", func() bool { return run(t, on(t, c.hosts[3], "logs", "reader")) == "kept\n" })
	c.stop(2)
	c.stop(3)
	c.putBack("backup", 0)
	for _, host := range c.hosts[1:3] {
		must(0, os.RemoveAll(host.State+"/instances"))(t)
	}
	for host := 1; host <= 3; host++ {
		c.start(host)
	}
	for _, host := range c.running[1:] {
		host.awaitSaid("rookery salvage")
	}
	run(t, on(t, c.hosts[3], "fault", "kill", "0-8,10-12")) // one that is still starting would replace its log while that is read
	salvage := func(host, status int, said ...string) string {
		into := t.TempDir()
		begin(t, on(t, c.hosts[host], "salvage", "--into", into)).ends(status, said...)
		return onHost(t, into, "find . -name a -exec cat {} +")
	}
	expect(t, "with an old roster", salvage(0, 0), "kept\n")

	c.stop(3)
	onHost(t, c.hosts[3].State, "rm members.json members.copy.json")
	expect(t, "on the new host, with no roster", salvage(3, 0), "kept\n")
	c.stop(1)
	c.stop(2)
	expect(t, "with nobody to ask either", salvage(3, 1, "members.json is missing"), "kept\n")
}

// Salvage learns from one host that another has been removed, in a history which that one is not of. Only that one has the job's file.
func TestSalvageFetchesFromAHostThatTheLearnedDecreesShutOut(t *testing.T) {
	t.Parallel()
	c := backedUp{cluster: newCluster(t, 3, fmt.Sprintf("[[cores]]\ntype = 'a'\ncount = %d\n", lettered))}
	job, into := t.TempDir(), t.TempDir()
	onHost(t, job, "echo kept >a")
	leaveJob(t, c.hosts[1], "--via", "0", "--dir", job, "cat", "a")
	c.down(0, 1, 2)
	c.keep("backup", 0, 1, 2)
	c.keep("old", 0)
	c.resume(0, 1, 2)
	c.replace(1)
	c.down(0, 2, 3)
	c.keep("given-up", 2)
	c.putBack("backup", 0, 1, 2)
	c.resume(0, 1, 2)
	c.down(0, 1, 2)
	c.putBack("old", 0)
	c.putBack("given-up", 2)
	for _, host := range []int{0, 2} {
		must(0, os.RemoveAll(objectIn(c.store(host), "kept\n")))(t)
	}
	c.start(1).awaitSaid("runs")
	c.start(2).awaitSaid("runs")
	begin(t, on(t, c.hosts[0], "salvage", "--into", into)).ends(1, "left out the disks of host h3")
	expect(t, "the job's file", onHost(t, into, "find . -name a -exec cat {} + | sort -u"), "kept\n")
}

func TestStatusSaysWhatKernelsWaitFor(t *testing.T) {
	t.Parallel()
	chip := up(t, 9)
	says := func(text string) {
		t.Helper()
		if !eventually(func() bool { return strings.Contains(run(t, on(t, chip, "status")), text) }) {
			t.Fatalf("status does not say %q:\n%s", text, run(t, on(t, chip, "status")))
		}
	}
	if text := run(t, on(t, chip, "status")); strings.Contains(text, "wait") {
		t.Errorf("a healthy chip says:\n%s", text)
	}
	s := begin(t, on(t, chip, "exec", "--via", "0", "sh", "-c", "echo ready; read x; taskset -c 4 cat </dev/null; read x"))
	s.await("ready")
	run(t, on(t, chip, "fault", "kill", "9"))
	run(t, on(t, chip, "fault", "pause", "4"))
	s.enter("\n")
	says("kernel 4 waits for a leader: instances 4 are paused; instances 9 are down")
	says("waits for an answer from kernels 4")
	run(t, on(t, chip, "fault", "pause", "10"))
	s.enter("\n")
	// With both keepers gone, kernel 0 waits for a commit or for a roll call, whichever it needs first.
	var told struct {
		Kernels []struct {
			WaitsFor string `json:"waits_for"`
		}
	}
	if !eventually(func() bool {
		must(0, json.Unmarshal([]byte(run(t, on(t, chip, "status", "--json"))), &told))(t)
		return strings.HasSuffix(told.Kernels[0].WaitsFor, "10 are paused; instances 9 are down")
	}) {
		t.Errorf("kernel 0 waits for %q", told.Kernels[0].WaitsFor)
	}
	run(t, on(t, chip, "up"))
	s.ends(0)
	if !eventually(func() bool { return !strings.Contains(run(t, on(t, chip, "status")), "wait") }) {
		t.Error("kernels are still said to wait")
	}
}

func TestStatusSaysWhichFileAKernelWaitsFor(t *testing.T) {
	t.Parallel()
	hosts, running, _, _ := startHosts(t)
	s := begin(t, on(t, hosts[0], "exec", "--via", "0", "--dir", scribesFolder(t), "sh", "-c", "exec 3<same; echo ready; read x; read x <&3"))
	s.await("ready")
	var copies []string
	for _, host := range hosts[:2] {
		second := objectIn(host.State+"/files", "same\n")
		awaitFile(t, second, "same\n") // or it might come just after its removal
		copies = append(copies, filepath.Dir(host.State)+"/store/objects", second)
	}
	running[2].kill()
	waitUntil(t, "no instance of h2 can hand the file over", func() bool { return len(processesNaming(hosts[2].State)) == 0 })
	for _, path := range copies {
		must(0, os.RemoveAll(path))(t)
	}
	s.enter("\n")
	waits := regexp.MustCompile(`(kernel 0 waits|kernels 0\S+ wait) for file`) // one of its seats may run a kernel of h2 by now
	waitUntil(t, "the client says that kernel 0 waits", func() bool { return waits.MatchString(s.stderr.String()) })
	if text := run(t, on(t, hosts[1], "status")); !waits.MatchString(text) || !strings.Contains(text, "host h2") {
		t.Errorf("status says:\n%s", text)
	}
}

func TestSalvageIncludesMountedFolders(t *testing.T) {
	t.Parallel()
	chip, outer, inner, into := up(t, 3), scribesFolder(t), t.TempDir(), t.TempDir()
	s := begin(t, on(t, chip, "exec", "--mount", outer+":/a", "--mount", inner+":/a/b/c", "--mount", outer+":/fixed:ro", "sh", "-c",
		"cat /a/sub/a; echo more >>/a/sub/a; echo new >/a/b/c/d; echo ready; read x"))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	expect(t, "the files", onHost(t, into, "cd *.mounts; ls; cat a/sub/a a/b/c/d"), "a\none\nmore\nnew\n")
}

func TestSalvageGetsPastAFileThatStaysUnreadable(t *testing.T) {
	t.Parallel()
	chip, job, into := up(t, 3), t.TempDir(), t.TempDir()
	must(0, os.WriteFile(job+"/bad", []byte(job), 0o600))(t) // no other test has these bytes
	s := begin(t, on(t, chip, "exec", "--dir", job, "sh", "-c", "exec 3<bad; echo hours >result; echo ready; read x"))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	for _, dir := range []string{string(must(store.Default())(t)), chip.State + "/files"} {
		path := dir + "/objects/" + image.Sum([]byte(job)).String()
		must(0, errors.Join(os.Remove(path), os.Symlink(path, path)))(t) // not even root can open that
		defer os.Remove(path)
	}
	if said := begin(t, on(t, chip, "salvage", "--into", into)).ends(1); !strings.Contains(said, "lost: bad") {
		t.Errorf("it says %q", said)
	}
	expect(t, "the other file", onHost(t, into, "cat */*"), "hours\n")
}

// The instances have begun their logs anew, and have not synced them.
func TestSalvageDoesNotTakeEmptiedLogsForThoseOfANewChip(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	run(t, on(t, chip, "exec", "--detach", "true"))
	run(t, on(t, chip, "fault", "kill", "0-2"))
	run(t, on(t, chip, "fault", "wipe", "0-2"))
	begin(t, on(t, chip, "up")).ends(125, "rookery salvage")
	begin(t, on(t, chip, "salvage", "--into", t.TempDir())).ends(1, "nothing can be read of kernels 0-2")
}

func TestSalvageReadsTheLogsThatAHostHasSetAside(t *testing.T) {
	t.Parallel()
	c, job := backedUp{cluster: newCluster(t, 3, threeKernels)}, t.TempDir()
	run(t, exec.Command("cp", "-a", c.hosts[0].State+"/starts", c.root))
	onHost(t, job, "echo kept >a")
	leaveJob(t, c.hosts[0], "--via", "0", "--dir", job, "cat", "a")
	c.down(0, 1, 2)
	run(t, exec.Command("cp", "-a", c.root+"/starts", c.hosts[0].State))
	for host := 1; host < 3; host++ {
		must(0, os.RemoveAll(c.hosts[host].State+"/instances"))(t)
		c.start(host)
	}
	c.start(0).awaitSaid("rookery salvage")
	for _, host := range c.hosts[:2] {
		into := t.TempDir()
		begin(t, on(t, host, "salvage", "--into", into)).ends(0)
		expect(t, "the job's file", onHost(t, into, "cat */a"), "kept\n")
	}
}

func TestSalvageMakesALostImageAgain(t *testing.T) {
	t.Parallel()
	home, job, into := t.TempDir()+"/store", t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3")
	onHost(t, job, "echo kept >a")
	leaveJob(t, chip, "--via", "0", "--dir", job, "cat", "a")
	run(t, on(t, chip, "down"))
	must(0, os.RemoveAll(home))(t)
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	expect(t, "the job's file", onHost(t, into, "cat */a"), "kept\n")
}

func TestSalvageKeepsHardLinksToASymbolicLink(t *testing.T) {
	t.Parallel()
	chip, into := up(t, 3), t.TempDir()
	s := begin(t, on(t, chip, "exec", "--dir", t.TempDir(), "sh", "-c", "echo a >a; ln -s a one; ln -P one two; ln -s a other; echo ready; read x"))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	expect(t, "the links", onHost(t, into, "cd *; stat -c %h a one two other; readlink two"), "1\n2\n2\n1\na\n")
}

// The logs that were set aside are of more starts, and so of later terms, than those with which the chip went on.
func TestSalvagePassesOverLogsSetAsideOfAHistoryThatWasGivenUp(t *testing.T) {
	withAndWithoutAFolder(t, salvagePastAHistoryThatWasGivenUp)
}

func salvagePastAHistoryThatWasGivenUp(t *testing.T, inFolder bool) {
	chip, kept, into := up(t, 3), t.TempDir(), t.TempDir()
	runJob := func(text string) {
		run(t, on(t, chip, "up"))
		leaveText(t, chip, "0", text, inFolder)
		run(t, on(t, chip, "down"))
	}
	run(t, on(t, chip, "down"))
	run(t, exec.Command("cp", "-a", chip.State, kept+"/backup"))
	for range 3 {
		runJob("given up")
	}
	run(t, exec.Command("cp", "-a", chip.State+"/instances/0", kept+"/mixed"))
	must(0, os.RemoveAll(chip.State))(t)
	run(t, exec.Command("cp", "-a", kept+"/backup", chip.State))
	runJob("current")
	run(t, exec.Command("cp", "-a", kept+"/mixed", chip.State+"/instances/0"))
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	expect(t, "the jobs' files", onHost(t, into, "cat */a"), "current\n")
}

// With nine kernels most disks have only one, and so cannot be compared with the old disk.
func TestSalvageGivesBothHistories(t *testing.T) { withAndWithoutAFolder(t, salvageBothHistories) }

func salvageBothHistories(t *testing.T, inFolder bool) {
	debian(t)
	kept := t.TempDir()
	must(0, os.WriteFile(kept+"/chip.toml", []byte(nineCores), 0o600))(t)
	chip := upWith(t, rookery(t), "--image", imageName, "--chip", kept+"/chip.toml")
	runJobs := func(text string) {
		run(t, on(t, chip, "up"))
		leaveText(t, chip, "0", text, inFolder)
		leaveText(t, chip, "4", text, inFolder)
		run(t, on(t, chip, "down"))
	}
	run(t, on(t, chip, "down"))
	run(t, exec.Command("cp", "-a", chip.State, kept+"/backup"))
	for range 3 { // so that this history has the later terms
		runJobs("given up")
	}
	onHost(t, chip.State, "mv instances/0 "+kept+"/old")
	must(0, os.RemoveAll(chip.State))(t)
	run(t, exec.Command("cp", "-a", kept+"/backup", chip.State))
	runJobs("current")
	onHost(t, chip.State, "mv instances/0 "+kept+"/mixed; mv "+kept+"/old instances/0; mv "+kept+"/mixed instances/0")
	salvage := func(said string) string {
		into := t.TempDir()
		begin(t, on(t, chip, "salvage", "--into", into)).ends(1, "another history", said, "nothing can be read of kernels 1-8")
		return onHost(t, into, "sort -u */a; echo then; sort -u history-2/*/a; grep -rl current . | wc -l")
	}
	expect(t, "with one old disk among those in use", salvage("history-2"), "current\nthen\ngiven up\n2\n")
	onHost(t, chip.State+"/instances", "for i in [1-9]*; do mv $i mixed; mkdir $i; mv mixed $i; done")
	expect(t, "with only the old disk in use", salvage("look at both"), "given up\nthen\ncurrent\n2\n")
}

func TestSalvageSaysThatALogEndsInDamage(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	s := begin(t, on(t, chip, "exec", "--via", "0", "sh", "-c", "echo ready; read x; echo $x >a; echo first; read x; echo second; read x; echo third; read x"))
	s.await("ready")
	const mark = "a-line-that-is-in-the-log"
	s.enter(mark + "\n")
	for _, word := range []string{"first", "second"} {
		s.await(word)
		s.enter("\n")
	}
	s.await("third")
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "fault", "kill", "2")) // or else `down` would save the kernels, and empty their logs
	run(t, on(t, chip, "down"))
	damage := func(instances string) {
		for _, log := range must(filepath.Glob(chip.State + "/instances/" + instances + "/k0.log.*"))(t) {
			text := string(must(os.ReadFile(log))(t))
			must(0, os.WriteFile(log, []byte(strings.Replace(text, mark, strings.ToUpper(mark), 1)), 0o600))(t)
		}
	}
	damage("0")
	begin(t, on(t, chip, "salvage", "--into", t.TempDir())).ends(0)
	// A backup that lags may not have the line yet, and then ends before the damage of the others.
	for _, log := range must(filepath.Glob(chip.State + "/instances/[12]/k0.log.*"))(t) {
		if !strings.Contains(string(must(os.ReadFile(log))(t)), mark) {
			must(0, os.Remove(log))(t)
		}
	}
	damage("[12]")
	begin(t, on(t, chip, "salvage", "--into", t.TempDir())).ends(1, "kernel 0 was not replayed to the end", "is damaged")
	begin(t, on(t, chip, "up")).ends(125, "rookery salvage") // which writes the logs anew, without what is damaged
	begin(t, on(t, chip, "salvage", "--into", t.TempDir())).ends(1, "kernel 0 was not replayed to the end", "is damaged")
}

func TestASecondMixtureLeavesTheLogsThatWereSetAside(t *testing.T) {
	t.Parallel()
	c, job, into := backedUp{cluster: newCluster(t, 3, threeKernels)}, t.TempDir(), t.TempDir()
	run(t, exec.Command("cp", "-a", c.hosts[0].State+"/starts", c.root))
	onHost(t, job, "echo kept >a")
	leaveJob(t, c.hosts[0], "--via", "0", "--dir", job, "cat", "a")
	c.down(0, 1, 2)
	for host := 1; host < 3; host++ {
		must(0, os.RemoveAll(c.hosts[host].State+"/instances"))(t)
		c.start(host)
	}
	for range 2 {
		run(t, exec.Command("cp", "-a", c.root+"/starts", c.hosts[0].State))
		host := c.start(0)
		host.awaitSaid("its own logs")
		host.awaitSaid("rookery salvage")
		_ = host.cmd.Process.Signal(syscall.SIGTERM)
		host.ends(0)
	}
	begin(t, on(t, c.hosts[0], "salvage", "--into", into)).ends(0)
	expect(t, "the job's file", onHost(t, into, "cat */a"), "kept\n")
}

func TestSalvageKeepsStickyBitsAndExtendedAttributes(t *testing.T) {
	t.Parallel()
	job, into := t.TempDir(), t.TempDir()
	onHost(t, job, "echo a >same; echo b >changed")
	for _, name := range []string{"/same", "/changed"} {
		if err := syscall.Setxattr(job+name, "user.key", []byte(name), 0); err != nil {
			t.Skip(err)
		}
	}
	chip := up(t, 3)
	s := begin(t, on(t, chip, "exec", "--dir", job, "sh", "-c", "cat same changed; mkdir open; chmod 1777 open; chmod 6555 changed; echo ready; read x"))
	s.await("ready")
	_ = s.cmd.Process.Kill()
	run(t, on(t, chip, "down"))
	begin(t, on(t, chip, "salvage", "--into", into)).ends(0)
	expect(t, "the modes", onHost(t, into, "cd *; stat -c %a open changed"), "1777\n555\n")
	for _, name := range []string{"/same", "/changed"} {
		expect(t, "the attribute", xattrsOf(t, must(filepath.Glob(into + "/*" + name))(t)[0])["user.key"], name)
	}
}
