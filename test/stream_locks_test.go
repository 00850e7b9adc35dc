package test

import (
	"os"
	"os/exec"
	"testing"
)

func TestALockOfAStreamNeedsAClient(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	abandon := func(program string) {
		s := writing(t, dir+"/log", os.O_APPEND, on(t, chip, "exec", "--name", "j", "sh", "-ec", program))
		s.awaitSaid("ready")
		s.kill()
		waitUntil(t, "the client's loss", func() bool { return !jobsOf(t, chip)[0].Attached })
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	}
	abandon("echo ready >&2; " + awaitGo + "; flock -n 1 || echo refused")
	waitUntil(t, "the job to wait", func() bool { return jobsOf(t, chip)[0].State != "running" })
	holder := begin(t, exec.Command("flock", dir+"/log", "sh", "-c", "echo held; read x"))
	holder.await("held")
	writing(t, dir+"/log", os.O_APPEND, on(t, chip, "attach", "j")).ends(0)
	holder.enter("\n")
	holder.ends(0)
	expect(t, "the output", onHost(t, dir, "cat log"), "refused\n")

	abandon("flock 1; echo ready >&2; " + awaitGo)
	writing(t, dir+"/log", os.O_APPEND, on(t, chip, "attach", "j")).ends(125, "had a lock")
}

func TestALockOfAStreamOrdersTheFolder(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `: >lock; printf 1000 >count
		add='open C, "+<count"; syswrite STDOUT, "\n"; for (1..60) {
			flock STDIN, 2; sysseek C, 0, 0; sysread C, $n, 4; sysseek C, 0, 0; syswrite C, $n + 1; flock STDIN, 8; select undef, undef, undef, 0.005 }'
		{ ${job:+$job --dir . --} perl -e "$add" <lock || echo failed >status; } | { read go; perl -e "$add" <lock; }; cat *`)
}
