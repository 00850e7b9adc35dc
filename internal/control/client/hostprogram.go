package client

import (
	"errors"
	"io"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// hostPrograms are those that this process runs for an emulated job: see kernel/job/hostprogram.go.
type hostPrograms struct {
	mu       sync.Mutex
	bySerial map[uint64]*hostProgram // nil once the job is over
}

type hostProgram struct {
	// pid is that of its process group too. It is reaped only when it is forgotten, so that no other can have that number.
	pid    int
	ended  chan struct{}
	status abi.WaitStatus
	pipes  map[int]*programPipe // by the program's descriptor
	// open counts the calls that are yet to come, each the last of its kind, before it can be forgotten.
	open int
}

// A programPipe is one that the program reads or writes.
type programPipe struct {
	ours *os.File
	// theirs is kept if the program reads it, to get back what it leaves. Otherwise taken counts what has been read from ours.
	theirs *os.File
	mu     sync.Mutex
	taken  int64
}

func newHostPrograms(e *message.Emulated) *hostPrograms {
	for _, d := range e.Descriptors { // a program gets only those that its process in the job still has
		unix.CloseOnExec(d.Number)
	}
	return &hostPrograms{bySerial: map[uint64]*hostProgram{}}
}

// close kills the process group of each program that still runs, or has left something that holds its output.
func (all *hostPrograms) close() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, p := range all.bySerial {
		_, _ = unix.Kill(p.pid, unix.SIGKILL), unix.Kill(-p.pid, unix.SIGKILL) // it may have left its group, or become another user's
		p.closePipes()
	}
	all.bySerial = nil
}

func (p *hostProgram) closePipes() {
	for _, pipe := range p.pipes {
		pipe.ours.Close()
		pipe.theirs.Close()
	}
}

// call may wait for long. It refuses everything for a job that is not emulated, whose hostPrograms is nil.
func (all *hostPrograms) call(m message.DescriptorCall, result *message.DescriptorResult) (err error) {
	if all == nil {
		return unix.EPERM
	} else if m.Kind == message.StartCall && m.Start != nil {
		return all.start(m.Program, m.Start)
	}
	all.mu.Lock()
	p := all.bySerial[m.Program]
	all.mu.Unlock()
	if p == nil {
		return unix.ESRCH
	}
	last := false
	switch pipe := p.pipes[m.Descriptor]; {
	case m.Kind == message.SignalCall:
		err = all.signal(m.Program, syscall.Signal(m.Size))
	case m.Kind == message.WaitCall:
		<-p.ended
		result.Count, result.Written, result.Changed, last = int(p.status), p.written(), true, true
	case pipe == nil:
		err = unix.EBADF
	case m.Kind == message.WriteCall:
		result.Count, _ = pipe.ours.Write(m.Bytes) // which is short only once the program has ended
	case m.Kind == message.CloseCall:
		err, last = pipe.ours.Close(), pipe.theirs == nil
	case pipe.theirs == nil:
		result.Bytes, err = pipe.read()
		result.Changed = true
	default: // the other end is closed by now
		result.Bytes, err = io.ReadAll(pipe.theirs)
		last = true
	}
	if last {
		all.release(m.Program, p)
	}
	return err
}

func (all *hostPrograms) signal(serial uint64, sig syscall.Signal) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p := all.bySerial[serial]; p != nil {
		return unix.Kill(p.pid, sig)
	}
	return unix.ESRCH
}

func (all *hostPrograms) release(serial uint64, p *hostProgram) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.open--; p.open == 0 {
		p.closePipes()
		delete(all.bySerial, serial)
		_, _ = unix.Wait4(p.pid, nil, unix.WNOHANG, nil) // its status is known
	}
}

// read returns no bytes at the end.
func (pipe *programPipe) read() (data []byte, err error) {
	raw, err := pipe.ours.SyscallConn()
	if err != nil {
		return nil, err
	}
	data = make([]byte, message.PipeCapacity)
	var count int
	failure := raw.Read(func(fd uintptr) bool {
		pipe.mu.Lock()
		defer pipe.mu.Unlock()
		count, err = unix.Read(int(fd), data)
		pipe.taken += int64(max(count, 0))
		return err != unix.EAGAIN
	})
	return data[:max(count, 0)], errors.Join(failure, err)
}

