package proc

import (
	"slices"

	"rookery/internal/failpoint"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// Parcel is a thread on its way to another kernel.
//
// Invariant: a thread is in exactly one place. Pack takes it out of this kernel in the same step that
// sends the parcel, a message arrives exactly once, and Unpack cannot refuse it.
type Parcel struct {
	PID     PID
	Context Context
	// Recent is for a thread that moves alone, and Whole for one that takes its process with it.
	Recent vm.WorkingSet
	Whole  *wholeProcess
}

type wholeProcess struct {
	Job        node.Name
	Space      *vm.Image
	Files      *caps.TableImage
	Attributes *Attributes
	GroupState groupState
	HomeState  homeState
	Quota      Quota
}

// Solitary reports whether the process is homed here and has one thread.
func (p *Process) Solitary() bool { return p.atHome() && len(p.tids) == 1 }

// Movable reports whether the process could go with its thread: it has only its first, it lives on this
// kernel alone, and nothing is being done to it. So a home never moves during a recall. Any other thread
// must go alone, and leave pointers under its own id, or FindThread would lose it.
func (p *Process) Movable() bool {
	return p.Solitary() && p.tids[0] == p.PID && len(p.members) == 0 && p.Space.Movable() && p.Files.Movable() &&
		p.anchors == 0 && !p.line.Busy() && p.vfork == nil && !p.groupState.Dying
}

// Pack takes a thread that is between calls out of this kernel, with its process if whole is set.
// Otherwise the other kernel must be the home or a member. The parcel must be sent there in this step.
func (t *Thread) Pack(to node.ID, whole bool) Parcel {
	p, k := t.Process, t.Process.table
	t.Record(event.Event{Kind: event.Leave, Number: uint64(to)})
	t.remove()
	delete(k.seen, t.TID)
	p.Account.sent.Add(to)
	p.Account.left++
	t.Registers.Reservation = 0
	if failpoint.On(failpoint.LoseRegister) {
		t.Registers.F[17] = 0
	}
	if !whole {
		k.went[traveller{t.TID, true}] = pointer{to, t.life}
		t.visited.Add(k.node.ID)
		return Parcel{PID: p.PID, Context: t.Context, Recent: t.Mem.Consign(to)}
	}
	k.went[traveller{ID: p.PID}] = pointer{to: to}
	p.noteBaggage()
	p.visited.Add(k.node.ID)
	delete(k.processes, p.PID)
	k.dropCommand(p.attributes.Command)
	k.tracees -= p.tracees.count()
	p.peak = p.peakMemory()
	homeState := p.homeState
	homeState.timers = slices.Clone(p.timers)
	p.setTimers(nil)
	p.changed.WakeAll()
	return Parcel{PID: p.PID, Context: t.Context, Whole: &wholeProcess{
		p.Job, p.Space.Pack(), p.Files.Export(), p.attributes, p.groupState, homeState, p.quota,
	}}
}

// Unpack makes the thread this kernel's. The caller puts it in the run queue.
func (parcel *Parcel) Unpack(n *node.Node) *Thread {
	k := Of(n)
	if w := parcel.Whole; w != nil {
		if command := w.Attributes.Command; command != nil {
			command.holders = 0 // this is a copy, and those stayed behind
		}
		p := k.newProcess(parcel.PID, w.Job, w.Attributes)
		p.Space, p.Files, p.groupState, p.homeState = w.Space.Unpack(n), caps.ImportTable(n, w.Files), w.GroupState, w.HomeState
		k.tracees += p.tracees.count()
		p.setTimers(p.timers)
		p.setQuota(w.Quota)
		k.forgetTrail(traveller{ID: p.PID})
		if program := p.attributes.ExeFile.Ref; program.Volume.Kind == fs.Job {
			fs.NoteRunner(n, program)
		}
		fs.NoteArrival(n)
	}
	t := k.processes[parcel.PID].addThread(parcel.Context)
	t.Process.Account.came++
	t.Mem.Follow(parcel.Recent)
	return t
}
