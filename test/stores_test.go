package test

import (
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

	"rookery/internal/harness/rig"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// cluster is a chip on several hosts, each with a folder and a store of its own, that a test stops and starts.
type cluster struct {
	t         *testing.T
	root      string
	hosts     []*rig.Chip
	running   []*session
	addresses []string
	oneStore  bool       // all share that of the first
	flags     []string   // for every host
	home      rig.Binary // with the store that all have, if they do not get their own
}

// newCluster returns when the chip is ready. It has the bare image.
func newCluster(t *testing.T, count int, file string) *cluster {
	return (&cluster{t: t}).found(count, file)
}

func (c *cluster) found(count int, file string) *cluster {
	t := c.t
	c.root, c.running = t.TempDir(), make([]*session, count)
	// The instances of a host that has been killed may write for a moment more, and the folder is removed next.
	t.Cleanup(func() { eventually(func() bool { return len(processesNaming(c.root+"/")) == 0 }) })
	for i := range count {
		c.hosts = append(c.hosts, &rig.Chip{Binary: rookery(t).With(store.HomeVariable, c.store(i)), State: fmt.Sprint(c.root, "/", i, "/state")})
		if c.home.Path != "" {
			c.hosts[i].Binary = c.home
		}
		c.addresses = append(c.addresses, freeAddress(t))
		file += hostEntry(i, c.addresses[i])
	}
	must(0, os.WriteFile(c.root+"/chip.toml", []byte(file), 0o600))(t)
	must(0, os.WriteFile(c.root+"/chip.toml.key", make([]byte, 32), 0o600))(t)
	for i := range count {
		c.start(i)
	}
	c.running[0].awaitSaid("ready")
	return c
}

const threeKernels = "[[cores]]\ntype = 'a'\ncount = 3\n"

func (c *cluster) store(host int) string {
	if c.oneStore {
		host = 0
	}
	return fmt.Sprint(c.root, "/", host, "/store")
}

func (c *cluster) start(host int, flags ...string) *session {
	flags = slices.Concat([]string{"--name", fmt.Sprint("h", host)}, c.flags, flags)
	if !slices.Contains(flags, "--chip") {
		flags = append(flags, "--chip", c.root+"/chip.toml")
	}
	c.running[host] = begin(c.t, on(c.t, c.hosts[host], "host", flags...))
	return c.running[host]
}

func (c *cluster) stop(host int) {
	_ = c.running[host].cmd.Process.Signal(syscall.SIGTERM)
	c.running[host].ends(0)
}

// await returns when a command on a host prints something that matches.
func (c *cluster) await(host int, pattern, command string, args ...string) {
	c.t.Helper()
	var text string
	if !eventually(func() bool {
		text = run(c.t, on(c.t, c.hosts[host], command, args...))
		return regexp.MustCompile(pattern).MatchString(text)
	}) {
		c.t.Fatalf("`%s` never matches %q:\n%s", command, pattern, text)
	}
}

// giveFolder runs a job whose folder has a file with that content.
func (c *cluster) giveFolder(content string) {
	dir := c.t.TempDir()
	must(0, os.WriteFile(dir+"/a", []byte(content), 0o600))(c.t)
	run(c.t, on(c.t, c.hosts[0], "exec", "--dir", dir, "cat", "a"))
}

func objectIn(home, content string) string {
	return filepath.Join(home, "objects", image.Sum([]byte(content)).String())
}

func isThere(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func TestAHostIsNotUpUntilItHasTheFolders(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.giveFolder("one")
	c.stop(2)
	must(0, os.RemoveAll(c.root+"/2"))(t)
	var held []string
	for host := range 2 { // a sender waits at a FIFO, so the new host cannot get the file yet
		object := objectIn(c.store(host), "one")
		eventually(func() bool { return isThere(object) })
		must(0, syscall.Mkfifo(object+".fifo", 0o600))(t)
		must(0, os.Link(object+".fifo", object+".new"))(t)
		must(0, os.Rename(object+".new", object))(t)
		held = append(held, object)
	}
	c.start(2)
	var last rig.Status
	if !eventually(func() bool {
		last = status(t, c.hosts[0])
		return last.Instances[2].State == "up" || strings.Contains(run(t, on(t, c.hosts[0], "status")), "jobs' folders")
	}) || last.Instances[2].State == "up" {
		t.Fatalf("a host without the folder is %s", last.Instances[2].State)
	}
	for _, object := range held {
		must(0, os.WriteFile(object+".new", []byte("one"), 0o600))(t)
		must(0, os.Rename(object+".new", object))(t)
	}
	for _, object := range held {
		defer must(os.OpenFile(object+".fifo", os.O_RDWR, 0))(t).Close()
	}
	awaitWhole(t, c.hosts[0])
	if !isThere(objectIn(c.store(2), "one")) {
		t.Error("the host is up without the folder")
	}
}

func TestAHostRefillsItsStore(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	c.giveFolder("one")
	eventually(func() bool { return isThere(objectIn(c.store(1), "one")) && isThere(objectIn(c.store(2), "one")) })
	c.stop(2)
	must(0, os.RemoveAll(c.store(2)))(t)
	c.start(2).awaitSaid("ready")
	if !isThere(objectIn(c.store(2), "one")) {
		t.Error("a host that started with no store is ready without the folder")
	}
	must(0, os.Rename(c.store(1), c.store(1)+".gone"))(t)
	if awaitWhole(t, c.hosts[0]); !isThere(objectIn(c.store(1), "one")) {
		t.Error("a host whose store went while it ran is up without the folder")
	}
	must(0, os.Remove(objectIn(c.store(0), "one")))(t)
	if !eventually(func() bool { return isThere(objectIn(c.store(0), "one")) }) {
		t.Error("a single file never comes back")
	}
}

func TestAHostWhoseDiskFailsAils(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	eventually(func() bool { return os.MkdirAll(c.hosts[0].State+"/probe/x", 0o700) == nil }) // which then cannot be written
	c.await(1, `h0 .*ailing.*its disk fails`, "hosts", "list")
}

func TestAJobOutlivesTheStoresCopyOfItsFolder(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", smallImage(t))
	onHost(t, dir, "printf one >a; printf two >b")
	id := strings.TrimSpace(run(t, on(t, chip, "exec", "--detach", "--dir", dir, "sh", "-c", "exec 3<a 4<b; echo >opened; read x; cat a b")))
	awaitFile(t, dir+"/opened", "\n")
	run(t, on(t, chip, "down"))
	must(0, os.Remove(objectIn(home, "one")))(t)
	must(0, os.Chmod(objectIn(home, "two"), 0o600))(t)
	must(0, os.WriteFile(objectIn(home, "two"), []byte("twp"), 0))(t)
	run(t, on(t, chip, "up"))
	s := begin(t, on(t, chip, "attach", id))
	s.enter("\n")
	expect(t, "the job's output", s.ends(0), "onetwo")
}

func TestAnImageThatLosesAFileHaltsNoKernel(t *testing.T) {
	t.Parallel()
	home, root := t.TempDir(), smallImage(t)
	onHost(t, root, "printf one >a")
	b := rookery(t).With(store.HomeVariable, home)
	run(t, b.Command(within(t, 1), "image", "import", "x", root))
	chip := upWith(t, b, "--kernels", "3", "--image", "x")
	run(t, on(t, chip, "exec", "cat", "/dev/null"))
	must(0, os.Remove(objectIn(home, "one")))(t)
	begin(t, on(t, chip, "exec", "cat", "/a")).ends(125, "import the same image again")
	run(t, b.Command(within(t, 1), "image", "import", "x", root))
	expect(t, "the file", run(t, on(t, chip, "exec", "cat", "/a")), "one")
}

// The files come back afterwards, and every replay must still have the same calls fail.
func TestCallsFailOnAFileOfWhichEveryCopyIsLost(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", smallImage(t))
	other := strings.TrimSpace(run(t, on(t, chip, "exec", "--via", "0", "--detach", "sh", "-c", "echo kept")))
	onHost(t, dir, "for f in a b c d; do printf $f$f >$f; done; chmod +x d")
	s := begin(t, on(t, chip, "exec", "--via", "0", "--dir", dir, "sh", "-c", `exec 2>&1 4<a 5<b 6<c 7<d; echo ready; read x
		taskset -c 0 cat a; taskset -c 2 cat a; echo more >>b; echo new >c; ./d; echo tried
		read x; cat a b c; echo read; read x`))
	s.await("ready")
	for _, content := range []string{"aa", "bb", "cc", "dd"} {
		must(0, errors.Join(os.Remove(objectIn(home, content)), os.Remove(objectIn(chip.State+"/files", content))))(t)
	}
	s.enter("\n")
	s.await("tried\n")
	run(t, on(t, chip, "exec", "--dir", dir, "cat", "c"))
	for _, fault := range [][3]string{{"pause", "resume", "0"}, {"kill", "restart", "2"}} {
		run(t, on(t, chip, "fault", fault[0], fault[2]))
		run(t, on(t, chip, "exec", "--via", "1", "sh", "-c", "taskset -c "+fault[2]+" cat /dev/null"))
		run(t, on(t, chip, "fault", fault[1], fault[2]))
		awaitWhole(t, chip)
	}
	s.enter("\n")
	s.await("read\n")
	s.enter("\n")
	if out := s.ends(0); !regexp.MustCompile(`^ready\n(.*(I/O|[Ii]nput/output) error\n){4}tried\naabbnew\nread\n$`).MatchString(out) {
		t.Errorf("the job printed:\n%s", out)
	}
	run(t, on(t, chip, "down"))
	run(t, on(t, chip, "up"))
	expect(t, "another job's output", run(t, on(t, chip, "attach", other)), "kept\n")
}

// The delay keeps the miss out of the log.
func TestALeaderThatIsLostJustAfterAMissHaltsNoKernel(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", smallImage(t))
	onHost(t, dir, "printf one >a")
	s := begin(t, on(t, chip, "exec", "--via", "0", "--dir", dir, "taskset", "-c", "0", "sh", "-c", "exec 3<a; echo ready; read x; read x <&3; echo tried $x"))
	s.await("ready")
	must(0, errors.Join(os.Remove(objectIn(home, "one")), os.Remove(objectIn(chip.State+"/files", "one"))))(t)
	run(t, on(t, chip, "fault", "delay", "300ms"))
	s.enter("\n")
	if !eventually(func() bool { return onHost(t, chip.State, "grep -ls 'cannot give file' processes/*.log || true") != "" }) {
		t.Fatal("the leader does not miss the file")
	}
	run(t, on(t, chip, "fault", "kill", "0"))
	run(t, on(t, chip, "fault", "heal"))
	run(t, on(t, chip, "fault", "restart", "0"))
	expect(t, "the output", s.ends(0), "ready\ntried\n")
}

// Kernel 0 has all that the job needs, and no disk has. First another kernel wants it, and then replays do.
func TestWhatAnInstanceHasReadIsPutBack(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", smallImage(t))
	onHost(t, dir, "printf one >a")
	s := begin(t, on(t, chip, "exec", "--via", "0", "--dir", dir, "taskset", "-c", "0", "sh", "-c", `
		for k in 0 2 1 0; do taskset -c $k cat a /dev/null; echo " on $k"; read x; done`))
	said := ""
	goOn := func(keys, kernel string) {
		s.enter(keys)
		said += "one on " + kernel + "\n"
		s.await(said)
	}
	lose := func() { onHost(t, home, "rm -f objects/* "+chip.State+"/files/objects/*") }
	goOn("", "0")
	lose()
	goOn("\n", "2")

	lose()
	run(t, on(t, chip, "down"))
	run(t, on(t, chip, "up"))
	goOn("\n", "1")

	must(0, os.Remove(objectIn(home, "one")))(t)
	if !eventually(func() bool { return store.Store(home).Has(image.Sum([]byte("one"))) }) {
		t.Fatal("the file is not put back unasked")
	}
	run(t, on(t, chip, "fault", "kill", "0,1,2"))
	run(t, on(t, chip, "up"))
	goOn("\n", "0")
	s.enter("\n")
	s.ends(0)
}

// The job has files mapped when it moves to a kernel that has not seen them.
func TestAFileIsPutBackByAnotherHost(t *testing.T) {
	t.Parallel()
	c, dir := newCluster(t, 3, threeKernels), t.TempDir()
	onHost(t, dir, "printf one >a")
	s := begin(t, on(t, c.hosts[0], "exec", "--via", "0", "--dir", dir, compile(t, crossCompiler, "testdata/mapper.c"), "a"))
	s.await("one")
	onHost(t, c.root, "rm -f */store/objects/* */state/files/objects/*")
	s.enter("\n")
	expect(t, "the output", s.ends(0), "oneone")
}

func TestAnHeirWaitsForTheFileOfAPausedInstance(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3")
	onHost(t, dir, "printf one >a")
	s := begin(t, on(t, chip, "exec", "--via", "0", "--dir", dir, compile(t, crossCompiler, "testdata/mapper.c"), "a"))
	s.await("one")
	must(0, errors.Join(os.Remove(objectIn(home, "one")), os.Remove(objectIn(chip.State+"/files", "one"))))(t)
	run(t, on(t, chip, "fault", "pause", "0"))
	if !eventually(func() bool { // on a slow host the file may be back before the pause
		return store.Store(home).Has(image.Sum([]byte("one"))) || onHost(t, chip.State, "grep -rIls 'cannot give file' instances processes || true") != ""
	}) {
		t.Error("the heir does not miss the file")
	}
	run(t, on(t, chip, "fault", "resume", "0"))
	s.enter("\n")
	expect(t, "the output", s.ends(0), "oneone")
}

func TestADamagedFileOfTheImageHaltsNoKernel(t *testing.T) {
	t.Parallel()
	home, root := t.TempDir(), smallImage(t)
	onHost(t, root, "printf one >a")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", root)
	must(0, errors.Join(os.Chmod(objectIn(home, "one"), 0o600), os.WriteFile(objectIn(home, "one"), []byte("onf"), 0)))(t)
	begin(t, on(t, chip, "exec", "cat", "/a")).ends(1)
	expect(t, "the file, once the image has been made again", run(t, on(t, chip, "exec", "cat", "/a")), "one")
}

// The job's id means another job there, or none.
func TestAClientWhoseChipWasReplacedAdvisesNoKill(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	outside := rookery(t).With(store.HomeVariable, t.TempDir())
	s := begin(t, outside.Command(within(t, 1), "exec", "--connect", c.addresses[0], "--key", c.root+"/chip.toml.key", "cat"))
	s.enter("ready\n")
	s.await("ready")
	for host := range c.hosts {
		c.stop(host)
		must(0, os.RemoveAll(c.hosts[host].State))(t)
	}
	for host := range c.hosts {
		c.start(host)
	}
	if s.ends(125, "another chip"); strings.Contains(s.stderr.String(), "rookery kill") {
		t.Errorf("the client said: %s", &s.stderr)
	}
}

func TestHostsThatShareAStoreOutliveIt(t *testing.T) {
	t.Parallel()
	c := (&cluster{t: t, oneStore: true}).found(3, threeKernels)
	c.giveFolder("one")
	c.stop(0)
	must(0, os.RemoveAll(c.hosts[0].State))(t)
	c.start(0).awaitSaid("ready")
	if !isThere(objectIn(c.hosts[0].State+"/files", "one")) {
		t.Error("the host that had the second copy was replaced, and the new one is ready without it")
	}
	run(t, on(t, c.hosts[0], "down"))
	for _, host := range c.running {
		host.ends(0)
	}
	must(0, os.RemoveAll(c.store(0)))(t)
	for host := range c.hosts {
		c.start(host)
	}
	c.running[0].awaitSaid("ready")
	if !isThere(objectIn(c.store(0), "one")) {
		t.Error("the folder is lost")
	}
	must(0, os.Rename(c.store(0), c.store(0)+".gone"))(t)
	awaitWhole(t, c.hosts[0])
	c.giveFolder("two")
}

func TestARemovalThatIsOvertakenFails(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4, "[[cores]]\ntype = 'a'\ncount = 5\n")
	run(t, on(t, c.hosts[0], "fault", "pause", "0")) // which holds the drain up
	removal := begin(t, on(t, c.hosts[0], "hosts", "remove", "h3"))
	removal.awaitSaid("draining")
	addition := begin(t, on(t, c.hosts[0], "hosts", "add", "h3", c.addresses[3]))
	addition.awaitSaid("taking")
	run(t, on(t, c.hosts[0], "fault", "resume", "0"))
	removal.ends(125, "asked for the opposite")
	addition.ends(0)
}

func TestAFileThatTheStoresHaveLostComesBackFromTheFolder(t *testing.T) {
	t.Parallel()
	home, dir := t.TempDir(), t.TempDir()
	chip := &rig.Chip{Binary: rookery(t).With(store.HomeVariable, home), State: t.TempDir() + "/state"}
	t.Cleanup(func() { _ = chip.Down() })
	run(t, on(t, chip, "up", "--kernels", "1", "--image", must(rig.Unpacked(debian(t)))(t)))
	onHost(t, dir, "for f in closed moved edited; do printf $f >$f; done")
	s := begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", "exec 3<closed 4<moved 5<edited; echo ready; read x; chmod 600 closed; mv moved new; mv edited other"))
	s.await("ready")
	for _, content := range []string{"closed", "moved", "edited"} {
		must(0, errors.Join(os.Remove(objectIn(home, content)), os.RemoveAll(objectIn(chip.State+"/files", content))))(t)
	}
	onHost(t, dir, "printf EDITED >edited")
	s.enter("\n")
	s.ends(0)
	const look, want = "stat -c %a closed; cat closed new other", "600\nclosedmovedEDITED"
	expect(t, "the files", onHost(t, dir, look), want)
	expect(t, "the next job", run(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", look)), want)
}

// Each client has another anchor. Only one of those has its leader on the clients' host.
func TestClientsOfAHostEndWhenItsChipIsFoundedAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	var clients []*session
	for kernel := range 3 {
		job := strings.TrimSpace(run(t, on(t, c.hosts[0], "exec", "--detach", "--via", fmt.Sprint(kernel), "cat")))
		s := begin(t, on(t, c.hosts[0], "attach", job))
		s.enter("ready\n")
		s.await("ready")
		clients = append(clients, s)
	}
	for host := range c.hosts {
		c.stop(host)
		must(0, os.Rename(c.hosts[host].State, c.hosts[host].State+".old"))(t) // the clients may still write there
	}
	for host := range c.hosts {
		c.start(host)
	}
	for _, s := range clients {
		if s.ends(125, "another"); strings.Contains(s.stderr.String(), "rookery kill") {
			t.Errorf("the client said: %s", &s.stderr)
		}
	}
}

func TestAnIndexThatNoKernelHasReadIsPutBack(t *testing.T) {
	t.Parallel()
	home, root := t.TempDir(), t.TempDir()
	onHost(t, root, "touch only-in-the-index")
	upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", root)
	index := strings.TrimSpace(onHost(t, home, "grep -rl only-in-the-index $PWD/objects | xargs grep -l resolv.conf"))
	must(0, errors.Join(os.RemoveAll(root), os.Remove(index)))(t)
	if !eventually(func() bool { return isThere(index) }) {
		t.Error("the image's index has not come back, so the first kernel to look at the image would halt")
	}
}

// The instances have mapped it by then, to be able to put it back.
func TestAnIndexThatIsDamagedBeforeItsFirstUseIsNotBelieved(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	awaitWhole(t, c.hosts[0])
	onHost(t, c.store(1), `for f in objects/*; do chmod u+w $f && tr a-z b-za <$f >spoilt && dd if=spoilt of=$f conv=notrunc status=none || exit; done`)
	run(t, on(t, c.hosts[0], "exec", "--via", "1", "true"))
}

// The shell has computed for long by then, so its core maps its text a second time. The store has the only copy of the image.
func TestFilesThatAreOverwrittenInUseStayRight(t *testing.T) {
	t.Parallel()
	home, dir, root := t.TempDir(), t.TempDir(), smallImage(t)
	onHost(t, root, "printf one >a")
	onHost(t, dir, "printf two >b")
	chip := upWith(t, rookery(t).With(store.HomeVariable, home), "--kernels", "3", "--image", root)
	s := begin(t, on(t, chip, "exec", "--via", "0", "--dir", dir, "taskset", "-c", "0", "sh", "-c", `for round in 1 2 3; do
		cat /a b; i=0; while [ $i -lt 20000 ]; do i=$((i + 1)); done; echo " $round"; read x; done`))
	s.await("onetwo 1\n")
	onHost(t, home, `for f in objects/*; do chmod u+w $f && head -c $(wc -c <$f) /dev/zero | dd of=$f conv=notrunc status=none || exit; done`)
	s.enter("\n")
	s.await("onetwo 2\n")
	run(t, on(t, chip, "fault", "kill", "0,1,2"))
	run(t, on(t, chip, "up"))
	s.enter("\n\n")
	expect(t, "the job's output", s.ends(0), "onetwo 1\nonetwo 2\nonetwo 3\n")
}

func TestImageListGetsPastADamagedImage(t *testing.T) {
	t.Parallel()
	home := t.TempDir() + "/store"
	images := func(args ...string) *exec.Cmd {
		return rookery(t).With(store.HomeVariable, home).Command(within(t, 1), append([]string{"image"}, args...)...)
	}
	for _, name := range []string{"gone", "rotten", "sound"} {
		dir := t.TempDir()
		onHost(t, dir, "echo a >"+name)
		run(t, images("import", name, dir))
	}
	onHost(t, home, "rm -f objects/$(cat images/gone); index=objects/$(cat images/rotten); chmod u+w $index; echo junk >$index")
	if list := begin(t, images("list")).ends(125, `"gone"`, `"rotten"`); !strings.Contains(list, "sound") {
		t.Errorf("it lists %q", list)
	}
}
