package test

import (
	"os"
	"testing"
)

func TestALostClientsFileGoesToOneReader(t *testing.T) {
	t.Parallel()
	chip, text := up(t, 3), counted(9)
	const twice = "another program may have read the same bytes"
	// lose kills a client that has been sent a read of all but the first line, and has not made it.
	lose := func(input *os.File) {
		s := begin(t, reading(input, on(t, chip, "exec", "--name", "j", "sh", "-c", "head -c 2; "+readOnGo(1000))))
		s.awaitSaid("ready")
		s.stop()
		run(t, on(t, chip, "exec", "sh", "-c", "touch /tmp/go; until rm /tmp/read 2>/dev/null; do sleep 0.02; done"))
		s.kill()
	}
	attach := func(input *os.File) *session { return begin(t, reading(input, on(t, chip, "attach", "j"))) }

	input := sharedInputs(t, text)["a file"]
	lose(input)
	expect(t, "with no other reader", attach(input).ends(0), text)

	input = sharedInputs(t, text)["a file"]
	lose(input)
	expect(t, "what the host has", nextBytes(t, input, 2), "2\n")
	attach(input).ends(125, twice)

	input = sharedInputs(t, text)["a file"]
	s := begin(t, reading(input, on(t, chip, "exec", "--name", "j", "sh", "-c", "head -c 2; "+awaitGo+"; head -c 2; "+awaitGo+"; cat")))
	s.await("1\n")
	expect(t, "what the host has beside the job", nextBytes(t, input, 2), "2\n")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	s.await("3\n")
	s.kill()
	expect(t, "what the host has later", nextBytes(t, input, 2), "4\n")
	run(t, on(t, chip, "exec", "touch", "/tmp/go"))
	anew := must(os.Open(input.Name()))(t)
	defer anew.Close()
	attach(anew).ends(125, twice)
}
