// Package proc is processes and threads: their births and deaths, signals, and the one pid space.
//
// A process has one home, which orders all changes to it. Another kernel on which one of its threads
// runs is a member: it has a Process record too, with grants of what the threads share.
package proc

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

func init() { codec.Register(forget{}) }

// PID numbers a process or a thread. It also says which kernel made it.
type PID = int32

const (
	// MaxPID is the greatest that fits in a futex.
	MaxPID   = abi.FUTEX_TID_MASK
	firstPID = 2
)

// Table is one kernel's processes and threads.
type Table struct {
	// Queue has the threads that want the core.
	Queue RunQueue
	// Current is the thread on the core, or nil.
	Current *Thread
	// InLockstep is how many would want it, but wait for their job's next round.
	InLockstep int

	node       *node.Node
	directors  []*director
	lastOnCore PID
	processes  map[PID]*Process
	threads    map[PID]*Thread
	accounts   map[node.Name]*Account // by job
	// went says where each process or thread went when it last left this kernel. Every pointer leads
	// forward in time, behind the hand-off itself, so following them always ends where it is now.
	went map[traveller]pointer
	// seen says where some were last heard of: see whereabouts.go.
	seen map[PID]node.ID
	// tookAlong has those of the processes in went that a search for a file's users must follow (pursue.go).
	tookAlong map[PID]baggage

	// spent is what threads have cost on this core, and spentNicely the user time of those with a nice value above 0.
	spent       Cost
	spentNicely uint64
	// forks counts the PIDs that it has given out, and oomKills the processes that it has killed for want of memory.
	forks, oomKills uint64
	latest          Birth

	load      loadAverages
	births    births
	crowd     crowd
	lifetimes lifetimes
	// sendings are the signals that this kernel has sent of itself, and that are still on their way.
	sendings []*sending

	// ledgers are those of the jobs that are anchored here, and tenants the jobs that are measured here (quota.go).
	ledgers map[node.Name]*ledger
	tenants []*tenant
	// userTurns has those who wait, for each user homed here whose usage is being counted (users.go).
	userTurns map[uint32]*node.Queue
	// freeingUntil is the time until which the last kill for want of memory may still be taking effect.
	freeingUntil int64
	// commandBytes is what the commands of the processes that are homed here take (holdings.go).
	commandBytes uint64
	// filterBytes is the same for the seccomp filters of the threads that are here, as if none were shared.
	filterBytes uint64
	// tracees counts the records that the tracers here have. Each outlives its thread, as a zombie would, until it is waited for.
	tracees int

	// The rest is about the pids that this kernel made.

	serial, emulatedSerial int

	taken    map[PID]bool
	numbered map[PID]*numbered
	zombies  map[PID]*Description
	roots    map[PID]*Root
	groups   map[PID]*group
	watched  map[PID]*pidFD
	// Vacated are the kernels on which children of processes here have ended long computations, the latest last: see vacated.go.
	Vacated []node.ID
}

type traveller struct {
	ID     PID
	Thread bool
}

// A pointer is one step of a trail.
//
// A thread that calls exec takes over the id of the first, whose end some kernels may hear of only later. So each that has
// the id in turn has a life of its own, and the end of one erases no pointer of another.
type pointer struct {
	to   node.ID
	life node.Name
}

var part = node.NewPart(func(n *node.Node) *Table {
	return &Table{
		node: n, processes: map[PID]*Process{}, threads: map[PID]*Thread{}, went: map[traveller]pointer{},
		tookAlong: map[PID]baggage{}, seen: map[PID]node.ID{}, crowd: crowd{byJob: map[node.Name]int{}},
		taken: map[PID]bool{}, zombies: map[PID]*Description{}, roots: map[PID]*Root{}, groups: map[PID]*group{},
		watched: map[PID]*pidFD{}, numbered: map[PID]*numbered{},
		accounts: map[node.Name]*Account{}, ledgers: map[node.Name]*ledger{}, userTurns: map[uint32]*node.Queue{},
	}
})

// Of returns a kernel's table.
func Of(n *node.Node) *Table { return part.Of(n) }

// maker is the kernel that made a pid, where every search for it can start.
func (k *Table) maker(pid PID) node.ID {
	return node.ID(int(max(pid, firstPID)-firstPID) % k.node.Kernels())
}

// Jobs that stand in for qemu-user share the host's files, and name some by their pids. So those are above all that Linux gives out,
// and below what the id of a CPU's clock can hold.
const leastEmulatedPID, emulatedPIDs = 1 << 22, 1<<28 - 1<<22

// IsEmulated reports whether a pid is in their range.
func IsEmulated(pid PID) bool { return pid >= leastEmulatedPID }

