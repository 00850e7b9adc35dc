package test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/storage/hostfile/disktest"
)

func TestACopyOfAFileThatIsBeingReplacedIsOneVersion(t *testing.T) {
	t.Parallel()
	chip, here := up(t, 3), t.TempDir()
	submit(t, chip, "--name", "j", "perl", "-e", `for ($n = 0; ; $n = 1 - $n) {
		open F, ">/tmp/new"; print F "x" x (1000 + 4000 * $n), "END"; close F; chmod 0600 + $n, "/tmp/new"; rename "/tmp/new", "/tmp/state" }`)
	run(t, on(t, chip, "exec", "sh", "-c", "until test -e /tmp/state; do sleep 0.1; done"))
	for range 30 {
		run(t, on(t, chip, "cp", "j:/tmp/state", here))
		if got := onHost(t, here, "stat -c '%s %a' state; tail -c 3 state"); got != "1003 600\nEND" && got != "5003 601\nEND" {
			t.Fatalf("the copy has the size, mode and end %q", got)
		}
	}
}

func TestCopiesAtTheEdges(t *testing.T) {
	t.Parallel()
	chip, here := up(t, 3), t.TempDir()
	onHost(t, here, "mkdir -p live/sub; cd live; seq 1500 | xargs touch; touch -d @10413792000 ../far")
	submit(t, chip, "--name", "j", "--dir", here+"/live", "sleep", "1000")

	run(t, on(t, chip, "cp", here+"/far", "j:/tmp"))
	expect(t, "a time after 2262", run(t, on(t, chip, "exec", "date", "-r", "/tmp/far", "+%Y")), "2262\n")

	run(t, on(t, chip, "cp", here+"/live", "j:sub/copy"))
	expect(t, "a tree that went into itself", onHost(t, here, "ls live/sub/copy | wc -l; ls live/sub/copy/sub"), "1501\n")

	run(t, on(t, chip, "exec", "sh", "-c", "truncate -s 1M /tmp/sparse; echo middle >>/tmp/sparse; truncate -s 3M /tmp/sparse"))
	if got := run(t, on(t, chip, "cp", "j:/tmp/sparse", "/dev/stdout")); len(got) != 3<<20 || got[1<<20:][:7] != "middle\n" || strings.Trim(got, "\x00") != "middle\n" {
		t.Errorf("a stream got %d bytes of a sparse file, with %q", len(got), strings.Trim(got, "\x00"))
	}
}

func TestACopyOutHasPathsOfAnyLength(t *testing.T) {
	t.Parallel()
	const descend = `perl -e 'for (1..140) { $name = "d" x 250; mkdir $name; chdir $name or die } exec @ARGV' `
	chip, here := up(t, 3), t.TempDir()
	submit(t, chip, "--name", "j", "sleep", "1000")
	run(t, on(t, chip, "exec", "sh", "-ec", "mkdir /tmp/deep; cd /tmp/deep; echo bottom | "+descend+"tee file; "+descend+"ln -s file link"))
	run(t, on(t, chip, "cp", "j:/tmp/deep", here))
	expect(t, "the copy", onHost(t, here+"/deep", descend+"cat link"), "bottom\n")
}

func TestACopyOfALinkKeepsItsTime(t *testing.T) {
	t.Parallel()
	const times = "stat -c %Y file link dangling"
	chip, here := up(t, 3), t.TempDir()
	onHost(t, here, "mkdir d; cd d; touch -d @1 file; ln -s file link; ln -s none dangling; touch -hd @2 link; touch -hd @3 dangling")
	submit(t, chip, "--name", "j", "sleep", "1000")
	run(t, on(t, chip, "cp", here+"/d", "j:/tmp"))
	expect(t, "on the chip", run(t, on(t, chip, "exec", "sh", "-c", "cd /tmp/d; "+times)), counted(3))
	run(t, on(t, chip, "cp", "j:/tmp/d", here+"/back"))
	expect(t, "on the host", onHost(t, here+"/back", times), counted(3))
}

func TestACopyOfALinkReplacesNoStreamOfTheHosts(t *testing.T) {
	t.Parallel()
	chip, here := up(t, 3), t.TempDir()
	onHost(t, here, "mkfifo fifo; ln -s /proc/self/fd/1 stdout")
	submit(t, chip, "--name", "j", "sleep", "1000")
	run(t, on(t, chip, "exec", "ln", "-s", "anywhere", "/tmp/link"))
	for _, stream := range []string{"fifo", "stdout"} {
		if out, err := on(t, chip, "cp", "j:/tmp/link", here+"/"+stream).CombinedOutput(); err == nil || !strings.Contains(string(out), "no regular file") {
			t.Errorf("a link was copied to %s: %v, %q", stream, err, out)
		}
	}
	expect(t, "the streams", onHost(t, here, "stat -c %F fifo; readlink stdout"), "fifo\n/proc/self/fd/1\n")
}

