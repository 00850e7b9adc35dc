package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/ipc/mqueue"
	"rookery/internal/kernel/ipc/socket"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/sysctl"
	"rookery/internal/machine"
)

func init() {
	declare(
		Syscall{Name: "mq_open", Run: sysMqOpen, Changes: true, Gap: "no /dev/mqueue"},
		Syscall{Name: "mq_unlink", Run: sysMqUnlink, Changes: true},
		Syscall{Name: "mq_timedsend", Run: sysMqSend},
		Syscall{Name: "mq_timedreceive", Run: sysMqReceive},
		Syscall{Name: "mq_notify", Run: sysMqNotify},
		Syscall{Name: "mq_getsetattr", Run: sysMqGetSet},
	)
}

type mqOpenState struct {
	request *mqueue.Open
	count   proc.UserCount
	open    node.Ask
}

var mqOpening = stateOf[mqOpenState]()

func sysMqOpen(c *Call) (_ uint64, err error) {
	s := mqOpening(c)
	if s.request == nil {
		if s.request, err = loadMqOpen(c); err != nil {
			return 0, err
		} else if s.request.Flags&abi.O_CREAT != 0 && s.request.Room != abi.RLIM_INFINITY {
			s.count.Begin(c.Thread.Credentials.Real().UID)
		}
	}
	r := *s.request
	if s.count.Begun() {
		usage, err := s.count.Take(c.Task)
		if err != nil {
			return 0, err
		}
		r.Room -= min(r.Room, usage.QueueBytes)
	}
	ticket, err := node.Do[caps.Ticket](c.Task, &s.open, mqueue.Home(c.Node, r.Name), r)
	if err != node.ErrWait {
		s.count.End(c.Node)
	}
	if err != nil {
		return 0, err
	}
	return c.InstallOne(&c.Ask, abi.O_CLOEXEC, ticket)
}

func loadMqOpen(c *Call) (*mqueue.Open, error) {
	a, err := c.Attributes()
	if err != nil {
		return nil, err
	}
	r := &mqueue.Open{Flags: uint32(c.Args[1]), Mode: uint32(c.Args[2]) & 0o777 &^ a.FS.Umask, By: c.Thread.Credentials, Room: a.Limits[abi.RLIMIT_MSGQUEUE].Cur}
	most, usual := &sysctl.Of(c.Node, a.FS.Job.Name()).Numbers, mqueue.DefaultAttributes
	r.Most = mqueue.Attributes{MostMessages: int64(most[sysctl.MqueueMsgMax]), MessageSize: int64(most[sysctl.MqueueMsgsizeMax])}
	r.Attributes = mqueue.Attributes{MostMessages: min(usual.MostMessages, r.Most.MostMessages), MessageSize: min(usual.MessageSize, r.Most.MessageSize)}
	if c.Args[3] != 0 {
		err = c.Load(c.Args[3], &r.Attributes)
	}
	if err == nil {
		r.Name, err = c.Mem.String(c.Args[0], abi.PATH_MAX)
	}
	if err != nil {
		return nil, err
	}
	return r, nil
}

func sysMqUnlink(c *Call) (_ uint64, err error) {
	var name string
	if !c.Ask.Begun() {
		if name, err = c.Mem.String(c.Args[0], abi.PATH_MAX); err != nil {
			return 0, err
		}
	}
	return 0, c.Ask.Do(c.Task, mqueue.Home(c.Node, name), mqueue.Unlink{Name: name, By: c.Thread.Credentials})
}

// mqDeadline reads the last argument of a send or a receive that has not begun.
func mqDeadline(c *Call) (int64, error) {
	if c.Args[4] == 0 || c.Ask.Begun() {
		return machine.Never, nil
	}
	date, err := c.Timespec(c.Args[4])
	return c.Thread.Until(node.Realtime, date), err
}

type mqSending struct {
	text []byte
	left buffers
}

var mqSendingOf = stateOf[mqSending]()

