package proc

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// The lists of the chip's processes ask the kernels that made the pids. That counts each once, however it moves meanwhile.
//
// Invariant: a list that leaves out a process says so.

func init() {
	codec.Register((*describeAll)(nil), Listing{}, listMade{}, []abode(nil))
}

// A Listing describes processes, in order, without their environments.
type Listing struct {
	Found []Description
	// Silent are the kernels that did not answer. Unreached are processes that others made, and that wait for one of those.
	Silent    node.Set
	Unreached []PID
}

// List describes every process on the chip but Init. It gives up on kernels as node.Canvass does, and may return ErrWait.
func List(t *node.Task, round *node.Round, patience int64) (Listing, error) {
	replies, err := node.Canvass(t, round, &describeAll{Patience: patience}, patience)
	all := Listing{Silent: replies.Silent}
	var found []*Description // which are too large to sort
	for _, answer := range replies.Answers {
		some, _ := answer.(Listing)
		for i := range some.Found {
			found = append(found, &some.Found[i])
		}
		all.Unreached = append(all.Unreached, some.Unreached...)
	}
	slices.SortFunc(found, func(a, b *Description) int { return int(a.PID - b.PID) })
	slices.Sort(all.Unreached)
	all.Found = make([]Description, len(found))
	for i, d := range found {
		all.Found[i] = *d
	}
	return all, err
}

// describeAll answers with a Listing of the processes whose pids this kernel made.
type describeAll struct {
	// Patience is how long it waits once answers have ceased to come.
	Patience int64

	pids  []PID
	round node.Round
	lull  node.Lull
}

func (r *describeAll) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		r.pids = slices.Sorted(maps.Keys(Of(t.Node).taken))
		for _, pid := range r.pids {
			r.round.Ask(t, t.Node.ID, &describe{PID: pid, brief: true, lookup: lookup{resolved: true}})
		}
	}
	if r.round.Wait() != nil && r.lull.Length(t) < r.Patience {
		return nil, node.ErrWait
	}
	all := Listing{Found: make([]Description, 0, len(r.pids))}
	for i, pid := range r.pids {
		if answer, err := r.round.Answer(i); answer != nil {
			all.Found = append(all.Found, answer.(Description))
		} else if err == nil {
			all.Unreached = append(all.Unreached, pid)
		}
	}
	return all, nil
}

// listedArguments is how many bytes of a command List gives.
const listedArguments = 2048

// brief keeps what a Listing shows.
func (d *Description) brief() Description {
	b := Description{PID: d.PID, State: d.State, Kernel: d.Kernel, Job: d.Job, Threads: d.Threads, Time: d.Time, Resident: d.Resident}
	b.Attributes.Parent, b.Attributes.Name = d.Attributes.Parent, d.Attributes.Name
	b.Attributes.Group, b.Attributes.Credentials = d.Attributes.Group, d.Attributes.Credentials
	if command := d.Attributes.Command; command != nil {
		b.Attributes.Command = &Command{Argv: Abridge(command.Argv, listedArguments)}
	}
	return b
}

// ListPIDs lists every process but Init, in order, with one question to each kernel. It leaves out those that silent kernels
// have made or were sent, since whoever looked at one would wait. It may return ErrWait.
func ListPIDs(t *node.Task, round *node.Round) (pids []PID, silent node.Set, _ error) {
	replies, err := node.Canvass(t, round, listMade{}, node.LongPatience)
	for _, answer := range replies.Answers {
		made, _ := answer.([]abode)
		for _, a := range made {
			if !replies.Silent.Has(a.Kernel) {
				pids = append(pids, a.PID)
			}
		}
	}
	slices.Sort(pids)
	return pids, replies.Silent, err
}

// An abode is where a search for a process goes first.
type abode struct {
	PID    PID
	Kernel node.ID
}

// listMade answers with the abodes of the processes and zombies whose pids this kernel made.
type listMade struct{}

func (listMade) Serve(t *node.Task) (any, error) {
	k := Of(t.Node)
	var made []abode
	for _, pid := range slices.Sorted(maps.Keys(k.taken)) {
		if p := k.processes[pid]; p != nil {
			made = append(made, abode{pid, p.Home})
		} else if k.zombies[pid] != nil {
			made = append(made, abode{pid, t.Node.ID})
		} else if next, left := k.went[traveller{ID: pid}]; left {
			made = append(made, abode{pid, next.to})
		}
	}
	t.Node.Ticks += uint64(len(k.taken))
	return made, nil
}
