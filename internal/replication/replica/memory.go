package replica

import (
	"encoding/binary"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/wal"
)

// A host keeps no room for the kernels that it may stand in for, and one that has too little loses others to Linux. So each window says how
// much memory its machine holds, and a backup loads a machine only if the most that the replay will come to fits its host. One that
// has been elected all the same leads with no machine. It lets seats rejoin, and offers the kernel to the others, until one has room.
// So does a stand-in whose machine grows on a host that can put it nowhere, and its threads stand still meanwhile.
//
// The kernel's own instance does not wait, so that there is an end to this: when it is back, or has been given another host. What
// does not fit then is for the machine to put on the disk. Only one that a lost host has left to a host with no such disk waits too.
// Any other is told that there is none, and has its processes wait to grow.

// Memory is what the machines of a host hold of it.
type Memory interface {
	// Hold replaces what this instance holds for a kernel.
	Hold(kernel int, bytes int64)
	// Fits reports whether the host has room for all that its living instances hold.
	Fits() bool
	// Bursts reports that the host's processes have too much with all that, and that no disk can take any of it.
	Bursts() bool
	// Overbooked reports that its machines hold more than a host ever offers to guests, as they can only with stand-ins or debts.
	Overbooked() bool
	// Spills reports that its processes have too much, and that a machine of this instance would put some on a disk if it were trimmed.
	// A machine that holds so many bytes asks once in each Interval.
	Spills() bool
	Interval(bytes int64) int64
	// HoldAtHome follows Hold for a kernel that is at home. AtHome is what all such hold of the host, and the most that Fits.
	HoldAtHome(kernel int, bytes int64)
	AtHome() (held, most int64)
}

const (
	// memoryUnit is what memory is counted in, rounded down. So a small kernel is taken over in any case.
	memoryUnit = 4 << 20
	// crampedRetry is about how long a seat that has found no room takes that for granted.
	crampedRetry = 100 * millisecond
)

// weightOf leaves out files, which are not loaded until they are used.
func weightOf(hints machine.Hints) uint64 { return uint64(max(0, hints.Size-hints.Files) / memoryUnit) }

// heaviest is the greatest weight that a replay meets.
func heaviest(l *wal.Log) uint64 {
	most := l.Base.Weight
	for _, e := range l.Since(l.Base.Index) {
		if isWindow(e) {
			weight, _ := binary.Uvarint(e.Data)
			most = max(most, weight)
		}
	}
	return most
}

// pastItsPeak reports that a replay would need far more memory than the machine now has. That calls for a checkpoint, however
// short the replay: others take what has been given back, and the kernel could then not be taken over though it is small.
func (v *saver) pastItsPeak(p *progress) bool {
	most := v.n.cfg.MaxPeak
	return most > 0 && v.peak > weightOf(p.hints)+uint64(most/memoryUnit)
}

// hold says how much this seat's machine weighs, or is about to.
func (g *group) hold(weight uint64) {
	if memory := g.n.cfg.Memory; memory != nil && weight != g.weight {
		g.weight = weight
		if memory.Hold(g.kernel, int64(weight*memoryUnit)); g.isAtHome() {
			memory.HoldAtHome(g.kernel, int64(weight*memoryUnit))
		}
	}
}

// isAtHome reports that this is the kernel's own instance, on a host that it began on or that a plan has given it.
func (g *group) isAtHome() bool {
	t := g.n.cfg.Layout.tenure(g.kernel, 0)
	return g.seat == 0 && (t.since == 0 || t.covered)
}

// findRoom reports whether a seat that has no machine may load one, and then holds the memory. Of two that try at once
// each sees what the other holds, so they never both succeed in vain.
func (g *group) findRoom() bool {
	n := g.n
	if n.cfg.Memory == nil {
		return true
	}
	if !n.reached(g.crampedUntil) {
		return false
	}
	if g.hold(heaviest(g.store.Log)); g.isAtHome() || g.weight == 0 || (g.seat == 0 || n.cfg.Memory.Fits()) && !n.cfg.Memory.Bursts() {
		return true
	}
	g.hold(0)
	g.crampedUntil = n.now + crampedRetry + n.cfg.Rand.Int64N(crampedRetry)
	n.reached(g.crampedUntil) // so that the Node steps then
	return false
}

