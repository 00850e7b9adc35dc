package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/harness/rig"
)

// bookkeeping appends numbers to a file without pause, on one kernel after another, and prints each from
// the next. So all that the client has seen was confirmed. A compiler runs beside it.
const bookkeeping = `echo '#include <stdio.h>' >/tmp/a.c
while ! test -e /tmp/stop; do gcc -O2 -c /tmp/a.c -o /tmp/a.o; done &
i=0; while ! test -e /tmp/stop; do
	i=$((i + 1))
	taskset -c $((i % 5)) sh -c "echo $i >>/tmp/book"
	taskset -c $(((i + 1) % 5)) tail -n 1 /tmp/book
done; wait $!`

// A book is a chip of five kernels that is busy with that.
type book struct {
	*session
	chip *rig.Chip
}

// openBook starts the chip after a script, which runs in a mount namespace unless it is empty.
func openBook(t *testing.T, durability, mounts string) *book {
	debian(t)
	b := &book{chip: &rig.Chip{Binary: rookery(t), State: must(os.MkdirTemp(scratch, ""))(t)}}
	t.Cleanup(func() { must(0, b.chip.Down())(t) })
	run(t, b.up(t, mounts, "--kernels", "5", "--image", imageName, "--durability", durability))
	b.session = begin(t, on(t, b.chip, "exec", "sh", "-ec", bookkeeping))
	b.goesOn()
	return b
}

func (b *book) up(t *testing.T, mounts string, flags ...string) *exec.Cmd {
	cmd := on(t, b.chip, "up", flags...)
	if mounts == "" {
		return cmd
	}
	needMounts(t)
	inside := exec.CommandContext(within(t, 1), "unshare", append([]string{"-Urm", "sh", "-ec", mounts + `; exec "$@"`, "sh"}, cmd.Args...)...)
	inside.Dir, inside.Env = b.chip.State, cmd.Env
	return inside
}

// reboot makes the chip's processes see another boot of the host. The host's cache stays whole.
const reboot = "echo another >boot_id; mount --bind boot_id /proc/sys/kernel/random/boot_id"

func (b *book) confirmed() int { return strings.Count(b.stdout.String(), "\n") }

func (b *book) goesOn() {
	b.t.Helper()
	b.await(counted(b.confirmed() + 12))
}

func (b *book) do(command string, args ...string) string {
	b.t.Helper()
	return run(b.t, on(b.t, b.chip, command, args...))
}

func (b *book) disk(id int) string { return filepath.Join(b.chip.State, "instances", fmt.Sprint(id)) }

// killAll goes on until none is left: on a crowded host, an instance has the time to start another supervisor.
func (b *book) killAll() {
	named := func(role string) []int { return processesNaming(role + "\x00" + b.chip.State + "\x00") }
	if !eventually(func() bool {
		pids := append(named("_supervisor"), named("_instance")...)
		for _, pid := range pids {
			_ = rig.Signal(pid, syscall.SIGKILL) // it may have ended
		}
		return len(pids) == 0
	}) {
		b.t.Fatal("the chip's processes do not end")
	}
}

// close wants the same job to have run to its end, with no gap and no repeat.
func (b *book) close() {
	b.t.Helper()
	b.goesOn()
	b.do("exec", "touch", "/tmp/stop")
	printed := b.ends(0)
	expect(b.t, "stdout", printed, counted(b.confirmed()))
	expect(b.t, "the file", b.do("exec", "cat", "/tmp/book"), printed)
}

func TestResumeUnderLoad(t *testing.T) {
	for _, c := range []struct {
		name, durability, mounts string
		killed                   bool
	}{
		{"all killed", "crash", "", true},
		{"down", "crash", "", false},
		{"all killed, and a reboot", "power", reboot, true},
		{"down, and a reboot", "crash", reboot, false},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			b := openBook(t, c.durability, "")
			for range 2 {
				if b.goesOn(); c.killed {
					b.killAll()
				} else {
					b.do("down")
				}
				run(t, b.up(t, c.mounts))
			}
			b.close()
		})
	}
}

// Of five disks two may be bad. With a third the chip refuses, until that one is put back.
func TestRefusalNamesTheDisks(t *testing.T) {
	t.Parallel()
	b, aside := openBook(t, "power", ""), t.TempDir()
	spoil := func() {
		b.killAll()
		must(0, os.RemoveAll(b.disk(1)))(t)
		onHost(t, b.disk(3), `for f in *.log.*; do printf wrong | dd of=$f bs=1 seek=9 conv=notrunc status=none; done`)
	}
	spoil()
	b.do("up")
	b.goesOn()

	spoil()
	must(0, rig.CopyDisk(b.disk(4), aside))(t)
	must(0, os.RemoveAll(b.disk(4)))(t)
	for range 2 { // a second start must not launder the disks
		begin(t, b.up(t, "")).ends(125, "cannot be recovered", "instance 1's is empty", "instance 3's is corrupt", "instance 4's is empty")
	}
	must(0, rig.CopyDisk(aside, b.disk(4)))(t)
	b.do("up")
	if printed := b.stdout.String(); !strings.HasPrefix(b.do("exec", "cat", "/tmp/book"), printed) {
		t.Errorf("of %d lines that were confirmed, some are lost", b.confirmed())
	}
}

func TestRefusalAfterRebootWithoutSync(t *testing.T) {
	t.Parallel()
	b := openBook(t, "crash", "")
	b.killAll()
	for range 2 {
		begin(t, b.up(t, reboot)).ends(125, "cannot be recovered", "instance 0's is", "instance 4's is", "reboot")
	}
}

// Instance 1 has a small file system to itself, which the test reaches through /proc.
func TestFullDiskStopsOneInstance(t *testing.T) {
	t.Parallel()
	b := openBook(t, "power", "mkdir -p instances/1; mount -t tmpfs -o size=400m none instances/1")
	filler := fmt.Sprintf("/proc/%d/root%s/filler", status(t, b.chip).Instances[1].PID, b.disk(1))
	if !eventually(func() bool {
		onHost(t, "/", "cat /dev/zero >>"+filler+" 2>/dev/null || true")
		return status(t, b.chip).Instances[1].State == "failed"
	}) {
		t.Fatal("the instance does not notice")
	}
	for _, words := range []string{"instance 1 has stopped its replicas", "no space left", b.disk(1), "make room"} {
		if said := b.do("status"); !strings.Contains(said, words) {
			t.Errorf("status does not say %q:\n%s", words, said)
		}
	}
	b.goesOn()

	must(0, os.Remove(filler))(t)
	awaitWhole(t, b.chip)
	b.do("fault", "wipe", "0,2") // every quorum now has the disk that was full
	b.close()
}
