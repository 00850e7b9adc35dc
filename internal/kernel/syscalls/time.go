package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

func init() {
	const cpuGap = "a timer of the process's CPU time counts a thread that is away from its home once it ends"
	declare(
		Syscall{Name: "clock_gettime", Run: sysClockGettime, Gap: "the monotonic clocks show the date"},
		Syscall{Name: "clock_getres", Run: sysClockGetres},
		Syscall{Name: "gettimeofday", Run: sysGettimeofday},
		Syscall{Name: "nanosleep", Run: func(c *Call) (uint64, error) { return sleep(c, false, c.Args[0], c.Args[1]) }},
		Syscall{Name: "clock_nanosleep", Run: sysClockNanosleep, Gap: "not on CPU clocks"},
		Syscall{Name: "times", Run: sysTimes},
		Syscall{Name: "getrusage", Run: sysGetrusage, Gap: "only user time and present memory"},
		Syscall{Name: "getitimer", Run: func(c *Call) (uint64, error) { return intervalTimer(c, 0, c.Args[1]) }},
		Syscall{Name: "setitimer", Run: func(c *Call) (uint64, error) { return intervalTimer(c, c.Args[1], c.Args[2]) }, Gap: cpuGap},
		Syscall{Name: "timer_create", Run: sysTimerCreate, Gap: cpuGap},
		Syscall{Name: "timer_settime", Run: sysTimerSettime},
		Syscall{Name: "timer_gettime", Run: func(c *Call) (uint64, error) { return posixTimer(c, 0, c.Args[1]) }},
		Syscall{Name: "timer_getoverrun", Run: sysTimerGetoverrun},
		Syscall{Name: "timer_delete", Run: sysTimerDelete},
	)
}

// clockKind is what a clock measures.
type clockKind uint8

const (
	noClock clockKind = iota
	dateClock
	processClock
	threadClock
)

// clockOf tells the kind of a clock id. A negative id names the CPU clock of a process or a thread, and
// only the caller's own can be read.
func (c *Call) clockOf(id int) clockKind {
	const perThread, whose = 4, 3
	switch owner := proc.PID(^id >> whose); {
	case id == abi.CLOCK_PROCESS_CPUTIME_ID || id < 0 && id&perThread == 0 && (owner == 0 || owner == c.Thread.Process.PID):
		return processClock
	case id == abi.CLOCK_THREAD_CPUTIME_ID || id < 0 && id&perThread != 0 && (owner == 0 || owner == c.Thread.TID):
		return threadClock
	case id >= 0 && id <= abi.CLOCK_BOOTTIME || id == abi.CLOCK_TAI:
		return dateClock
	}
	return noClock
}

func (c *Call) usage() (proc.Usage, error) {
	p := c.Thread.Process
	return node.Do[proc.Usage](c.Task, &c.Ask, p.Home, &proc.ReadUsage{PID: p.PID})
}

func (c *Call) storeTimespec(addr uint64, ns int64) {
	ts := abi.NewTimespec(ns)
	c.storeWords(addr, uint64(ts.Sec), uint64(ts.Nsec))
}

func sysClockGettime(c *Call) (uint64, error) {
	switch c.clockOf(c.Int(0)) {
	case dateClock:
		c.storeTimespec(c.Args[1], c.Node.Now())
	case threadClock:
		c.storeTimespec(c.Args[1], proc.Duration(c.Node, c.Thread.Ticks))
	case processClock:
		usage, err := c.usage()
		if err != nil {
			return 0, err
		}
		c.storeTimespec(c.Args[1], usage.Own)
	default:
		return 0, abi.EINVAL
	}
	return 0, nil
}

func sysClockGetres(c *Call) (uint64, error) {
	if c.clockOf(c.Int(0)) == noClock {
		return 0, abi.EINVAL
	}
	if c.Args[1] != 0 {
		c.storeTimespec(c.Args[1], 1)
	}
	return 0, nil
}

func sysGettimeofday(c *Call) (uint64, error) {
	if now := abi.NewTimeval(c.Node.Now()); c.Args[0] != 0 {
		c.storeWords(c.Args[0], uint64(now.Sec), uint64(now.Usec))
	}
	if c.Args[1] != 0 {
		c.storeWords(c.Args[1], 0)
	}
	return 0, nil
}

func sysClockNanosleep(c *Call) (uint64, error) {
	if c.clockOf(c.Int(0)) != dateClock {
		return 0, abi.EINVAL
	}
	return sleep(c, c.Int(1)&abi.TIMER_ABSTIME != 0, c.Args[2], c.Args[3])
}

type sleepState struct {
	deadline int64
	read     bool
}

var sleepOf = stateOf[sleepState]()

func sleep(c *Call, absolute bool, request, remainder uint64) (_ uint64, err error) {
	s := sleepOf(c)
	if !s.read {
		if s.deadline, err = c.Timespec(request); err != nil {
			return 0, err
		}
		if s.read = true; !absolute {
			s.deadline = c.Deadline(s.deadline)
		}
	}
	left := s.deadline - c.Node.Now()
	if left <= 0 {
		return 0, nil
	}
	if !c.Task.Interrupted() {
		return 0, c.Task.WakeAt(s.deadline)
	}
	if !absolute && remainder != 0 {
		c.storeTimespec(remainder, left)
	}
	return 0, abi.ERESTARTNOHAND
}

