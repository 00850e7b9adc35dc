package test

import (
	"fmt"
	"io"
	"os"
	"os/exec"
	"regexp"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/rig"
)

func TestStreamsFromOutside(t *testing.T) {
	t.Parallel()
	image := must(rig.Unpacked(debian(t)))(t)
	root := t.TempDir()
	hosts, addresses := threeHosts(t, root, 3)
	file, key := root+"/one.toml", root+"/one.toml.key"
	must(0, os.WriteFile(file, fmt.Appendf(nil, "[[cores]]\ntype = 'a'\ncount = 3\n[[hosts]]\nname = 'h'\naddress = %q\n", addresses[0]), 0o644))(t)
	begin(t, on(t, hosts[0], "host", "--chip", file, "--name", "h", "--image", image)).awaitSaid("ready")
	laptop, dir := rookery(t).With("ROOKERY_HOME", t.TempDir()), t.TempDir()
	outside := func(command string, args ...string) *exec.Cmd {
		return laptop.Command(within(t, 1), append([]string{command, "--connect", addresses[0], "--key", key}, args...)...)
	}
	text := counted(400000)
	pipe := pipeOf(t, text)
	expect(t, "what the job read", run(t, reading(pipe, outside("exec", "head", "-c", "1500001"))), text[:1500001])
	expect(t, "what it left", string(must(io.ReadAll(pipe))(t)), text[1500001:])
	writing(t, dir+"/out", 0, outside("exec", "sh", "-c", mendsItsHeader)).ends(0)
	expect(t, "the file", onHost(t, dir, "cat out"), mended())

	// A client dies with output unread in its socket. Its job then writes more than a slow reader would let it.
	s := begin(t, outside("exec", "sh", "-c", "echo ready; "+awaitGo+"; echo unread; touch /tmp/sent; head -c 3M /dev/zero; touch /tmp/past"))
	s.await("ready")
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(t)
	run(t, outside("exec", "sh", "-c", "touch /tmp/go; until [ -e /tmp/sent ]; do sleep 0.02; done"))
	must(0, s.cmd.Process.Kill())(t)
	const soon = 10 * time.Second
	for killed := time.Now(); ; time.Sleep(100 * time.Millisecond) {
		late := time.Since(killed) > soon
		if regexp.MustCompile(`"attached": *false`).MatchString(run(t, outside("jobs", "--json"))) {
			break
		}
		if late {
			t.Fatalf("after %v the job still waits for its dead client", soon)
		}
	}
	const beforeExpiry = time.Minute // a silent client counts for two
	run(t, outside("exec", "--timeout", beforeExpiry.String(), "sh", "-c", "until [ -e /tmp/past ]; do sleep 0.02; done"))
}
