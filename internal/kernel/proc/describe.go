package proc

import (
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

func init() {
	codec.Register((*describe)(nil), Description{}, (*listMaps)(nil), (*MeasureMemory)(nil), SetName(""), (*NameThread)(nil), DeathWish{})
	codec.Register(ListChildren{}, Children(nil))
}

// State is what ps shows a process to be doing.
type State byte

// The states, as their letters.
const (
	Running  State = 'R'
	Sleeping State = 'S'
	Stopped  State = 'T'
	Traced   State = 't'
	Zombie   State = 'Z'
)

// Description is a process as /proc and ps show it.
type Description struct {
	PID        PID
	Attributes Attributes
	// State is Running if any of its threads is.
	State State
	// Kernel is its home, and Kernels the others that its threads have run on.
	Kernel  node.ID
	Kernels node.Set
	Job     node.Name
	Threads []PID
	// Started is a time of Node.Now.
	Started         int64
	Time, ChildTime Times
	// Size is the bytes mapped, Resident those of private memory, and Shared those of files that are resident. All count only what its home holds.
	Size, Resident, Shared uint64
	// Peak is the most memory that it has had, as far as its home has heard.
	Peak  uint64
	Files node.Name
	// Descriptors is one more than the highest.
	Descriptors int
	// Break is the end of its heap.
	Break   uint64
	Pending abi.SigSet
	// ExitSignal is what its parent gets when it ends, and Status is a zombie's.
	ExitSignal abi.Signal
	Status     abi.WaitStatus
	// OnlyForked says that it still runs its parent's program.
	OnlyForked bool
	OOMAdjust  int16

	rooted bool    // of a zombie: its group lists it
	execed bool    // of a zombie
	end    *report // of a zombie: what its parent is told
}

func (p *Process) describe() Description {
	n := p.table.node
	d := Description{
		PID: p.PID, Attributes: *p.attributes, State: Sleeping, Kernel: p.Home, Kernels: slices.Clone(p.members), Job: p.Job,
		Threads: slices.Clone(p.tids), Started: p.started, Time: p.cost().Times(n), ChildTime: p.childCost.Times(n),
		Size: p.Space.Size(), Resident: p.Space.Resident(), Shared: p.Space.FilePages(), Peak: p.peakMemory(), Files: p.Files.Name(), Pending: p.groupState.Pending,
		Break: p.Space.HeapEnd(), ExitSignal: p.exitSignal, Status: p.status, OnlyForked: p.forked && !p.execed, OOMAdjust: p.groupState.OOMAdjust,
	}
	if p.running() != 0 {
		d.State = Running
	}
	if p.groupState.Stopped && p.stopping == nil {
		d.State = Stopped
	}
	return d
}

// Describe returns the description of a process, or of a thread's process, wherever it is. It asks only the home,
// so State and Time leave out what threads have done elsewhere. It may return ErrWait.
func Describe(t *node.Task, ask *node.Ask, id PID) (Description, error) {
	return node.Do[Description](t, ask, t.Node.ID, &describe{PID: id, homeOnly: true, census: census{taken: true}})
}

// DescribeFully is Describe, with nothing left out.
func DescribeFully(t *node.Task, ask *node.Ask, id PID) (Description, error) {
	return node.Do[Description](t, ask, t.Node.ID, &describe{PID: id})
}

type describe struct {
	PID      PID
	homeOnly bool
	brief    bool
	lookup   lookup
	census   census
}

func (r *describe) Serve(t *node.Task) (any, error) {
	if r.PID == Init {
		return describeInit(), nil
	}
	if err := r.census.wait(); err != nil {
		return nil, err
	}
	if zombie := Of(t.Node).zombies[r.PID]; zombie != nil {
		return r.answer(zombie), nil
	}
	if _, err := r.lookup.find(t, &r.PID); err != nil {
		return nil, err
	}
	p, err := r.census.find(t, r.PID)
	if err == nil && !r.homeOnly {
		err = p.Space.CallIn(t)
	}
	if err != nil {
		return nil, err
	}
	d := p.describe()
	d.Descriptors = p.Files.Span()
	if d.State == Sleeping && r.census.running {
		d.State = Running
	}
	return r.answer(&d), nil
}

func (r *describe) answer(d *Description) Description {
	if r.brief {
		return d.brief()
	}
	return *d
}

// Abridge keeps about the first so many bytes of some words.
func Abridge(words []string, room int) (kept []string) {
	for _, word := range words {
		if room <= 0 {
			break
		}
		kept, room = append(kept, word[:min(len(word), room)]), room-len(word)-4
	}
	return kept
}

// Maps returns a process's mappings, in order. It may return ErrWait.
func Maps(t *node.Task, ask *node.Ask, pid PID) ([]vm.Listed, error) {
	return node.Do[[]vm.Listed](t, ask, t.Node.ID, &listMaps{PID: pid})
}

type listMaps struct {
	PID   PID
	space *vm.Space
	round node.Round
}

func (r *listMaps) Serve(t *node.Task) (any, error) {
	if r.space == nil {
		p, err := Of(t.Node).find(t, r.PID)
		if err != nil {
			return nil, err
		}
		r.space = p.Space
	}
	return r.space.List(t, &r.round)
}

// MeasureMemory answers with a process's vm.Measured. Serve it on any kernel.
type MeasureMemory struct {
	PID   PID
	space *vm.Space
	ask   node.Ask
}

// Serve implements node.Request.
func (r *MeasureMemory) Serve(t *node.Task) (any, error) {
	if r.space == nil {
		p, err := Of(t.Node).find(t, r.PID)
		if err != nil {
			return nil, err
		}
		r.space = p.Space
	}
	return r.space.Measure(t, &r.ask, 0, 0)
}

// ListChildren answers with a process's Children. Serve it on any kernel.
type ListChildren struct{ PID PID }

// Children are in order, and include zombies.
type Children []PID

// Serve implements node.Request.
func (r ListChildren) Serve(t *node.Task) (any, error) {
	p, err := Of(t.Node).find(t, r.PID)
	if err != nil {
		return nil, err
	}
	return Children(slices.Sorted(maps.Keys(p.children))), nil
}

// SetName is the Edit that renames a process.
type SetName string

// Apply implements Edit.
func (name SetName) Apply(a *Attributes) (uint64, error) {
	a.Name = string(name)
	return 0, nil
}

// NameThread renames a thread, and with the first its process. Serve it on any kernel.
type NameThread struct {
	TID  PID
	Name string

	process node.Ask
}

// Serve implements node.Request.
func (r *NameThread) Serve(t *node.Task) (any, error) {
	if !r.process.Begun() {
		thread, err := Of(t.Node).FindThread(t, r.TID)
		if err != nil {
			return nil, err
		}
		if thread.Name = r.Name; r.TID != thread.Process.PID {
			return nil, nil
		}
	}
	return Change(t, &r.process, r.TID, SetName(r.Name))
}

// DeathWish answers with the signal that a process gets when its parent ends, and sets it if Set.
// It is served at the process's home.
type DeathWish struct {
	PID    PID
	Set    bool
	Signal abi.Signal
}

// Serve implements node.Request.
func (r DeathWish) Serve(t *node.Task) (any, error) {
	p := Of(t.Node).processes[r.PID]
	if r.Set {
		p.deathWish = r.Signal
	}
	return int32(p.deathWish), nil
}
