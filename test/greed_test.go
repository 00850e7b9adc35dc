package test

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

const greedSource = "../internal/kernel/testdata/greed.c"

// The greedy job is killed, though a kernel of another job may be the one that runs short, and a replay kills nothing else.
func TestHostMemory(t *testing.T) {
	t.Parallel()
	chip, greed := upWith(t, rookery(t), "--kernels", "4", "--host-memory", "400MiB"), compile(t, crossCompiler, greedSource)
	before := status(t, chip)
	expect(t, "more than a kernel's share", run(t, on(t, chip, "exec", greed, "use", "150")), "ok\n")

	modest := begin(t, on(t, chip, "exec", "--via", "1", greed, "hold", "30"))
	modest.await("ready")
	begin(t, on(t, chip, "exec", "--via", "2", greed, "endless", "0")).ends(137, "ran out of", "--host-memory")
	begin(t, on(t, chip, "exec", "--via", "3", greed, "endless_shared", "0")).ends(137, "--host-memory")
	begin(t, on(t, chip, "exec", greed, "too_many_files", "100")).ends(0, "ENOSPC", "--host-memory")
	large := begin(t, on(t, chip, "exec", "--via", "2", greed, "hold", "190"))
	large.await("ready")
	unharmed(t, chip, before)

	run(t, on(t, chip, "fault", "restart", "0-3"))
	modest.enter("\n")
	expect(t, "the modest job", modest.ends(0), "ready\nok\n")
	large.ends(137, "--host-memory")
}

func TestFallocateReserves(t *testing.T) {
	t.Parallel()
	chip := upWith(t, rookery(t), "--kernels", "4", "--host-memory", "400MiB")
	begin(t, on(t, chip, "exec", compile(t, crossCompiler, greedSource), "reserved", "40")).ends(0, "ENOSPC")
}

func TestOOMAdjustmentChoosesTheVictim(t *testing.T) {
	t.Parallel()
	program := compile(t, crossCompiler, "testdata/volunteer.c")
	begin(t, rookery(t).Command(within(t, 1), "run", "--kernels", "3", "--memory", "64m", program)).ends(0, "--memory of 64 MiB")
}

func TestLimitsOfAJob(t *testing.T) {
	t.Parallel()
	chip, greed := upWith(t, rookery(t), "--kernels", "4"), compile(t, crossCompiler, greedSource)
	begin(t, on(t, chip, "exec", "--memory", "64m", greed, "use", "50")).ends(0)
	begin(t, on(t, chip, "exec", "--memory", "64m", greed, "share", "50")).ends(0)
	begin(t, on(t, chip, "exec", "--memory", "64m", greed, "use", "200")).ends(137, "--memory of 64 MiB")
	begin(t, on(t, chip, "exec", "--memory", "64MiB", greed, "spread", "20")).ends(0, "--memory of 64 MiB")
	begin(t, on(t, chip, "exec", "--memory", "64m", greed, "endless_shared", "0")).ends(137, "--memory of 64 MiB")
	begin(t, on(t, chip, "exec", "--pids", "10", greed, "tasks", "10")).ends(0, "--pids of 10")
}

// What a kernel keeps beside pages must fit in the host too. With each kernel's tables bounded by its 4 GiB, these took gigabytes.
func TestHogsOnASmallHost(t *testing.T) {
	t.Parallel()
	const hostMemory = 512 << 20
	program := compile(t, crossCompiler, "testdata/hogs.c")
	for _, name := range []string{"symbolic_links", "folders", "open_proc_files", "full_pipes"} {
		chip := upWith(t, rookery(t), "--kernels", "4", "--host-memory", strconv.Itoa(hostMemory))
		said, peak := run(t, on(t, chip, "exec", program, name)), int64(0)
		for _, in := range status(t, chip).Instances {
			peak += residentPeak(in.PID)
		}
		if peak > hostMemory {
			t.Errorf("%s took %d MiB, and %s", name, peak>>20, said)
		}
	}
}

// A kernel keeps each process's arguments, beside the copy on its stack.
func TestLongCommandsFitInASmallHost(t *testing.T) {
	t.Parallel()
	const hostMemory = 512 << 20
	program := compile(t, crossCompiler, "testdata/commands.c")
	for _, name := range []string{"kept", "visiting"} {
		chip := upWith(t, rookery(t), "--kernels", "4", "--host-memory", strconv.Itoa(hostMemory))
		said, peak := run(t, on(t, chip, "exec", program, name)), int64(0)
		for _, in := range status(t, chip).Instances {
			peak += residentPeak(in.PID)
		}
		if t.Logf("%s: %d MiB; %s", name, peak>>20, said); peak > hostMemory {
			t.Errorf("%s took more than the host has", name)
		}
	}
}