func TestAnInterruptedCopyLeavesNoDraft(t *testing.T) {
	t.Parallel()
	chip, here := up(t, 3), t.TempDir()
	onHost(t, here, "mkdir live out; echo old | tee live/big >out/big; truncate -s 60G big")
	submit(t, chip, "--name", "j", "--dir", here+"/live", "sleep", "1000")
	run(t, on(t, chip, "exec", "sh", "-c", "yes | head -c 100M >/tmp/big"))
	for dir, args := range map[string][]string{"out": {"j:/tmp/big", here + "/out"}, "live": {here + "/big", "j:"}} {
		cp := begin(t, on(t, chip, "cp", args...))
		for deadline := time.Now().Add(time.Minute); len(must(filepath.Glob(here+"/"+dir+"/.rookery-cp-*"))(t)) == 0; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatal("no draft has come")
			}
		}
		must(0, cp.cmd.Process.Signal(syscall.SIGINT))(t)
		_ = cp.cmd.Wait() // on a crowded host it may have finished
		want := "big\nold\n"
		if cp.cmd.ProcessState.Success() {
			want = "big\ny\ny\n"
		}
		expect(t, "what is left in "+dir, onHost(t, here+"/"+dir, "ls -A; head -c 4 big"), want)
	}
}

func TestACopyUnderNohupOutlivesAHangup(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	submit(t, chip, "--name", "j", "sleep", "1000")
	run(t, on(t, chip, "exec", "truncate", "-s", "1000001", "/tmp/f"))
	script := "mkfifo out; trap '' INT; nohup " + chip.Binary.Path + " cp --state " + chip.State + " j:/tmp/f out & { head -c 1 >/dev/null; kill -HUP $!; kill -INT $!; sleep 0.5; wc -c; } <out; wait $!"
	expect(t, "the rest of the copy", onHost(t, t.TempDir(), script), "1000000\n")
}

func TestACopyThatTheDiskRefusesReplacesNothing(t *testing.T) {
	t.Parallel()
	disk := disktest.NewFailing(t)
	chip := up(t, 3)
	submit(t, chip, "--name", "j", "sh", "-c", "seq 100000 >new")
	run(t, on(t, chip, "logs", "-f", "j"))
	must(0, os.WriteFile(disk.Dir+"/kept", []byte("old\n"), 0o600))(t)
	disk.Fail()
	begin(t, on(t, chip, "cp", "j:new", disk.Dir+"/kept")).ends(125, "sync")
	disk.Mend()
	expect(t, "the folder", onHost(t, disk.Dir, "ls -A; head -c 100 kept"), "kept\nlost+found\nold\n")
}

func TestACopyGoesOnWithoutWhatVanishes(t *testing.T) {
	t.Parallel()
	const build = `mkdir "tree"; chdir "tree"; sub put { open F, ">$_[0]"; print F $_[1]; close F } put "product$_", "done $_\n" for 1..200; put "../ready", "";
		for ($n = 0; ; $n++) { mkdir "d$n"; put "d$n/product$_", "temporary\n" for 1..3; put "f$n", "temporary\n"; symlink "f$n", "l$n"; put "log", "x" x 99999;
			$old = $n - 2; unlink "f$old", "l$old", map "d$old/product$_", 1..3; rmdir "d$old" }`
	chip, here := up(t, 3), t.TempDir()
	submit(t, chip, "--name", "j", "--cwd", "/tmp", "perl", "-e", build)
	host := exec.Command("perl", "-e", build)
	host.Dir = here
	begin(t, host)
	onHost(t, here, "until test -e ready; do sleep 0.1; done")
	run(t, on(t, chip, "exec", "sh", "-c", "until test -e /tmp/ready; do sleep 0.1; done"))
	for try := range 5 {
		name := fmt.Sprint("/copy", try)
		for _, args := range [][]string{{"j:/tmp/tree", here + name}, {here + "/tree", "j:/tmp" + name}} {
			if said, err := on(t, chip, "cp", args...).CombinedOutput(); err != nil && !strings.Contains(string(said), "all was copied but") {
				t.Errorf("cp %v: %v, %s", args, err, said)
			}
		}
		const check = `; cat product* | sort -u | grep -c done; cat d*/* f* 2>/dev/null | grep -v temporary; tr -d x 2>/dev/null <log; ls -A | grep rookery; :`
		expect(t, "the products on the host", onHost(t, here+name, "exec 2>/dev/null; set +e"+check), "200\n")
		expect(t, "the products on the chip", run(t, on(t, chip, "exec", "sh", "-c", "exec 2>/dev/null; cd /tmp"+name+check)), "200\n")
	}
	begin(t, on(t, chip, "cp", "j:/tmp/none/file", here)).ends(125, "ENOENT")
}

func TestACopyThatDoesNotFitFailsAlone(t *testing.T) {
	t.Parallel()
	need.Root(t, "to mount a small disk")
	here := t.TempDir()
	onHost(t, here, "mkdir small; mount -t tmpfs -o size=1m none small; head -c 3M /dev/urandom >large; echo text >little")
	t.Cleanup(func() { _ = syscall.Unmount(here+"/small", syscall.MNT_DETACH) })
	chip := up(t, 3)
	submit(t, chip, "--name", "j", "--dir", here+"/small", "sh", "-c", "until test -e /tmp/end; do sleep 0.1; done")
	begin(t, on(t, chip, "cp", here+"/large", "j:")).ends(125, "ENOSPC")
	run(t, on(t, chip, "cp", here+"/little", "j:fits"))
	onHost(t, here, "cat large >small/full 2>/dev/null || :")
	begin(t, on(t, chip, "cp", here+"/little", "j:")).ends(125, "ENOSPC")
	run(t, on(t, chip, "exec", "--in", "j", "true"))
	run(t, on(t, chip, "exec", "touch", "/tmp/end"))
	run(t, on(t, chip, "attach", "j"))
	expect(t, "the folder", onHost(t, here, "ls -A small"), "fits\nfull\n")
}
