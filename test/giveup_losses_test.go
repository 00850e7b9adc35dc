package test

import (
	"crypto/rand"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/harness/rig"
	"rookery/internal/storage/hostfile/disktest"
	"rookery/internal/storage/store"
)

func TestAChipThatHasLostAChunkCanBeGivenUp(t *testing.T) {
	t.Parallel()
	t.Run("removed", func(t *testing.T) { giveUpAChunk(t, "rm $f") })
	t.Run("damaged", func(t *testing.T) { giveUpAChunk(t, "echo rot | dd of=$f bs=1 seek=100000 conv=notrunc") }) // which shows only after the start
}

// storeAChunk returns a pattern for its copies in the state folder, and leaves the chip down.
func storeAChunk(t *testing.T, chip *rig.Chip) (chunk string) {
	fill := on(t, chip, "exec", "--via", "0", "sh", "-c", "cat >/tmp/noise; echo precious >/root/f")
	fill.Stdin = io.LimitReader(rand.Reader, 64<<20)
	run(t, fill)
	waitUntil(t, "every seat has a chunk", func() bool {
		chunks := must(filepath.Glob(chip.State + "/instances/0/*.chunk.*"))(t)
		if len(chunks) > 1 {
			chunk = "instances/*/" + filepath.Base(chunks[0])
		}
		return len(must(filepath.Glob(filepath.Join(chip.State, chunk)))(t)) == 3
	})
	// A seat has a checkpoint's chunks before it drops its old log. The first is made halfway through the noise.
	kernel, _, _ := strings.Cut(chunk, ".chunk.")
	waitUntil(t, "no log can make it again", func() bool {
		logs := must(filepath.Glob(filepath.Join(chip.State, kernel+".log.*")))(t)
		return len(logs) == 3 && !slices.ContainsFunc(logs, func(log string) bool {
			info, err := os.Stat(log)
			return err != nil || info.Size() > 16<<20
		})
	})
	run(t, on(t, chip, "down"))
	return chunk
}

func TestAOneHostChipTellsOfALostChunk(t *testing.T) {
	t.Parallel()
	c := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(1, threeKernels)
	chip := c.hosts[0]
	chunk := storeAChunk(t, chip)
	c.running[0].ends(0)
	onHost(t, chip.State, "tar cf ../copies "+chunk+"; rm "+chunk)
	host := c.start(0)
	host.awaitSaid("runs")
	begin(t, on(t, chip, "up")).ends(125, "is missing or damaged", "rookery give-up")
	host.awaitSaid("is missing or damaged")
	onHost(t, chip.State, "tar xf ../copies")
	run(t, on(t, chip, "fault", "kill", "0-2"))
	run(t, on(t, chip, "up"))
	host.awaitSaid("the chip is ready")
}

func TestALostChunkThatIsPutBackOnOneDiskIsTakenBack(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "3", "--image", smallImage(t))
	chunk := storeAChunk(t, chip)
	one, kept := strings.Replace(chunk, "*", "1", 1), t.TempDir()+"/copy"
	onHost(t, chip.State, "cp "+one+" "+kept+"; rm "+chunk)
	begin(t, on(t, chip, "up")).ends(125, "put that back")
	onHost(t, chip.State, "mv "+kept+" "+one)
	run(t, on(t, chip, "up"))
	run(t, on(t, chip, "exec", "sh", "-c", "cat /tmp/noise >/dev/null"))
	waitUntil(t, "every seat has it again", func() bool {
		return onHost(t, chip.State, "cksum "+chunk+" | cut -d\" \" -f1,2 | uniq -c | awk '{print $1}'") == "3\n"
	})
}

func giveUpAChunk(t *testing.T, spoil string) {
	t.Parallel()
	chip := upWith(t, rookery(t).With(store.HomeVariable, t.TempDir()), "--kernels", "3", "--image", smallImage(t))
	chunk := storeAChunk(t, chip)
	onHost(t, chip.State, "for f in "+chunk+"; do "+spoil+"; done")
	report := begin(t, on(t, chip, "give-up", "--into", t.TempDir(), "--yes")).ends(0, "is missing or damaged", "the new chip is ready")
	if !strings.Contains(report, "lost: /tmp/noise") {
		t.Errorf("the report is %q", report)
	}
	expect(t, "the other file", run(t, on(t, chip, "exec", "cat", "/root/f")), "precious\n")
}

// holdOpens makes a file. Its result waits until another process opens that, and does something before the open returns.
func holdOpens(t *testing.T, path string) func(meanwhile func()) {
	must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.RemoveAll(path)))(t)
	f := must(os.Create(path))(t)
	t.Cleanup(func() { f.Close() })
	if _, err := unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_WRLCK); err != nil {
		t.Skip("the file system gives no leases:", err)
	}
	return func(meanwhile func()) {
		waitUntil(t, path+" is opened", func() bool { return must(unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0))(t) != unix.F_WRLCK })
		meanwhile()
		must(unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK))(t)
	}
}

