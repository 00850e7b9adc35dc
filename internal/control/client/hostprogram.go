package client

import (
	"cmp"
	"context"
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/job/message"
)

// hostPrograms are those that this process runs for an emulated job: see kernel/job/hostprogram.go.
type hostPrograms struct {
	mu       sync.Mutex
	bySerial map[uint64]*hostProgram // nil once the job is over
	// left has the process groups of those that are forgotten, and still had members then.
	left []leftGroup
	// opened has the *descriptor of each OpenCall by its number, and waits the context.CancelFunc of each call that is being made, by its serial.
	opened, waits sync.Map
	fifos         fifoUses
}

type hostProgram struct {
	// leader is that of the process group in which it has begun: itself, or a zombie. Both are reaped only when it is forgotten,
	// so that no other can have those numbers.
	pid, leader int
	group       int32 // in the job
	ended       chan struct{}
	status      abi.WaitStatus
	pipes       map[int]*programPipe // by the program's descriptor
	// open counts the calls that are yet to come, each the last of its kind, before it can be forgotten.
	open int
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
		_ = p.signal(unix.SIGKILL, true)    // it may have become another user's
		_ = unix.Kill(-p.pid, unix.SIGKILL) // or have been in a group of its own for a while
		p.reapLeader()
		p.closePipes()
	}
	for _, g := range all.left {
		g.forget()
	}
	all.bySerial, all.left = nil, nil
	all.fifos.close()
}

func (p *hostProgram) closePipes() {
	for _, pipe := range p.pipes {
		pipe.ours.Close()
	}
}

