package upgrade

import (
	"os"
	"os/exec"
	"syscall"
)

// guard sees to it that a chip on one host is taken down when stop is called, or when this process dies. Such a chip outlives
// whoever starts it, so a child waits for the end of a pipe, and then runs `down`. The child holds the folder's processLock,
// so the next upgrade waits for it.
func (f *folder) guard(binary, state string) (stop func(), _ error) {
	program, err := os.Open(binary) // it is passed as a descriptor, since the file may be replaced meanwhile
	if err != nil {
		return nil, err
	}
	defer program.Close()
	child := exec.Command("/bin/sh", "-c", `read _; /proc/self/fd/3 down --state "$0"`, state)
	child.ExtraFiles = []*os.File{program, f.processLock}
	child.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // out of the reach of Ctrl-C
	lifeline, err := child.StdinPipe()
	if err == nil {
		err = child.Start()
	}
	if err != nil {
		return nil, err
	}
	return func() {
		lifeline.Close()
		_ = child.Wait() // `down` fails if the chip was never made
	}, nil
}
