package client

import (
	"bytes"
	"context"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
)

// prepareEmulated is the rest of prepare for a job that has this process's root, working directory and user.
func (s *session) prepareEmulated(ctx context.Context) (err error) {
	s.start.Emulated, s.start.Env, s.start.Jostle = new(*s.job.Emulated), s.job.Env, true
	s.descriptors = sharedDescriptors(s.job.Emulated.Descriptors)
	s.start.Emulated.HostMachine = uint16(map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64}[runtime.GOARCH])
	s.start.Emulated.HostPID, s.start.Emulated.OwnTools = int32(os.Getpid()), s.chip.ImageName == "" || isForRISCV("/bin/sh")
	session, _ := unix.Getsid(0) // which fails only for another process
	// A seed gives the same run from a shell, which makes a group for each command, as under a harness.
	s.start.Emulated.Follows.Group = unix.Getpgrp() != os.Getpid() || s.job.Chaos != nil
	s.start.Emulated.Follows.Session = session != os.Getpid() || s.job.Chaos != nil
	if s.start.Emulated.CPU == 0 {
		s.start.Emulated.CPU = s.chip.EmulatorsCPU()
	}
	if s.start.Emulated.HostName, err = os.Hostname(); err != nil {
		return err
	}
	if s.start.Cwd, err = unix.Getwd(); err != nil {
		return fmt.Errorf("the working folder cannot be found: %w", err)
	}
	groups, err := os.Getgroups()
	if err != nil {
		return err
	}
	for _, gid := range groups {
		s.start.Emulated.Groups = append(s.start.Emulated.Groups, uint32(gid))
	}
	if uid, gid := os.Geteuid(), os.Getegid(); uid != 0 || gid != 0 || len(groups) > 0 {
		s.start.User = fmt.Sprintf("%d:%d", uid, gid)
	}
	s.start.Mounts = []message.Mount{{Guest: "/", Dir: "/"}}
	s.openFolders()
	return s.shareFolders(ctx)
}

func isForRISCV(program string) bool {
	const machineAt = 18
	real, _ := filepath.EvalSymlinks(program)
	head := hostfile.ReadUpTo(real, machineAt+2)
	return len(head) >= machineAt+2 && bytes.HasPrefix(head, []byte(elf.ELFMAG)) && elf.Machine(binary.LittleEndian.Uint16(head[machineAt:])) == elf.EM_RISCV
}

// onJobsTerminal turns the descriptors of the host's terminal into copies of the job's stdin, since all its keys go there.
func onJobsTerminal(all []message.Descriptor, keyboard *os.File) []message.Descriptor {
	terminal, _ := unix.IoctlGetUint32(int(keyboard.Fd()), unix.TIOCGDEV) // which sees through /dev/tty
	all = slices.Clone(all)
	for i, d := range all {
		if d.Pipe == nil || !term.IsTerminal(d.Number) {
			continue
		}
		_, notMaster := unix.IoctlGetUint32(d.Number, unix.TIOCGPTN)
		if device, err := unix.IoctlGetUint32(d.Number, unix.TIOCGDEV); err == nil && device == terminal && notMaster != nil {
			all[i] = message.Descriptor{Number: d.Number, Of: 0}
		}
	}
	return all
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

// Inherited describes the descriptors above 2 that this process was started with. To a job all are pipes but for regular files,
// directories, /dev/null, and copies of the streams.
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
	alike := map[description][]int{}
	for _, fd := range numbers {
		var open, named unix.Stat_t
		flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
		if err != nil || unix.Fstat(fd, &open) != nil {
			continue
		}
		offset, _ := unix.Seek(fd, 0, io.SeekCurrent)
		this := description{open.Dev, open.Ino, flags, max(offset, 0)}
		kind := open.Mode & unix.S_IFMT
		if i := slices.IndexFunc(alike[this], func(of int) bool { return fd > 2 && isSameDescription(of, fd, kind) }); i >= 0 {
			all = append(all, message.Descriptor{Number: fd, Of: alike[this][i]})
			continue
		}
		if alike[this] = append(alike[this], fd); fd <= 2 {
			continue
		}
		path, _ := os.Readlink("/proc/self/fd/" + strconv.Itoa(fd))
		d := message.Descriptor{Number: fd, Flags: uint32(flags), Offset: this.offset}
		if d.Shared = kind == unix.S_IFREG && flags&unix.O_PATH == 0 && filepath.IsAbs(path); d.Shared { // a namespace and its like may call themselves regular
			d.Nameless = &message.InputFile{FileName: message.FileName{Path: path, Device: open.Dev, Inode: open.Ino}, Permissions: open.Mode & 0o777}
		}
		if (kind == unix.S_IFREG && !isChipsOwn(path) || kind == unix.S_IFDIR || path == os.DevNull) && unix.Stat(path, &named) == nil && named.Ino == open.Ino {
			const passedOn = unix.O_ACCMODE | unix.O_APPEND | unix.O_SYNC | unix.O_PATH
			d.Path, d.Flags = path, d.Flags&passedOn
		}
		if d.Shared || d.Path != "" {
			all = append(all, d)
		} else if kind != unix.S_IFDIR && flags&unix.O_PATH == 0 {
			pipe := &message.Pipe{PipeID: message.PipeID{Device: open.Dev, Inode: open.Ino}, Events: pollEvents(fd, pipeEvents, 0)}
			all = append(all, message.Descriptor{Number: fd, Flags: uint32(flags), Pipe: pipe})
		}
	}
	return all
}

// isChipsOwn reports whether the job would find another file at a path of the host's.
func isChipsOwn(path string) bool {
	return slices.ContainsFunc([]string{"/dev", "/proc", "/sys"}, func(dir string) bool { return hostfile.Within(path, dir) })
}

// isSameDescription is for two descriptors of one kind that look alike. Where Linux will not tell, it says yes only of a pipe or a socket,
// which has no offset. To take one for two costs little, since the job's calls on each are made on the host's own.
func isSameDescription(a, b int, kind uint32) bool {
	const queryDuplicate = 1027 // F_DUPFD_QUERY
	if same, err := unix.FcntlInt(uintptr(a), queryDuplicate, b); err == nil {
		return same == 1
	} else if same, known := compareDescriptions(a, os.Getpid(), b); known {
		return same
	}
	return kind == unix.S_IFIFO || kind == unix.S_IFSOCK
}

// sharesDescription is for a descriptor of this process and one of any that look alike. It says yes where Linux will not tell.
func sharesDescription(own, pid, theirs int) bool {
	same, known := compareDescriptions(own, pid, theirs)
	return same || !known
}

func compareDescriptions(own, pid, theirs int) (same, known bool) {
	const compareFiles = 0
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(os.Getpid()), uintptr(pid), compareFiles, uintptr(own), uintptr(theirs), 0)
	return errno == 0 && order == 0, errno == 0
}
