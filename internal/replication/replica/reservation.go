package replica

import "cmp"

// This is the saver's side of room.go: what a leader claims, and which checkpoint it can afford.

// budget is what a saver knows of that.
type budget struct {
	room room
	// queued is the bytes of messages that a checkpoint would hold. owed and awaited are what the backups on this host lack of the last.
	queued, owed, awaited int64
	// copiedUntil is until when those are taken to be copying it, or to be waiting for their turn.
	copiedUntil int64
	canvass     canvass
	// reserved is for the checkpoint that is next, or is being saved.
	reserved reservation
	// lacks is the size of a checkpoint that is due and does not fit. It was last refused at refusedAt, and may be asked for again at RetryAt.
	lacks, refusedAt, retryAt int64
	// deniedSince is when the first of those refusals was.
	deniedSince int64
	// hopelessSince is when it was first seen not to fit even if nobody else were copying a chain, or zero.
	hopelessSince int64
	// excused says that at the last refusal it might have fitted, but for what others had written of their chains.
	excused bool
	// wronged says that it would have, but for what other programs have taken of the disk.
	wronged bool
	// The machine was last told to shrink at overrunAt, when it had overrunSize. At the last refusal it had refusedSize.
	overrunAt, overrunSize, refusedSize int64
	// burden is what the log meant for the host's memory just after the refusal at weighedAt.
	burden    burden
	weighedAt int64
	// reprieved says that another host may yet save the machine.
	reprieved bool
	// Its files took atMargin when they last had room to swell, and have had none since swollenSince, unless that is zero.
	atMargin, swollenSince int64
	// lentSince is when other seats were first seen to have borrowed most of the logs' room for their chains, or zero.
	lentSince int64
	// shyFor puts off the term's first checkpoint from when it is due, so that the kernel gets on between two that find no room.
	shyFor int64
	// entered is the bytes of log since the last checkpoint was ordered. Mail is held back until restUntil.
	entered, restUntil int64
}

// claimRoom is called at every step.
func (v *saver) claimRoom(p *progress, queued int64, t *tracker) {
	if v.room.host == nil {
		return
	}
	v.queued, v.room.famine = queued, t.famine()
	v.owed, v.awaited = t.owedHere()
	v.copiedUntil = t.copiedHereUntil()
	if v.lacks > 0 && v.n.reached(v.refusedAt+roomWatch) {
		v.lacks, v.deniedSince, v.hopelessSince, v.wronged = 0, 0, 0, false // it is no longer due
	}
	const times = 4 // garbage that is not watched takes at most a quarter of what is left unclaimed
	v.room.update(v.claim(p), !v.room.slight(times*v.room.seats*v.garbage(p)))
	v.judgeWrites(p)
	v.seekPledges(p, t)
	if r := &v.room; r.others.Writing == 0 || r.free-r.others.Writing >= v.n.cfg.LogSpace/2 {
		v.lentSince = 0
	} else if v.lentSince == 0 {
		v.lentSince = v.n.now
	}
}

// claim is enough to save the machine's new files and then to copy all its files to a new chain, and to get its checkpoints to every seat.
func (v *saver) claim(p *progress) Claim {
	seats := v.room.seats
	c := Claim{
		Files: seats*(v.savedFiles(p)+2*v.unproven(p)+v.chunkSurcharge(p)) + (seats-1)*v.newChunks(p),
		Owed:  v.owed, Spare: max(v.awaited, min(v.live, p.hints.Size)), Wanted: v.lacks,
	}
	if v.room.isLong(v.entered) {
		c.Logs = v.room.here * v.entered
	}
	if v.room.claimed && (v.saving != nil || v.couldSaveFiles(p) || v.couldDropGarbage(p)) {
		c.Provisional = c.Files
	}
	if o := &v.reserved; v.next || v.saving != nil {
		c.Writing, c.Owed, c.Spare = o.bytes, c.Owed+(v.room.copies(*o)-1)*o.growth, max(c.Spare, o.live)
	}
	return c
}

// chunkSurcharge has chunks count for at least a part of their pages' size, however well those compress. An endless stream of zeros must end.
// It also keeps some room in which stored pages can be written over.
func (v *saver) chunkSurcharge(p *progress) int64 {
	const part, forRewrites = 8, 16 << 20
	return max(0, p.hints.InChunks/part-v.chunkBytes(p)) + min(v.chunkBytes(p), forRewrites)
}

