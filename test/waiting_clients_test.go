package test

import (
	"slices"
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// upOnSmallHost starts a chip whose streams have the least under way.
func upOnSmallHost(t *testing.T) *rig.Chip {
	debian(t)
	return upWith(t, rookery(t), "--image", imageName, "--kernels", "8", "--host-memory", "250MiB")
}

func TestPausedClientsHoldUpNoOtherJob(t *testing.T) {
	t.Parallel()
	const clients = 40 // with 1 MiB for each stream, which is more in all than other kernels may be owed
	chip := up(t, 1)
	run(t, on(t, chip, "exec", "mkfifo", "/tmp/gate"))
	opener := begin(t, on(t, chip, "exec", "sh", "-c", "exec 3<>/tmp/gate; echo open; read go"))
	opener.await("open")
	for range clients {
		s := begin(t, on(t, chip, "exec", "sh", "-c", "exec </tmp/gate; echo ready; read go; cat /dev/zero >&2 & cat /dev/zero"))
		s.await("ready")
		defer freeze(t, s.cmd.Process.Pid)()
	}
	opener.enter("\n")
	opener.ends(0)
	waitUntil(t, "all the output that fits", func() bool {
		return len(slices.DeleteFunc(jobsOf(t, chip), func(j listedJob) bool { return j.Output < 2<<20 || !j.Attached })) == clients
	})
	expect(t, "another job's output", run(t, on(t, chip, "exec", "echo", "alive")), "alive\n")
}

func TestManyDetachedJobsKeepLittleOutputEach(t *testing.T) {
	t.Parallel()
	const jobs, lines = 48, 30000
	chip := upOnSmallHost(t)
	var last string
	for range jobs {
		last = detach(t, chip, "--via", "1", "seq", "30000")
		waitUntil(t, "the job to end or to block", func() bool {
			return !slices.ContainsFunc(jobsOf(t, chip), func(j listedJob) bool { return j.State != "blocked" && j.State != "finished" })
		})
	}
	listed := jobsOf(t, chip)
	if kept := listed[slices.IndexFunc(listed, func(j listedJob) bool { return j.ID.String() == last })].Output; kept > 16<<10 {
		t.Errorf("the last of %d jobs keeps %d bytes", jobs, kept)
	}
	expect(t, "a short output", run(t, on(t, chip, "attach", detach(t, chip, "--via", "1", "echo", "short"))), "short\n")
	expect(t, "a long one", run(t, on(t, chip, "attach", last)), counted(lines))
}

func TestATerminalWorksOnASmallHost(t *testing.T) {
	t.Parallel()
	s, _ := beginOnTerminal(t, on(t, upOnSmallHost(t), "exec", "sh", "-c", "seq 60000; exit 3"))
	s.ends(3)
	s.await(strings.ReplaceAll(counted(60000), "\n", "\r\n"))
}
