package commit

import (
	"slices"

	"rookery/internal/failpoint"
)

// A kernel with too few seats that answer would hold up the output of all. But on one host any process can sync their files,
// and if a sync hangs, what it has yet to write is in the host's cache, where it can be read. The rescuer does that (F6, F7).
const (
	// rescueAfter is how long a seat has been silent before its files are synced for it.
	rescueAfter = 200 * millisecond
	// A sync hangs if it has taken hangAfter, and a spare folder is then synced in less than quickProbe. Otherwise
	// the whole disk may be slow, and copies would make it slower.
	hangAfter, quickProbe = 3 * second, 500 * millisecond
	// retryAfter is the time from an order that has not helped to the next.
	retryAfter = 250 * millisecond
	// tidyAfter is the longest between flushes while there are copies, which can go once one has done without them.
	tidyAfter = second
)

// RescueTask is what the rescuer can do.
type RescueTask uint8

const (
	// SyncFiles syncs the logs of an instance and their names, and finds them on the disk.
	SyncFiles RescueTask = iota
	// ProbeSpare syncs a spare folder.
	ProbeSpare
	// CopyLogs reads some logs of an instance, and has each synced in as many spare folders as make a majority of its seats.
	CopyLogs
	// DropCopies removes all that the instance has had copied, by any of its processes.
	DropCopies
)

// RescueOrder is one piece of work for the rescuer. Orders may be done side by side.
type RescueOrder struct {
	Task  RescueTask
	Flush FlushName
	// Owner is the instance that gives the order.
	Owner    int
	Instance int
	Kernels  []int
}

// RescueReport answers an order.
type RescueReport struct {
	RescueOrder
	// Failure is empty if all has been done.
	Failure string
	// Logs has one for each that was copied.
	Logs []CopiedLog
}

// CopiedLog is a log as the rescuer has found it.
type CopiedLog struct {
	LogEnd
	// IsSure says that the seat's memo shows that it was settled, and that its disk is not old. The rescuer then reports for it.
	IsSure bool
	// IsShort says that the memo tells of entries which the log has lost.
	IsShort bool
}

// errand follows the orders of one kind, of which one at a time is under way.
type errand struct {
	isUnderWay bool
	// The last was given at this time, and for this flush.
	at        int64
	flush     Ticket
	hasFailed bool
}

type partyRescue struct{ sync, copy errand }

// rescues is what a coordinator knows of its rescuer.
type rescues struct {
	probe, drop errand
	// quickAt is when the last probe began that was quick.
	quickAt int64
	// mayHaveCopies is set from an order to copy until one to drop has succeeded.
	mayHaveCopies bool
}

// HasCopies reports whether rescue copies that this instance has had made may be left. It is not up meanwhile (F7).
func (g *Gate) HasCopies() bool { return g.mayHaveCopies }

func (g *Gate) errandOf(o *RescueOrder) *errand {
	switch o.Task {
	case SyncFiles:
		return &g.parties[o.Instance].rescue.sync
	case CopyLogs:
		return &g.parties[o.Instance].rescue.copy
	case ProbeSpare:
		return &g.probe
	}
	return &g.drop
}

func (g *Gate) order(o RescueOrder) {
	e := g.errandOf(&o)
	if isRetry := e.hasFailed || e.flush == g.flush.ticket; !e.isUnderWay && (!isRetry || g.reached(e.at+g.allow(retryAfter))) {
		o.Flush, e.isUnderWay, e.at, e.flush = g.nameOf(g.flush.ticket), true, g.now, g.flush.ticket
		g.mayHaveCopies = g.mayHaveCopies || o.Task == CopyLogs
		o.Owner = g.cfg.Self
		g.cfg.Host.Rescue(o)
	}
}