// chunkBytes is at most what the machine's chunks take of each seat's disk.
func (v *saver) chunkBytes(p *progress) int64 { return v.store.Log.Base.ChunkBytes + v.newChunks(p) }

// newChunks is the bytes of those that the log's base does not name yet, and that no backup has.
func (v *saver) newChunks(p *progress) int64 { return v.syncingChunks + p.chunks.Added }

// beside is what a checkpoint must fit beside: the host's other claims, and what this kernel's own backups lack of the last.
func (v *saver) beside() Claim { return v.room.others.Join(Claim{Owed: v.owed}) }

// owedHere is how much more the backups on this host will hold when they have the checkpoint. One that is away may come back with nothing.
// awaited is the size of the chain if any lacks it, since that one may have to pull it whole beside its own.
func (t *tracker) owedHere() (bytes, awaited int64) {
	size := t.g.store.Log.Base.Size
	for _, b := range t.backups {
		switch {
		case !t.n.sharesHost(t.g.seats[b.seat]):
		case b.lost || b.checkpoint == 0:
			bytes, awaited = bytes+size+b.chunksOwed, size
		case b.checkpoint < t.g.store.Log.Base.Index:
			bytes, awaited = bytes+max(0, size-b.chainSize)+b.chunksOwed, size
		}
	}
	return bytes, awaited
}

// copiedHereUntil is a moment past the last pull by a backup on this host, while one of them is yet to have the checkpoint.
func (t *tracker) copiedHereUntil() (until int64) {
	owed := false
	for _, b := range t.backups {
		if t.n.sharesHost(t.g.seats[b.seat]) && !b.lost {
			until, owed = max(until, b.pulledAt+roomWatch/2), owed || t.owes(b)
		}
	}
	if !owed {
		return 0
	}
	return until
}

// garbage is how much smaller a new chain would be, or may be, since the machine has shrunk. It leaves out what is never worth one.
func (v *saver) garbage(p *progress) int64 {
	return max(v.store.Log.Base.Size-v.live-v.queued, min(v.live, v.size-p.hints.Size)) - v.n.cfg.MaxLog/4
}

// wasteful reports that the chain has garbage, and that the host needs the room. Far less is too much once it eats into the spare
// copy, without which no chain could be begun to get rid of it.
func (v *saver) wasteful(p *progress) bool {
	const part, partOfLogs = 4, 32
	r, most := &v.room, v.live/part
	if logs := v.n.cfg.LogSpace; r.free < max(r.need.Spare, r.others.Spare)+logs {
		most = min(most, logs/partOfLogs)
	}
	return r.pressed() && v.garbage(p) > most
}

// couldDropGarbage reports that it is wasteful, and that a new chain fits.
func (v *saver) couldDropGarbage(p *progress) bool {
	return v.wasteful(p) && v.room.admits(v.reservation(p, true), v.beside())
}

// couldSaveFiles reports that files wait to grow or to be written over, or soon would, and that a checkpoint would show how little room they take.
func (v *saver) couldSaveFiles(p *progress) bool {
	if worthwhile := v.unproven(p) > p.hints.Files/leastLasting || v.swollenSince != 0 && v.unproven(p) > 0; !worthwhile || !v.room.short() && !v.outswells(p) {
		return false
	}
	_, fits := v.choose(p, v.beside())
	return fits
}

// reservation estimates a checkpoint. What is new counts as if it did not compress.
func (v *saver) reservation(p *progress, whole bool) reservation {
	o := reservation{whole: whole, live: max(p.unsaved, min(v.live+p.unsaved, p.hints.Size)), forFiles: !transient(p)}
	if whole {
		o.bytes = o.live + v.queued
		o.growth = max(0, o.bytes-v.store.Log.Base.Size)
	} else {
		o.bytes = p.unsaved + v.queued
		o.growth = o.bytes
	}
	o.pays, o.wanted = o.growth <= v.entered/2+p.chunks.Freed || v.wouldPay(o.growth), v.wanted
	o.overdue = v.hopelessSince != 0 && v.n.now > v.hopelessSince+roomWatch/2
	o.lastResort = v.overrunAt > v.orderedAt && v.n.now > v.overrunAt+roomWatch/2
	return o
}