// begin returns the context that a CancelCall ends, and what is to follow the call.
func (all *hostPrograms) begin(ctx context.Context, serial uint64) (context.Context, func()) {
	if all == nil {
		return ctx, func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	all.waits.Store(serial, cancel)
	return ctx, func() { all.cancel(serial) }
}

func (all *hostPrograms) cancel(serial uint64) {
	if all == nil {
		return
	}
	if cancel, waits := all.waits.LoadAndDelete(serial); waits {
		cancel.(context.CancelFunc)()
	}
}

// call may wait for long. It refuses everything for a job that is not emulated, whose hostPrograms is nil.
func (all *hostPrograms) call(wait context.Context, m message.DescriptorCall, result *message.DescriptorResult) (err error) {
	if all == nil {
		return unix.EPERM
	} else if m.Kind == message.StartCall && m.Start != nil {
		return all.start(m.Program, m.Start)
	} else if m.Kind == message.SignalCall {
		if err = all.signal(m.Program, syscall.Signal(m.Size), m.Group); err == unix.ESRCH && m.Group {
			err = all.signalOrphans(m.ProcessGroup, syscall.Signal(m.Size))
		}
		return err
	}
	all.mu.Lock()
	p := all.bySerial[m.Program]
	all.mu.Unlock()
	if p == nil {
		return unix.ESRCH
	}
	switch pipe := p.pipes[m.Descriptor]; {
	case m.Kind == message.WaitCall:
		<-p.ended
		result.Count, result.Written, result.Changed = int(p.status), p.written(), true
		result.Deserted = p.deserted()
		all.release(m.Program, p)
	case pipe == nil:
		err = unix.EBADF
	case m.Kind == message.WriteCall:
		result.Count, err = pipe.lend(wait, m.Bytes)
	case m.Kind == message.PollCall:
		err = pipe.awaitDesertion()
	case m.Kind == message.CloseCall:
		err = pipe.ours.Close()
		all.release(m.Program, p)
		pipe.outwaitReaders(wait)
	default:
		result.Bytes, err = pipe.read()
		result.Changed = true
	}
	return err
}

func (all *hostPrograms) signal(serial uint64, sig syscall.Signal, group bool) error {
	all.mu.Lock()
	defer all.mu.Unlock()
	p := all.bySerial[serial]
	if p == nil {
		return unix.ESRCH
	}
	err := p.signal(sig, group)
	// Its parent has not seen it stop, and so would never have it go on and take a signal that asks for its end.
	var stop unix.Siginfo
	if slices.Contains([]syscall.Signal{unix.SIGINT, unix.SIGQUIT, unix.SIGTERM, unix.SIGHUP}, sig) &&
		unix.Waitid(unix.P_PID, p.pid, &stop, unix.WSTOPPED|unix.WNOHANG|unix.WNOWAIT, nil) == nil && stop.Signo != 0 {
		err = p.signal(unix.SIGCONT, group)
	}
	return err
}

// signal reaches the program once, whatever group it has gone to.
func (p *hostProgram) signal(sig syscall.Signal, group bool) error {
	if !group {
		return unix.Kill(p.pid, sig)
	}
	err := unix.Kill(-p.leader, sig)
	switch its, _ := unix.Getpgid(p.pid); its {
	case p.leader:
		return err
	case p.pid:
		return unix.Kill(-p.pid, sig)
	}
	return unix.Kill(p.pid, sig)
}

func (all *hostPrograms) release(serial uint64, p *hostProgram) {
	all.mu.Lock()
	defer all.mu.Unlock()
	if p.open--; p.open == 0 {
		p.closePipes()
		delete(all.bySerial, serial)
		_, _ = unix.Wait4(p.pid, nil, unix.WNOHANG, nil) // its status is known
		p.reapLeader()
		all.keepGroup(p)
	}
}

func (all *hostPrograms) start(serial uint64, program *message.HostProgram) error {
	p := &hostProgram{group: program.ProcessGroup, ended: make(chan struct{}), pipes: map[int]*programPipe{}}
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
	if err == nil && !program.LeadsGroup {
		p.leader, err = makeZombie(0)
	}
	if err == nil {
		started := make(chan error)
		go p.run(program, files, started)
		err = <-started
	}
	if err != nil {
		p.closePipes()
		p.reapLeader()
		return err
	}
	p.leader = cmp.Or(p.leader, p.pid)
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
		case message.OpensPath:
			fd, err := openForJob(context.Background(), cmp.Or(d.Open, new(message.HostOpen)))
			if err != nil { // as for a directory that the job has inherited
				files = append(files, closed)
				continue
			}
			theirs = os.NewFile(uintptr(fd), d.Open.Path)
		case message.ReadsPipe:
			theirs, ours, err = os.Pipe()
			p.pipes[d.Number] = &programPipe{ours: ours, input: true}
			if err == nil && d.Locked {
				p.pipes[d.Number].trace, _ = os.OpenFile(descriptorPath(theirs), unix.O_PATH, 0) // or else the lock ends with the bytes
			}
		case message.WritesPipe:
			ours, theirs, err = os.Pipe()
			p.pipes[d.Number] = &programPipe{ours: ours}
		default:
			theirs, err = os.Open(os.DevNull)
		}
		if err != nil {
			return nil, lent, err
		}
		files, lent = append(files, theirs.Fd()), append(lent, theirs)
	}
	for len(files) < message.Streams { // or it would have this process's own
		files = append(files, closed)
	}
	return files, lent, nil
}

// run has a thread to itself, which ends with it. That thread has the program's umask, and its end kills the program even if this process is killed.
func (p *hostProgram) run(program *message.HostProgram, files []uintptr, started chan<- error) {
	runtime.LockOSThread()
	own := ownUmask()
	hasUmask := own != nil && *own == program.Umask
	if !hasUmask && unix.Unshare(unix.CLONE_FS) == nil { // which some sandboxes refuse
		unix.Umask(int(program.Umask))
		hasUmask = true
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
	// In a new group, it gets the keyboard's signals only by way of the job.
	attributes := &syscall.ProcAttr{Dir: program.Dir, Env: program.Env, Files: files, Sys: &syscall.SysProcAttr{Setpgid: true, Pgid: p.leader, Pdeathsig: syscall.SIGKILL}}
	var err error
	if hasUmask && program.MostFileSize == math.MaxInt64 && !hasTerminal() {
		p.pid, err = syscall.ForkExec(program.Path, program.Args, attributes)
	} else {
		p.pid, err = startByLauncher(program, attributes)
	}
	if started <- err; err != nil {
		return
	}
	p.status = awaitEnd(p.pid)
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
