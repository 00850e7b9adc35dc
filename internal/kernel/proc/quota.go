package proc

import (
	"fmt"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// A job with a Quota has a ledger at its anchor. A job without one sends nothing, and is measured by nobody.
//
// Invariant: a thread is in the ledger before it is made, and is out of it before its process's end can be seen.
// So the limit on threads is exact.
//
// Invariant: a job that has grown beyond a kernel's last report runs no further there until it has been found within its quota.
// So it cannot pass that by more than a step on each kernel, or what one call takes, nor end before it has been judged.

func init() {
	codec.Register(admitThread{}, discharge{}, (*usageReport)(nil), (*reporting)(nil), (*inspection)(nil), (*condemn)(nil))
}

// A Quota bounds a whole job, on all kernels together. Zero is no bound.
type Quota struct {
	// Memory is the bytes that its processes may hold, privately, in shared memory, or in files that they have mapped to write.
	Memory uint64
	// Threads counts the first thread of each process too.
	Threads int

	// cohort is the version of the pools under which the job began. That bounds it together with others: see node/promise.go.
	cohort int
}

func (q Quota) needsLedger() bool { return q.Memory != 0 || q.Threads != 0 }

const (
	// usageStep is by how much a kernel's memory may grow before it measures the jobs that have a quota.
	usageStep = 256 << 10
	// Usage is reported in so many parts of the quota.
	usageParts = 64
	// inspectionGap is the time between inspections of a job that seems to be over its quota.
	inspectionGap = 50 * node.Millisecond
	// mostBreaches is how many of them the user is told of.
	mostBreaches = 5
)

type ledger struct {
	job     node.Name
	quota   Quota
	threads int
	// usage has each kernel's last report, and bound is their sum. Shared pages are in it many times.
	usage   map[node.ID]usage
	kernels node.Set
	bound   uint64
	// left is at least the shared memory that has dropped out of the reports and is still there, since the job maps it elsewhere.
	left       uint64
	inspecting bool
	// grown counts the reports of growth. The job has been found within its quota after the first cleared of them.
	grown, cleared uint64
	judged, urged  node.Queue
	// condemning says that a kill is under way. No thread leaves the ledger meanwhile, so the job cannot end before that is in breaches.
	condemning bool
	refused    bool
	breaches   []string
	// measured is the sum without the reports' margins. Beyond allowed, the job is parked: see queued.go.
	measured, allowed uint64
	parked            node.Set
	outgrown          node.Queue
}

// Breaches say what has been done to the job for going over its quota.
func (r *Root) Breaches() []string {
	if r.ledger == nil {
		return nil
	}
	return r.ledger.breaches
}

// openLedger is for a job's first process.
func (p *Process) openLedger(quota Quota) *ledger {
	quota.cohort = p.table.node.Pools.Version
	p.setQuota(quota)
	if !quota.needsLedger() {
		return nil
	}
	l := &ledger{job: p.Job, quota: quota, threads: 1, usage: map[node.ID]usage{}, allowed: quota.Memory}
	p.table.ledgers[p.Job] = l
	return l
}

// A tenant is a job with a quota of memory, as a kernel that runs some of it sees it.
type tenant struct {
	job       node.Name
	processes []*Process
	reported  uint64
	// Since the last report, so many bytes have been divided from a fork's, and so many of shared memory have left. Both may be growth
	// that does not show here. memory is how much of that it had at the last look.
	divided, left, memory uint64
	// unjudged counts its reports of growth that have no answer yet.
	unjudged int
}

// setQuota must be called for each new record of a process.
func (p *Process) setQuota(quota Quota) {
	p.quota = quota
	if quota.Memory == 0 {
		return
	}
	k := p.table
	i := slices.IndexFunc(k.tenants, func(t *tenant) bool { return t.job == p.Job })
	if i < 0 {
		i, k.tenants = len(k.tenants), append(k.tenants, &tenant{job: p.Job})
	}
	p.tenant, k.tenants[i].processes = k.tenants[i], append(k.tenants[i].processes, p)
}

// ReportUsage tells anchors of what has changed. It returns by how much memory may grow before the next call, or 0 for any amount.
func (k *Table) ReportUsage() (step uint64) {
	if len(k.tenants) == 0 {
		return 0
	}
	for _, t := range k.tenants {
		t.processes = slices.DeleteFunc(t.processes, func(p *Process) bool { return k.processes[p.PID] != p })
		var bytes, memory, part uint64
		files := map[vm.ObjectID]bool{}
		for _, p := range t.processes {
			shared, its := p.Space.SharedWeight(files)
			bytes, memory, part = bytes+p.Space.Weight()+shared, memory+its, p.quota.Memory/usageParts
			t.divided += p.Space.TakeDivided()
		}
		t.left, t.memory = t.left+t.memory-min(t.memory, memory), memory
		if grown := bytes+t.divided+t.left > t.reported; grown || bytes+2*part < t.reported {
			k.node.Spawn(&reporting{tenant: t, report: usageReport{Job: t.job, Usage: usage{bytes + part, bytes}, Left: t.left, Grown: grown}})
			t.reported, t.divided, t.left = bytes+part, 0, 0
			if grown {
				t.hold()
			}
		}
	}
	k.tenants = slices.DeleteFunc(k.tenants, func(t *tenant) bool { return len(t.processes) == 0 })
	return usageStep
}

func (t *tenant) hold() {
	t.unjudged++
	for _, p := range t.processes {
		p.alertThreads()
	}
}

// MemoryLimit is the job's, or 0.
func (p *Process) MemoryLimit() uint64 { return p.quota.Memory }

// PaysToMoveWhole reports that the process would then count for notably more against its job's quota, since the pages that it shares
// with its forks would be copied.
func (p *Process) PaysToMoveWhole() bool {
	least := p.quota.Memory / usageParts
	return least > 0 && p.Space.Resident() > least && p.Space.Weight() > p.Space.Proportional()+least
}

// awaitsVerdict reports whether the process's threads are held.
func (p *Process) awaitsVerdict() bool { return p.tenant != nil && p.tenant.unjudged > 0 }

// reporting makes a report, and then lets a tenant go on that was held for it.
type reporting struct {
	tenant *tenant
	report usageReport
	ask    node.Ask
}

func (r *reporting) Serve(t *node.Task) (any, error) {
	if err := r.ask.Do(t, r.report.Job.Home, new(r.report)); err == node.ErrWait || !r.report.Grown {
		return nil, err
	}
	if r.tenant.unjudged--; r.tenant.unjudged == 0 {
		for _, p := range r.tenant.processes {
			p.Account.released.WakeAll()
		}
	}
	return nil, nil
}

// A usage says that a job holds no more than so many Bytes on a kernel, and how many were Measured.
type usage struct{ Bytes, Measured uint64 }

// A usageReport is served at the anchor. If the job has Grown, it is answered only when that is within its quota.
type usageReport struct {
	Job   node.Name
	Usage usage
	Left  uint64 // as in a tenant
	Grown bool

	ledger *ledger
	number uint64
}

func (r *usageReport) Serve(t *node.Task) (any, error) {
	if r.ledger == nil {
		if r.ledger = Of(t.Node).ledgers[r.Job]; r.ledger == nil {
			return nil, nil
		}
		r.ledger.left += r.Left
		if r.ledger.note(t.Node, t.From, r.Usage); r.Grown {
			r.ledger.grown++
			r.number = r.ledger.grown
			r.ledger.urged.WakeAll()
		}
	}
	if l := r.ledger; l.inspecting && l.cleared < r.number {
		return nil, l.judged.Wait(t)
	}
	return nil, nil
}

func (l *ledger) note(n *node.Node, kernel node.ID, now usage) {
	last := l.usage[kernel]
	l.bound, l.measured, l.usage[kernel] = l.bound+now.Bytes-last.Bytes, l.measured+now.Measured-last.Measured, now
	if l.isOutgrown() {
		l.parkOn(n, kernel)
	}
	if l.kernels.Add(kernel); now.Bytes == 0 { // the job has left, and must not wait for that kernel again
		l.kernels.Remove(kernel)
	}
	if l.mayBeOver() && !l.inspecting {
		l.inspecting = true
		n.Spawn(&inspection{ledger: l})
	}
}

func (l *ledger) mayBeOver() bool { return l.bound+l.left > l.quota.Memory }

// An inspection counts a job's memory exactly, again and again for as long as the reports add up to too much.
type inspection struct {
	ledger *ledger
	count  reckoning
	next   int64
	// covers is how many reports of growth had come when the last count began. A later one need not wait for next.
	covers uint64
	// left is the ledger's at that time.
	left uint64
	// confirming says that the last count was too high. A kill takes two, since a page that moves can be met twice.
	confirming bool
	victim     Victim
	kill       node.Ask
}

// condemn sees the victim's kill through. It returns nil or ErrWait.
func (r *inspection) condemn(t *node.Task) error {
	l := r.ledger
	err := r.kill.Do(t, r.victim.Kernel, &condemn{PID: r.victim.PID})
	if l.condemning = err == node.ErrWait; l.condemning {
		return err
	}
	if err == nil && len(l.breaches) < mostBreaches {
		l.breaches = append(l.breaches, fmt.Sprintf("the job went over its --memory of %d MiB, so process %d was killed, which held %d MiB",
			l.quota.Memory>>20, r.victim.PID, r.victim.Bytes>>20))
	}
	r.kill = node.Ask{}
	l.judged.WakeAll()
	return nil
}

func (r *inspection) Serve(t *node.Task) (any, error) {
	n, l := t.Node, r.ledger
	if l.condemning && r.condemn(t) != nil {
		return nil, node.ErrWait
	}
	if !r.count.begun() && (!l.mayBeOver() || l.threads == 0) {
		l.inspecting = false
		l.judged.WakeAll()
		return nil, nil
	}
	if !r.count.begun() {
		if n.Now() < r.next && l.grown == r.covers {
			_ = l.urged.Wait(t)
			return nil, t.WakeAt(r.next)
		}
		r.covers, r.left = l.grown, l.left
	}
	all, memory, err := r.count.step(t, l.kernels, askClaims{l.job, r.confirming})
	if err != nil {
		return nil, err
	}
	l.left -= r.left - min(r.left, memory)
	r.count, r.next = reckoning{}, n.Now()+inspectionGap
	victim, found := all.Victim()
	within := len(all.Jobs) == 0 || all.Jobs[0].Bytes <= l.quota.Memory
	if within {
		l.cleared = r.covers
		l.judged.WakeAll()
	}
	over := found && !within
	if r.confirming = over && !r.confirming; r.confirming {
		r.next = n.Now()
	} else if over {
		if r.victim = victim; r.condemn(t) != nil {
			return nil, node.ErrWait
		}
	} else if found && all.Jobs[0].Bytes > l.bound-l.bound/4 {
		r.next = n.Now() + inspectionGap/10 // little is shared, so it is really close to its quota
	}
	return r.Serve(t)
}

// condemn is served where the process holds the most, and then at its home. It fails with ESRCH if that has left, or is ending anyway.
type condemn struct {
	PID   PID
	Noted bool
}

func (c *condemn) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[c.PID]
	if p == nil || p.Dying() {
		return nil, abi.ESRCH
	}
	if !c.Noted {
		p.noteCondemned()
	}
	if c.Noted = true; !p.atHome() {
		return nil, t.Forward(p.Home)
	}
	p.terminate(abi.StatusKilled(abi.SIGKILL))
	return nil, nil
}

