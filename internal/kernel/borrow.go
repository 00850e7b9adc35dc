package kernel

import (
	"fmt"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/ipc"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
)

// A kernel that is short of memory borrows allowance (vm/allowance.go) from the others of its pool. Nothing is ever paid
// back: a lender that is short borrows in its turn. When none has any to lend, all drop their copies of pages, store their files, and send
// back those of other pools. If that is not enough, calls are refused if files are to blame, and otherwise the largest process of the largest job
// that is beyond its promise (promise.go) is killed. If none is, the kernel goes into debt.
//
// Invariant: nothing is refused or killed until every kernel of the pool has answered, and no call is refused on
// answers that are older than it. So a kernel that is paused or cut off costs time, and never a process.
//
// Invariant: no call waits long for a kill. The victim may be making that call, or be queued behind it.

func init() { codec.Register((*borrower)(nil), askLoan{}, (*makeRoom)(nil), loan{}, evict{}) }

const (
	// retryGap is how long a borrower waits for a killed process to give its memory up, before it asks again.
	retryGap = 10 * node.Millisecond
	// killPatience is how many times it does so while calls wait. They are counted and not timed, so a pause uses none of it up.
	killPatience = 100
)

// reviewMemory follows each entry, and each step that has taken the kernel's memory above its mark.
func (k *Kernel) reviewMemory() {
	n, m := k.node, k.memory
	if m.Pooled() {
		countOverhead(n)
	}
	m.Review(k.table.ReportUsage())
	if t := k.table.Current; t != nil && m.Pooled() && m.Overdrawn() {
		t.Attention = true // so it waits, and takes no quick path
	}
	if m.Brakes() {
		k.table.AttendToBrake()
	}
	if m.Exhausted() {
		k.killLargest()
	}
	n.Drain()
}

func countOverhead(n *node.Node) {
	vm.Of(n).SetOverhead(proc.Of(n).Overhead() + fs.Overhead(n) + caps.Overhead(n) + ipc.Buffered(n) + vm.Of(n).StoredOverhead() + vm.Of(n).LineOverhead() + vm.Of(n).CutOverhead())
}

// victim is the process that holds most of this kernel's memory, unless that is dying already.
func (k *Kernel) victim() (largest *proc.Process) {
	var most uint64
	for _, p := range k.table.Processes() {
		if weight := p.Space.Weight(); largest == nil || weight > most {
			largest, most = p, weight
		}
	}
	if largest == nil || largest.Dying() || largest.Condemned {
		return nil
	}
	return largest
}

func (k *Kernel) killLargest() {
	if largest := k.victim(); largest != nil {
		job.Report(k.node, largest.Job, fmt.Sprintf("kernel %d ran out of its %d MiB of memory and killed process %d, which held %d MiB; "+
			"a chip file can give it more", k.node.ID, k.node.Self().Memory>>20, largest.PID, largest.Space.Resident()>>20))
		largest.Condemn()
	}
}

// borrower is a task that each kernel of a pool has for ever.
type borrower struct {
	// unasked are the lenders that this pass has not come to. It asks one, and then each time as many again.
	unasked  []node.ID
	version  int // of the pools, when it began
	round    node.Round
	deadline int64
	forFiles bool
	// dropping says that this pass has everybody drop their copies of pages first, and so do all that follow it.
	dropping bool
	// killing says that this pass asks everybody what their jobs hold.
	killing bool
	// costs are what the pass before it has found.
	costs caps.Costs
	// kills is how often it has had to resort to a kill, since it last got anything.
	kills int
}

func (b *borrower) Serve(t *node.Task) (any, error) {
	n, m := t.Node, vm.Of(t.Node)
	countOverhead(n)
	if !m.Short() {
		*b = borrower{} // a loan that comes later still counts
	}
	if b.round.Len() == 0 {
		if n.Now() < b.deadline {
			return nil, t.WakeAt(b.deadline)
		}
		if err := m.AwaitNeed(t); err != nil {
			b.kills = 0
			return nil, err
		}
		b.begin(n)
	}
	if len(b.unasked) > 0 && (b.round.Wait() == nil || n.Now() >= b.deadline) {
		b.askMore(t)
	}
	if err := b.round.Wait(); err != nil && len(b.unasked) > 0 {
		return nil, t.WakeAt(b.deadline)
	} else if err != nil {
		return nil, err
	}
	if len(b.unasked) == 0 {
		b.conclude(n)
	}
	t.Wake() // after those whom it has woken
	return nil, node.ErrWait
}

