package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

func init() {
	declare(
		Syscall{Name: "futex", Run: sysFutex, Gap: "no FUTEX_WAIT_REQUEUE_PI"},
		Syscall{Name: "set_robust_list", Run: sysSetRobustList},
		Syscall{Name: "get_robust_list", Run: sysGetRobustList},
	)
}

func sysFutex(c *Call) (uint64, error) {
	bits := uint32(abi.FUTEX_BITSET_MATCH_ANY)
	op := c.Int(1) &^ (abi.FUTEX_PRIVATE_FLAG | abi.FUTEX_CLOCK_REALTIME)
	if c.Int(1)&abi.FUTEX_CLOCK_REALTIME != 0 && op != abi.FUTEX_WAIT_BITSET && op != abi.FUTEX_LOCK_PI2 {
		return 0, abi.ENOSYS
	}
	if op == abi.FUTEX_WAIT_BITSET || op == abi.FUTEX_WAKE_BITSET {
		if bits = uint32(c.Args[5]); bits == 0 {
			return 0, abi.EINVAL
		}
	}
	switch op {
	case abi.FUTEX_WAIT, abi.FUTEX_WAIT_BITSET:
		err := futexWait(c, bits, op == abi.FUTEX_WAIT_BITSET)
		if err == abi.ERESTARTSYS && c.Args[3] != 0 {
			err = abi.ERESTARTNOHAND
		}
		return 0, err
	case abi.FUTEX_WAKE, abi.FUTEX_WAKE_BITSET:
		return futexWake(c, &c.Ask, c.Args[0], vm.FutexWake{Bits: bits, Count: max(c.Int(2), 1)})
	case abi.FUTEX_REQUEUE, abi.FUTEX_CMP_REQUEUE:
		return futexRequeue(c, op == abi.FUTEX_CMP_REQUEUE)
	case abi.FUTEX_WAKE_OP:
		return futexWakeOp(c)
	case abi.FUTEX_LOCK_PI, abi.FUTEX_LOCK_PI2, abi.FUTEX_TRYLOCK_PI:
		return 0, lockingFutex(c).lock(c, op)
	case abi.FUTEX_UNLOCK_PI:
		return 0, unlockFutex(c)
	}
	return 0, abi.ENOSYS
}

type futexWaitState struct {
	deadline int64
	timed    bool
}

var futexWaitOf = stateOf[futexWaitState]()

func futexWait(c *Call, bits uint32, absolute bool) error {
	for next := (vm.SleepOn{}); ; c.Ask = (node.Ask{}) {
		home, wait, err := next.Home, (*vm.FutexWait)(nil), error(nil)
		if !c.Ask.Begun() {
			if wait, err = newFutexWait(c, bits, absolute, next.Place); err != nil {
				return err
			} else if next == (vm.SleepOn{}) {
				home = wait.Key.Home()
			}
		}
		if next, err = node.Do[vm.SleepOn](c.Task, &c.Ask, home, wait); err != vm.ErrOvertaken && next == (vm.SleepOn{}) {
			return err
		}
	}
}

// newFutexWait checks the word, unless the sleep is to go on in a place that a requeue has made.
func newFutexWait(c *Call, bits uint32, absolute bool, place node.Name) (*vm.FutexWait, error) {
	deadline, err := futexDeadline(c, absolute)
	if err != nil {
		return nil, err
	}
	wait := vm.FutexWait{Bits: bits, Deadline: deadline, Place: place}
	if place == (node.Name{}) {
		if wait.Key, err = c.Mem.FutexKey(c.Args[0], futexIsPrivate(c)); err == nil {
			err = c.Mem.Expect(c.Args[0], uint32(c.Args[2]))
		}
		if err != nil {
			return nil, err
		}
		wait.Sight = wait.Key.Sight(c.Node)
	}
	if absolute && c.Int(1)&abi.FUTEX_CLOCK_REALTIME != 0 {
		wait.Clock = node.Realtime
	} else if absolute {
		wait.Clock = node.Uptime
	}
	if absolute {
		wait.Deadline = c.Thread.Until(wait.Clock, deadline)
	}
	return new(wait), nil
}

// futexDeadline reads the timeout once, however often the word is checked.
func futexDeadline(c *Call, absolute bool) (int64, error) {
	if c.Args[3] == 0 {
		return machine.Never, nil
	}
	s := futexWaitOf(c)
	if !s.timed {
		timeout, err := c.Timespec(c.Args[3])
		if err != nil {
			return 0, err
		}
		if s.deadline, s.timed = timeout, true; !absolute {
			s.deadline = c.Deadline(timeout)
		}
	}
	return s.deadline, nil
}

