package main

import "rookery/spec/search"

// plan reads every disk and chooses where each log ends (rules R2 to R4). It writes nothing.
func (m *model) plan(x *stepper) {
	if m.variant == "online-rollback" && x.From.stopped != 0 {
		x.Stuck("one stopped instance keeps every kernel from starting")
		return
	}
	s := x.Begin()
	for k := range m.kernels {
		m.read(s, k)
	}
	for again := !m.hosts && m.variant != "no-rollback"; again; {
		again = m.dropOrphans(s) && m.variant != "one-pass"
	}
	s.lineage |= 1 << s.losses // the number of the loss stands for the random name of its rollback
	s.phase = rewriting
	fault := m.violation(s)
	if s.losses == m.losses {
		*s = state{phase: finished} // nothing could go wrong after this
	}
	x.Emit(search.Step{Format: "a rollback reads the disks"}, fault)
}

// read finds a kernel's greatest log.
func (m *model) read(s *state, k uint8) {
	me, unreadable := &s.kernels[k], m.seatsOn(s.unreadable, k)
	for i := range m.seats {
		if m.variant != "ignore-rescue" {
			me.kept = me.greater(me.kept, me.rescue[i])
		}
		if unreadable.has(i) {
			continue
		}
		mine := &me.seats[i]
		s.epoch = max(s.epoch, mine.epoch+1)
		if !m.isForked(me, mine, unreadable) {
			me.kept = me.greater(me.kept, mine.synced)
			s.lineage |= mine.lineage
		}
	}
}

// isForked reports whether a seat has parted ways with others, which with the unreadable ones are a majority.
func (m *model) isForked(k *kernel, mine *seat, unreadable set) bool {
	var against uint8
	for i := range m.seats {
		other := &k.seats[i]
		if !unreadable.has(i) && other.lineage&^mine.lineage != 0 && mine.lineage&^other.lineage != 0 {
			against++
		}
	}
	return against > 0 && against+unreadable.size() >= m.quorum() && m.variant != "no-lineage"
}

// dropOrphans ends each log before its first entry with a stamp that the sender's log lacks. It reports whether there was one.
func (m *model) dropOrphans(s *state) (dropped bool) {
	for k := range m.kernels {
		me := &s.kernels[k]
		for at := me.kept; me.tree[at].index > me.tree[me.base].index; at = me.tree[at].parent {
			e := &me.tree[at]
			if e.message != 0 && !m.keeps(&s.kernels[e.from], e.stamp) {
				me.kept, dropped = e.parent, true
			}
		}
	}
	return dropped
}

func (m *model) keeps(sender *kernel, stamp position) bool {
	found := sender.tree[sender.prefix(sender.kept, stamp.index)].position
	if m.variant == "stamp-index" {
		return found.index == stamp.index
	}
	return stamp.index <= sender.tree[sender.base].index || found == stamp
}

// violation judges the logs that a rollback has chosen.
func (m *model) violation(s *state) string {
	for k := range m.kernels {
		me := &s.kernels[k]
		switch {
		case !me.holds(me.kept, me.shown):
			return "an entry that a client has seen is lost"
		case !me.holds(me.kept, me.base):
			return "a checkpoint is ahead of its log"
		case !me.holds(me.kept, me.forgotten):
			return "a message is neither in its receiver's log nor in its sender's outbox"
		}
		for at := me.kept; at != 0; at = me.tree[at].parent {
			e := &me.tree[at]
			sender := &s.kernels[e.from]
			if e.message != 0 && !sender.makes(sender.kept, e.message) {
				return "a kernel has taken a message that its sender does not make, so their digests differ"
			}
		}
	}
	return ""
}

// stepRollback rewrites one more seat, in any order (rule R6), and at last starts the kernels (rule R7).
func (m *model) stepRollback(x *stepper) {
	k := x.From.at
	done := x.From.done | m.seatsOn(x.From.unreadable, k)
	for i := range m.seats {
		if done.has(i) {
			continue
		}
		s := x.Begin()
		m.rewrite(s, &s.kernels[k], &s.kernels[k].seats[i])
		s.done |= 1 << i
		if done.size()+1 == m.seats || m.variant == "early-start" {
			m.nextKernel(s)
		}
		if s.phase == finished {
			m.start(s)
		}
		x.Emit(search.Step{Format: "  kernel %d: seat %d is rewritten", A: k, B: i}, "")
	}
}

func (m *model) rewrite(s *state, k *kernel, mine *seat) {
	if s.done == 0 {
		k.term = s.epoch * termsPerEpoch
		if m.variant != "no-epoch" && m.variant != "truncate-only" {
			k.kept = k.extend(k.kept, entry{kind: inFull})
		}
	}
	mine.epoch, mine.lineage = s.epoch, s.lineage
	if !k.holds(mine.synced, k.base) {
		return // it needs a checkpoint, which it gets from its leader
	}
	log := k.kept
	for m.variant == "truncate-only" && !k.holds(mine.synced, log) {
		log = k.tree[log].parent
	}
	mine.written, mine.synced = log, log
}

func (m *model) start(s *state) {
	s.phase, s.mending = running, false
	s.epoch, s.lineage = 0, 0
	for k := range m.kernels {
		me := &s.kernels[k]
		for me.leader < m.seats-1 && (me.seats[me.leader].synced != me.kept || s.unreadable.has(m.disk(k, me.leader))) {
			me.leader++
		}
		// What a rollback has kept counts as stable.
		me.committed, me.shown, me.kept = me.kept, me.kept, 0
		clear(me.rescue[:])
	}
}
