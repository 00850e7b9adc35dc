package sched

import (
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/tuning"
)

// A driver keeps a crowd of children going in a live folder, as make and ninja do. For each child it looks at a few files, one after
// another, so the whole build goes at the pace of those calls. At the folder's gateway most of them send nothing. So a gateway is kept
// for one driver: that stays there, and new programs go elsewhere. And a process that keeps asking its gateway about names is drawn
// there, as a driver is while it finds out what to do. journal/a-builds-driver.md has the measurements.

const (
	// A gateway is kept for drivePause after its driver has last started a child.
	drivePause = 3 * node.Second
	// A process asks to go once it has made a detour for each pagesPerDetour that would move, which has cost about what the move will.
	// One that is no driver must also have made leastDetours. After a refusal it waits for drawPause.
	leastDetours, pagesPerDetour = 32, 64
	drawPause                    = node.Second
	mostMovedToGateway           = 128 << 20
	// A driver is welcome beside so many threads. They were placed before it came, and will end.
	mostBesideDriver = 2
)

func (s *Scheduler) drives(p *proc.Process) bool { return s.node.IsCrowd(p.Brood()) }

func (s *Scheduler) isKeptFor(p *proc.Process) bool {
	return s.driver == p.PID && s.node.Now() < s.drivenUntil
}

func (s *Scheduler) keepFor(driver proc.PID) {
	n := s.node
	if now := n.Now(); (s.driver == driver || now >= s.drivenUntil) && n.Switches.Use(tuning.SparedGateway) {
		s.driver, s.drivenUntil = driver, now+drivePause
		n.ServingUntil = max(n.ServingUntil, s.drivenUntil)
	}
}

// makeWayFor is for the parent of a new program. It returns 1 if that is at its gateway and has more to do, though it is not in the queue.
func (s *Scheduler) makeWayFor(parent *proc.Process) int {
	if gateway, has := parent.Gateway(); !has || gateway != s.node.ID {
		return 0
	}
	if s.drives(parent) {
		s.keepFor(parent.PID)
	}
	if threads := parent.Threads(); len(threads) == 1 && threads[0].Task.Busy() && isErrand(threads[0]) && s.node.Switches.On(tuning.SparedGateway) {
		return 1
	}
	return 0
}

// welcomesDriver takes no notice of the gateway's service, which is what the driver comes for.
func (s *Scheduler) welcomesDriver(r *seek) bool {
	return s.node.Now() >= s.drivenUntil && s.node.Load-s.passersBy(r.Job) <= mostBesideDriver
}

// countDetour follows a call that has begun to wait for another kernel. Opens do not count: a compiler makes hundreds, and must stay away.
// Computing counts against them, and so does what might be a round trip from the gateway: a name elsewhere, or a read or a write.
func (s *Scheduler) countDetour(t *proc.Thread) {
	if call := callName(t); call != "newfstatat" && call != "statx" && call != "mkdirat" && call != "unlinkat" {
		return
	}
	gateway, has := t.Process.Gateway()
	if !has {
		return
	}
	d, drives := &t.Plans.Detours, s.drives(t.Process)
	against := (t.Ticks - d.Ticks) / (proc.Slice * uint64(s.distance()))
	if !drives {
		against += t.Plans.FileCalls - d.FileCalls
	}
	if t.Task.Asked == gateway {
		d.Count++
	} else {
		against++
	}
	d.Count, d.Ticks, d.FileCalls = d.Count-min(d.Count, against), t.Ticks, t.Plans.FileCalls
	t.Attention = t.Attention || d.Count >= leastDetours || drives
}

// isDrawnToGateway reports whether a thread that is between calls should ask for room there.
func (s *Scheduler) isDrawnToGateway(t *proc.Thread) (gateway node.ID, due bool) {
	n, p, detours := s.node, t.Process, t.Plans.Detours.Count
	if detours == 0 || n.Now() < t.Plans.Detours.AsksAfter {
		return 0, false
	}
	gateway, has := p.Gateway()
	if !has || gateway == n.ID || !s.drives(p) && (detours < leastDetours || t.Plans.MadeFile) {
		return 0, false
	}
	size := p.Space.Resident()
	repays := size <= mostMovedToGateway && detours > size/vm.PageSize/pagesPerDetour
	if !repays || !free(t) || !p.Movable() || !t.MayRunOn(n, gateway) || p.PaysToMoveWhole() {
		return 0, false
	}
	// A log that it has begun would stay here, and each write of it would be a round trip.
	return gateway, !fs.UsesOwnFiles(n) && n.Switches.Use(tuning.SparedGateway)
}
