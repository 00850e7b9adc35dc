package syscalls

import (
	"encoding/binary"
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
)

// The futexes that Linux has for priority inheritance, whose word is the id of the thread that owns them. No thread
// has a priority to lend, so they are plain locks, and no kernel keeps anything of them but their sleepers.
//
// Invariant: a thread sleeps only on a word that has FUTEX_WAITERS, and whoever clears that wakes all.

// ownedWord returns the futex's word, which can be written in this step.
func ownedWord(c *Call) (word []byte, value uint32, err error) {
	if c.Args[0]%4 != 0 {
		return nil, 0, abi.EINVAL
	}
	if word, err = c.Mem.Word(c.Args[0]); err != nil {
		return nil, 0, err
	}
	return word, binary.LittleEndian.Uint32(word), nil
}

func ownerOf(value uint32) proc.PID { return proc.PID(value & abi.FUTEX_TID_MASK) }

type futexLocking struct {
	timed    bool
	deadline int64
	owner    proc.PID // whom search is for
	search   node.Ask
}

var lockingFutex = stateOf[futexLocking]()

func (s *futexLocking) lock(c *Call, try bool) (err error) {
	if !s.timed {
		if s.deadline = machine.Never; c.Args[3] != 0 && !try {
			if s.deadline, err = c.Timespec(c.Args[3]); err != nil {
				return err
			}
		}
		s.timed = true
	}
	for {
		if c.Ask.Begun() {
			if err := c.Ask.Do(c.Task, 0, nil); err == abi.ERESTARTSYS {
				return abi.ERESTARTNOINTR
			} else if err != nil && err != vm.ErrOvertaken {
				return err
			}
			c.Ask = node.Ask{}
		}
		if taken, err := s.attempt(c, try); taken || err != nil {
			return err
		}
	}
}

// attempt takes the lock, or begins either a search for its owner or the call's sleep.
func (s *futexLocking) attempt(c *Call, try bool) (taken bool, err error) {
	var absent error
	if s.search.Begun() {
		if absent = s.search.Do(c.Task, 0, nil); absent == node.ErrWait {
			return false, absent
		}
	}
	key, err := c.Mem.FutexKey(c.Args[0])
	if err != nil {
		return false, err
	}
	word, value, err := ownedWord(c)
	switch owner := ownerOf(value); {
	case err != nil:
		return false, err
	case owner == 0:
		binary.LittleEndian.PutUint32(word, value|uint32(c.Thread.TID))
		return true, nil
	case owner == c.Thread.TID:
		return false, abi.EDEADLK
	case owner != s.owner:
		s.owner, s.search = owner, node.Ask{}
		_ = s.search.Do(c.Task, c.Node.ID, proc.Tune{TID: owner})
		return false, nil
	case absent != nil: // it had ended before the word was read, and so will never unlock
		return false, absent
	case try:
		return false, abi.EAGAIN
	}
	binary.LittleEndian.PutUint32(word, value|abi.FUTEX_WAITERS)
	sleep := &vm.FutexWait{Key: key, Bits: abi.FUTEX_BITSET_MATCH_ANY, Deadline: s.deadline, Sight: key.Sight(c.Node)}
	_ = c.Ask.Do(c.Task, key.Home(), sleep)
	return false, nil
}

var unlockedFutex = stateOf[bool]()

func unlockFutex(c *Call) error {
	if unlocked := unlockedFutex(c); !*unlocked {
		word, value, err := ownedWord(c)
		if err != nil {
			return err
		} else if ownerOf(value) != c.Thread.TID {
			return abi.EPERM
		}
		clear(word[:4])
		*unlocked = true
	}
	_, err := futexWake(c, &c.Ask, c.Args[0], vm.FutexWake{Bits: abi.FUTEX_BITSET_MATCH_ANY, Count: math.MaxInt32})
	return err
}
