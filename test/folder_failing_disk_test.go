package test

import (
	"strings"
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
	const script = `read go; said=$(seq 100000 | dd of=result bs=1M conv=fsync 2>&1 || :; sync result 2>&1 || :); echo "$said" >/tmp/draft; mv /tmp/draft /tmp/said`
	job := m.job(t, script, "--name", "writer", "--dir", disk.Dir)
	job.enter("\n")
	job.ends(125, "could not be written to the disk")
	said := m.job(t, "until test -e /tmp/said; do sleep .1; done; cat /tmp/said").ends(0)
	if !strings.Contains(said, "fsync failed") || !strings.Contains(said, "error syncing") {
		t.Errorf("two calls of fsync should have failed: %s", said)
	}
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