func futexIsPrivate(c *Call) bool { return c.Int(1)&abi.FUTEX_PRIVATE_FLAG != 0 }

func futexWake(c *Call, ask *node.Ask, addr uint64, wake vm.FutexWake) (_ uint64, err error) {
	if wake.Plain = true; !ask.Begun() {
		if wake.Key, err = c.Mem.WakeKey(addr, futexIsPrivate(c)); err != nil {
			return 0, err
		}
	}
	return node.Do[uint64](c.Task, ask, wake.Key.Home(), wake)
}

func futexRequeue(c *Call, compare bool) (_ uint64, err error) {
	if c.Int(2) < 0 || c.Int(3) < 0 {
		return 0, abi.EINVAL
	}
	for ; ; c.Ask = (node.Ask{}) {
		r := &vm.FutexRequeue{Count: c.Int(2), More: c.Int(3), Checked: compare}
		if !c.Ask.Begun() {
			if r.To, err = c.Mem.WakeKey(c.Args[4], futexIsPrivate(c)); err != nil {
				return 0, err
			}
			if r.Key, err = c.Mem.WakeKey(c.Args[0], futexIsPrivate(c)); err != nil {
				return 0, err
			}
			if compare {
				if err := c.Mem.Expect(c.Args[0], uint32(c.Args[5])); err != nil {
					return 0, err
				}
				r.Sight = r.Key.Sight(c.Node)
			}
		}
		if count, err := node.Do[uint64](c.Task, &c.Ask, r.Key.Home(), r); err != vm.ErrOvertaken {
			return count, err
		}
	}
}

type wakeOpState struct {
	done, second bool
	ask          node.Ask
}

var wakeOpOf = stateOf[wakeOpState]()

func futexWakeOp(c *Call) (uint64, error) {
	s := wakeOpOf(c)
	if !s.done {
		if c.Args[4]%4 != 0 {
			return 0, abi.EINVAL
		}
		if _, err := c.Mem.WakeKey(c.Args[0], futexIsPrivate(c)); err != nil {
			return 0, err
		}
		word, err := c.Mem.Word(c.Args[4])
		if err != nil {
			return 0, err
		}
		if s.second, err = applyWakeOp(word, uint32(c.Args[5])); err != nil {
			return 0, err
		}
		s.done = true
	}
	woken, err := futexWake(c, &c.Ask, c.Args[0], vm.FutexWake{Bits: abi.FUTEX_BITSET_MATCH_ANY, Count: max(c.Int(2), 1)})
	if err != nil || !s.second {
		return woken, err
	}
	more, err := futexWake(c, &s.ask, c.Args[4], vm.FutexWake{Bits: abi.FUTEX_BITSET_MATCH_ANY, Count: max(c.Int(3), 1)})
	return woken + more, err
}

// applyWakeOp changes a word as code says, and returns the comparison of its old value.
func applyWakeOp(word []byte, code uint32) (bool, error) {
	old, operand, against := int32(binary.LittleEndian.Uint32(word)), int32(code<<8)>>20, int32(code<<20)>>20
	if code>>31 != 0 {
		operand = 1 << (operand & 31)
	}
	results := []int32{operand, old + operand, old | operand, old &^ operand, old ^ operand}
	tests := []bool{old == against, old != against, old < against, old <= against, old > against, old >= against}
	op, test := int(code>>28&7), int(code>>24&15)
	if op >= len(results) || test >= len(tests) {
		return false, abi.ENOSYS
	}
	binary.LittleEndian.PutUint32(word, uint32(results[op]))
	return tests[test], nil
}

const robustHeadSize = 24

func sysSetRobustList(c *Call) (uint64, error) {
	if c.Args[1] != robustHeadSize {
		return 0, abi.EINVAL
	}
	c.Thread.RobustList = c.Args[0]
	return 0, nil
}

func sysGetRobustList(c *Call) (uint64, error) {
	thread, err := node.Do[proc.Tuned](c.Task, &c.Ask, c.Node.ID, proc.Tune{TID: c.tid(0)})
	if err == nil && thread.PID != c.Thread.Process.PID && !c.Thread.Credentials.MayInspect(thread.Credentials, true) {
		return 0, abi.EPERM
	} else if err == nil {
		c.Store(c.Args[2], uint64(robustHeadSize))
		c.Store(c.Args[1], thread.RobustList)
	}
	return 0, err
}
