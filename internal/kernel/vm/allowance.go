package vm

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// A kernel may use as much memory as its allowance. That starts as its share of a pool, and the kernels of a pool lend
// to each other (../borrow.go). A kernel in no pool has its core's memory, and no more.
//
// Invariant: the allowances of a pool less their debts, with the loans that are on their way, add up to its shares. A kernel that is
// over its allowance runs no thread past its next trap. So a pool is overdrawn only by what single steps take.

type allowance struct {
	bytes uint64
	// debt is the part of that which the pool does not cover: see regroup.go.
	debt       uint64
	collecting bool
	// margin is what a kernel keeps for page faults, which cannot be refused. It borrows when it has less. It follows the present share.
	margin uint64
	// mark is the Used above which the kernel must look at its memory, and step how far ahead of Used that may be, or 0.
	mark, step uint64
	// overhead is what other packages keep for guests.
	overhead uint64
	// dryUntil is the time until which the pool is taken to have nothing to lend. It is 0 once the kernel is no longer short.
	dryUntil int64
	// refused are those who waited for room, while they learn that there is none. With lenient, they may use up the margin.
	refused []*node.Task
	lenient bool
	// latecomer says that a call has begun to wait since the pool began to be asked. Memory may have come free between the two.
	latecomer bool
	// lentToFiles says what the last loan that this kernel gave was for.
	lentToFiles bool
	// destroying counts the files whose pages are about to come free.
	destroying int
	// demand is the most bytes that any of the waiters wants.
	demand   uint64
	waiters  node.Queue
	borrower node.Queue
}

const (
	mostMargin = 64 << 20
	// dryFor is how long a kernel that got nothing waits before it asks again, unless something waits for it.
	dryFor = 500 * node.Millisecond
)

func firstAllowance(core *node.Core) allowance {
	a := allowance{bytes: core.Share, margin: marginFor(core.Share)}
	a.mark = min(core.Memory, core.FirstAllowance()-a.margin)
	return a
}

func marginFor(share uint64) uint64 { return min(share/16, mostMargin) }

// Pooled reports whether the kernel can borrow.
func (m *Memory) Pooled() bool { return m.node.Self().Share != 0 }

// Allowance is how much the kernel may use now.
func (m *Memory) Allowance() uint64 {
	if !m.Pooled() {
		return m.node.Self().Memory
	}
	return m.allowance.bytes
}

// Charged is how much of the allowance is in use.
func (m *Memory) Charged() uint64 { return m.Used() + m.allowance.overhead }

// Refusable is how much of that was taken by calls that could have been refused, and may outlive every process.
func (m *Memory) Refusable() uint64 { return m.FileBytes() + m.allowance.overhead }

// Unused is how many more bytes the kernel can take for what can be refused, without borrowing.
func (m *Memory) Unused() uint64 {
	limit := m.Allowance() - m.allowance.margin
	if !m.Pooled() {
		limit = limit / 8 * 7
	}
	return limit - min(limit, m.Charged()+m.expected)
}

// Spare is how many more bytes the kernel can take for what can be refused. It counts on a loan, unless the pool is dry.
func Spare(n *node.Node) uint64 {
	m := Of(n)
	if m.MayBorrow() {
		return max(m.Unused(), n.Self().Share)
	}
	return m.Unused()
}

// FoundDry reports that the kernel got nothing when it last asked, and has not been seen to have enough since.
func (m *Memory) FoundDry() bool { return m.allowance.dryUntil != 0 }

// RoomToFork reports whether a process or a thread may be made. A pool that is full of files leaves room for that.
func RoomToFork(n *node.Node) bool {
	if m := Of(n); m.Pooled() {
		return m.records < n.Self().Memory/8*7
	}
	return Spare(n) > 0
}

// MayBorrow reports that there is a pool, which has not lately been found dry.
func (m *Memory) MayBorrow() bool { return m.Pooled() && m.node.Now() >= m.allowance.dryUntil }

