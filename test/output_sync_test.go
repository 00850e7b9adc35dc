package test

import (
	"os"
	"strings"
	"testing"

	"rookery/internal/storage/hostfile/disktest"
)

// savesItsOutput writes 3 MB in one of several ways that promise that they are on the disk, and then says whether they are.
var savesItsOutput = map[string]string{
	"fsync":         `head -c 3000000 /dev/zero | dd bs=64k conv=fsync status=none`,
	"O_DSYNC":       `head -c 3000000 /dev/zero | dd bs=1M iflag=fullblock oflag=dsync of=/dev/stdout status=none`,
	"syncfs":        `head -c 3000000 /dev/zero; perl -e '$syncfs = 267; exit -syscall $syncfs, 1'`,
	"fsync by name": `head -c 3000000 /dev/zero; sync copy`,
	"a second time": `head -c 3000000 /dev/zero; sync /dev/stdout || sync /dev/stdout`,
}

func TestNoSyncSucceedsForOutputThatAFullDiskHasRefused(t *testing.T) {
	t.Parallel()
	disk := disktest.Small(t, "1m")
	if disk == "" {
		return
	}
	chip := up(t, 3)
	for name, program := range savesItsOutput {
		s := writing(t, disk+"/copy", os.O_TRUNC, on(t, chip, "exec", "--rm", "--dir", disk, "sh", "-c", "{ "+program+"; } && echo saved >&2 || echo refused >&2"))
		if s.ends(125, "refused"); t.Failed() {
			t.Fatal("that was with", name)
		}
	}
	// A job that outlives its client waits for one that has room.
	const program = `dd bs=64k conv=fsync status=none count=50 </dev/zero && mkdir /tmp/saved`
	writing(t, disk+"/copy", os.O_TRUNC, on(t, chip, "exec", "--name", "kept", "sh", "-c", program)).ends(125, "the chip keeps job")
	waitUntil(t, "the fsync", func() bool { return jobsOf(t, chip)[0].State != "running" })
	begin(t, on(t, chip, "exec", "test", "-e", "/tmp/saved")).ends(1)
	dir := t.TempDir()
	writing(t, dir+"/copy", os.O_TRUNC, on(t, chip, "attach", "kept")).ends(0)
	expect(t, "the size", onHost(t, dir, "wc -c <copy"), "3276800\n")
}

func TestNoSyncSucceedsForOutputThatADeviceHasLost(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, name := range []string{"fsync by name", "a second time"} {
		disk, program := disktest.NewFailing(t), savesItsOutput[name]
		s := writing(t, disk.Dir+"/copy", os.O_TRUNC, on(t, chip, "exec", "--rm", "--dir", disk.Dir, "sh", "-c",
			"echo ready >&2; read x; { "+program+"; } && echo saved >&2 || echo refused >&2"))
		s.awaitSaid("ready")
		disk.Fail()
		s.enter("\n")
		if s.ends(125, "refused"); t.Failed() {
			t.Fatal("that was with", name)
		}
		disk.Mend()
	}
}

// With no client the chip stands in for the host's disk, but only for bytes that it still has.
func TestFsyncWithNoClientCoversOnlyWhatTheChipKeeps(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	for size, stands := range map[string]bool{"1M": true, "70M": false} {
		s := writing(t, dir+"/out", os.O_TRUNC, on(t, chip, "exec", "--name", "j"+size, "sh", "-c",
			"head -c "+size+" /dev/zero; stat -L /dev/stdout >/dev/null; echo ready >&2; "+awaitGo+"; sync /dev/stdout && mkdir /tmp/"+size))
		s.awaitSaid("ready")
		s.kill()
		waitUntil(t, "the client's loss", func() bool { return !jobsOf(t, chip)[0].Attached })
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		if stands {
			run(t, on(t, chip, "exec", "--timeout", "1m", "sh", "-c", "until [ -e /tmp/"+size+" ]; do sleep 0.02; done"))
		} else {
			waitUntil(t, "the fsync", func() bool { return jobsOf(t, chip)[0].State != "running" })
			begin(t, on(t, chip, "exec", "test", "-e", "/tmp/"+size)).ends(1)
		}
		writing(t, dir+"/out", os.O_APPEND, on(t, chip, "attach", "j"+size)).ends(0)
	}
}

func TestAttachDoesNotWriteInOrderWhatBelongsElsewhere(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := writing(t, dir+"/first", os.O_TRUNC, on(t, chip, "exec", "--name", "j", "sh", "-c",
		"head -c 70M /dev/zero; echo ready >&2; "+awaitGo+`; perl -e 'sysseek STDOUT, 0, 0; syswrite STDOUT, "header"'`))
	s.awaitSaid("ready")
	s.kill()
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	writing(t, dir+"/second", os.O_TRUNC, on(t, chip, "attach", "j")).ends(125, "no longer has the beginning", "the chip keeps job")
	if !strings.HasSuffix(run(t, on(t, chip, "logs", "j")), "header") {
		t.Error("logs does not give the rest")
	}
}

func TestAFailedStdoutCostsNoneOfStderr(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	job := chip.Binary.Path + " exec --rm --dir . --state " + chip.State + ` sh -c 'echo lost; seq 60000 >&2; : >done'`
	got := onHost(t, t.TempDir(), job+` 2>&1 >/dev/full | { timeout 60 sh -c 'until [ -e done ]; do sleep 0.05; done'; sleep 1; while read line; do echo $line; done | grep -c '^[0-9]*$'; }`)
	expect(t, "the lines of stderr", got, "60000\n")
}
