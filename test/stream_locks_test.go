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

// The client is stopped, so the job's last line cannot have been written.
func TestALockIsKeptUntilTheOutputIsWritten(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, release := range []string{"flock L, 8", "flock L, 1", "close L", "exit"} {
		dir := t.TempDir()
		s := begin(t, on(t, chip, "exec", "--dir", dir, "perl", "-e", `open L, ">lock"; flock L, 2; syswrite STDOUT, "held\n";
			select undef, undef, undef, 0.02 until -e "go"; syswrite STDOUT, "last\n"; mkdir "/tmp/releasing"; `+release))
		s.await("held")
		s.stop()
		onHost(t, dir, ": >go")
		expect(t, release, run(t, on(t, chip, "exec", "--dir", dir, "sh", "-c",
			"until rmdir /tmp/releasing 2>/dev/null; do sleep 0.02; done; flock -s -w 0.3 lock true || echo kept")), "kept\n")
		expect(t, release+", on the host", onHost(t, dir, "flock -s -n lock true || echo kept"), "kept\n")
		s.resume()
		onHost(t, dir, "flock lock true")
		expect(t, "the output", s.ends(0), "held\nlast\n")
	}
}

// The host looks at the output as soon as it sees each change.
func TestAChangeOfANameComesAfterTheOutput(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `mkdir folder; cd folder; : >../log
		${job:+$job --dir . --} perl -e 'sub nap { select undef, undef, undef, 0.005 }
			for $change ((sub { mkdir "sign" }, sub { open F, ">sign" }, sub { symlink "lock", "sign" }, sub { rename "lock", "sign" }, sub { rmdir "lock" }) x 6) {
				nap until unlink "go"; syswrite STDOUT, "."; &$change } nap until -e "go"' >>../log &
		timeout 300 perl -e 'sub nap { select undef, undef, undef, 0.0002 }
			for (1..30) { mkdir "lock"; symlink ".", "go"; nap until -e "sign" || !-e "lock";
				print "$_ was late\n" if (-s "../log") < $_; unlink "sign" or rmdir "sign" } symlink ".", "go"'
		wait $!`)
}

func TestALockWaitsForNoClientOfAJobThatIsKilled(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	s := begin(t, on(t, chip, "exec", "--name", "j", "--dir", dir, "flock", "lock", "sh", "-c", "echo held; sleep 1000"))
	s.await("held")
	s.stop()
	run(t, on(t, chip, "kill", "j"))
	onHost(t, dir, "flock lock true")
	if !jobsOf(t, chip)[0].Attached {
		t.Error("the kill has waited until the client was given up")
	}
	s.resume()
	s.ends(143)
}

func TestAWaitForTheLockOfAStreamTimesOutWithNoClient(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	onHost(t, t.TempDir(), ": >f; "+chip.Binary.Path+" exec --detach --name j --state "+chip.State+" flock -E 7 -w 0.1 0 <f")
	waitUntil(t, "the job's end", func() bool { return jobsOf(t, chip)[0].State == "finished" })
	begin(t, on(t, chip, "attach", "j")).ends(7)
}

func TestClosingStdinEndsItsLock(t *testing.T) {
	t.Parallel()
	likeTheHost(t, up(t, 3), `seq 3 >f; program='sysread STDIN, $b, 2; flock STDIN, 2; close STDIN; open F, "f"; print flock(F, 6) ? "free\n" : "held\n"'
		(exec ${job:+$job --dir . --} perl -e "$program" <f); { ${job:+$job --dir . --} perl -e "$program"; cat; } <f`)
}

func TestAnUnlockDoesNotWaitForAReaderThatIsStuck(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	expect(t, "the output", onHost(t, t.TempDir(), chip.Binary.Path+" exec --dir . --state "+chip.State+` sh -c 'head -c 300000 /dev/zero; flock lock touch held' |
		{ until [ -e held ]; do sleep 0.01; done; flock -w 60 lock wc -c; }`), "300000\n")
}