// Jobs share a core equally. If threads did, the second job would take 200 times as long.
func TestNoJobStarvesAnother(t *testing.T) {
	chip, greed := upWith(t, rookery(t), "--kernels", "1"), compile(t, crossCompiler, greedSource)
	compute := func() time.Duration {
		began := time.Now()
		run(t, on(t, chip, "exec", greed, "compute", "100"))
		return time.Since(began)
	}
	alone := compute()
	spinners := begin(t, on(t, chip, "exec", greed, "spin", "200"))
	spinners.await("ready")
	if beside := compute(); beside > 20*alone {
		t.Errorf("a job took %v alone, and %v beside one with 200 processes", alone, beside)
	}
	spinners.enter("\n")
	spinners.ends(137)
}

// Kernels on three hosts have what guests may use of three. A fourth host brings more, and takes it along when it is lost.
// A job that by then holds more than is left is not killed for that.
func TestPoolsFollowTheHosts(t *testing.T) {
	t.Parallel()
	root, file := t.TempDir(), "lost_after = '3s'\n[[cores]]\ntype = 'a'\ncount = 5\n"
	var hosts [4]*rig.Chip
	var running [len(hosts)]*session
	var addresses [len(hosts)]string
	start := func(i int, memory string) {
		hosts[i] = &rig.Chip{Binary: rookery(t), State: fmt.Sprint(root, "/", i)}
		running[i] = begin(t, on(t, hosts[i], "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i), "--host-memory", memory))
	}
	describe := func(count int) {
		text := file
		for i := range count {
			addresses[i] = cmp.Or(addresses[i], freeAddress(t))
			text += hostEntry(i, addresses[i])
		}
		must(0, os.WriteFile(root+"/chip.toml", []byte(text), 0o600))(t)
	}
	describe(3)
	start(0, "300MiB")
	waitUntil(t, "the key is written", func() bool { _, err := os.Stat(root + "/chip.toml.key"); return err == nil })
	start(1, "300MiB")
	start(2, "300MiB")
	running[0].awaitSaid("ready")
	greed := compile(t, crossCompiler, greedSource)
	total := func() int {
		return must(strconv.Atoi(strings.Fields(run(t, on(t, hosts[0], "exec", greed, "total", "0")))[0]))(t)
	}
	small := total()

	describe(4)
	start(3, "1500MiB")
	running[3].awaitSaid("hosts add h3")
	run(t, rookery(t).Command(within(t, 1), "hosts", "add", "h3", addresses[3], "--connect", addresses[1], "--key", root+"/chip.toml.key"))
	if !eventually(func() bool { return total() > small+800 }) {
		t.Fatalf("with the new host, guests have %d MiB for %d", total(), small)
	}
	var list []struct{ Kernels []int }
	must(0, json.Unmarshal([]byte(run(t, on(t, hosts[0], "hosts", "list", "--json"))), &list))(t)
	moved := strconv.Itoa(list[3].Kernels[0])
	large := begin(t, on(t, hosts[0], "exec", greed, "keep_on", moved))
	large.await("ready")

	_ = running[3].cmd.Process.Kill()
	running[0].awaitSaid("h3 was not heard from")
	awaitWhole(t, hosts[0])
	if !eventually(func() bool { return total() < small+100 }) {
		t.Fatalf("without the new host, guests have %d MiB for %d", total(), small)
	}
	large.enter("\n")
	expect(t, "the large job", large.ends(0), "ready\nok\n")
	begin(t, on(t, hosts[0], "exec", greed, "keep_on", moved)).ends(137, "--host-memory")
}

// Checkpoints keep every file on three disks, which here have room for far less than the chip's memory.
func TestGuestsCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	needMounts(t)
	chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
	t.Cleanup(func() { must(0, chip.Down())(t) })
	const smallDisk = "mkdir instances; mount -t tmpfs -o size=500m none instances"
	run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "8", "--host-memory", "2g"))
	before := status(t, chip)
	begin(t, on(t, chip, "exec", compile(t, crossCompiler, "testdata/fill_disk.c"), "30")).ends(0, "no room for more files", "no room to save process")
	unharmed(t, chip, before)
}

