package test

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// stop returns once the command has been stopped.
func (s *session) stop() {
	must(0, s.cmd.Process.Signal(syscall.SIGSTOP))(s.t)
	must(0, unix.Waitid(unix.P_PID, s.cmd.Process.Pid, new(unix.Siginfo), unix.WSTOPPED, nil))(s.t)
}

func (s *session) resume() { must(0, s.cmd.Process.Signal(syscall.SIGCONT))(s.t) }