// stepRescue is called when a round has left kernels uncovered.
func (g *Gate) stepRescue() {
	if failpoint.On(failpoint.NoRescuer) {
		return
	}
	for instance := range g.parties {
		p := &g.parties[instance]
		var stuck, toCopy []int
		for _, kernel := range p.kernels {
			if g.isUncovered(kernel) && g.needsRescue(kernel, instance) {
				stuck = append(stuck, kernel)
			}
			if g.isUncovered(kernel) && g.needsCopy(kernel, instance) {
				toCopy = append(toCopy, kernel)
			}
		}
		if len(stuck) > 0 {
			g.order(RescueOrder{Task: SyncFiles, Instance: instance})
		}
		if len(toCopy) > 0 && !g.drop.isUnderWay && !failpoint.On(failpoint.NoRescueCopies) {
			g.order(RescueOrder{Task: CopyLogs, Instance: instance, Kernels: toCopy})
		}
	}
}

// needsRescue reports that a seat is silent, and that the others are not likely to do without it.
func (g *Gate) needsRescue(kernel, instance int) bool {
	p := &g.parties[instance]
	since := p.silentSince
	if since == 0 || g.findingOf(kernel, instance).isSecured() {
		return false
	}
	if _, hasTarget := targetOf(g.findings[kernel]); hasTarget {
		since = max(since, g.flush.began)
	}
	return p.rescue.sync.at > since || g.reached(since+g.patience(rescueAfter))
}

// needsCopy reports that a seat cannot be synced, or that another of its kernel can be neither synced nor read.
// The rest must then report, and what they have must be on more disks than theirs.
func (g *Gate) needsCopy(kernel, instance int) bool {
	cannotSync := func(instance int) bool {
		return g.needsRescue(kernel, instance) && g.isStuck(&g.parties[instance].rescue.sync)
	}
	isSealed := func(other int) bool { return cannotSync(other) && g.isStuck(&g.parties[other].rescue.copy) }
	found := g.findingOf(kernel, instance)
	return cannotSync(instance) || !(found.isCopied && found.hasReported) && slices.ContainsFunc(g.seats[kernel], isSealed)
}

// isStuck reports that an errand fails, or hangs on a host whose spare folders do not.
func (g *Gate) isStuck(e *errand) bool {
	if e.hasFailed || !e.isUnderWay || !g.reached(e.at+g.allow(hangAfter)) {
		return e.hasFailed
	}
	if g.quickAt < e.at+hangAfter && g.reached(g.probe.at+quickProbe) {
		g.order(RescueOrder{Task: ProbeSpare})
	}
	return g.quickAt >= e.at+hangAfter
}

// Rescued takes the answer to an order that this Gate has given.
func (g *Gate) Rescued(now int64, r *RescueReport) {
	g.now = now
	e := g.errandOf(&r.RescueOrder)
	e.isUnderWay, e.hasFailed = false, r.Failure != ""
	switch {
	case e.hasFailed:
	case r.Task == ProbeSpare && now-e.at < quickProbe:
		g.quickAt = e.at
	case r.Task == DropCopies:
		g.mayHaveCopies = false
	case r.Task == SyncFiles && g.isUnderWay(r.Flush):
		g.noteSynced(r.Instance)
	case r.Task == CopyLogs && g.isUnderWay(r.Flush):
		g.noteCopied(r)
	}
}

func (g *Gate) noteCopied(r *RescueReport) {
	for _, log := range r.Logs {
		found := g.findingOf(log.Kernel, r.Instance)
		if log.IsSure {
			found.report(log.End)
		}
		found.isShort = log.IsShort && !found.isSecured()
		found.files, found.isCopied, found.copied = max(found.files, onCopies), true, log.End
		g.judge(log.Kernel)
	}
}

// tidyCopies is called when a flush has ended, which has or has not needed copies.
func (g *Gate) tidyCopies(needed bool) {
	if !g.mayHaveCopies {
		return
	}
	if !needed && !slices.ContainsFunc(g.parties, func(p party) bool { return p.rescue.copy.isUnderWay }) {
		g.order(RescueOrder{Task: DropCopies})
	}
	g.Hold(g.now + tidyAfter)
}
