package instance

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"rookery/internal/machine"
)

const maxEvents = 128

// poller waits for sockets, a deadline, or another thread.
//
// It has an epoll of its own, but sleeps in Go's, and all its calls are raw. An ordinary system call
// wakes the runtime's monitor thread, which then polls some sixty times before it sleeps again; with
// hundreds of instances that each wake briefly, that is most of the work.
type poller struct {
	epoll, timer, event int
	// mail is a second epoll, for sockets that are not always worth waking for.
	mail      int
	mailArmed bool

	file   *os.File
	conn   syscall.RawConn
	check  func(uintptr) bool
	events []unix.EpollEvent
	count  int
	armed  int64 // when the timer will go off

	woken  atomic.Bool
	mu     sync.Mutex // keeps wake from writing to a descriptor that is closed
	closed bool
}

func newPoller() (*poller, error) {
	p := &poller{events: make([]unix.EpollEvent, 2*maxEvents), armed: machine.Never}
	var errs [4]error
	p.mail, errs[3] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	p.event, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(errors.Join(errs[:]...), unix.SetNonblock(p.epoll, true),
		p.watch(unix.EPOLL_CTL_ADD, p.mail, unix.EPOLLONESHOT),
		p.watch(unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET),
		p.watch(unix.EPOLL_CTL_ADD, p.event, unix.EPOLLIN|unix.EPOLLET))
	if err != nil {
		return nil, err
	}
	p.file = os.NewFile(uintptr(p.epoll), "epoll")
	p.conn, err = p.file.SyscallConn()
	p.check = func(uintptr) bool {
		p.count = rawReady(p.epoll, p.events[:maxEvents])
		return p.count > 0
	}
	return p, err
}

func (p *poller) watch(op, fd int, events uint32) error {
	return unix.EpollCtl(p.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// moveToMail stops input on a socket from ending a wait that wants no mail.
func (p *poller) moveToMail(fd int) error {
	return errors.Join(p.watch(unix.EPOLL_CTL_MOD, fd, 0),
		unix.EpollCtl(p.mail, unix.EPOLL_CTL_ADD, fd, &unix.EpollEvent{Events: unix.EPOLLIN, Fd: int32(fd)}))
}

// wait returns the events of sockets, and perhaps others. It may return early.
func (p *poller) wait(deadline int64, mail bool) []unix.EpollEvent {
	if mail && !p.mailArmed {
		p.mailArmed = p.watch(unix.EPOLL_CTL_MOD, p.mail, unix.EPOLLIN|unix.EPOLLONESHOT) == nil
	}
	p.arm(deadline)
	if err := p.conn.Read(p.check); err != nil {
		panic(err)
	}
	for _, e := range p.events[:p.count] {
		switch int(e.Fd) {
		case p.timer:
			p.armed = machine.Never
		case p.event:
			p.woken.Store(false)
		case p.mail:
			p.mailArmed = false
		}
	}
	if !p.mailArmed { // whatever woke it, the next window should have all that has come
		p.count += rawReady(p.mail, p.events[p.count:])
	}
	return p.events[:p.count]
}

func (p *poller) arm(deadline int64) {
	// Setting the timer costs less than a needless wake-up, but one that is far off can wait.
	const far = int64(2 * time.Millisecond)
	t := now()
	if deadline == p.armed || deadline > p.armed && p.armed > t+far {
		return
	}
	var spec unix.ItimerSpec
	if deadline != machine.Never {
		spec.Value = unix.NsecToTimespec(max(1, deadline-t))
	}
	p.armed = deadline
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// wake ends the present wait or the next. Any goroutine may call it.
func (p *poller) wake() {
	if p.woken.Swap(true) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if one := uint64(1); !p.closed {
		unix.RawSyscall(unix.SYS_WRITE, uintptr(p.event), uintptr(unsafe.Pointer(&one)), 8)
	}
}

func (p *poller) close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.file.Close()
	unix.Close(p.mail)
	unix.Close(p.timer)
	unix.Close(p.event)
}
