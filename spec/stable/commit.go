package main

import "rookery/spec/search"

// stepKernel has the steps of one kernel's Raft group.
func (m *model) stepKernel(x *stepper, k uint8) {
	me := &x.From.kernels[k]
	out := m.seatsOn(x.From.stopped|x.From.sealed|x.From.unreadable, k) | me.learners
	log := me.seats[me.leader].written
	if !out.has(me.leader) && x.From.entries < m.entries {
		m.propose(x, k)
	}
	for i := range m.seats {
		if out.has(i) {
			continue
		}
		mine := me.seats[i]
		if mine.written != log && !me.learners.has(me.leader) {
			next := log
			for !me.holds(mine.written, me.tree[next].parent) {
				next = me.tree[next].parent
			}
			x.Try(search.Step{Format: "kernel %d: seat %d writes entry %d", A: k, B: i, C: me.tree[next].index}, func(s *state) {
				s.kernels[k].seats[i].written = next
				m.commit(&s.kernels[k])
			})
		}
		if m.hosts && mine.synced != mine.written {
			x.Try(search.Step{Format: "kernel %d: seat %d syncs", A: k, B: i}, func(s *state) {
				s.kernels[k].seats[i].synced = mine.written
				m.commit(&s.kernels[k])
			})
		}
		if i != me.leader && x.From.takeovers < m.takeovers && me.holds(mine.written, me.committed) {
			x.Try(search.Step{Format: "kernel %d: seat %d takes over, and lets its last window run in full", A: k, B: i}, func(s *state) {
				me := &s.kernels[k]
				s.takeovers++
				me.term++
				me.leader = i
				me.seats[i].written = me.extend(mine.written, entry{kind: inFull})
			})
		}
	}
}

// propose writes a window with no mail, or with any message that another kernel has committed.
func (m *model) propose(x *stepper, k uint8) {
	try := func(step search.Step, e entry) {
		x.Try(step, func(s *state) {
			me := &s.kernels[k]
			s.entries++
			me.seats[me.leader].written = me.extend(me.seats[me.leader].written, e)
		})
	}
	try(search.Step{Format: "kernel %d proposes a window", A: k}, entry{kind: cutting})
	if m.verdicts {
		try(search.Step{Format: "kernel %d proposes a verdict", A: k}, entry{kind: verdict})
	}
	for from := range m.kernels {
		sender := &x.From.kernels[from]
		for e := sender.committed; e != 0 && from != k; e = sender.tree[e].parent {
			step := search.Step{Format: "kernel %d proposes a window with the mail of kernel %d's entry %d", A: k, B: from, C: sender.tree[e].index}
			try(step, entry{from: from, message: e, stamp: m.stamp(sender, e)})
		}
	}
}

// stamp is rule C7.
func (m *model) stamp(sender *kernel, message ref) position {
	e := &sender.tree[message]
	if e.kind == verdict && m.variant == "stamp-no-verdict" || e.kind == inFull && m.variant == "stamp-inherited" {
		return sender.tree[e.parent].position
	}
	return e.position
}

// commit finds the last entry of the present term that a majority has saved. Between hosts that opens the gate too (rule G4).
func (m *model) commit(k *kernel) {
	for e := k.seats[k.leader].written; k.before(k.committed, e) && k.tree[e].term == k.term; e = k.tree[e].parent {
		var copies uint8
		for _, seat := range k.seats[:m.seats] {
			saved := seat.written
			if m.hosts && m.variant != "hosts-unsynced" {
				saved = seat.synced
			}
			if k.holds(saved, e) {
				copies++
			}
		}
		if copies >= m.quorum() {
			k.committed = e
		}
	}
	if m.hosts && m.variant != "hosts-unsynced" || m.variant == "no-gate" {
		k.shown = k.committed
	}
	k.showVouched()
}

func (k *kernel) showVouched() {
	if k.holds(k.committed, k.vouched) {
		k.shown, k.vouched = k.greater(k.shown, k.vouched), 0
	}
}