// newPID takes the next of this kernel's share of the numbers. hostPID is as in Settings.
//
// Such jobs have a count of their own. Many chips may run them at once or in turn, so it begins at a place that follows from the first
// command's pid. Multiples of the golden ratio leave the most room between those of pids that are near each other.
func (k *Table) newPID(hostPID PID) PID {
	const goldenRatio = 0x9e3779b9 // its fraction, times 1<<32
	kernels := k.node.Kernels()
	serial, least, end := &k.serial, 0, int(fs.Unborn)
	if hostPID != 0 {
		serial, least, end = &k.emulatedSerial, leastEmulatedPID/kernels+1, leastEmulatedPID+emulatedPIDs
		if *serial == 0 {
			*serial = least + int(uint64(uint32(hostPID)*goldenRatio)*emulatedPIDs>>32)/kernels
		}
	}
	for {
		pid := firstPID + *serial*kernels + int(k.node.ID)
		if *serial++; pid >= end {
			*serial = least
		} else if !k.taken[PID(pid)] && k.groups[PID(pid)] == nil {
			k.taken[PID(pid)] = true
			k.forks, k.latest = k.forks+1, Birth{PID(pid), k.node.Now()}
			return PID(pid)
		}
	}
}

// find returns a process at its home. Elsewhere the error forwards t's request towards it.
// A zombie is not found.
func (k *Table) find(t *node.Task, pid PID) (*Process, error) {
	if p := k.processes[pid]; p != nil && p.atHome() {
		return p, nil
	} else if p != nil {
		return nil, t.Forward(p.Home)
	}
	if next, left := k.went[traveller{ID: pid}]; left {
		return nil, t.Forward(next.to)
	}
	if maker := k.maker(pid); maker != k.node.ID {
		return nil, t.Forward(maker)
	}
	return nil, abi.ESRCH
}

// A lookup finds a process for a guest, which as in Linux may name it by the id of any of its threads.
type lookup struct{ byThread, resolved bool }

// find is Table.find. It replaces a thread's id by its process's. Init cannot be had, and gives EPERM.
func (l *lookup) find(t *node.Task, id *PID) (*Process, error) {
	k := Of(t.Node)
	if *id == Init {
		return nil, abi.EPERM
	}
	if !l.byThread {
		if p, err := k.find(t, *id); err != abi.ESRCH || l.resolved {
			return p, err
		}
		l.byThread = true
	}
	thread, err := k.FindThread(t, *id)
	if err != nil {
		return nil, err
	}
	*id, *l = thread.Process.PID, lookup{resolved: true}
	return k.find(t, *id)
}

// FindThread returns a thread where it is. Elsewhere the error forwards t's request towards it.
func (k *Table) FindThread(t *node.Task, tid PID) (*Thread, error) {
	if thread := k.threads[tid]; thread != nil {
		return thread, nil
	}
	if next, left := k.went[traveller{tid, true}]; left {
		return nil, t.Forward(next.to)
	}
	// A first thread that has moved with its process leaves no pointers of its own.
	if _, err := k.find(t, tid); err != nil {
		return nil, err
	}
	return nil, abi.ESRCH
}

// FindThreadOrZombie is FindThread, but returns nil and no error for a first thread that has ended. As on Linux, its id
// stands until its process is reaped.
func (k *Table) FindThreadOrZombie(t *node.Task, tid PID) (*Thread, error) {
	thread, err := k.FindThread(t, tid)
	if err == abi.ESRCH && (k.processes[tid] != nil || k.zombies[tid] != nil) {
		return nil, nil
	}
	return thread, err
}

// forgetAll removes the pointers to something that has ended.
func (k *Table) forgetAll(who traveller, life node.Name, visited node.Set, free bool) {
	if free {
		visited.Add(k.maker(who.ID))
	}
	for _, id := range visited {
		k.node.Tell(id, forget{who, life, free})
	}
}

type forget struct {
	Who  traveller
	Life node.Name
	Free bool // the number may be used again
}

func (f forget) Deliver(n *node.Node, _ node.ID) {
	if Of(n).went[f.Who].life == f.Life {
		Of(n).forgetTrail(f.Who)
	}
	if f.Free {
		Of(n).free(f.Who.ID)
	}
}

// Process returns the record that this kernel has of a process, or nil.
func (k *Table) Process(pid PID) *Process { return k.processes[pid] }

// Processes returns the records that this kernel has, homed here or not, in order.
func (k *Table) Processes() []*Process {
	all := make([]*Process, 0, len(k.processes))
	for _, pid := range slices.Sorted(maps.Keys(k.processes)) {
		all = append(all, k.processes[pid])
	}
	return all
}