func (b *borrower) begin(n *node.Node) {
	m, pool := vm.Of(n), n.Pool()
	m.BeginAsking()
	b.version = n.Pools.Version
	first := int(n.Random() % uint64(len(pool)))
	b.unasked = slices.Concat(pool[first:], pool[:first])
	b.forFiles = (b.forFiles || !b.killing) && !m.Overdrawn() && m.MostlyFiles()
}

func (b *borrower) askMore(t *node.Task) {
	count := min(b.round.Len()+1, len(b.unasked))
	for _, id := range b.unasked[:count] {
		b.round.Ask(t, id, askLoan{Version: b.version, Bytes: vm.Of(t.Node).Wanted(), ForFiles: b.forFiles, Drop: b.dropping, Holdings: b.killing, Costs: b.costs})
	}
	b.unasked, b.deadline = b.unasked[count:], t.Node.Now()+vm.LenderPatience
}

// conclude ends a pass after which the kernel is still short.
func (b *borrower) conclude(n *node.Node) {
	var sum loan
	costs := make(caps.Costs, n.Kernels())
	for i := range b.round.Len() {
		answer, _ := b.round.Answer(i)
		l := answer.(loan)
		sum.add(l)
		costs[l.Lender] = l.PerOpenFile
	}
	m, dropping, killing := vm.Of(n), b.dropping, b.killing
	filesToBlame := sum.Refusable > sum.Charged/2 && !m.Overdrawn()
	*b = borrower{kills: b.kills}
	switch {
	case sum.Bytes > 0: // there may be more
		b.kills = 0
	case filesToBlame && !m.Awaited(): // so nobody is refused, and the copies can stay
		m.Refuse()
	case !dropping || !m.AskedInTime():
		b.dropping = true
	case sum.Allowance < n.PoolSize() || sum.Freeing: // a loan was on its way between two others, or will be possible soon
		b.deadline = n.Now() + retryGap
	case !killing:
		b.dropping, b.killing, b.costs, b.forFiles = true, true, costs, filesToBlame
	default:
		b.resolve(n, &sum, filesToBlame)
	}
}

// resolve follows a pass that has found what everybody holds, and nothing to borrow.
func (b *borrower) resolve(n *node.Node, sum *loan, filesToBlame bool) {
	m := vm.Of(n)
	charged := sum.Charged + m.Demand()
	mayRefuse := filesToBlame || !m.Overdrawn() && m.Demand() > 0 && sum.Refusable+m.Demand() > leastForFiles(n)
	switch j := judge(n, &sum.Holdings, charged); {
	case !mayRefuse && (j.beyond.Freeing || len(j.beyond.Jobs) > 0):
		b.kill(n, &j.beyond)
	case (filesToBlame || m.Demand() > 0) && !j.admitsFiles(n, sum.Refusable+m.Demand(), charged, filesToBlame):
		if m.Refuse(); m.Overdrawn() {
			m.Overdraw() // for the threads, which cannot be refused
		}
	default:
		m.Overdraw()
		b.kills = 0
	}
}

func (b *borrower) kill(n *node.Node, holdings *proc.Holdings) {
	if victim, found := holdings.Victim(); found {
		n.Tell(victim.Kernel, evict(victim))
	}
	if b.kills, b.deadline = b.kills+1, n.Now()+retryGap; b.kills > killPatience {
		vm.Of(n).Dismiss()
	}
}

// askLoan answers with a loan.
type askLoan struct {
	Version                  int // of the pools
	Bytes                    uint64
	ForFiles, Drop, Holdings bool
	Costs                    caps.Costs
}

// A loan may be of no Bytes. The rest describes the lender, as it was before.
type loan struct {
	Version                       int
	Bytes                         uint64
	Lender                        node.ID
	Allowance, Charged, Refusable uint64
	PerOpenFile                   uint64
	Freeing                       bool
	Holdings                      proc.Holdings
}

func (r askLoan) Serve(t *node.Task) (any, error) {
	if r.Drop {
		return t.Become(&makeRoom{ask: r})
	}
	return r.answer(t), nil
}

func (r askLoan) answer(t *node.Task) loan {
	m := vm.Of(t.Node)
	if r.Version != t.Node.Pools.Version && !failpoint.On(failpoint.LendFromEarlierPool) {
		return loan{Lender: t.Node.ID} // so the allowances do not add up, and the borrower asks again
	}
	countOverhead(t.Node)
	l := loan{
		Version: r.Version, Lender: t.Node.ID, Allowance: m.Allowance() - m.Debt(), Charged: m.Charged(), Refusable: m.Refusable(),
		PerOpenFile: caps.Cost(t.Node, ipc.Buffered(t.Node)), Freeing: m.Freeing(),
	}
	if t.From != t.Node.ID {
		l.Bytes = m.Lend(r.Bytes, r.ForFiles)
	}
	if r.Holdings {
		l.Holdings = proc.Of(t.Node).Holdings(r.Costs)
	}
	return l
}

