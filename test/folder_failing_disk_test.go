package test

import (
	"testing"

	"rookery/internal/storage/hostfile/disktest"
)

func TestAFailedWriteBackFailsAJobThatMayOnlyWrite(t *testing.T) {
	t.Parallel()
	m := temporaryMachine(t)
	for name, setUp := range map[string]string{"its own file": "chmod 200 result", "another user's": "chown 4321:4321 result; chmod 602 result"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			disk := disktest.NewFailing(t)
			onHost(t, disk.Dir, ": >result; "+setUp)
			disk.Fail()
			job := m.command(t, "seq 100000 | dd of=result conv=fsync,notrunc; echo saved", "--dir", disk.Dir)
			expect(t, "the output", begin(t, boundByModes(t, job)).ends(125, "result could not be written to the disk"), "")
		})
	}
}

// The job outlives the server that has met the failure, and must not take that for a folder which is only out of reach.
func TestAnFsyncFailsUntilTheDiskHasTheBytes(t *testing.T) {
	t.Parallel()
	disk, m := disktest.NewFailing(t), localMachine(t)
	onHost(t, disk.Dir, ": >result")
	disk.Fail()
	const script = `read go; seq 100000 | perl -e 'undef $/; $text = <STDIN>; sysopen F, "result", 1 or die; syswrite F, $text;
		print syscall(82, fileno F) < 0 ? "failed\n" : "synced\n" for 1, 2' >/tmp/draft; mv /tmp/draft /tmp/said` // 82 is fsync
	job := m.job(t, script, "--name", "writer", "--dir", disk.Dir)
	job.enter("\n")
	job.ends(125, "could not be written to the disk")
	said := m.job(t, "until test -e /tmp/said; do sleep .1; done; cat /tmp/said").ends(0)
	expect(t, "two calls of fsync", said, "failed\nfailed\n")
	disk.Mend()
	begin(t, m.client(t, false, "attach", "writer")).ends(0)
	run(t, on(t, m.chip, "down"))
	disk.Remount()
	onHost(t, disk.Dir, "seq 100000 | cmp - result")
}

// As on Linux, fsync is for all of a file's bytes, whoever wrote them.
func TestAnFsyncCoversWhatTheHostWrote(t *testing.T) {
	t.Parallel()
	disk, m := disktest.NewFailing(t), temporaryMachine(t)
	onHost(t, disk.Dir, ": >result")
	disk.Fail()
	onHost(t, disk.Dir, "seq 100000 >>result")
	expect(t, "the output", m.job(t, "sync result; echo saved", "--dir", disk.Dir).ends(125, "result could not be written to the disk"), "")
}
