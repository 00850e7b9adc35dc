package client

import (
	"context"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

// prepareEmulated is the rest of prepare for a job that has this process's root, working directory and user.
func (s *session) prepareEmulated(ctx context.Context) (err error) {
	s.start.Emulated, s.start.Env = new(*s.job.Emulated), s.job.Env
	if s.start.Emulated.CPU == 0 {
		s.start.Emulated.CPU = s.chip.EmulatorsCPU()
	}
	if s.start.Cwd, err = unix.Getwd(); err != nil {
		return fmt.Errorf("the working folder cannot be found: %w", err)
	}
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 || gid != 0 {
		s.start.User = fmt.Sprintf("%d:%d", uid, gid)
	}
	s.start.Mounts = []message.Mount{{Guest: "/", Dir: "/"}}
	s.openFolders()
	return s.shareFolders(ctx)
}