// makeRoom is an askLoan for which the lender first gives up all that it can have again.
type makeRoom struct {
	ask        askLoan
	owning     node.Round
	homecoming vm.Homecoming
	stored     bool
	shedding   fs.Shedding
	exile      vm.Exile
}

func (r *makeRoom) Serve(t *node.Task) (any, error) {
	n, m := t.Node, vm.Of(t.Node)
	if r.ask.Version != n.Pools.Version {
		return r.ask.answer(t), nil
	}
	if r.owning.Len() == 0 {
		m.OwnLastingCopies(t, &r.owning)
	}
	if err := r.owning.Wait(); err != nil {
		return nil, err
	}
	if err := r.homecoming.Step(t, r.ask.Bytes); err != nil {
		return nil, err
	}
	if !r.shedding.IsUnderWay() {
		countOverhead(n)
		m.DropCopies()
		r.stored = m.StoreFiles(r.ask.Bytes) || r.stored || r.homecoming.Sent > 0
	}
	if !r.stored || r.shedding.IsUnderWay() {
		if err := r.shedding.Step(t, r.ask.Bytes); err != nil {
			return nil, err
		}
		countOverhead(n)
	}
	relieved := t.From == n.ID && !m.Short()
	if relieved {
		m.Borrowed(0) // those who wait go on, before the copies come back
	} else if err := r.exile.Step(t, r.ask.Bytes); err != nil {
		return nil, err
	}
	l := r.ask.answer(t)
	l.Bytes, l.Freeing = l.Bytes+r.exile.Lent, l.Freeing || relieved || r.stored || r.shedding.More
	return l, nil
}

func (l loan) Install(n *node.Node) {
	if l.Bytes > 0 && l.Version == n.Pools.Version {
		vm.Of(n).Borrowed(l.Bytes)
	}
}

func (l *loan) add(other loan) {
	l.Bytes, l.Allowance = l.Bytes+other.Bytes, l.Allowance+other.Allowance
	l.Charged, l.Refusable = l.Charged+other.Charged, l.Refusable+other.Refusable
	l.Freeing = l.Freeing || other.Freeing
	l.Holdings.Add(other.Holdings)
}

// evict kills a process, unless it has left or is dying already. So borrowers that choose at the same time kill only one.
type evict proc.Victim

func (e evict) Deliver(n *node.Node, _ node.ID) {
	p := proc.Of(n).Process(e.PID)
	if p == nil || p.Dying() || p.Condemned {
		return
	}
	job.Report(n, p.Job, fmt.Sprintf("the chip ran out of its %d MiB of memory and killed process %d, which held %d MiB; %s",
		n.PoolSize()>>20, p.PID, e.Bytes>>20, remedy(n)))
	p.Condemn()
}

// explainFailure tells a job, once on each kernel, that a call or a store has failed because the pool is dry or the disk is full.
func explainFailure(t *proc.Thread, what string, err error) {
	n, account := t.Task.Node, t.Process.Account
	if err == abi.ENOSTORE {
		job.StopForStore(n, t.Process.Job)
		t.Process.Condemn()
	}
	if err != abi.ENOSPC && err != abi.ENOMEM || account.ToldOfDryPool {
		return
	}
	diskIsFull := err == abi.ENOSPC && vm.Of(n).DiskIsFull()
	if !diskIsFull && !vm.Of(n).FoundDry() {
		return
	}
	account.ToldOfDryPool = true
	if diskIsFull {
		job.Report(n, t.Process.Job, fmt.Sprintf("the disk that holds the chip's state has no room for more files, so %s of process %d failed with %v; "+
			"each file is kept there several times", what, t.Process.PID, err))
		return
	}
	job.Report(n, t.Process.Job, fmt.Sprintf("the chip ran out of its %d MiB of memory, which holds /dev/shm and the records of all files too, so %s of process %d failed with %v; %s",
		n.PoolSize()>>20, what, t.Process.PID, err, remedy(n)))
}

func remedy(n *node.Node) string {
	if n.Self().Rationed() || n.ShareOf(n.ID) < n.Self().Memory && n.Pools.Version > 0 {
		return "that is what --host-memory leaves for guests"
	}
	return "a chip file can give its cores more"
}
