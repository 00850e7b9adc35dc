package syscalls

import (
	"encoding/binary"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/poll"
	"rookery/internal/machine"
)

func init() {
	declare(Syscall{Name: "ppoll", Run: sysPpoll, Polls: true}, Syscall{Name: "pselect6", Run: sysPselect, Polls: true})
}

// A polling is a call of ppoll or pselect6.
type polling struct {
	loaded bool
	timed  bool   // what is left of its timeout is written back
	raw    []byte // the array of struct pollfd, or the three sets
	next   int    // how many descriptors have been looked up
	closed []int  // the keys of those that were not open
	wait   poll.Wait
}

var pollingState = stateOf[polling]()

// loadTimeout reads a timeout that may be null.
func (p *polling) loadTimeout(c *Call, addr uint64) error {
	if addr == 0 {
		p.wait.Deadline = machine.Never
		return nil
	}
	timeout, err := c.Timespec(addr)
	if err == nil {
		p.wait.Deadline, p.timed = c.Deadline(timeout), timeout > 0 && c.Thread.Personality&abi.STICKY_TIMEOUTS == 0
	}
	return err
}

// maskWhileWaiting reads a set of signals that may be null, and blocks those until the call returns.
func (c *Call) maskWhileWaiting(addr, size uint64) error {
	if addr == 0 {
		return nil
	}
	mask, err := c.loadSigSet(addr, size)
	if err == nil {
		c.WaitMask(mask)
	}
	return err
}

// load goes on reading guest memory into raw, until that has so many bytes. addr is where raw begins.
func (p *polling) load(c *Call, addr uint64, size int) error {
	if err := c.keep(size); err != nil {
		return err
	}
	left, err := oneBuffer(addr+uint64(len(p.raw)), uint64(max(0, size-len(p.raw))))
	if err != nil || len(left) == 0 {
		return err
	}
	return left.gather(c, &p.raw, size)
}

// lookUp makes interests of count descriptors. entry gives each one, or -1, with its events.
func (p *polling) lookUp(c *Call, count int, entry func(key int) (fd int, events uint32)) error {
	for ; p.next < count; p.next++ {
		fd, events := entry(p.next)
		if fd < 0 {
			continue
		}
		if err := c.keep(len(p.raw) + (len(p.wait.Interests)+len(p.closed)+1)*poll.InterestCost); err != nil {
			return err
		}
		switch named, err := c.Files().Lookup(c.Task, fd); err {
		case nil:
			p.wait.Interests = append(p.wait.Interests, poll.Interest{Key: p.next, Cap: named, Events: events})
		case abi.EBADF:
			p.closed, p.wait.Deadline = append(p.closed, p.next), 0
		default:
			return err
		}
	}
	return nil
}

func (c *Call) waiter() caps.Waiter {
	p := c.Thread.Process
	return caps.Waiter{PID: p.PID, TID: c.Thread.TID, Kernel: c.Node.ID, Home: p.Home}
}

// await waits, and tells the guest how much of its timeout is left. A revoked capability fails the call.
func (p *polling) await(c *Call, timeout uint64) ([]poll.Found, error) {
	p.wait.Waiter = c.waiter()
	found, err := p.wait.Step(c.Task)
	if err != nil {
		return nil, err
	}
	left := c.Thread.TimeLeft(p.wait.Deadline)
	if p.timed && len(p.closed) == 0 {
		c.Store(timeout, abi.NewTimespec(left))
	}
	// As with caps.ErrGone, a file that has been closed may have been replaced, so the descriptors are looked up again.
	if slices.ContainsFunc(found, func(f poll.Found) bool { return f.Err == abi.EBADF }) {
		return nil, abi.ERESTARTNOHAND
	}
	for _, key := range p.closed {
		found = append(found, poll.Found{Key: key, Err: abi.EBADF})
	}
	for _, f := range found {
		if f.Err == abi.EKEYREVOKED {
			return nil, f.Err
		}
	}
	if len(found) == 0 && c.Task.Interrupted() {
		return nil, abi.ERESTARTNOHAND
	}
	return found, nil
}

// pollFDSize is the size of struct pollfd: the descriptor, the events wanted, and those that happened.
const pollFDSize = 8

