package vm

import (
	"bytes"
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// An Accessor is how the kernel uses memory on behalf of one thread.
//
// An instruction or a call may need several pages that other kernels want too. Each page that it had
// to ask for is pinned until the thread has got on. While it waits for another, it keeps only the
// pins that come before that one in a fixed order: so no two can wait for each other, and each gets
// all its pages in the end.
type Accessor struct {
	Space  *Space
	Recent WorkingSet
	Waits  Waits
	// PinnedFor is how many ticks the thread has run since the last of its pages was pinned.
	PinnedFor uint64

	task        *node.Task
	pins        []pageKey
	coming      []consignment // that were sent after it when it last moved
	inOrder     bool          // this step has asked for a page, keeping only the pins before it
	awaited     pageKey
	awaitedFrom int64
	retry       retry
	errands     errands
	writes      []pendingWrite
	failed      bool
}

// Waits tells how a thread has waited for pages, so that threads that fight can be brought together.
type Waits struct {
	// Fights counts the waits for pages that this kernel had before and lost, and Cold the others.
	// Hot counts the fights over pages that it had kept writing for as long as it held them. A thread that
	// only takes a lock now and then may wait as long, but is better off where it is.
	Fights, Hot, Cold   int
	FightTime, ColdTime int64
	// Since is when the first fight began.
	Since int64
	// Home is the home of the page of the last fight.
	Home node.ID
}

type pendingWrite struct {
	addr uint64
	data []byte
}

// NewAccessor returns one for the thread whose calls t carries.
func NewAccessor(s *Space, t *node.Task) *Accessor { return &Accessor{Space: s, task: t} }

// need returns a page of o, which may be nil, once this kernel holds it in the right mode. Pages within
// bounds may be asked for with it.
func (x *Accessor) need(o *Object, key pageKey, write bool, bounds span) (page, error) {
	var p page
	if o != nil {
		if o.beyondEnd(key.Index) {
			return p, ErrBeyondEnd
		}
		if p = o.pages.get(key.Index); o.modeOf(p) >= modeFor(write) {
			x.use(o, key, p, write)
			return p, nil
		}
	}
	if err := x.awaitDelivery(key.Object.home); err != nil {
		return p, err
	}
	m := x.Space.memory
	x.pins = slices.DeleteFunc(x.pins, func(pinned pageKey) bool {
		if pinned.before(key) {
			return false
		}
		m.unpin(pinned)
		return true
	})
	if p.migratory && !write && !p.central {
		write, o.pages.at(key.Index).guessed = true, true
	}
	if write {
		m.holds.want(m.node, key)
	}
	x.awaited, x.awaitedFrom = key, m.node.Now()
	var near span
	if !p.lost && !key.Object.isFile() {
		near = neighbourhood(key.Index, x.Waits.Cold)
	}
	if err := m.fetch(x.task, key, write, bounds, near); err != node.ErrWait {
		return p, ErrBeyondEnd
	}
	x.inOrder = true
	return p, node.ErrWait
}

// use keeps account of a page that is about to be used.
func (x *Accessor) use(o *Object, key pageKey, p page, write bool) {
	n := o.memory.node
	switch {
	case key == x.awaited:
		o.memory.holds.pin(n, key, write || p.guessed)
		x.pins, x.awaited, x.PinnedFor = append(x.pins, key), pageKey{}, 0
		if w, waited := &x.Waits, n.Now()-x.awaitedFrom; p.lost {
			w.Since = cmp.Or(w.Since, x.awaitedFrom)
			w.Fights, w.FightTime, w.Home = w.Fights+1, w.FightTime+waited, key.Object.home
			if o.memory.holds.wasBusy(key) {
				w.Hot++
			}
		} else {
			w.Cold, w.ColdTime = w.Cold+1, w.ColdTime+waited
		}
	case !p.unproven:
		return
	}
	o.pages.at(key.Index).unproven = false
	// A page that came to be written still counts as written. But a file's home owns even those that may only be read.
	write = write || p.unproven && o.modeOf(p) == owned && !(key.Object.isFile() && o.atHome())
	x.Recent.add(key, write, p.unproven)
}

// Unpin lets go of the pages that were fetched, once the thread has got on or waits for something else.
func (x *Accessor) Unpin() {
	for _, key := range x.pins {
		x.Space.memory.unpin(key)
	}
	x.pins, x.PinnedFor = x.pins[:0], 0
}

// Waiting must be called when the thread begins to wait. Any wait but for the next page in order might
// be part of a cycle, so it lets go of all pins, and reports whether there were any.
func (x *Accessor) Waiting() (unpinned bool) {
	if unpinned = !x.inOrder && x.Pinning(); unpinned {
		x.Unpin()
	}
	x.inOrder = false
	return unpinned
}

// Pinning reports whether any page is pinned.
func (x *Accessor) Pinning() bool { return len(x.pins) > 0 }

// Fault serves a page fault. It returns nil when the instruction can be tried again, ErrWait, or why
// the access can never succeed.
func (x *Accessor) Fault(addr uint64, access riscv.Access) error {
	if access == riscv.Execute {
		if err := x.fetchProgram(addr); err != nil {
			return err
		}
	}
	_, f, err := x.locate(addr, access)
	if f != nil {
		x.growAhead(addr)
	}
	return err
}

// rest returns the bytes from addr to the end of its page, as a system call would use them.
func (x *Accessor) rest(addr uint64, access riscv.Access) ([]byte, error) {
	page, f, err := x.locate(addr, access)
	switch {
	case err == node.ErrWait:
		return nil, err
	case err != nil:
		return nil, abi.EFAULT
	case f != nil:
		x.Space.memory.modify(f)
	}
	return page[addr%PageSize:], nil
}

// Read fills buf, or returns ErrWait or EFAULT. For more than a few pages, use ReadSome.
func (x *Accessor) Read(addr uint64, buf []byte) error {
	for len(buf) > 0 {
		from, err := x.rest(addr, riscv.Read)
		if err != nil {
			return err
		}
		n := copy(buf, from)
		buf, addr = buf[n:], addr+uint64(n)
	}
	return nil
}

// ReadSome reads at least one byte, and as many more as it can without waiting, or fails.
func (x *Accessor) ReadSome(addr uint64, buf []byte) (int, error) {
	from, err := x.rest(addr, riscv.Read)
	if err != nil {
		return 0, err
	}
	done := copy(buf, from)
	for done < len(buf) {
		next, ok := x.Space.Resolve(addr+uint64(done), riscv.Read)
		if !ok {
			break
		}
		done += copy(buf[done:], next.Bytes[:])
	}
	x.task.Node.Charge(done)
	return done, nil
}

// String reads a C string of fewer than limit bytes. A longer one is ENAMETOOLONG.
func (x *Accessor) String(addr uint64, limit int) (string, error) {
	var text []byte
	for {
		from, err := x.rest(addr+uint64(len(text)), riscv.Read)
		if err != nil {
			return "", err
		}
		from = from[:min(len(from), limit-len(text))]
		if end := bytes.IndexByte(from, 0); end >= 0 {
			return string(text) + string(from[:end]), nil
		}
		if text = append(text, from...); len(text) == limit {
			return "", abi.ENAMETOOLONG
		}
	}
}

// Word returns four aligned bytes that this step may read and write atomically.
func (x *Accessor) Word(addr uint64) ([]byte, error) {
	to, err := x.rest(addr, riscv.Write)
	if err != nil {
		return nil, err
	}
	return to[:4], nil
}

// Writable returns nil if the range is mapped for writing, so that data need not be consumed in vain.
// It may return ErrWait.
func (x *Accessor) Writable(addr, size uint64) error {
	if addr+size < addr {
		return abi.EFAULT
	}
	for end := addr + size; addr < end; {
		_, m, err := x.Space.mapping(x.task, addr, 0)
		if err == nil {
			err = x.Space.permit(x.task, m, riscv.Write)
		}
		if err == node.ErrWait {
			return err
		} else if err != nil {
			return abi.EFAULT
		}
		addr = m.End
	}
	return nil
}

// Write never waits. What it cannot do at once it keeps for Flush, which the thread goes through on
// its way back to the guest.
func (x *Accessor) Write(addr uint64, data []byte) {
	x.task.Node.Charge(len(data))
	for len(data) > 0 && len(x.writes) == 0 {
		to := x.local(addr)
		if to == nil {
			break
		}
		n := copy(to, data)
		data, addr = data[n:], addr+uint64(n)
	}
	if len(data) > 0 {
		x.writes = append(x.writes, pendingWrite{addr, slices.Clone(data)})
	}
}

// local returns the bytes from addr to the end of its page if it is private memory that can be written
// with no message, and otherwise nil.
func (x *Accessor) local(addr uint64) []byte {
	a := x.Space.arenaAt(addr)
	if a == nil {
		return nil
	}
	m := a.find(addr)
	if m == nil || !m.written || x.Space.permit(nil, m, riscv.Write) != nil {
		return nil
	}
	p := a.pages.pages.get(addr >> pageShift)
	if a.pages.modeOf(p) != owned || p.frame == nil && m.Source != nil && m.Source.Object != (ObjectID{}) {
		return nil
	}
	to, _ := x.rest(addr, riscv.Write)
	return to
}

// Flush finishes the writes. It returns ErrWait, then nil, or EFAULT if any could not be done.
func (x *Accessor) Flush() error {
	for len(x.writes) > 0 {
		w := &x.writes[0]
		to, err := x.rest(w.addr, riscv.Write)
		if err == node.ErrWait {
			return err
		}
		n := copy(to, w.data)
		w.data, w.addr, x.failed = w.data[n:], w.addr+uint64(n), x.failed || err != nil
		if err != nil || len(w.data) == 0 {
			x.writes = x.writes[1:]
		}
		x.Unpin()
	}
	x.writes = nil
	if x.failed {
		x.failed = false
		return abi.EFAULT
	}
	return nil
}