// Short reports that less than the margin is left, beside what calls are waiting for.
func (m *Memory) Short() bool { return m.lacks(m.allowance.demand) }

func (m *Memory) lacks(bytes uint64) bool {
	return m.Charged()+m.allowance.margin+bytes > m.Allowance()
}

// Overdrawn reports that the kernel is over its allowance.
func (m *Memory) Overdrawn() bool { return m.Charged() > m.Allowance() }

// Exhausted reports that the kernel must kill something of its own, since no loan can help. Only pages can be borrowed for.
func (m *Memory) Exhausted() bool {
	if m.Pooled() {
		return m.records > m.node.Self().Memory
	}
	return m.Overdrawn()
}

// AwaitRoom returns nil if files may take so many more bytes, or ErrWait, or ENOSPC after every kernel of the pool has
// been asked since the call began.
func (m *Memory) AwaitRoom(t *node.Task, bytes uint64) error {
	if err := m.awaitDisk(t, bytes); err != nil {
		return err
	}
	return m.AwaitMemory(t, bytes)
}

// AwaitMemory is AwaitRoom for what a full disk must not stop.
func (m *Memory) AwaitMemory(t *node.Task, bytes uint64) error {
	switch a := &m.allowance; {
	case m.HasRoomForFiles(bytes):
		return nil
	case m.Pooled() && !slices.Contains(a.refused, t):
		a.demand, a.latecomer = max(a.demand, bytes+m.leftToProcesses()), true
		return m.awaitLoan(t)
	case a.lenient && m.Charged()+bytes <= a.bytes:
		return nil
	}
	return abi.ENOSPC
}

// HasRoomForFiles reports that they may take so many more bytes of memory at once.
func (m *Memory) HasRoomForFiles(bytes uint64) bool {
	if !m.Pooled() {
		return m.Unused() > 0
	}
	return !m.lacks(bytes + m.leftToProcesses())
}

// leftToProcesses is how much of what is free files may not have. No kill frees them, so where they are many, here or
// at a borrower, they leave some of the allowance alone.
func (m *Memory) leftToProcesses() uint64 {
	kept := m.keptFromFiles() + m.allowance.margin
	if !m.allowance.lentToFiles {
		kept = min(kept, m.Refusable()/4)
	}
	return kept - min(kept, m.Charged()-m.Refusable())
}

func (m *Memory) keptFromFiles() uint64 { return m.node.ShareOf(m.node.ID) / 8 }

// BeginAsking says that the borrower begins a pass.
func (m *Memory) BeginAsking() { m.allowance.latecomer = false }

// AskedInTime reports that the pass began after every call that waits for it.
func (m *Memory) AskedInTime() bool { return !m.allowance.latecomer }

// Awaited reports that some call or thread waits for a loan.
func (m *Memory) Awaited() bool { return m.allowance.waiters.Waiting() }

// Demand is the most bytes that any such call wants for files.
func (m *Memory) Demand() uint64 { return m.allowance.demand }

// Freeing reports that the pages of some file are about to come free.
func (m *Memory) Freeing() bool { return m.allowance.destroying > 0 }

// AwaitSolvency holds a thread back while its kernel is overdrawn, or its space is Braked. It returns nil or ErrWait.
func (s *Space) AwaitSolvency(t *node.Task) error {
	if m := s.memory; m.Pooled() && m.Overdrawn() {
		return m.awaitLoan(t)
	}
	return s.AwaitHost(t)
}

func (m *Memory) awaitLoan(t *node.Task) error {
	m.allowance.borrower.WakeAll()
	return m.allowance.waiters.Wait(t)
}

// wake has the waiters try again, and say again what they want.
func (a *allowance) wake() {
	a.demand = 0
	a.waiters.WakeAll()
}

// AboveMark is the test that follows every step. While it is false there is no need to call Review.
func (m *Memory) AboveMark() bool { return m.Used() > m.allowance.mark }

