package rawio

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
	"rookery/internal/replication/replica"
)

const maxEvents = 128

// Poller waits for sockets, a deadline, or another thread.
//
// All its calls are raw. An ordinary system call wakes the runtime's monitor thread, which then polls some
// sixty times before it sleeps again; with hundreds of instances that each wake briefly, that is most of the
// work. The monitor goes to sleep only if it finds every goroutine parked, so the loop usually parks, in Go's
// own poller. That takes four calls for each wake-up where one would do. So a loop that wakes often sleeps in
// a raw call, for as long as nothing shows that the runtime wants its attention.
type Poller struct {
	epoll, timer, event int
	// mail is a second epoll, for sockets that are not always worth waking for. It reports edges.
	mail      int
	MailArmed bool
	MailRead  int64 // when it was last asked

	file   *os.File
	conn   syscall.RawConn
	check  func(uintptr) bool
	events []unix.EpollEvent
	count  int
	armed  int64 // when the timer will go off

	Woke, pause int64 // the end of the last wait, and the usual time from one to the next
	parkUntil   int64

	woken  atomic.Bool
	mu     sync.Mutex // keeps wake from writing to a descriptor that is closed
	closed bool
}

const (
	// A loop that wakes more often than every briskPause sleeps in raw calls, of at most longestRaw. That must take in any slack.
	briskPause = int64(30 * time.Millisecond)
	longestRaw = int64(48 * time.Millisecond)
	// monitorPeriod is a little more than the longest that the runtime's monitor sleeps while it is awake.
	monitorPeriod = int64(12 * time.Millisecond)
	// oldestMail bounds how long mail is left unread by a loop that is awake anyway.
	oldestMail = int64(5 * time.Millisecond)
)

func NewPoller() (*Poller, error) {
	p := &Poller{events: make([]unix.EpollEvent, 2*maxEvents), armed: machine.Never, pause: longestRaw}
	var errs [4]error
	p.mail, errs[3] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.epoll, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[1] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	p.event, errs[2] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	err := errors.Join(errors.Join(errs[:]...), unix.SetNonblock(p.epoll, true),
		p.Watch(unix.EPOLL_CTL_ADD, p.mail, unix.EPOLLONESHOT),
		p.Watch(unix.EPOLL_CTL_ADD, p.timer, unix.EPOLLIN|unix.EPOLLET),
		p.Watch(unix.EPOLL_CTL_ADD, p.event, unix.EPOLLIN|unix.EPOLLET))
	if err != nil {
		return nil, err
	}
	p.file = os.NewFile(uintptr(p.epoll), "epoll")
	p.conn, err = p.file.SyscallConn()
	p.check = func(uintptr) bool {
		p.count = rawEvents(p.epoll, p.events[:maxEvents], 0)
		return p.count > 0
	}
	return p, err
}

func (p *Poller) Watch(op, fd int, events uint32) error {
	return unix.EpollCtl(p.epoll, op, fd, &unix.EpollEvent{Events: events, Fd: int32(fd)})
}

// MoveToMail stops input on a socket from ending a wait that wants no mail.
func (p *Poller) MoveToMail(fd int) error {
	return errors.Join(p.Watch(unix.EPOLL_CTL_DEL, fd, 0), p.WatchMail(unix.EPOLL_CTL_ADD, fd))
}

// WatchMail has a socket reported if it has input now, and then whenever more comes.
func (p *Poller) WatchMail(op, fd int) error {
	return unix.EpollCtl(p.mail, op, fd, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: int32(fd)})
}

// Wait returns the events of sockets, and perhaps others. It may return early.
func (p *Poller) Wait(deadline int64, mail replica.Appetite) []unix.EpollEvent {
	if mail.Wakes && !p.MailArmed {
		p.MailArmed = p.Watch(unix.EPOLL_CTL_MOD, p.mail, unix.EPOLLIN|unix.EPOLLONESHOT) == nil
	}
	p.sleep(deadline)
	for _, e := range p.events[:p.count] {
		switch int(e.Fd) {
		case p.timer:
			p.armed = machine.Never
		case p.event:
			p.woken.Store(false)
		case p.mail:
			p.MailArmed, mail.From = false, 0
		}
	}
	if !p.MailArmed && p.Woke >= min(mail.From, p.MailRead+oldestMail) {
		return p.ReadMail(p.count)
	}
	return p.events[:p.count]
}

// ReadMail returns the events of the mail, and then so many of the last wait's. What is urgent often follows mail that was not.
func (p *Poller) ReadMail(kept int) []unix.EpollEvent {
	p.MailRead = p.Woke
	copy(p.events[maxEvents:], p.events[:kept])
	count := rawEvents(p.mail, p.events[:maxEvents], 0)
	return append(p.events[:count], p.events[maxEvents:][:kept]...)
}

// sleep fills events.
func (p *Poller) sleep(deadline int64) {
	t := Now()
	switch {
	case deadline <= t:
		p.check(0)
		p.Woke = t
		return
	case p.Brisk() && t >= p.parkUntil:
		p.arm(min(deadline, t+longestRaw), t)
		if p.count = rawEvents(p.epoll, p.events[:maxEvents], -1); p.count == 0 {
			p.Park() // it took a signal, which is how the runtime stops a goroutine
		}
	default:
		p.arm(deadline, t)
		if err := p.conn.Read(p.check); err != nil {
			panic(err)
		}
	}
	t = Now()
	p.pause, p.Woke = p.pause+(min(t-p.Woke, 2*longestRaw)-p.pause)/16, t
}

func (p *Poller) Brisk() bool { return p.pause < briskPause }

// Park has the loop sleep as Go expects for a while, because another goroutine has work.
func (p *Poller) Park() { p.parkUntil = Now() + monitorPeriod }

func (p *Poller) arm(deadline, t int64) {
	// Setting the timer costs less than a needless wake-up, but one that is far off can wait.
	const far = int64(2 * time.Millisecond)
	if deadline == p.armed || deadline > p.armed && p.armed > t+far {
		return
	}
	var after int64
	if deadline != machine.Never {
		after = max(1, deadline-t)
	}
	p.armed = deadline
	SetTimer(p.timer, after)
}

// Wake ends the present wait or the next. Any goroutine may call it.
func (p *Poller) Wake() {
	if p.woken.Swap(true) {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if one := uint64(1); !p.closed {
		unix.RawSyscall(unix.SYS_WRITE, uintptr(p.event), uintptr(unsafe.Pointer(&one)), 8)
	}
}

func (p *Poller) Close() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.closed = true
	p.file.Close()
	unix.Close(p.mail)
	unix.Close(p.timer)
	unix.Close(p.event)
}