// No one of the processes is large, but together they cannot be saved.
func TestManySmallHeapsCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	needMounts(t)
	chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
	t.Cleanup(func() { must(0, chip.Down())(t) })
	const smallDisk = "mkdir instances; mount -t tmpfs -o size=300m none instances"
	run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "8", "--host-memory", "2g"))
	before := status(t, chip)
	begin(t, on(t, chip, "exec", compile(t, crossCompiler, "testdata/small_heaps.c"))).ends(0, "no room to save process")
	unharmed(t, chip, before)
}

// The second copies of a job's files are beside the logs, which need new files all the time.
func TestManySmallFilesCannotTakeTheDisksInodes(t *testing.T) {
	t.Parallel()
	needMounts(t)
	dir := t.TempDir()
	onHost(t, dir, "mkdir disk job; for i in $(seq 500); do echo $i >job/$i; done")
	const script = `mount -t tmpfs -o size=300m,nr_inodes=400,mode=700 none disk; export ROOKERY_HOME=$PWD/store
		trap '"$0" down --state disk/chip' EXIT
		"$0" up --state disk/chip --kernels 3
		"$0" exec --state disk/chip --dir job -- cat 1 500
		"$0" down --state disk/chip
		"$0" up --state disk/chip`
	cmd := exec.CommandContext(within(t, 1), "unshare", "-Urm", "sh", "-ec", script, rookery(t).Path)
	cmd.Dir = dir
	expect(t, "the output", run(t, cmd), "1\n500\n")
}

// No kill gives back what these take.
func TestWhatOutlivesProcessesCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	needMounts(t)
	small := func(t *testing.T) *rig.Chip {
		t.Parallel()
		chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
		t.Cleanup(func() { must(0, chip.Down())(t) })
		const smallDisk = "mkdir instances; mount -t tmpfs -o size=100m none instances"
		run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "3", "--host-memory", "2g"))
		return chip
	}
	// stream needs the kernel's log to be cut, and so a checkpoint of all that it has.
	stream := func(t *testing.T, chip *rig.Chip) {
		before := status(t, chip)
		cmd := on(t, chip, "exec", "--via", "0", "cat")
		var said bytes.Buffer
		cmd.Stdin, cmd.Stdout, cmd.Stderr = bytes.NewReader(make([]byte, 40<<20)), io.Discard, &said
		if err := cmd.Run(); err != nil {
			logs, _ := exec.Command("sh", "-c", `tail -n 20 "$0"/*.log "$0"/*/*.log`, chip.State).CombinedOutput()
			t.Fatalf("%v: %s\n%s", err, &said, logs)
		}
		unharmed(t, chip, before)
	}
	for _, kind := range []string{"links", "attributes"} {
		t.Run(kind, func(t *testing.T) {
			chip := small(t)
			run(t, on(t, chip, "exec", "--via", "0", compile(t, crossCompiler, "testdata/long_links.c"), kind))
			stream(t, chip)
		})
	}
	t.Run("output", func(t *testing.T) {
		chip := small(t)
		id := detach(t, chip, "--via", "0", compile(t, crossCompiler, "testdata/loud.c"))
		awaitJob(t, chip, "blocked")
		stream(t, chip)
		if out := must(on(t, chip, "attach", id).Output())(t); len(out) != 60<<20 {
			t.Errorf("%d bytes have come", len(out))
		}
	})
}

// They are saved in a checkpoint's root, which was taken to be as large as the last.
func TestFullPipesCannotFillTheDisk(t *testing.T) {
	t.Parallel()
	needMounts(t)
	chip := &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}
	t.Cleanup(func() { must(0, chip.Down())(t) })
	const smallDisk = "mkdir instances; mount -t tmpfs -o size=100m none instances"
	run(t, (&book{chip: chip}).up(t, smallDisk, "--kernels", "3", "--host-memory", "8g"))
	holder := on(t, chip, "exec", "--via", "0", compile(t, crossCompiler, "testdata/full_pipes.c"))
	said := bufio.NewReader(must(holder.StdoutPipe())(t))
	must(0, holder.Start())(t)
	_, _ = said.ReadString('\n') // it may be killed before that
	cmd := on(t, chip, "exec", "--via", "0", "cat")
	cmd.Stdin, cmd.Stdout = io.LimitReader(rand.Reader, 40<<20), io.Discard
	must(0, cmd.Run())(t)
	_ = holder.Process.Kill()
	_ = holder.Wait()
}

