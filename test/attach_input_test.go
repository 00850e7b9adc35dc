package test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestAttachGoesOnInTheSameFile(t *testing.T) {
	t.Parallel()
	chip, dir, text := up(t, 3), t.TempDir(), counted(400000)
	open := func(name string) *os.File {
		file := must(os.Open(dir + "/" + name))(t)
		t.Cleanup(func() { file.Close() })
		return file
	}
	const program = "head -c 4; " + awaitGo + "; cat"
	// lose kills a client once its job has had the start of the input.
	lose := func(input *os.File, command string, args ...string) {
		s := begin(t, reading(input, on(t, chip, command, args...)))
		s.await("2\n")
		s.kill()
	}
	attach := func(input *os.File) *session {
		run(t, on(t, chip, "exec", "touch", "/tmp/go"))
		return begin(t, reading(input, on(t, chip, "attach", "j")))
	}
	write := func() { must(0, os.WriteFile(dir+"/input", []byte(text), 0o644))(t) }

	write()
	shared := open("input")
	lose(shared, "exec", "--name", "j", "sh", "-c", program)
	expect(t, "with a shared offset", attach(shared).ends(0), text)

	for offset, status := range map[int64]int{0: 0, 1000: 125} {
		shared = open("input")
		lose(shared, "exec", "--name", "j", "sh", "-c", program)
		must(shared.Seek(offset, io.SeekStart))(t)
		expect(t, fmt.Sprint("with the offset at ", offset), attach(shared).ends(status), text)
	}

	shared = open("input")
	lose(shared, "exec", "--name", "j", "sh", "-c", program)
	expect(t, "what another program reads meanwhile", nextBytes(t, shared, 2), "3\n")
	expect(t, "with an offset that has moved on", attach(shared).ends(125, "another program may have read"), text)

	lose(open("input"), "exec", "--name", "j", "sh", "-c", program)
	onHost(t, dir, "echo more >>input")
	expect(t, "with a file that has grown", attach(open("input")).ends(0), text+"more\n")

	write()
	run(t, on(t, chip, "exec", "--detach", "--name", "j", "sh", "-c", program))
	lose(open("input"), "attach", "j")
	expect(t, "with a file that a later client has brought", attach(open("input")).ends(0), text)

	lose(open("input"), "exec", "--name", "j", "sh", "-c", program)
	onHost(t, dir, "printf x 1<>input")
	attach(open("input")).ends(125, "no longer begins with", "the chip keeps job")
	write()
	expect(t, "with a file that has been put back", begin(t, reading(open("input"), on(t, chip, "attach", "j"))).ends(0), text)

	// Another file follows, even if it has the number of the first. This process could have read the rest of that, which the job was sent.
	onHost(t, dir, "seq 3 >small")
	small := open("small")
	lose(small, "exec", "--name", "j", "sh", "-c", "head -c 4; "+awaitGo+"; head -c 2")
	small.Close()
	onHost(t, dir, "rm small; sleep 0.05; seq 7 12 >small")
	expect(t, "with another file", attach(open("small")).ends(125, "another program may have read"), "1\n2\n3\n")
}

func TestAttachLeavesTheOffsetOfALoopAlone(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	script := "export ROOKERY_STATE=" + chip.State + " R=" + chip.Binary.Path + `; seq 4 >list; last=
		while read x; do id=$($R exec --detach echo $x); [ -z "$last" ] || $R attach $last; last=$id; done <list; $R attach $last`
	expect(t, "the items", onHost(t, t.TempDir(), script), counted(4))

	script = "export ROOKERY_STATE=" + chip.State + " R=" + chip.Binary.Path + `; seq 4 >list; worker() { $R exec --detach sh -c 'read x; echo $x'; }
		{ a=$(worker); b=$(worker); $R attach $a; read x; echo $x; $R attach $b; cat; } <list`
	expect(t, "the lines that two jobs and their caller read", onHost(t, t.TempDir(), script), counted(4))
}

// The client is stopped before the job reads, so the chip cannot know whether it has consumed that.
func TestAttachDoesNotGuessItsPlaceInAPipe(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	for _, c := range []struct {
		text                       string
		noted, placed, killedAgain bool
	}{
		{text: strings.Repeat("y\n", 9000), noted: true, placed: true},
		{text: strings.Repeat("y\n", 9000)},
		{text: strings.Repeat("y\n", 9000), killedAgain: true},
		{text: counted(4000), placed: true},
	} {
		pipe := pipeOf(t, c.text)
		with := func(cmd *exec.Cmd) *session { return begin(t, reading(pipe, cmd)) }
		unread := func() int { return must(unix.IoctlGetInt(int(pipe.Fd()), unix.TIOCINQ))(t) }
		waitUntil(t, "the input", func() bool { return unread() == len(c.text) })
		first := with(on(t, chip, "exec", "--name", "j", "sh", "-c", "head -c 2; "+readOnGo(1000)+"; "+awaitGo+"; cat"))
		first.awaitSaid("ready")
		first.stop()
		run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until rm /tmp/read 2>/dev/null; do sleep 0.02; done"))
		first.kill()
		if !c.noted {
			onHost(t, chip.State, "rm -r pipes")
		}
		second := with(on(t, chip, "attach", "j"))
		second.awaitSaid("ready")
		if c.killedAgain {
			waitUntil(t, "it has acted on its guess", func() bool { return unread() < len(c.text)-2 })
			second.kill()
			second = with(on(t, chip, "attach", "j"))
		}
		if run(t, on(t, chip, "exec", "touch", "/tmp/go")); c.placed {
			expect(t, "what the job read", second.ends(0), c.text)
		} else {
			second.ends(125, "bytes repeat")
		}
	}
}