func sysMqSend(c *Call) (_ uint64, err error) {
	s, op := mqSendingOf(c), &mqueue.Send{Size: c.Args[2], Sender: socket.Sending(c.Thread.Process.PID, c.Thread.Credentials)}
	if op.Deadline, err = mqDeadline(c); err != nil {
		return 0, err
	} else if uint32(c.Args[3]) > mqueue.MostPriority {
		return 0, abi.EINVAL
	}
	if !c.Ask.Begun() && op.Size <= mqueue.LargestMessage {
		if err = c.keep(int(op.Size)); err != nil {
			return 0, err
		}
		if err = s.left.gatherAll(c, &s.text, c.Args[1], op.Size); err == node.ErrWait {
			return 0, err
		}
		op.Message, op.Unreadable = mqueue.Message{Priority: uint32(c.Args[3]), Text: s.text}, err != nil
	}
	_, err = apply[any](c, op)
	return 0, err
}

// sysMqReceive loses the message if the address is bad, as Linux does.
func sysMqReceive(c *Call) (uint64, error) {
	deadline, err := mqDeadline(c)
	if err != nil {
		return 0, err
	}
	m, err := apply[mqueue.Message](c, &mqueue.Receive{Size: c.Args[2], Deadline: deadline})
	if err != nil {
		return 0, err
	}
	c.Mem.Write(c.Args[1], m.Text)
	if c.Args[3] != 0 {
		c.Store(c.Args[3], m.Priority)
	}
	return uint64(len(m.Text)), nil
}

type mqNotifying struct {
	op          mqueue.Notify
	loaded      bool
	socket, own node.Ask
}

var mqNotifyingOf = stateOf[mqNotifying]()

func sysMqNotify(c *Call) (uint64, error) {
	s := mqNotifyingOf(c)
	if !s.loaded {
		if err := s.load(c); err != nil {
			return 0, err
		}
		s.loaded = true
	}
	if s.op.How == abi.SIGEV_THREAD {
		if _, err := caps.DoCap[any](c.Task, &s.socket, s.op.Socket, socket.Inject{}); err != nil {
			return 0, err
		}
	}
	if err := c.Files().OwnLocks(c.Task, &s.own, s.op.PID); err != nil {
		return 0, err
	}
	_, err := apply[any](c, s.op)
	return 0, err
}

func (s *mqNotifying) load(c *Call) (err error) {
	var event struct {
		Value       uint64
		Signal, How int32
	}
	op := &s.op
	op.PID, op.Cancel = c.Thread.Process.PID, c.Args[1] == 0
	if op.Cancel {
		return nil
	} else if err := c.Load(c.Args[1], &event); err != nil {
		return err
	}
	op.How, op.Value = event.How, event.Value
	switch {
	case event.How == abi.SIGEV_NONE:
	case event.How == abi.SIGEV_SIGNAL && uint32(event.Signal) <= uint32(abi.MaxSignal):
		op.Signal = abi.Signal(event.Signal)
	case event.How == abi.SIGEV_THREAD: // the signal is a descriptor, and the value an address
		if err = c.Mem.Read(event.Value, op.Cookie[:]); err == nil {
			op.Socket, err = c.Files().Lookup(c.Task, int(event.Signal))
		}
	default:
		return abi.EINVAL
	}
	return err
}

func sysMqGetSet(c *Call) (uint64, error) {
	var next mqueue.Attributes
	if c.Args[1] != 0 && !c.Ask.Begun() {
		if err := c.Load(c.Args[1], &next); err != nil {
			return 0, err
		} else if next.Flags&^abi.O_NONBLOCK != 0 {
			return 0, abi.EINVAL
		}
	}
	old, err := apply[mqueue.Attributes](c, mqueue.GetSet{Set: c.Args[1] != 0, Flags: uint32(next.Flags)})
	if err == nil && c.Args[2] != 0 {
		c.Store(c.Args[2], old)
	}
	return 0, err
}