// couldRun reports whether a backup has a machine, or room for one.
func (g *group) couldRun() bool {
	if g.lead != nil || g.standby.leader != nil {
		return true
	}
	defer g.hold(0)
	return g.findRoom()
}

// weigh keeps what a leader holds up to date. During a replay that only grows. A long log that no checkpoint can cut
// counts too, at each seat and as garbage. What the machine has sent is no part of that.
func (l *leader) weigh() {
	g, v, memory := l.g, &l.saver, l.n.cfg.Memory
	var log int64
	if memory != nil && v.lacks > 0 && v.entered > l.n.cfg.longestLog(l.progress.hints.Size) {
		log = v.entered * (v.room.seats + 1)
	}
	weight := weightOf(l.progress.hints) + uint64(log/memoryUnit)
	grown := weight > g.weight
	if grown || weight < g.weight && l.windows.begun(&l.progress) {
		g.hold(weight)
	}
	if grown || log == 0 || v.weighedAt < v.refusedAt {
		v.burden, v.weighedAt = g.burdenOf(log), v.refusedAt
	}
	l.swamp.now = memory != nil && (grown || l.swamp.now) && memory.Bursts() && memory.Overbooked()
	if memory != nil && g.lead == l && (grown || l.cramped) && !g.isAtHome() && memory.Bursts() {
		l.standStill()
	} else {
		l.cramped = false
	}
}

// A burden is what a long log that no checkpoint can cut means for its host's memory.
type burden uint8

const (
	bearable burden = iota
	// crowded says that the host has too little, but that faults or changes of hosts may be why. Mail is then taken slowly.
	crowded
	// overweight says that the log would not fit without those either, so the machine must shrink.
	overweight
)

// burdenOf judges a log that takes so many bytes. To be overweight, it must be what tips the kernels that are at home over the host's
// memory, or be more than all of that by itself. Stand-ins, standbys and heirs count against nobody.
func (g *group) burdenOf(log int64) burden {
	if log == 0 || g.n.cfg.Memory.Fits() {
		return bearable
	}
	if held, most := g.n.cfg.Memory.AtHome(); log > most || g.isAtHome() && held > most && held-log <= most {
		return overweight
	}
	return crowded
}

// A swamp says whether the host can take no more pages, now and as the last window was told. One that is not Overbooked never says so, since
// a process that wants more than its pool must get as far as its kill.
type swamp struct{ now, told bool }

// isNews calls for a window at once. A page takes a guest only a few ticks, so the rest of this one could fill the host.
func (s *swamp) isNews() bool { return s.now && !s.told }

// tell adds it to a window's inputs.
func (s *swamp) tell(inputs []input) []input {
	if s.told = s.now; !s.now {
		return inputs
	}
	news := input{kind: inputDisk}
	if last := len(inputs) - 1; last >= 0 && inputs[last].kind == inputDisk {
		news, inputs = inputs[last], inputs[:last]
	}
	news.number |= uint64(machine.DiskTakesNoPages)
	return append(slices.Clip(inputs), news)
}

// standStill holds up a stand-in's threads. A successor would run the last window in full, so the kernel is offered only once that is empty.
func (l *leader) standStill() {
	switch l.noteCramped(); {
	case !l.windows.begun(&l.progress):
	case l.windows.length > 0:
		l.engine.cut(0)
	default:
		l.passOn()
	}
}

func (l *leader) noteCramped() {
	if g := l.g; !l.cramped {
		l.cramped = true
		g.logf("this host has no room for its %d MiB, so it waits for one that has, or for its own instance", max(g.weight, heaviest(g.store.Log))*memoryUnit>>20)
	}
}

// passOn asks one backup after another to lead instead. Those that have no room either take no notice.
func (l *leader) passOn() {
	t := &l.tracker
	l.noteCramped()
	if !t.offerDue(crampedRetry) {
		return
	}
	l.n.reached(t.yieldAt)
	b := t.backups[l.n.cfg.Rand.IntN(len(t.backups))]
	if t.couldLead(b) {
		t.askToLead(b)
	}
}
