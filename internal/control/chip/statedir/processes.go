package statedir

import (
	"fmt"
	"os"
	"strconv"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/process"
)

// Process is the process of instance id.
func (d *Dir) Process(id int) process.Role {
	return process.Role(d.Path("processes/" + strconv.Itoa(id)))
}

func (d *Dir) ProcessesOf(ids []int) []process.Role {
	list := make([]process.Role, len(ids))
	for i, id := range ids {
		list[i] = d.Process(id)
	}
	return list
}

func (d *Dir) SupervisorProcess() process.Role { return process.Role(d.Path("processes/supervisor")) }

// HostProcess is the process of `rookery host`.
func (d *Dir) HostProcess() process.Role { return process.Role(d.Path("processes/host")) }

func (d *Dir) FolderProcess() process.Role { return process.Role(d.Path("processes/folders")) }

// Exclusively keeps commands that start and stop processes from crossing. It does not lock the state folder itself, which other users
// may be able to read, and so to lock.
func (d *Dir) Exclusively(do func() error) error {
	_ = os.Mkdir(d.Path("processes"), 0o700) // if it is missing still, Open says so
	dir, err := os.Open(d.Path("processes"))
	if err != nil {
		return err
	}
	defer dir.Close()
	_ = dir.Chmod(0o700) // for one that was restored with other modes
	for err = unix.EINTR; err == unix.EINTR; {
		err = unix.Flock(int(dir.Fd()), unix.LOCK_EX)
	}
	if err != nil {
		return fmt.Errorf("locking %s: %w", d.State, err)
	}
	return do()
}
