package test

import (
	"os"
	"os/exec"
	"strings"
	"testing"
)

// The job's read has been sent to the first client, which wakes once the second has made it.
func TestADisplacedClientTakesNothingFromStdin(t *testing.T) {
	t.Parallel()
	chip, input := up(t, 3), sharedInputs(t, counted(4))["a file"]
	first := begin(t, reading(input, on(t, chip, "exec", "--name", "j", "sh", "-c", "head -c 2; "+readOnGo(2)+"; "+awaitGo+"; dd status=none")))
	first.awaitSaid("ready")
	first.stop()
	run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until rm /tmp/read 2>/dev/null; do sleep 0.02; done"))
	second := begin(t, reading(input, on(t, chip, "attach", "j")))
	waitUntil(t, "the read, or a wait for the first client", func() bool {
		return strings.Contains(second.stdout.String(), "2\n") || strings.Contains(second.stderr.String(), "earlier client")
	})
	first.resume()
	first.ends(125, "another client")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	expect(t, "what the job read", second.ends(0), counted(4))
}

// Neither the output that the first client had been sent, nor its own last words, may reach the file.
func TestADisplacedClientLeavesTheCollectedOutputAlone(t *testing.T) {
	t.Parallel()
	chip, log := up(t, 3), t.TempDir()+"/log"
	logging := func(flags int, cmd *exec.Cmd) *session {
		return writing(t, log, flags, startedBy(t, cmd, "sh", "-c", `exec "$@" 2>&1`, "sh"))
	}
	text := func() string { return string(must(os.ReadFile(log))(t)) }
	first := logging(os.O_TRUNC, on(t, chip, "exec", "--name", "j", "sh", "-c", "echo ready; "+awaitGo+"; seq 5; touch /tmp/said"))
	waitUntil(t, "the first line", func() bool { return text() != "" })
	first.stop()
	run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until rm /tmp/said 2>/dev/null; do sleep 0.02; done"))
	second := logging(os.O_APPEND, on(t, chip, "attach", "j"))
	waitUntil(t, "the output, or a wait for the first client", func() bool { return len(text()) > len("ready\n") })
	first.resume()
	first.ends(125)
	second.ends(0)
	if got := text(); !strings.HasPrefix(got, "ready\n") || !strings.HasSuffix(got, "\nready\n"+counted(5)) || strings.Contains(got, "another client") {
		t.Errorf("the file has %q", got)
	}
}

func TestInputThatALostClientHadSentAheadGoesToOneReader(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	// overtake has the host read the second line, while the job asks for it with no client.
	overtake := func(input *os.File) {
		first := begin(t, reading(input, on(t, chip, "exec", "--name", "j", "sh", "-c", "head -c 2; "+readOnGo(2))))
		first.awaitSaid("ready")
		first.kill()
		waitUntil(t, "the client's loss", func() bool { return !jobsOf(t, chip)[0].Attached })
		expect(t, "what the host has", nextBytes(t, input, 2), "2\n")
		run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until rm /tmp/read 2>/dev/null; do sleep 0.02; done"))
		expect(t, "what the job has with no client", run(t, on(t, chip, "logs", "j")), "1\n")
		waitUntil(t, "the job to say what it waits for", func() bool { return jobsOf(t, chip)[0].WaitsFor == "client" })
	}
	for _, input := range sharedInputs(t, counted(4)) {
		overtake(input)
		begin(t, on(t, chip, "attach", "j")).ends(125, "another program may have read the same bytes")
	}
	pipe := pipeOf(t, counted(4))
	overtake(pipe)
	expect(t, "what the job has through the same pipe", run(t, reading(pipe, on(t, chip, "attach", "j"))), "1\n3\n")
	expect(t, "what is left", nextBytes(t, pipe, 9), "4\n")
}

// No other process has the pipe, so the bytes can reach nobody else. Until the client has found that out, the job's reads would wait.
func TestAJobKeepsTheInputOfWhichItsClientWasTheSoleReader(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	waitUntil(t, "a client that has lived long enough", func() bool {
		pipe := pipeOf(t, counted(4))
		first := begin(t, reading(pipe, on(t, chip, "exec", "--name", "j", "sh", "-c", "head -c 2; sleep 0.5; echo held >&2; sleep 2; echo ready >&2; "+awaitGo+"; cat")))
		first.awaitSaid("held") // through the client's first look
		pipe.Close()
		first.awaitSaid("ready")
		first.kill()
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		readOn := false
		waitUntil(t, "the job to read on with no client, or to wait for one", func() bool {
			waits := jobsOf(t, chip)[0].WaitsFor == "client"
			readOn = run(t, on(t, chip, "logs", "j")) == counted(4)
			return readOn || waits
		})
		output, err := on(t, chip, "attach", "j").Output()
		expect(t, "what the job read", string(output), counted(4))
		if readOn != (err == nil) {
			t.Errorf("the job read on with no client: %v, and `attach` gave %v", readOn, err)
		}
		return readOn
	})
}

func TestTimeoutIsNoReaderOfItsCommandsInput(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	script := "export ROOKERY_STATE=" + chip.State + " R=" + chip.Binary.Path + `; mkfifo ready
		seq 4 | timeout 600 sh -c 'echo $$ >pid; exec "$@"' sh $R exec --name j sh -c 'head -c 2; sleep 1; echo >&2; ` + awaitGo + `; cat' >/dev/null 2>ready &
		read x <ready; kill -9 $(cat pid); wait; $R exec touch /tmp/go; $R attach j </dev/null 2>/dev/null && echo whole || :`
	waitUntil(t, "a client that has lived long enough", func() bool { return onHost(t, t.TempDir(), script) == counted(4)+"whole\n" })
}

func TestAJobTakesFromAFileOfProcOnlyWhatItReads(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	likeTheHost(t, chip, `$job bash -c 'read a; echo $a' </proc/sys/kernel/pid_max`)
	likeTheHost(t, chip, `{ $job dd bs=5 count=2 status=none; echo; $job dd bs=3 count=1 status=none; echo; cat; } </proc/filesystems`)
}

// Another machine's checkout at the same path looks just so to the client.
func TestAttachLeavesAnotherDirectoryAtTheJobsPathAlone(t *testing.T) {
	t.Parallel()
	inside, outside := onHostsAndOutside(t)
	root := folderWith(t, "mkdir project")
	sh := outside.shell(t, "--dir", root+"/project")
	sh.do(":")
	sh.kill()
	id := inside.listing(sh).ID.String()
	onHost(t, root, "mv project own; mkdir project; echo kept >project/product")
	first := begin(t, inside.client(t, false, "attach", id))
	first.awaitSaid("on another machine, or has been replaced")
	first.enter("echo made >product\n")
	waitUntil(t, "the job to wait", func() bool { return inside.listing(sh).WaitsFor == "folder" })
	sh.session = begin(t, inside.client(t, false, "attach", "--dir", root+"/own", id))
	first.ends(125, "another client")
	sh.await("begin")
	sh.exits(0)
	expect(t, "the two directories", onHost(t, root, "cat own/product project/product"), "made\nkept\n")
}
