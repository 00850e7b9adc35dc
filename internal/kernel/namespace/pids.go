package namespace

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
)

// Kernels know processes and threads only by the chip's pids. A PID namespace gives each of its own, and of those beneath it, a number
// as well. Its home has the table, and is asked whenever a pid passes to or from a guest that is in it: see Translator.
//
// Invariant: a pid has its numbers before its thread exists, and a number keeps its meaning after that has ended, until the numbers
// have gone round. So an answer is right however long the question took.

func init() {
	codec.Register((*pidTable)(nil), Bind{}, Bound{}, Unbind{}, Close{}, AwaitEmpty{}, []int32(nil))
}

const (
	// InitNumber is that of a PID namespace's first process.
	InitNumber = 1
	// Nobody is a pid that no process has.
	Nobody = abi.FUTEX_TID_MASK
	// mostNumbers is how many there are before they go round, as on Linux.
	mostNumbers = 1 << 22
)

type pidTable struct {
	// pids has the one that was last given each number, beginning with init's. So many numbers are skipped after that.
	pids    []int32
	skipped int32
	next    int
	// places has the place in pids of those that still name a thread, a zombie or a process group. tasks has the first two sorts.
	places map[int32]int
	tasks  map[int32]bool
	// closed says that init is ending, or never came to be.
	closed  bool
	emptied node.Queue
}

// NewPIDs makes a PID namespace for the children of a thread of a job.
func NewPIDs(n *node.Node, job node.Name, by *cred.Credentials) (Held, error) {
	made, err := by.NewPIDs(NewID(n, cred.PIDKind))
	if err != nil {
		return Held{}, err
	}
	r := &Record{Namespace: made, Job: job, Private: &pidTable{places: map[int32]int{}, tasks: map[int32]bool{}}}
	ticket, err := Create(n, r, 0)
	return Held{made, ticket}, err
}

// NewJobsPIDs makes one in which a job is to begin, with an init that is outside it, and gives its first process a number.
// A session that has another leader gets the number before.
func NewJobsPIDs(n *node.Node, job node.Name, init, session, first, number int32) Held {
	made, _ := (*cred.Credentials)(nil).NewPIDs(NewID(n, cred.PIDKind))
	pids := slices.Compact([]int32{init, session, first})
	table := &pidTable{pids: pids, skipped: number - int32(len(pids)), next: len(pids), places: map[int32]int{}, tasks: map[int32]bool{first: true}}
	for place, pid := range pids {
		table.places[pid] = place
	}
	return Held{made, (&Record{Namespace: made, Job: job, Private: table}).keep(n)}
}

// tableOf returns an empty one for a namespace that has ended.
func tableOf(n *node.Node, id ID) *pidTable {
	if r := Look(n, id); r != nil {
		return r.Private.(*pidTable)
	}
	return &pidTable{closed: true}
}

func (table *pidTable) numberAt(place int) int32 {
	if place == 0 {
		return InitNumber
	}
	return InitNumber + table.skipped + int32(place)
}

// inUse reports whether the number at a place still names something.
func (table *pidTable) inUse(place int) bool {
	if place < 0 || place >= len(table.pids) {
		return false
	}
	at, known := table.places[table.pids[place]]
	return known && at == place
}

// pidOf returns Nobody for a number that is not in use. Without onlyInUse, that is the pid which last had it, unless that has another by now.
func (table *pidTable) pidOf(number int32, onlyInUse bool) int32 {
	place := 0
	if number != InitNumber {
		place = int(number - InitNumber - table.skipped)
	}
	if place < 0 || place >= len(table.pids) || table.numberAt(place) != number {
		return Nobody
	} else if _, bound := table.places[table.pids[place]]; !table.inUse(place) && (onlyInUse || bound) {
		return Nobody
	}
	return table.pids[place]
}

// numberOf returns 0 for a pid that has none, or with onlyInUse has ended.
func (table *pidTable) numberOf(n *node.Node, pid int32, onlyInUse bool) int32 {
	if place, known := table.places[pid]; known {
		return table.numberAt(place)
	}
	for back := 1; back <= len(table.pids) && !onlyInUse; back++ { // most often it has only just ended
		n.Ticks++
		if place := (table.next - back + len(table.pids)) % len(table.pids); table.pids[place] == pid {
			return table.numberAt(place)
		}
	}
	return 0
}

func (table *pidTable) bytes() int { return 4*len(table.pids) + 64*len(table.places) }

// Bind gives a new pid a number, at the namespace's home, and answers with a Bound. As on Linux, it fails with ENOMEM once init has ended.
type Bind struct {
	ID  ID
	PID int32
}

// Bound is a Number, and the pid of the namespace's Init.
type Bound struct{ Number, Init int32 }

// Serve implements node.Request.
func (b Bind) Serve(t *node.Task) (any, error) {
	table := tableOf(t.Node, b.ID)
	if table.closed || Look(t.Node, b.ID).Resize(t.Node, table.bytes()) != nil {
		return nil, abi.ENOMEM
	} else if len(table.places) >= mostNumbers {
		return nil, abi.EAGAIN
	}
	place := table.next % mostNumbers
	for table.inUse(place) {
		place = (place + 1) % mostNumbers
	}
	if table.next = place + 1; place == len(table.pids) {
		table.pids = append(table.pids, 0)
	}
	table.pids[place], table.places[b.PID], table.tasks[b.PID] = b.PID, place, true
	return Bound{table.numberAt(place), table.pids[0]}, nil
}

// Unbind tells the home that no thread or zombie has a pid any more. If that still NamesGroup, another must follow.
type Unbind struct {
	ID         ID
	PID        int32
	NamesGroup bool
}

// Deliver implements node.Notice.
func (u Unbind) Deliver(n *node.Node, _ node.ID) {
	table := tableOf(n, u.ID)
	if !u.NamesGroup {
		delete(table.places, u.PID)
	}
	delete(table.tasks, u.PID)
	if table.closed = table.closed || len(table.pids) > 0 && table.pids[0] == u.PID; len(table.tasks) <= 1 {
		table.emptied.WakeAll()
	}
}

// Close has a namespace give out no more numbers. It is for init, and answers with the pids of the others that are in it, a []int32.
type Close struct{ ID ID }

// Serve implements node.Request.
func (c Close) Serve(t *node.Task) (any, error) {
	table := tableOf(t.Node, c.ID)
	table.closed = true
	return slices.DeleteFunc(slices.Sorted(maps.Keys(table.tasks)), func(pid int32) bool { return pid == table.pids[0] }), nil
}

// AwaitEmpty follows Close, and answers once all of those have been reaped.
type AwaitEmpty struct{ ID ID }

// Serve implements node.Request.
func (a AwaitEmpty) Serve(t *node.Task) (any, error) {
	if table := tableOf(t.Node, a.ID); len(table.tasks) > 1 {
		return nil, table.emptied.Wait(t)
	}
	return nil, nil
}