// written counts what has gone into each of the pipes that the program writes.
func (p *hostProgram) written() map[int]int64 {
	counts := map[int]int64{}
	for number, pipe := range p.pipes {
		raw, err := pipe.ours.SyscallConn()
		if pipe.theirs != nil || err != nil {
			continue
		}
		_ = raw.Control(func(fd uintptr) { // if it is closed, nothing more is to come
			pipe.mu.Lock()
			defer pipe.mu.Unlock()
			waiting, _ := unix.IoctlGetInt(int(fd), unix.TIOCINQ)
			counts[number] = pipe.taken + int64(waiting)
		})
	}
	return counts
}

func (all *hostPrograms) start(serial uint64, program *message.HostProgram) error {
	p := &hostProgram{ended: make(chan struct{}), pipes: map[int]*programPipe{}}
	files, lent, err := p.makeDescriptors(program.Descriptors)
	defer func() {
		for _, file := range lent {
			file.Close()
		}
	}()
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.bySerial == nil {
		err = unix.EIO
	}
	if err == nil {
		started := make(chan error)
		go p.run(program, files, started)
		err = <-started
	}
	if err != nil {
		p.closePipes()
		return err
	}
	p.open, all.bySerial[serial] = len(p.pipes)+1, p
	return nil
}

// makeDescriptors returns the program's descriptors, and the files that are to be closed once it has them.
func (p *hostProgram) makeDescriptors(descriptors []message.HostDescriptor) (files []uintptr, lent []*os.File, err error) {
	const closed = ^uintptr(0)
	for _, d := range descriptors {
		if d.Number < len(files) || d.Number > message.MostHostDescriptor || d.Of < 0 || d.Kind == message.CopyOfLower && d.Of >= len(files) {
			return nil, lent, unix.EBADF
		}
		for len(files) < d.Number {
			files = append(files, closed)
		}
		var theirs, ours *os.File
		switch d.Kind {
		case message.CopyOfLower:
			files = append(files, files[d.Of])
			continue
		case message.CopyOfClients:
			files = append(files, uintptr(d.Of))
			continue
		case message.ReadsPipe:
			theirs, ours, err = os.Pipe()
			p.pipes[d.Number] = &programPipe{ours: ours, theirs: theirs}
		case message.WritesPipe:
			ours, theirs, err = os.Pipe()
			p.pipes[d.Number], lent = &programPipe{ours: ours}, append(lent, theirs)
		default:
			theirs, err = os.Open(os.DevNull)
			lent = append(lent, theirs)
		}
		if err != nil {
			return nil, lent, err
		}
		files = append(files, theirs.Fd())
	}
	for len(files) < message.Streams { // or it would have this process's own
		files = append(files, closed)
	}
	return files, lent, nil
}

// run has a thread to itself, which ends with it. That thread has the program's umask, and its end kills the program even if this process is killed.
func (p *hostProgram) run(program *message.HostProgram, files []uintptr, started chan<- error) {
	runtime.LockOSThread()
	if unix.Unshare(unix.CLONE_FS) == nil { // which some sandboxes refuse. Few guests change their umask
		unix.Umask(int(program.Umask))
	}
	if program.Dir == "" {
		started <- unix.ENOENT
		return
	}
	if program.NoNewPrivileges {
		if err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0); err != nil {
			started <- err
			return
		}
	}
	// In a group of its own, it gets the keyboard's signals only by way of the job.
	attributes := &syscall.ProcAttr{Dir: program.Dir, Env: program.Env, Files: files, Sys: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}}
	var err error
	p.pid, err = syscall.ForkExec(program.Path, program.Args, attributes)
	if started <- err; err != nil {
		return
	}
	p.status = awaitEnd(p.pid)
	for _, pipe := range p.pipes {
		if pipe.theirs != nil {
			_ = pipe.ours.SetWriteDeadline(time.Now()) // unless it is closed already
		}
	}
	close(p.ended)
}

// awaitEnd returns a child's status, and leaves it a zombie.
func awaitEnd(pid int) abi.WaitStatus {
	const statusAt = 24 // in the siginfo_t of a 64-bit host, of which package unix names only the start
	var info unix.Siginfo
	err := error(unix.EINTR)
	for err == unix.EINTR {
		err = unix.Waitid(unix.P_PID, pid, &info, unix.WEXITED|unix.WNOWAIT, nil)
	}
	switch status := *(*int32)(unsafe.Add(unsafe.Pointer(&info), statusAt)); {
	case err != nil:
		return abi.StatusKilled(abi.SIGKILL)
	case info.Code == abi.CLD_EXITED:
		return abi.StatusExited(int(status))
	default:
		return abi.StatusKilled(abi.Signal(status))
	}
}