func TestAGiveUpLeavesOutNoSurvivorsStore(t *testing.T) {
	t.Parallel()
	c, job, into := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(3, equalCores(3)), t.TempDir(), t.TempDir()
	onHost(t, job, "echo precious >f")
	c.stop(1) // so that the first host has all logs
	s := begin(t, on(t, c.hosts[0], "exec", "--dir", job, "sh", "-c", "cat f >/dev/null; exec 3<f; echo ready; read x"))
	s.await("ready")
	s.kill()
	c.stop(2)
	storeOf := func(host int) string { return string(must(chip.Open(c.hosts[host].State))(t).Store) }
	for _, host := range []int{1, 2} {
		must(0, os.RemoveAll(c.hosts[host].State))(t)
		c.start(host).awaitSaid("runs")
	}
	// Once it has all disks, the command looks for the file in its own store. The host with the only copy stops just then.
	onDisk := holdOpens(t, filepath.Join(c.hosts[0].State, "rescue", "stall", "file"))
	first := begin(t, on(t, c.hosts[1], "give-up", "--into", into, "--yes"))
	var inStore func(func())
	onDisk(func() { inStore = holdOpens(t, objectIn(storeOf(1), "precious\n")) })
	inStore(func() {
		c.kill(0)
		for _, other := range []string{storeOf(2), c.hosts[1].State + "/files", c.hosts[2].State + "/files"} {
			must(0, os.RemoveAll(objectIn(other, "precious\n")))(t) // as if the new hosts had yet to fetch it
		}
	})
	first.ends(125, "the disks of host h0 could not be copied")

	c.start(0).awaitSaid("runs")
	begin(t, on(t, c.hosts[1], "give-up", "--into", into, "--yes")).ends(0, "the new chip is ready")
	expect(t, "the file", onHost(t, into, "cat [0-9]*/f"), "precious\n")
}

func TestAChipThatHasRunSinceItsSalvageIsNotGivenUp(t *testing.T) {
	t.Parallel()
	c, into := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(3, equalCores(3)), t.TempDir()
	c.stop(1) // so that the first host has all logs
	run(t, on(t, c.hosts[0], "exec", "sh", "-c", "echo kept >/tmp/f"))
	c.stop(2)
	for _, host := range []int{1, 2} {
		must(0, os.RemoveAll(c.hosts[host].State))(t)
		c.start(host).awaitSaid("runs")
	}
	onDisk := holdOpens(t, filepath.Join(c.hosts[0].State, "rescue", "stall", "file"))
	first := begin(t, on(t, c.hosts[1], "give-up", "--into", into, "--yes"))
	onDisk(func() {
		run(t, on(t, c.hosts[2], "fault", "restart", "1"))
		run(t, on(t, c.hosts[2], "fault", "kill", "1"))
	})
	first.ends(125, "instance 1 has been started again", "nothing has been given up")
	begin(t, on(t, c.hosts[1], "give-up", "--into", into, "--yes")).ends(0, "the new chip is ready")
	expect(t, "the file", run(t, on(t, c.hosts[2], "exec", "cat", "/tmp/f")), "kept\n")
}

func TestAGiveUpWaitsToHearOfTheDisks(t *testing.T) {
	t.Parallel()
	c := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(3, equalCores(3))
	c.stop(1)
	c.stop(2)
	for _, host := range []int{1, 2} {
		must(0, os.RemoveAll(c.hosts[host].State))(t)
		c.start(host)
	}
	for _, host := range []int{1, 2} {
		c.running[host].awaitSaid("cannot be recovered")
	}
	waitUntil(t, "instance 2 has seen its disk", func() bool { return must(c.hosts[2].Status(t.Context()))(t).Instances[2].State == "refused" })
	run(t, on(t, c.hosts[2], "fault", "pause", "2")) // so it is as silent as one that is starting
	giveUp := begin(t, on(t, c.hosts[2], "give-up", "--into", t.TempDir(), "--yes"))
	giveUp.awaitSaid("rookery: ")
	run(t, on(t, c.hosts[2], "fault", "resume", "2"))
	giveUp.ends(0, "to tell of their disks", "the new chip is ready")
}

func TestAGiveUpStopsWhenItsFolderIsFull(t *testing.T) {
	t.Parallel()
	disk := disktest.Small(t, "64m")
	if disk == "" {
		return
	}
	into, chip := disk+"/saved", up(t, 3)
	job := strings.TrimSpace(run(t, on(t, chip, "exec", "--detach", "sh", "-c", "yes | head -c 80M >large")))
	run(t, on(t, chip, "logs", "-f", job))
	run(t, on(t, chip, "down"))
	onHost(t, chip.State, "rm -r instances/1 instances/2")
	begin(t, on(t, chip, "give-up", "--into", into, "--yes")).ends(125, "has no room")
	into = t.TempDir()
	begin(t, on(t, chip, "give-up", "--into", into, "--yes")).ends(0, "the new chip is ready")
	expect(t, "the file's size", onHost(t, into, "wc -c <"+job+"/large"), "83886080\n")
}
