package syscalls

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/poll"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

func init() {
	declare(
		Syscall{Name: "epoll_create1", Run: sysEpollCreate, Changes: true},
		Syscall{Name: "epoll_ctl", Run: sysEpollControl},
		Syscall{Name: "epoll_pwait", Run: descriptorFirst(sysEpollWait), Polls: true},
		Syscall{Name: "epoll_pwait2", Run: sysEpollWait2, Polls: true},
	)
}

func sysEpollCreate(c *Call) (uint64, error) {
	flags := uint32(c.Args[0])
	if flags&^abi.O_CLOEXEC != 0 {
		return 0, abi.EINVAL
	}
	return installNew(c, flags, func() (caps.Ticket, error) { return poll.NewEpoll(c.Node), nil })
}

type epollControl struct {
	epoll   caps.Cap
	control poll.Control
	probe   node.Ask
}

var epollControlState = stateOf[epollControl]()

func sysEpollControl(c *Call) (_ uint64, err error) {
	s := epollControlState(c)
	if !s.probe.Begun() {
		if err := s.begin(c); err != nil {
			return 0, err
		}
	}
	probe := new(poll.Probe)
	if s.control.Command == abi.EPOLL_CTL_ADD {
		probe.Into = s.epoll
	}
	s.control.IsEpoll, err = caps.DoCap[bool](c.Task, &s.probe, s.control.Target, probe)
	// What has been revoked can still be taken out.
	if err != nil && (err != abi.EKEYREVOKED || s.control.Command != abi.EPOLL_CTL_DEL) {
		return 0, err
	}
	_, err = caps.DoCap[any](c.Task, &c.Ask, s.epoll, new(s.control))
	return 0, err
}

func (s *epollControl) begin(c *Call) (err error) {
	control := &s.control
	control.Command, control.FD = c.Int(1), c.Int(2)
	if control.Command != abi.EPOLL_CTL_DEL {
		if err = c.Load(c.Args[3], &control.Event); err != nil {
			return err
		}
	}
	if s.epoll, err = c.Files().Lookup(c.Task, c.Int(0)); err != nil {
		return err
	}
	if control.Target, err = c.Files().Lookup(c.Task, control.FD); err != nil {
		return err
	}
	if control.Target == s.epoll || control.Command < abi.EPOLL_CTL_ADD || control.Command > abi.EPOLL_CTL_MOD {
		return abi.EINVAL
	}
	return nil
}

func sysEpollWait(c *Call) (uint64, error) {
	if timeout := int64(c.Int(3)); timeout >= 0 {
		return epollWait(c, c.Deadline(timeout*node.Millisecond))
	}
	return epollWait(c, machine.Never)
}

func sysEpollWait2(c *Call) (uint64, error) {
	if c.Args[3] == 0 || c.Ask.Begun() {
		return epollWait(c, machine.Never)
	}
	timeout, err := c.Timespec(c.Args[3])
	if err != nil {
		return 0, err
	}
	return epollWait(c, c.Deadline(timeout))
}

type epollWaitState struct {
	taking
	clock uint64
}

var epollWaitOf = stateOf[epollWaitState]()

func epollWait(c *Call, deadline int64) (uint64, error) {
	most := c.Int(2)
	if most <= 0 || most > math.MaxInt32/poll.EventSize {
		return 0, abi.EINVAL
	} else if c.Args[1] >= vm.Top {
		return 0, abi.EFAULT
	}
	s := epollWaitOf(c)
	if !s.begun {
		found, err := s.collect(c, uint64(min(most, poll.MostEvents)*poll.EventSize), deadline)
		if len(found.Events) == 0 {
			return 0, err
		}
		c.Store(c.Args[1], found.Events)
		s.begin(len(found.Events)*poll.EventSize, false)
		s.clock = found.Clock
	}
	if err := s.finish(c, s.cap); err != nil {
		return 0, err
	}
	count := s.stored() / poll.EventSize
	if s.failed() && s.giveBack(c, s.cap, poll.Uncollect{Clock: s.clock, Count: s.size/poll.EventSize - count}) == node.ErrWait {
		return 0, node.ErrWait
	}
	return partial(count, abi.EFAULT)
}

func (s *epollWaitState) collect(c *Call, size uint64, deadline int64) (found poll.Collected, err error) {
	if !c.Ask.Begun() {
		if err := c.maskWhileWaiting(c.Args[4], c.Args[5]); err != nil {
			return found, err
		}
	}
	if err := s.prepare(c, c.Args[1], size); err != nil {
		return found, err
	}
	found, err = caps.DoCap[poll.Collected](c.Task, &c.Ask, s.cap, poll.Collect(s.room/poll.EventSize, deadline, c.waiter()))
	if err == caps.ErrGone { // a handler that ran meanwhile must still end the wait
		err = abi.ERESTARTNOHAND
	} else if err == abi.EFAULT { // the buffer may have been mapped during the wait
		if err = c.Mem.Writable(c.Args[1], poll.EventSize); err == nil {
			c.Ask, err = node.Ask{}, c.Task.WakeAt(c.Node.Now()+1)
		}
	}
	return found, err
}