// Review has a kernel that is short begin to borrow, and sets the next mark at most step bytes ahead, unless that is 0.
func (m *Memory) Review(step uint64) {
	m.allowance.step = step
	if m.allowance.debt > 0 {
		m.Lend(0, true) // what has come free here goes to the debt, before anything else can take it
	}
	if !m.Short() {
		m.allowance.dryUntil = 0
	} else if m.MayBorrow() {
		m.allowance.borrower.WakeAll()
	}
	m.setMark()
}

func (m *Memory) setMark() {
	a := &m.allowance
	a.mark = min(m.Allowance()-min(m.Allowance(), a.margin+a.overhead), uint64(m.frames)*PageSize+m.node.Self().Memory)
	if a.step != 0 {
		a.mark = min(a.mark, m.Used()+a.step)
	}
	if m.brake.on {
		a.mark = min(a.mark, m.Used()+brakeStep)
	}
}

// SetOverhead says how much other packages keep for guests.
func (m *Memory) SetOverhead(bytes uint64) { m.allowance.overhead = bytes }

// AddOverhead counts some more at once. One window is long enough to take a whole margin.
func (m *Memory) AddOverhead(bytes uint64) {
	if m.Pooled() {
		m.allowance.overhead += bytes
	}
}

// AwaitNeed is for the task that borrows. It returns nil when there is a reason to, and until then ErrWait.
func (m *Memory) AwaitNeed(t *node.Task) error {
	a := &m.allowance
	a.refused = nil
	if m.Short() && (m.MayBorrow() || a.waiters.Waiting()) {
		return nil
	}
	a.wake()
	return a.borrower.Wait(t)
}

// Wanted is how much to ask for. It grows with the allowance, so that a large process needs few loans.
func (m *Memory) Wanted() uint64 {
	overdraft := m.Charged() - min(m.Charged(), m.Allowance())
	if overdraft > 0 && m.MostlyFiles() {
		return overdraft + m.allowance.margin/2 // files would take any more, out of what lenders keep from them
	}
	return overdraft + m.allowance.demand + max(2*m.allowance.margin, m.Allowance()/8)
}

// MostlyFiles reports that most of what the kernel uses is Refusable, or that a write is waiting.
func (m *Memory) MostlyFiles() bool { return m.Refusable() > m.Charged()/2 || m.allowance.demand > 0 }

// Lend gives up at most so much of the allowance. The lender keeps enough not to have to borrow at once. From files it
// keeps an eighth of its share besides, so that a chip which is full of them can still run programs.
func (m *Memory) Lend(wanted uint64, forFiles bool) uint64 {
	a := &m.allowance
	kept := m.Charged() + m.expected + 2*a.margin
	if forFiles {
		kept += m.keptFromFiles()
	}
	if a.bytes < kept+a.margin/4 {
		return 0
	}
	a.bytes -= a.repay(a.bytes - kept)
	lent := min(wanted, a.bytes-kept)
	a.bytes, a.lentToFiles = a.bytes-lent, forFiles
	m.setMark()
	m.node.Core.TrimTo(a.bytes) // the host must get back the free pages that this allowance stood for
	return lent
}

// Borrowed adds a loan to the allowance.
func (m *Memory) Borrowed(bytes uint64) {
	m.allowance.bytes += bytes
	m.setMark()
	m.allowance.wake()
}

// Refuse says that the pool is dry. Those who wait in AwaitRoom get ENOSPC, until the next AwaitNeed.
func (m *Memory) Refuse() {
	m.allowance.dryUntil = m.node.Now() + dryFor
	m.allowance.answer(false)
}

// Dismiss is for a pool that is dry until a process has gone, which may itself be waiting for one of the calls in AwaitRoom.
// Those that fit in the margin go on, and the others get ENOSPC.
func (m *Memory) Dismiss() { m.allowance.answer(true) }

func (a *allowance) answer(lenient bool) {
	a.refused, a.lenient = a.waiters.Tasks(), lenient
	a.wake()
}