// wouldPay reports that a checkpoint would soon pay, if the log were not held back for want of it. To wait would only leave it less room.
func (v *saver) wouldPay(growth int64) bool {
	return v.room.cramps(v.entered) && growth <= max(v.entered, mostLogs*v.n.cfg.MaxLog)
}

// choose returns the kind of checkpoint that is best, unless only the other fits beside these claims.
func (v *saver) choose(p *progress, others Claim) (_ reservation, fits bool) {
	return v.chooseWithin(p, others, v.canvass.covers)
}

// chooseWithin supposes that other hosts have pledged the room for a chain of that size.
func (v *saver) chooseWithin(p *progress, others Claim, pledged int64) (_ reservation, fits bool) {
	admits := func(o *reservation) bool {
		o.pledged = pledged > 0 && v.store.Log.Base.Size+o.growth <= pledged
		return v.room.admits(*o, others)
	}
	best := v.reservation(p, v.startsChain(p))
	if v.room.host == nil || admits(&best) {
		return best, true
	}
	if other := v.reservation(p, !best.whole); !v.mustStartChain() && admits(&other) {
		return other, true
	}
	return best, false
}

// fits reports that the disk seems to have room for a checkpoint that is due.
func (v *saver) fits(p *progress) bool {
	if v.shyFor != 0 {
		v.retryAt, v.shyFor = v.n.now+v.shyFor, 0
	}
	if !v.n.reached(v.retryAt) {
		return false
	}
	o, fits := v.choose(p, v.beside())
	if !fits {
		v.refuse(p, o)
	}
	// The backups would have to begin again, and their copies may be all that keeps a delta out. So they would never have any.
	inVain := fits && o.whole && !v.startsChain(p) && !v.n.reached(v.copiedUntil)
	return fits && !inVain
}

// reserve claims room for a checkpoint of the next window, and only then looks whether there is any. It sets next if so.
func (v *saver) reserve(p *progress) {
	v.reserved, v.next = v.choose(p, v.beside())
	if v.room.host == nil {
		return
	}
	v.lacks = 0
	if v.room.read(v.claim(p)); v.next && v.room.admits(v.reserved, v.beside()) {
		v.deniedSince, v.hopelessSince, v.wronged = 0, 0, false
		return
	}
	v.next = false
	v.refuse(p, v.reserved)
	v.room.read(v.claim(p))
}

func (v *saver) refuse(p *progress, o reservation) {
	v.lacks, v.refusedAt, v.retryAt = o.bytes, v.n.now, v.room.retryAt()
	v.refusedSize, v.deniedSince = p.hints.Size, cmp.Or(v.deniedSince, v.n.now)
	v.n.reached(v.retryAt) // so that the Node steps then
	// A new chain that is half written has taken free space already, which comes back when the old one goes. The backups of this
	// kernel will soon be done, since it has no more for them. Other kernels may copy for ever, so they only put the verdict off.
	others := v.room.others.lasting()
	_, later := v.choose(p, others)
	others.Writing = -v.room.others.Writing
	_, v.excused = v.choose(p, others)
	if later || v.n.now < v.copiedUntil {
		v.hopelessSince = 0
	} else if v.hopelessSince == 0 && !v.excused {
		v.hopelessSince = v.n.now
	}
	// A log may become long before the next refusal, so whatever is hopeless must know who is to blame.
	if v.wronged = false; !v.excused && (v.room.isLong(v.entered) || v.isHopeless()) {
		others.Writing -= v.room.usurped()
		_, v.wronged = v.chooseWithin(p, others, v.canvass.hopesFor())
	}
}

// isDenied reports that a checkpoint has been refused for a while, whatever the cause. Nothing that can do without it should wait any longer.
func (v *saver) isDenied() bool { return v.deniedSince != 0 && v.refusedAt > v.deniedSince+roomGrace }

// isHopeless reports that no checkpoint fits, though the others have had time to drop their garbage.
func (v *saver) isHopeless() bool {
	return v.hopelessSince != 0 && !v.excused && v.refusedAt > v.hopelessSince+roomGrace
}

// isPressed reports that the log is about to fill this disk, those of most seats, or the host's memory.
func (v *saver) isPressed() bool {
	return v.room.cramps(v.entered) || v.burden == overweight || v.room.famine.uncut
}

