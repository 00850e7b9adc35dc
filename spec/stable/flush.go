package main

import "rookery/spec/search"

// stepFlush has the steps of the gate. It must come first in a state's steps: a flush has to end by its own.
func (m *model) stepFlush(x *stepper) {
	f := &x.From.flush
	switch {
	case m.hosts:
	case !f.open:
		m.beginFlush(x)
	case m.coarse:
		m.syncMajority(x, f.kernel)
	case m.isCovered(&x.From, withCopies):
		m.leaveKernel(x, f.kernel)
	default:
		for i := range m.seats {
			m.flushSeat(x, f.kernel, i)
		}
		if x.Steps == 0 {
			x.Stuck("a flush never ends")
		}
	}
}

// leaveKernel is for one that is covered. If that needs no rescue copy, those that there are may go, or stay (rule F7).
func (m *model) leaveKernel(x *stepper, k uint8) {
	onSeats := m.isCovered(&x.From, withoutCopies)
	x.Try(search.Step{Format: "the flush has covered kernel %d", A: k}, func(s *state) {
		if !onSeats && s.flush.saver == k+1 && m.variant != "rescued-base" {
			s.flush.saver = 0 // rule G3
		}
		m.advanceFlush(s)
	})
	if (onSeats || m.variant == "early-drop") && x.From.kernels[k].rescue != [maxSeats]ref{} {
		x.Try(search.Step{Format: "the flush has covered kernel %d, and its copies are removed", A: k}, func(s *state) {
			clear(s.kernels[k].rescue[:])
			m.advanceFlush(s)
		})
	}
}

func (m *model) advanceFlush(s *state) {
	m.checkAhead(s)
	s.flush = flush{open: true, owed: s.flush.owed, ahead: s.flush.ahead, saver: s.flush.saver, kernel: s.flush.kernel + 1}
	if s.flush.kernel == m.kernels || m.variant == "own-log-only" {
		m.endFlush(s)
	}
}

// checkAhead is rule G5, as the flush leaves a kernel.
func (m *model) checkAhead(s *state) {
	f := &s.flush
	me, synced := &s.kernels[f.kernel], uint8(0)
	if m.variant == "ahead-late" {
		f.ahead[f.kernel] = me.seats[me.leader].written
	}
	for i := range m.seats {
		if (m.coarse || f.secured.has(i) && !f.copied.has(i)) && !me.before(me.seats[i].synced, f.ahead[f.kernel]) {
			synced++
		}
	}
	if synced < m.quorum() && m.variant != "ahead-unsynced" {
		f.ahead[f.kernel] = 0
	}
}

// syncMajority does the least that a flush does for a kernel: some majority syncs what was committed when it began.
func (m *model) syncMajority(x *stepper, k uint8) {
	me, owed := &x.From.kernels[k], x.From.flush.owed[k]
	var written, synced set
	for i := range m.seats {
		if me.holds(me.seats[i].synced, owed) {
			synced |= 1 << i
		} else if me.holds(me.seats[i].written, owed) {
			written |= 1 << i
		}
	}
	for more := range written + 1 {
		if more&^written != 0 || (synced|more).size() != max(m.quorum(), synced.size()) {
			continue
		}
		x.Try(search.Step{Format: "the flush syncs a majority of kernel %d's seats", A: k}, func(s *state) {
			for i := range m.seats {
				if more.has(i) {
					s.kernels[k].seats[i].synced = owed
				}
			}
			m.advanceFlush(s)
		})
	}
}

func (s *state) committed() (all [maxKernels]ref) {
	for k := range s.kernels {
		all[k] = s.kernels[k].committed
	}
	return all
}

// beginFlush is rule G1. Every kernel is taken to have output that shows all that it has committed.
func (m *model) beginFlush(x *stepper) {
	begun := flush{open: true, owed: x.From.committed()}
	hasOutput := false
	for k := range m.kernels {
		me := &x.From.kernels[k]
		if m.ahead && me.seats[me.leader].written != me.committed {
			begun.ahead[k], hasOutput = me.seats[me.leader].written, true
		}
		hasOutput = hasOutput || me.shown != me.committed
		if !m.checkpoints || me.base == me.committed {
			continue
		}
		x.Try(search.Step{Format: "kernel %d has written a checkpoint, and a flush begins", A: k}, func(s *state) {
			s.flush = begun
			s.flush.saver = k + 1
			if m.variant == "early-checkpoint" {
				m.publish(s, k, begun.owed)
			}
		})
	}
	if hasOutput {
		x.Try(search.Step{Format: "a flush begins"}, func(s *state) { s.flush = begun })
	}
}

