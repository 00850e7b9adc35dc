package proc

import (
	"cmp"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// Holdings say what the processes on some kernels hold, so that one can be chosen to be killed for want of memory.
type Holdings struct {
	Jobs []Holding
	// Freeing says that memory is about to come free, so that nothing more should be killed yet.
	Freeing bool
}

// A Holding is the memory that one job's processes have mapped.
type Holding struct {
	Job   node.Name
	Bytes uint64
	Parts []Portion
	// Limit is the Memory of its Quota, and Cohort the version of the pools under which it began.
	Limit  uint64
	Cohort int
}

// A Victim is a process that holds so many Bytes, and the kernel on which it holds the most.
type Victim struct {
	Kernel node.ID
	PID    PID
	Bytes  uint64
}

// A Portion is what one process holds on one kernel.
type Portion struct {
	Victim
	// Bias is what its oom_score_adj adds, once for the whole process.
	Bias int64
}

const (
	// freeingTime is how long after a kill its memory may take to come free on other kernels.
	freeingTime = 50 * node.Millisecond
	// cullTime is for how long after one the job may not fork on that kernel, if it is still short.
	cullTime = node.Second
	// threadOverhead is about what the records of a thread or a zombie take of the host's memory.
	threadOverhead = 4 << 10
	// wordOverhead is what a string of a Command takes beside its bytes.
	wordOverhead = 16
	// commandCopies is how often a Command is paid for. Unlike a page, it is copied into every checkpoint, and sent with each.
	commandCopies = 6
)

// Overhead is about what the table takes of the host's memory.
func (k *Table) Overhead() uint64 {
	return uint64(k.tasks()+k.tracees)*threadOverhead + k.commandBytes + k.filterBytes
}

// holdCommand and dropCommand count the commands of the processes that are homed here, each once. A command may take
// megabytes, and stays even if the program gives up the pages of its own copy.
func (k *Table) holdCommand(c *Command) {
	if c == nil {
		return
	}
	if c.holders++; c.holders == 1 {
		k.commandBytes += c.cost()
		vm.Of(k.node).AddOverhead(c.cost()) // one window has time for many execs
	}
}

func (k *Table) dropCommand(c *Command) {
	if c == nil {
		return
	}
	if c.holders--; c.holders == 0 {
		k.commandBytes -= c.cost()
	}
}

func (c *Command) cost() (bytes uint64) {
	for _, words := range [...][]string{c.Argv, c.Env} {
		for _, word := range words {
			bytes += uint64(len(word)) + wordOverhead
		}
	}
	return bytes * commandCopies
}

// holders lists a process for each address space of one job here, or of all for the zero Name, and reports whether memory is about to come free.
// A process that is dying counts against the chip, so that no smaller one is killed in its place, but not against its job's quota.
func (k *Table) holders(job node.Name) (holders []*Process, freeing bool) {
	freeing, seen := k.node.Now() < k.freeingUntil, map[*vm.Space]bool{}
	for _, p := range k.Processes() {
		switch {
		case job != node.Name{} && p.Job != job:
		case p.Condemned:
			freeing = true
		case p.Dying() && job != node.Name{}:
		case !seen[p.Space]:
			seen[p.Space], holders = true, append(holders, p)
		}
	}
	return holders, freeing
}

// portion is that of a process which has so many bytes here, beside the records of its tracees and filters.
func (p *Process) portion(bytes uint64) Portion {
	bytes += uint64(p.tracees.count()) * threadOverhead
	for _, t := range p.threads {
		bytes += t.Filters.Weight()
	}
	return Portion{Victim: Victim{p.table.node.ID, p.PID, bytes}, Bias: Badness(p.table.node, 0, p.groupState.OOMAdjust)}
}

// Holdings are those of all jobs on this kernel. With costs, open files count too, and each process's part of its command.
func (k *Table) Holdings(costs caps.Costs) Holdings {
	holders, freeing := k.holders(node.Name{})
	h, uses := Holdings{Freeing: freeing}, make([][]vm.Use, len(holders))
	for i, p := range holders {
		uses[i] = p.Space.Uses()
	}
	for i, shared := range vm.Divide(uses, vm.Of(k.node).Held) {
		p := holders[i]
		part := p.portion(p.Space.Proportional() + shared + costs.Of(p.Files))
		if costs != nil && p.atHome() && p.attributes.Command != nil {
			part.Bytes += p.attributes.Command.cost() / uint64(max(p.attributes.Command.holders, 1))
		}
		h.add(Holding{p.Job, part.Bytes, []Portion{part}, p.quota.Memory, p.quota.cohort})
	}
	return h
}

// Add adds those of another kernel.
func (h *Holdings) Add(other Holdings) {
	h.Freeing = h.Freeing || other.Freeing
	for _, one := range other.Jobs {
		h.add(one)
	}
}

func (h *Holdings) add(one Holding) {
	i := slices.IndexFunc(h.Jobs, func(other Holding) bool { return other.Job == one.Job })
	if i < 0 {
		i, h.Jobs = len(h.Jobs), append(h.Jobs, Holding{Job: one.Job, Limit: one.Limit, Cohort: one.Cohort})
	}
	h.Jobs[i].Bytes += one.Bytes
	h.Jobs[i].Parts = append(h.Jobs[i].Parts, one.Parts...)
}

// largest weighs each process by what it holds on all the kernels together.
func (h Holding) largest() Victim {
	bytes := map[PID]uint64{}
	for _, part := range h.Parts {
		bytes[part.PID] += part.Bytes
	}
	worst := slices.MaxFunc(h.Parts, func(a, b Portion) int {
		return cmp.Or(cmp.Compare(int64(bytes[a.PID])+a.Bias, int64(bytes[b.PID])+b.Bias), cmp.Compare(a.Bytes, b.Bytes))
	})
	return Victim{worst.Kernel, worst.PID, bytes[worst.PID]}
}

// LargestPart is the most that one of its processes holds on one kernel.
func (h Holding) LargestPart() (bytes uint64) {
	for _, part := range h.Parts {
		bytes = max(bytes, part.Bytes)
	}
	return bytes
}

// Bytes is what all the jobs hold.
func (h *Holdings) Bytes() (bytes uint64) {
	for _, job := range h.Jobs {
		bytes += job.Bytes
	}
	return bytes
}

// Victim is the largest process of the largest job, unless it is too soon to choose.
func (h *Holdings) Victim() (_ Victim, found bool) {
	if h.Freeing || len(h.Jobs) == 0 {
		return Victim{}, false
	}
	return slices.MaxFunc(h.Jobs, func(a, b Holding) int { return cmp.Compare(a.Bytes, b.Bytes) }).largest(), true
}

// Condemn kills a process for want of memory.
func (p *Process) Condemn() {
	p.noteCondemned()
	p.Terminate(abi.StatusKilled(abi.SIGKILL))
}

func (p *Process) noteCondemned() {
	p.Condemned, p.table.freeingUntil = true, p.table.node.Now()+freeingTime
	p.table.oomKills++
	p.Account.culledUntil = p.table.node.Now() + cullTime
}

// culled reports that a fork would only take the place of what has just been killed.
func (a *Account) culled(n *node.Node) bool { return n.Now() < a.culledUntil && vm.Of(n).Short() }

// AttendToBrake has the threads whose spaces are Braked come to where they wait for that.
func (k *Table) AttendToBrake() {
	for _, p := range k.Processes() {
		if p.Space.Braked() {
			p.alertThreads()
		}
	}
}

func (p *Process) alertThreads() {
	for _, t := range p.threads {
		t.Attention = true
	}
}