// idleProgram builds a guest that does nothing. A job takes such a program of the host's into the store.
func idleProgram(t *testing.T) string {
	source := t.TempDir() + "/idle.c"
	must(0, os.WriteFile(source, []byte("int main(void) { return 0; }\n"), 0o644))(t)
	return compile(t, crossCompiler, source)
}

// putOffCensuses is for a script that fills a store, and takes the lock that a census needs. On a busy host the chip would free the
// files as fast as they come.
const putOffCensuses = `exec 9<"$(echo "$ROOKERY_HOME"/claims/chip-*)"; flock 9`

func TestAHostsOwnProgramsLeaveInodesForTheLogs(t *testing.T) {
	t.Parallel()
	needMounts(t)
	const script = `mkdir disk; mount -t tmpfs -o size=256m,nr_inodes=600,mode=700 none disk; export ROOKERY_HOME=$PWD/disk/store
		trap '"$0" down --state disk/chip' EXIT
		"$0" up --state disk/chip --kernels 3; ` + putOffCensuses + `
		taken=0
		while cp "$1" program; echo $taken >>program; "$0" exec --state disk/chip ./program 2>said; do taken=$((taken+1)); done
		grep -o "is full" said
		test $taken -ge 4 || echo only $taken programs were taken
		test $(df --output=iavail disk | tail -1) -ge 50 || echo no inodes are left`
	cmd := exec.CommandContext(within(t, 2), "unshare", "-Urm", "sh", "-ec", script, rookery(t).Path, idleProgram(t))
	cmd.Dir = t.TempDir()
	expect(t, "the output", run(t, cmd), "is full\n")
}

// A job takes the files that it reads into the store. That must not bar the first 80 files or 16 MiB, nor may the last take all.
func TestAHostsOwnFoldersLeaveSomethingForTheLogs(t *testing.T) {
	t.Parallel()
	needMounts(t)
	for name, c := range map[string]struct{ disk, others, fill, column, least string }{
		"inodes": {",nr_inodes=600", "1", "for i in $(seq 20); do echo $taken $i >job/$i; done", "iavail", "50"},
		"room":   {"", "192M", "head -c 4M /dev/urandom >job/noise", "avail", "8000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			script := `mkdir disk job; mount -t tmpfs -o size=256m,mode=700` + c.disk + ` none disk; export ROOKERY_HOME=$PWD/disk/store
				fallocate -l ` + c.others + ` disk/others
				trap '"$0" down --state disk/chip' EXIT
				"$0" up --state disk/chip --kernels 3; ` + putOffCensuses + `
				taken=0
				while ` + c.fill + `; "$0" exec --state disk/chip --dir job cat $(ls job) >read 2>said || { status=$?; false; }; do cat job/* | cmp - read; taken=$((taken+1)); done
				test $status = 125 || echo the status is $status
				grep -o -m 1 "is full" said || cat said
				test $taken -ge 4 || echo only $taken folders were taken
				test $(df -k --output=` + c.column + ` disk | tail -1) -ge ` + c.least + ` || echo too little is left`
			cmd := exec.CommandContext(within(t, 2), "unshare", "-Urm", "sh", "-ec", script, rookery(t).Path)
			cmd.Dir = t.TempDir()
			expect(t, "the output", run(t, cmd), "is full\n")
		})
	}
}

// The disk is large, and others have left little of it. That must not bar the first programs, nor may the last take all.
func TestAHostsOwnProgramsLeaveRoomForTheLogs(t *testing.T) {
	t.Parallel()
	needMounts(t)
	dir := t.TempDir()
	const script = `mkdir disk; mount -t tmpfs -o size=256m,mode=700 none disk; export ROOKERY_HOME=$PWD/disk/store
		fallocate -l 192M disk/others
		trap '"$0" down --state disk/chip' EXIT
		"$0" up --state disk/chip --kernels 3; ` + putOffCensuses + `
		taken=0
		while cp "$1" program; head -c 3500K /dev/urandom >>program; "$0" exec --state disk/chip ./program 2>said; do taken=$((taken+1)); done
		grep -o "is full" said
		test $taken -ge 4 || echo only $taken programs were taken
		test $(df --output=avail -k disk | tail -1) -ge 8000 || echo no room is left`
	cmd := exec.CommandContext(within(t, 2), "unshare", "-Urm", "sh", "-ec", script, rookery(t).Path, idleProgram(t))
	cmd.Dir = dir
	expect(t, "the output", run(t, cmd), "is full\n")
}