// enrolThread returns nil if the process's job may have one more thread, or EAGAIN, or ErrWait.
func (p *Process) enrolThread(t *node.Task, ask *node.Ask) error {
	if !p.quota.needsLedger() {
		return nil
	}
	return ask.Do(t, p.Job.Home, admitThread{p.Job})
}

// dischargeThread undoes enrolThread. It returns nil or ErrWait.
func (p *Process) dischargeThread(t *node.Task, ask *node.Ask) error {
	if !p.quota.needsLedger() {
		return nil
	}
	return ask.Do(t, p.Job.Home, discharge{p.Job})
}

type admitThread struct{ Job node.Name }

func (r admitThread) Serve(t *node.Task) (any, error) {
	l := Of(t.Node).ledgers[r.Job]
	if l.quota.Threads == 0 || l.threads < l.quota.Threads {
		l.threads++
		return nil, nil
	}
	if !l.refused {
		l.refused = true
		l.breaches = append(l.breaches, fmt.Sprintf("the job was refused a process or thread beyond its --pids of %d", l.quota.Threads))
	}
	return nil, abi.EAGAIN
}

type discharge struct{ Job node.Name }

func (r discharge) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	if l := k.ledgers[r.Job]; l.condemning {
		return nil, l.judged.Wait(t)
	}
	k.ledgers[r.Job].threads--
	if k.ledgers[r.Job].threads == 0 {
		delete(k.ledgers, r.Job)
	}
	return nil, nil
}
