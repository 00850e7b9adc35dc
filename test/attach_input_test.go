package test

import (
	"os"
	"testing"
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
	must(shared.Seek(1000, 1))(t) // as if the client had read more than it has sent
	expect(t, "with a shared offset", attach(shared).ends(0), text)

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

	// Another file follows, even if it has the number of the first.
	onHost(t, dir, "seq 3 >small")
	small := open("small")
	lose(small, "exec", "--name", "j", "sh", "-c", "head -c 4; "+awaitGo+"; head -c 2")
	small.Close()
	onHost(t, dir, "rm small; sleep 0.05; seq 7 12 >small")
	expect(t, "with another file", attach(open("small")).ends(0), "1\n2\n3\n")
}
