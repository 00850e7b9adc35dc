package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/proc"
)

func init() {
	declare(
		Syscall{Name: "execve", Run: sysExecve, Changes: true},
		Syscall{Name: "execveat", Run: sysExecveat, Changes: true},
	)
}

type execState struct {
	path    string
	named   bool
	command proc.Command
	// lists counts the lists that have been read, and size their bytes.
	lists, size int
	exec        *proc.Exec
	onHost      *hostExec
}

var execOf = stateOf[execState]()

func sysExecve(c *Call) (uint64, error) {
	return execute(c, abi.AT_FDCWD, c.Args[0], c.Args[1], c.Args[2], 0)
}

func sysExecveat(c *Call) (uint64, error) {
	if c.Int(4)&^(abi.AT_EMPTY_PATH|abi.AT_SYMLINK_NOFOLLOW) != 0 {
		return 0, abi.EINVAL
	}
	return execute(c, c.Int(0), c.Args[1], c.Args[2], c.Args[3], c.Int(4))
}

func execute(c *Call, dirfd int, path, argv, env uint64, flags int) (_ uint64, err error) {
	if err := c.needHome(); err != nil {
		return 0, err
	}
	s := execOf(c)
	if s.onHost != nil {
		return 0, s.onHost.step(c)
	}
	if !s.named {
		if s.path, err = c.Mem.String(path, abi.PATH_MAX); err != nil {
			return 0, err
		}
		s.named = true
	}
	for ; s.lists < 2; s.lists++ {
		if err := s.readList(c, [...]uint64{argv, env}[s.lists], [...]*[]string{&s.command.Argv, &s.command.Env}[s.lists]); err != nil {
			return 0, err
		}
	}
	if s.exec == nil {
		c.noteWalk(&c.Thread.Process.PeekAttributes().FS) // the home always has them
		s.exec = proc.NewExec(dirfd, s.path, flags, s.command)
	}
	err = s.exec.Step(c.Thread)
	if failure := s.exec.Failure; failure != nil && failure.Withheld {
		job.Report(c.Node, c.Thread.Process.Job, failure.Reason)
	}
	if err == nil && s.exec.OnHost() {
		s.onHost = new(hostExec)
		err = s.onHost.step(c)
	}
	return 0, err
}

// longestArgument is Linux's MAX_ARG_STRLEN.
const longestArgument = 128 << 10

func (s *execState) readList(c *Call, addr uint64, list *[]string) error {
	var pointer [8]byte
	most := proc.MostArguments(c.Thread.Process.PeekAttributes().Limits[abi.RLIMIT_STACK].Cur) // the home always has them
	for addr != 0 {
		if err := c.Mem.Read(addr+8*uint64(len(*list)), pointer[:]); err != nil || pointer == [8]byte{} {
			return err
		}
		text, err := c.Mem.String(binary.LittleEndian.Uint64(pointer[:]), longestArgument)
		if err == abi.ENAMETOOLONG || s.size+len(text)+1+len(pointer) > most {
			return abi.E2BIG
		} else if err != nil {
			return err
		}
		*list, s.size = append(*list, text), s.size+len(text)+1+len(pointer)
	}
	return nil
}
