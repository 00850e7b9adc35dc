package test

import (
	"io"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
)

func TestAGiveUpThatIsRunAgainWaitsForTheHostsToFound(t *testing.T) {
	t.Parallel()
	c, into := (&cluster{t: t, flags: []string{"--image", smallImage(t)}}).found(5, equalCores(5)), t.TempDir()
	run(t, on(t, c.hosts[2], "exec", "sh", "-c", "echo kept >/tmp/f"))
	run(t, on(t, c.hosts[2], "fault", "kill", "0-4"))
	c.stop(0)
	c.stop(1)
	onHost(t, into, "mkdir earlier-give-ups")

	// A full pipe holds the command at its report, after the salvage.
	report, stdout, err := os.Pipe()
	must(0, err)(t)
	defer report.Close()
	must(stdout.Write(make([]byte, must(unix.FcntlInt(stdout.Fd(), unix.F_GETPIPE_SZ, 0))(t))))(t)
	cmd := on(t, c.hosts[2], "give-up", "--into", into, "--yes")
	cmd.Stdout = stdout
	first := begin(t, cmd)
	stdout.Close()
	waitUntil(t, "the salvage is over", func() bool { return hostfile.Exists(into+"/chip.archive") && hostfile.IsGone(into+"/.disks") })
	c.stop(4)
	go io.Copy(io.Discard, report)
	c.running[2].awaitSaid("helps to found the next")
	first.kill()

	again := begin(t, on(t, c.hosts[2], "give-up", "--into", into, "--yes"))
	again.awaitSaid("waiting for the hosts")
	c.start(4)
	again.ends(0, "the new chip is ready")
	expect(t, "the file", run(t, on(t, c.hosts[3], "exec", "cat", "/tmp/f")), "kept\n")
}