func sysPpoll(c *Call) (uint64, error) {
	p, count, le := pollingState(c), int(uint32(c.Args[1])), binary.LittleEndian
	if !p.loaded {
		if err := p.loadPoll(c, count); err != nil {
			return 0, err
		}
	}
	entry := func(key int) (int, uint32) {
		b := p.raw[key*pollFDSize:]
		return int(int32(le.Uint32(b))), uint32(le.Uint16(b[4:])) | abi.POLLERR | abi.POLLHUP
	}
	if err := p.lookUp(c, count, entry); err != nil {
		return 0, err
	}
	found, err := p.await(c, c.Args[2])
	if err != nil {
		return 0, err
	}
	happened := make([]uint16, count)
	for _, f := range found {
		_, wanted := entry(f.Key)
		if happened[f.Key] = uint16(f.Readiness.Events & wanted); f.Err != nil {
			happened[f.Key] = abi.POLLNVAL
		}
	}
	for key, events := range happened { // only these fields: another thread may be changing the rest
		c.Mem.Write(c.Args[0]+uint64(key*pollFDSize+6), le.AppendUint16(nil, events))
	}
	return uint64(len(found)), nil
}

func (p *polling) loadPoll(c *Call, count int) error {
	limit, err := c.descriptorLimit(&c.Ask)
	if err != nil {
		return err
	}
	if uint64(count) > limit {
		return abi.EINVAL
	}
	if err = p.loadTimeout(c, c.Args[2]); err != nil {
		return err
	}
	if err = p.load(c, c.Args[0], count*pollFDSize); err == nil {
		err = c.maskWhileWaiting(c.Args[3], c.Args[4])
	}
	p.loaded = err == nil
	return err
}

// selectEvents are the events that count for each of select's three sets.
var selectEvents = [3]uint32{abi.POLLIN | abi.POLLHUP | abi.POLLERR, abi.POLLOUT | abi.POLLERR, abi.POLLPRI}

func sysPselect(c *Call) (uint64, error) {
	p, count := pollingState(c), c.Int(0)
	if count < 0 {
		return 0, abi.EINVAL
	} else if count > caps.LeastExtent { // programs pass their limit, with sets that are far shorter
		extent, err := c.Files().Extent(c.Task, &c.Ask)
		if err != nil {
			return 0, err
		}
		count = min(count, extent)
	}
	setSize := (count + 63) / 64 * 8
	if !p.loaded {
		if err := p.loadSelect(c, setSize); err != nil {
			return 0, err
		}
	}
	has := func(set, fd int) bool { return p.raw[set*setSize+fd/8]&(1<<(fd%8)) != 0 }
	err := p.lookUp(c, count, func(key int) (fd int, wanted uint32) {
		fd = -1
		for set, events := range selectEvents {
			if has(set, key) {
				fd, wanted = key, wanted|events
			}
		}
		return fd, wanted
	})
	if err != nil {
		return 0, err
	}
	found, err := p.await(c, c.Args[4])
	if err != nil {
		return 0, err
	}
	return storeSets(c, found, setSize, has)
}

func storeSets(c *Call, found []poll.Found, setSize int, wanted func(set, fd int) bool) (ready uint64, err error) {
	sets := make([]byte, len(selectEvents)*setSize)
	for _, f := range found {
		if f.Err != nil {
			return 0, f.Err
		}
		for set, events := range selectEvents {
			if wanted(set, f.Key) && f.Readiness.Events&events != 0 {
				sets[set*setSize+f.Key/8] |= 1 << (f.Key % 8)
				ready++
			}
		}
	}
	for set := range selectEvents {
		if addr := c.Args[1+set]; addr != 0 {
			c.Mem.Write(addr, sets[set*setSize:][:setSize])
		}
	}
	return ready, nil
}

func (p *polling) loadSelect(c *Call, setSize int) (err error) {
	if err = p.loadTimeout(c, c.Args[4]); err != nil {
		return err
	}
	for set := range selectEvents {
		start, end := set*setSize, (set+1)*setSize
		if addr := c.Args[1+set]; addr == 0 {
			p.raw = append(p.raw, make([]byte, max(0, end-len(p.raw)))...)
		} else if err := p.load(c, addr-uint64(start), end); err != nil {
			return err
		}
	}
	var mask struct{ Addr, Size uint64 }
	if c.Args[5] != 0 {
		if err := c.Load(c.Args[5], &mask); err != nil {
			return err
		}
	}
	err = c.maskWhileWaiting(mask.Addr, mask.Size)
	p.loaded = err == nil
	return err
}