func sysTimes(c *Call) (uint64, error) {
	const unit = node.Second / abi.ClockTicks
	usage, err := c.usage()
	if err == nil && c.Args[0] != 0 {
		c.storeWords(c.Args[0], uint64(usage.Own/unit), 0, uint64(usage.Children/unit), 0)
	}
	return uint64(c.Node.Now() / unit), err
}

func sysGetrusage(c *Call) (uint64, error) {
	const self, children, thread = 0, -1, 1
	usage, err := c.usage()
	if err != nil {
		return 0, err
	}
	switch c.Int(0) {
	case self:
	case children:
		usage = proc.Usage{Own: usage.Children}
	case thread:
		usage.Own = proc.Duration(c.Node, c.Thread.Ticks)
	default:
		return 0, abi.EINVAL
	}
	c.Store(c.Args[1], abi.Rusage{User: abi.NewTimeval(usage.Own), MaxRSS: int64(usage.Resident >> 10)})
	return 0, nil
}

func (c *Call) setTimer(id int, times *[2]abi.Timespec, absolute bool) (proc.TimerState, error) {
	r := &proc.SetTimer{PID: c.Thread.Process.PID, ID: id, Absolute: absolute}
	if times != nil {
		if !times[0].Valid() || !times[1].Valid() {
			return proc.TimerState{}, abi.EINVAL
		}
		r.To = &proc.TimerState{Interval: times[0].Nanoseconds(), Left: times[1].Nanoseconds()}
	}
	return node.Do[proc.TimerState](c.Task, &c.Ask, c.Thread.Process.Home, r)
}

// intervalTimer reads and sets one of setitimer's. Either address may be 0.
func intervalTimer(c *Call, next, previous uint64) (uint64, error) {
	if c.Int(0) < abi.ITIMER_REAL || c.Int(0) > abi.ITIMER_PROF {
		return 0, abi.EINVAL
	}
	var times *[2]abi.Timespec
	if next != 0 && !c.Ask.Begun() {
		var value [2]abi.Timeval
		if err := c.Load(next, &value); err != nil {
			return 0, err
		}
		times = &[2]abi.Timespec{value[0].Timespec(), value[1].Timespec()}
	}
	old, err := c.setTimer(proc.IntervalTimer(c.Int(0)), times, false)
	if err == nil && previous != 0 {
		c.Store(previous, [2]abi.Timeval{abi.NewTimeval(old.Interval), abi.NewTimeval(old.Left)})
	}
	return 0, err
}

// posixTimer is intervalTimer for those of timer_create.
func posixTimer(c *Call, next, previous uint64) (uint64, error) {
	if c.Int(0) < 0 {
		return 0, abi.EINVAL
	}
	var times *[2]abi.Timespec
	if next != 0 && !c.Ask.Begun() {
		times = new([2]abi.Timespec)
		if err := c.Load(next, times); err != nil {
			return 0, err
		}
	}
	old, err := c.setTimer(c.Int(0), times, c.Int(1)&abi.TIMER_ABSTIME != 0)
	if err == nil && previous != 0 {
		c.Store(previous, [2]abi.Timespec{abi.NewTimespec(old.Interval), abi.NewTimespec(old.Left)})
	}
	return 0, err
}

func sysTimerSettime(c *Call) (uint64, error) {
	if c.Args[2] == 0 {
		return 0, abi.EINVAL
	}
	return posixTimer(c, c.Args[2], c.Args[3])
}

func sysTimerCreate(c *Call) (uint64, error) {
	clock := c.clockOf(c.Int(0))
	r := proc.CreateTimer{PID: c.Thread.Process.PID, Timer: proc.Timer{CPU: clock != dateClock}, ValueIsID: c.Args[1] == 0}
	if clock == threadClock {
		r.Timer.Clock = c.Thread.TID
	}
	event := struct {
		Value               uint64
		Signal, How, Thread int32
	}{Signal: int32(abi.SIGALRM)}
	if c.Args[1] != 0 && !c.Ask.Begun() {
		if err := c.Load(c.Args[1], &event); err != nil {
			return 0, err
		}
	}
	switch {
	case clock == noClock:
		return 0, abi.EINVAL
	case event.How == abi.SIGEV_NONE:
		event.Signal = 0
	case event.Signal < 1 || event.Signal > int32(abi.MaxSignal):
		return 0, abi.EINVAL
	case event.How == abi.SIGEV_THREAD_ID && event.Thread > 0:
		r.Timer.Thread = event.Thread
	case event.How != abi.SIGEV_SIGNAL:
		return 0, abi.EINVAL
	}
	r.Timer.Info = abi.SigInfo{Signal: abi.Signal(event.Signal), Value: event.Value}
	id, err := node.Do[int](c.Task, &c.Ask, c.Thread.Process.Home, r)
	if err == nil {
		c.Store(c.Args[2], int32(id))
	}
	return 0, err
}

func sysTimerGetoverrun(c *Call) (uint64, error) {
	if c.Int(0) < 0 {
		return 0, abi.EINVAL
	}
	state, err := c.setTimer(c.Int(0), nil, false)
	return uint64(state.Overruns), err
}

func sysTimerDelete(c *Call) (uint64, error) {
	if c.Int(0) < 0 {
		return 0, abi.EINVAL
	}
	return 0, c.Ask.Do(c.Task, c.Thread.Process.Home, proc.DeleteTimer{PID: c.Thread.Process.PID, ID: c.Int(0)})
}
