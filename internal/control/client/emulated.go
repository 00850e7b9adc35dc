package client

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
)

// prepareEmulated is the rest of prepare for a job that has this process's root, working directory and user.
func (s *session) prepareEmulated(ctx context.Context) (err error) {
	s.start.Emulated, s.start.Env = new(*s.job.Emulated), s.job.Env
	s.descriptors = sharedDescriptors(s.job.Emulated.Descriptors)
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

// emulatedProgram returns the real path, from the root, of the file that the job is likely to run, or "".
func (s *session) emulatedProgram() string {
	path := s.start.Emulated.Program
	if !filepath.IsAbs(path) {
		path = s.start.Cwd + "/" + path
	}
	real, _ := filepath.EvalSymlinks(path)
	return strings.TrimPrefix(real, "/")
}

// Inherited describes the descriptors above 2 that this process was started with, as far as a job can have them: files and
// directories that have a name, /dev/null, and copies of the streams.
func Inherited() (all []message.Descriptor) {
	entries, _ := os.ReadDir("/proc/self/fd") // or else none is passed on
	var numbers []int
	for _, e := range entries {
		fd, _ := strconv.Atoi(e.Name())
		if flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFD, 0); err == nil && flags&unix.FD_CLOEXEC == 0 {
			numbers = append(numbers, fd)
		}
	}
	slices.Sort(numbers)
	type description struct {
		device, inode uint64
		flags         int
		offset        int64
	}
	first := map[description]int{}
	for _, fd := range numbers {
		var open, named unix.Stat_t
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err != nil || unix.Fstat(fd, &open) != nil {
			continue
		}
		offset, _ := unix.Seek(fd, 0, io.SeekCurrent)
		this := description{open.Dev, open.Ino, flags, max(offset, 0)}
		if of, seen := first[this]; seen && fd > 2 && isSameDescription(of, fd) {
			all = append(all, message.Descriptor{Number: fd, Of: of})
			continue
		}
		if first[this] = fd; fd <= 2 {
			continue
		}
		path, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))
		kind := open.Mode & unix.S_IFMT
		if (kind == unix.S_IFREG || kind == unix.S_IFDIR || path == os.DevNull) && unix.Stat(path, &named) == nil && named.Ino == open.Ino {
			const passedOn = unix.O_ACCMODE | unix.O_APPEND | unix.O_SYNC | unix.O_PATH
			shared := kind == unix.S_IFREG && flags&unix.O_PATH == 0
			all = append(all, message.Descriptor{Number: fd, Path: path, Flags: uint32(flags & passedOn), Shared: shared})
		}
	}
	return all
}

// isSameDescription is for two descriptors that look alike. It says yes where Linux will not tell.
func isSameDescription(a, b int) bool {
	const compareFiles = 0
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(os.Getpid()), uintptr(os.Getpid()), compareFiles, uintptr(a), uintptr(b), 0)
	return errno != 0 || order == 0
}