// isWronged reports that but for other programs a checkpoint would fit, or nothing would press for one. The second goes by the last
// reading, as isPressed does, since the room may have gone after the last refusal.
func (v *saver) isWronged() bool {
	r := &v.room
	otherwise := v.burden == overweight || r.famine.uncut || r.famine.cramped
	return v.wronged || !otherwise && r.cramps(v.entered) && r.crampIsForeign()
}

// overrun reports that the log is about to fill the disk or the host's memory, and that no checkpoint can cut it.
// Once the machine has been told, it gets a moment to shrink, and if it does not there is no hurry to tell it again.
func (v *saver) overrun() bool {
	again := v.overrunAt + roomGrace
	if v.refusedSize < v.overrunSize && !v.room.famine.cramped {
		again = v.overrunAt + roomFresh
	}
	here := v.isHopeless() && !v.reprieved && v.refusedAt > again && v.isPressed()
	return here || v.room.famine.cramped && v.n.now > again
}

// awaitsRoom reports that the machine would have been told to shrink, if the disk were its own.
func (v *saver) awaitsRoom() bool {
	return v.isHopeless() && (v.isWronged() && v.isPressed() || v.room.famine.wronged)
}

// tell adds what the machine should know of the disk to a window's inputs.
func (v *saver) tell(inputs []input, p *progress) []input {
	overrun := v.overrun()
	if overrun {
		v.overrunAt, v.overrunSize = v.n.now, v.refusedSize
	}
	return v.room.tell(inputs, overrun && !v.isWronged(), v.next, p.hints.InChunks > 0)
}

// brake follows a window that has so many bytes of mail. It slows a log that is about to fill the disk, but stops it only at the last, since
// what would make room comes by mail too.
// On a host that is crowded, the log may grow in crowdedTime by as much as it could before that counted.
func (v *saver) brake(bytes int, p *progress) {
	const crowdedTime = 30 * second
	pace := v.room.famine.pace
	if v.burden == crowded {
		pace = max(pace, crowdedTime*paceUnit/v.n.cfg.longestLog(p.hints.Size))
	}
	rest := int64(min(float64(pace)*float64(bytes)/paceUnit, float64(longestRest)))
	if v.room.cramps(v.entered) {
		rest = max(rest, v.room.timeFor(int64(bytes)))
	}
	v.restUntil = v.n.now + rest
}

// takesMail reports whether the next window may have any. It waits for a checkpoint that has borrowed most of the logs' room.
func (v *saver) takesMail() bool {
	if r := &v.room; v.saving != nil && r.claimed && v.reserved.whole && r.free-v.reserved.bytes < v.n.cfg.LogSpace/2 {
		return false
	}
	// So it does for another seat's, but not for long, since that one may be paused.
	if v.lentSince != 0 && v.n.now < v.lentSince+roomWatch && !v.n.reached(v.room.readAt+roomFresh) {
		return false
	}
	if v.burden == overweight && (v.reprieved || v.wronged) {
		return false // nothing else keeps the log within the host's memory meanwhile
	}
	if v.room.cramps(v.entered) {
		return v.n.reached(v.restUntil) && !v.room.exhausted()
	}
	return v.room.famine.pace == 0 && v.burden != crowded || v.n.reached(v.restUntil)
}

// giveUpChain follows a write to a chain that found no room after all. Nothing has been promised of those bytes, so it is only a delay.
func (g *group) giveUpChain() {
	g.logf("a checkpoint has found no room on the disk, and is put off")
	g.store.Growing, g.shyFor = 0, min(max(second, 2*g.shyFor), 60*second)
	g.store.Sweep()
}

// giveBackRoom is for a Node that has failed, and will need room to start again.
func (g *group) giveBackRoom(why error) {
	s, f, room := g.store, &g.fetch, g.n.cfg.Room
	if room == nil || len(s.Kept) > 0 {
		return
	}
	if g.n.journal == nil && room.Lacked(why) {
		_ = s.Shed(g.mustHold != 0) // the disk may be past that
		return
	}
	// No log names a chain that was never finished.
	pulling := f.offer != nil && f.size < f.offer.checkpoint.Size
	saving := g.lead != nil && g.lead.saver.saving != nil && g.lead.saver.syncing == nil
	if (pulling || saving) && s.Growing != s.Log.Base.Chain && s.Old == nil {
		_ = g.n.realDisk().Remove(s.ChainName(s.Growing)) // likewise
	}
}