// flushSeat is rules F2 and F3, and for a seat that is stopped or whose syncs hang, F6 and F7.
func (m *model) flushSeat(x *stepper, k, i uint8) {
	from, disk := &x.From, m.disk(k, i)
	me, f := &from.kernels[k], &from.flush
	if (from.sealed | from.unreadable).has(disk) || from.stopped.has(disk) && m.variant == "no-proxy" {
		return
	}
	log := me.seats[i].written
	if !f.reported.has(i) && !me.learners.has(i) && f.reported.size() < m.quorum() {
		x.Try(search.Step{Format: "kernel %d: seat %d is found to end at entry %d", A: k, B: i, C: me.tree[log].index}, func(s *state) {
			s.flush.reported |= 1 << i
			s.flush.target = me.greater(f.target, log)
		})
	}
	if !from.hung.has(disk) && (!f.secured.has(i) || me.seats[i].synced != log) {
		x.Try(search.Step{Format: "kernel %d: the log of seat %d is synced", A: k, B: i}, func(s *state) {
			s.kernels[k].seats[i].synced = log
			s.flush.secured |= 1 << i
			s.flush.copied &^= 1 << i
		})
	}
	if from.failed.has(disk) && !f.secured.has(i) && (me.seats[i].synced == log || m.variant == "sync-again") {
		x.Try(search.Step{Format: "kernel %d: the log of seat %d is synced again, and believed", A: k, B: i}, func(s *state) { s.flush.secured |= 1 << i })
	}
	if from.hung|from.sealed == 0 || m.variant == "no-rescue" {
		m.forward(x, k, i)
		return
	}
	// Seat i has place i to itself, so copies of different seats are on different disks. The target may go to any place.
	for place := range m.seats {
		secures := place == i && from.hung.has(disk) && !f.secured.has(i)
		spreads := f.reported.size() == m.quorum() && me.before(me.rescue[place], f.target) && !me.before(log, f.target)
		if secures || spreads {
			x.Try(search.Step{Format: "kernel %d: the log of seat %d is copied to other disk %d", A: k, B: i, C: place}, func(s *state) {
				s.kernels[k].rescue[place] = me.greater(me.rescue[place], log)
				if secures {
					s.flush.secured |= 1 << i
					s.flush.copied |= 1 << i
				}
			})
		}
	}
}

// forward counts it as progress that a running seat will be sent the entries which it lacks. stepKernel has the step itself.
func (m *model) forward(x *stepper, k, i uint8) {
	me := &x.From.kernels[k]
	out := m.seatsOn(x.From.stopped|x.From.sealed, k) | me.learners
	if !out.has(i) && !out.has(me.leader) && me.seats[i].written != me.seats[me.leader].written {
		x.Steps++
	}
}

const withCopies, withoutCopies = true, false

// isCovered is rule F4.
func (m *model) isCovered(s *state, countCopies bool) bool {
	f := &s.flush
	me := &s.kernels[f.kernel]
	needReports, needCopies, needSecured := m.quorum(), m.quorum(), m.seats
	switch m.variant {
	case "one-report":
		needReports = 1
	case "one-copy":
		needCopies = 1
	case "proxy-majority":
		needSecured = m.quorum()
	}
	var copies uint8
	secured := f.secured
	if !countCopies {
		secured &^= f.copied
	}
	for i := range m.seats {
		if secured.has(i) && !me.before(me.seats[i].synced, f.target) {
			copies++
		}
		if countCopies && me.rescue[i] != 0 && !me.before(me.rescue[i], f.target) {
			copies++
		}
	}
	return secured.size() >= needSecured || f.reported.size() >= needReports && (copies >= needCopies || f.target == 0)
}

func (m *model) endFlush(s *state) {
	f := s.flush
	s.flush = flush{}
	for k := range f.kernel {
		me := &s.kernels[k]
		me.shown, me.vouched = me.greater(me.shown, f.owed[k]), f.ahead[k]
		me.showVouched()
		if m.variant == "join-flush" {
			s.kernels[k].shown = s.kernels[k].committed
		}
	}
	if f.saver == 0 {
		return
	}
	saver, asOf := f.saver-1, f.owed
	if m.variant == "late-outbox" {
		asOf = s.committed()
		asOf[saver] = f.owed[saver]
	}
	m.publish(s, saver, asOf)
}

// publish truncates a log at a checkpoint (rule G3), whose outbox lacks the messages that the others had committed.
func (m *model) publish(s *state, saver uint8, committed [maxKernels]ref) {
	sender := &s.kernels[saver]
	sender.base = committed[saver]
	for k := range m.kernels {
		receiver := &s.kernels[k]
		for at := committed[k]; at != 0; at = receiver.tree[at].parent {
			e := &receiver.tree[at]
			if e.message != 0 && e.from == saver && sender.holds(sender.base, e.message) {
				receiver.forgotten = receiver.greater(receiver.forgotten, at)
			}
		}
	}
}
