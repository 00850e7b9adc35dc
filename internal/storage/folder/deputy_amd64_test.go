package folder

import (
	"io"
	"os"
	"os/exec"
	"runtime"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

func TestADeputyOutlivesItsServersProcessGroup(t *testing.T) {
	if os.Getenv("AS_SERVER") != "" {
		var pins runtime.Pinner
		defer pins.Unpin()
		word := []byte("?")
		runByDeputy(newStep(&pins, unix.SYS_WRITE, 1, word, 1), newStep(&pins, unix.SYS_READ, 0, word, 1), newStep(&pins, unix.SYS_WRITE, 1, word, 1))
		return
	}
	g := newGateway(t, ":")
	ours, theirs, err := socketPair()
	ends := []*os.File{ours, theirs}
	g.check(err)
	defer ends[0].Close()
	server := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	server.Env, server.Stdin, server.Stdout, server.SysProcAttr = []string{"AS_SERVER=1"}, ends[1], ends[1], &syscall.SysProcAttr{Setpgid: true}
	g.check(server.Start())
	ends[1].Close()
	g.check(failureOf(ends[0].Read(make([]byte, 1))))
	g.check(unix.Kill(-server.Process.Pid, unix.SIGKILL))
	expect(t, "the server's end", server.Wait().Error(), "signal: killed")
	g.check(failureOf(ends[0].WriteString("!")))
	rest, err := io.ReadAll(ends[0])
	g.check(err)
	expect(t, "the deputy's last call", string(rest), "!")
}
