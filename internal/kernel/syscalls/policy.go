package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/machine"
)

// The calls on a thread's policy of scheduling and its nice value.

func init() {
	const (
		policyGap = "SCHED_BATCH is as SCHED_OTHER, and the real-time policies are refused: EPERM"
		niceGap   = "the value shares out one core, and has no say in where a thread is placed"
	)
	declare(
		Syscall{Name: "sched_getscheduler", Run: sysSchedGetscheduler},
		Syscall{Name: "sched_setscheduler", Run: sysSchedSetscheduler, Gap: policyGap},
		Syscall{Name: "sched_getparam", Run: sysSchedGetparam},
		Syscall{Name: "sched_setparam", Run: sysSchedSetparam},
		Syscall{Name: "sched_rr_get_interval", Run: sysSchedInterval},
		Syscall{Name: "sched_get_priority_max", Run: priorityBound(highestPriority)},
		Syscall{Name: "sched_get_priority_min", Run: priorityBound(1)},
		Syscall{Name: "getpriority", Run: func(c *Call) (uint64, error) { return renice(c, nil) }},
		Syscall{Name: "setpriority", Run: sysSetpriority, Gap: niceGap},
	)
}

const (
	highestPriority     = 99
	leastNice, mostNice = -20, 19
)

// tune has r served for the thread that the first argument names.
func (c *Call) tune(r proc.Tune) (proc.Tuned, error) {
	if r.TID = c.tid(0); r.TID < 0 {
		return proc.Tuned{}, abi.EINVAL
	}
	r.By = c.Thread.Credentials
	return node.Do[proc.Tuned](c.Task, &c.Ask, c.Node.ID, r.Request())
}

func priorityBound(realTime uint64) handler {
	return func(c *Call) (uint64, error) {
		switch c.Int(0) {
		case abi.SCHED_FIFO, abi.SCHED_RR:
			return realTime, nil
		case abi.SCHED_OTHER, abi.SCHED_BATCH, abi.SCHED_IDLE, abi.SCHED_DEADLINE:
			return 0, nil
		}
		return 0, abi.EINVAL
	}
}

func sysSchedGetscheduler(c *Call) (uint64, error) {
	thread, err := c.tune(proc.Tune{})
	return uint64(thread.Policy), err
}

func sysSchedSetscheduler(c *Call) (uint64, error) {
	policy := uint32(c.Args[1])
	return 0, setPolicy(c, policy&^abi.SCHED_RESET_ON_FORK, c.Args[2], &policy)
}

// sysSchedSetparam need not know the policy, since all that a thread can have take the same priority.
func sysSchedSetparam(c *Call) (uint64, error) {
	return 0, setPolicy(c, abi.SCHED_OTHER, c.Args[1], nil)
}

var refusalOf = stateOf[abi.Errno]()

// setPolicy checks a policy against the struct sched_param at addr, and sets next if they are good. As in Linux,
// a thread that does not exist is noticed before a bad policy.
func setPolicy(c *Call, policy uint32, addr uint64, next *uint32) error {
	refusal := refusalOf(c)
	if !c.Ask.Begun() {
		var priority int32
		if addr == 0 || int32(policy) < 0 {
			return abi.EINVAL
		} else if err := c.Load(addr, &priority); err != nil {
			return err
		}
		if *refusal = checkPolicy(policy, priority); *refusal != 0 {
			next = nil
		}
	}
	if _, err := c.tune(proc.Tune{Policy: next, Checked: *refusal == 0}); err != nil || *refusal == 0 {
		return err
	}
	return *refusal
}

func checkPolicy(policy uint32, priority int32) abi.Errno {
	switch policy {
	case abi.SCHED_OTHER, abi.SCHED_BATCH, abi.SCHED_IDLE:
		if priority == 0 {
			return 0
		}
	case abi.SCHED_FIFO, abi.SCHED_RR:
		if priority >= 1 && priority <= highestPriority {
			return abi.EPERM
		}
	}
	return abi.EINVAL
}

func sysSchedGetparam(c *Call) (uint64, error) {
	if c.Args[1] == 0 {
		return 0, abi.EINVAL
	}
	_, err := c.tune(proc.Tune{})
	if err == nil {
		c.Store(c.Args[1], int32(0))
	}
	return 0, err
}

func sysSchedInterval(c *Call) (uint64, error) {
	_, err := c.tune(proc.Tune{})
	if err == nil {
		c.storeTimespec(c.Args[1], c.Node.Config.Duration(proc.Slice))
	}
	return 0, err
}

func sysSetpriority(c *Call) (uint64, error) {
	_, err := renice(c, new(int8(max(leastNice, min(c.Int(2), mostNice)))))
	return 0, err
}

type reniceState struct{ listing, tuning node.Round }

var reniceOf = stateOf[reniceState]()

// renice gives the chosen threads a nice value, unless that is nil. It returns the least of theirs, as
// getpriority encodes it.
func renice(c *Call, nice *int8) (uint64, error) {
	threads, err := tuneAll(c, c.Int(0), proc.Tune{Nice: nice})
	var highest uint64
	for _, thread := range threads {
		highest = max(highest, uint64(mostNice+1-thread.Nice))
	}
	return highest, err
}

// tuneAll has r served for each of the threads that which and the second argument name.
func tuneAll(c *Call, which int, r proc.Tune) (threads []proc.Tuned, _ error) {
	s := reniceOf(c)
	if s.tuning.Len() == 0 {
		tids, err := s.choose(c, which)
		if err != nil {
			return nil, err
		}
		r.By = c.Thread.Credentials
		for _, r.TID = range tids {
			s.tuning.Ask(c.Task, c.Node.ID, r.Request())
		}
	}
	if err := s.tuning.Wait(); err != nil {
		return nil, err
	}
	for i := range s.tuning.Len() {
		if answer, err := s.tuning.Answer(i); err == abi.EPERM || err == abi.EACCES {
			return nil, err
		} else if err == nil {
			threads = append(threads, answer.(proc.Tuned))
		}
	}
	if len(threads) == 0 {
		return nil, abi.ESRCH
	}
	return threads, nil
}

func (s *reniceState) choose(c *Call, which int) (tids []proc.PID, err error) {
	who := proc.PID(c.Int(1))
	switch {
	case which < abi.PRIO_PROCESS || which > abi.PRIO_USER:
		return nil, abi.EINVAL
	case who < 0 && which != abi.PRIO_USER:
		return nil, abi.ESRCH
	case which == abi.PRIO_PROCESS:
		return []proc.PID{c.tid(1)}, nil
	}
	all, err := proc.List(c.Task, &s.listing, machine.Never)
	if err != nil {
		return nil, err
	}
	uid := c.Thread.Credentials.Real().UID
	if who != 0 {
		uid, _ = c.users().Take(cred.UserIDs, uint32(who)) // nobody has an id that is not mapped
	}
	for _, d := range all.Found {
		if who == 0 && d.PID == c.Thread.Process.PID {
			who = d.Attributes.Group
		}
	}
	for _, d := range all.Found {
		of := d.Attributes.Credentials
		if which == abi.PRIO_USER && of.Real().UID == uid && of.PIDs().IsWithin(c.Thread.Credentials.PIDs()) || which == abi.PRIO_PGRP && d.Attributes.Group == who {
			tids = append(tids, d.Threads...)
		}
	}
	return tids, nil
}
