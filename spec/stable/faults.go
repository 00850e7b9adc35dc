package main

import "rookery/spec/search"

func (m *model) injectFaults(x *stepper) {
	from := &x.From
	if from.losses < m.losses && (from.phase == running || from.phase == rewriting) {
		x.Try(search.Step{Format: "the power fails"}, losePower)
	}
	if from.phase == off && m.withBackup && !from.putBack && !from.hadBadDisk {
		x.Try(search.Step{Format: "the chip is put back to a backup from its start"}, func(s *state) {
			s.putBack, s.mending = true, true
			for k := range s.kernels {
				s.kernels[k] = kernel{tree: s.kernels[k].tree, made: s.kernels[k].made}
			}
		})
	}
	for disk := range m.disks() {
		if from.phase == running || from.phase == off {
			m.stall(x, disk)
			m.spoil(x, disk)
		}
		if from.phase == running && m.hosts {
			m.loseTwoHosts(x, disk)
		}
	}
	if from.phase == off && m.emptyDisk && !from.hadBadDisk {
		m.loseRescue(x)
	}
}

// losePower forgets all that was in memory. tear then chooses what the disks have.
func losePower(s *state) {
	s.losses++
	s.phase, s.flush = tearing, flush{}
	s.at, s.done, s.epoch, s.lineage = 0, 0, 0, 0
	s.stopped, s.hung, s.failed, s.sealed, s.unreadable = 0, 0, 0, 0, 0
	for k := range s.kernels {
		me := &s.kernels[k]
		me.term, me.leader, me.committed, me.learners, me.kept, me.vouched = 0, 0, 0, 0, 0, 0
	}
}

// tear leaves the next log as it was at its last sync, or after any write since.
func (m *model) tear(x *stepper) {
	k, i := x.From.at, x.From.done.size()
	me := &x.From.kernels[k]
	keep := func(log ref) {
		x.Try(search.Step{Format: "  kernel %d: seat %d is left with %d entries", A: k, B: i, C: me.tree[log].index}, func(s *state) {
			mine := &s.kernels[k].seats[i]
			mine.written, mine.synced = log, log
			s.done |= 1 << i
			if s.done.size() == m.seats {
				m.nextKernel(s)
			}
		})
	}
	keep(me.seats[i].synced)
	for log := me.seats[i].written; !me.holds(me.seats[i].synced, log); log = me.tree[log].parent {
		keep(log)
	}
}

// nextKernel takes a pass to the next kernel, or after the last to the next phase.
func (m *model) nextKernel(s *state) {
	s.at, s.done = s.at+1, 0
	if s.at == m.kernels {
		s.at = 0
		s.phase++
	}
}

// stall stops an instance or hangs its disk, until the next loss of power. To be dead or cut off is the same as to be stopped.
func (m *model) stall(x *stepper, disk uint8) {
	from := &x.From
	mayStall := from.stopped.size()+from.hung.size() < m.stalls
	if mayStall && !from.stopped.has(disk) {
		x.Try(search.Step{Format: "instance %d stops", A: disk}, func(s *state) { s.stopped |= 1 << disk })
	}
	if from.phase != running {
		return
	}
	if mayStall && !from.hung.has(disk) {
		x.Try(search.Step{Format: "the syncs of disk %d hang", A: disk}, func(s *state) { s.hung |= 1 << disk })
		if m.failing {
			x.Try(search.Step{Format: "a write-back fails on disk %d", A: disk}, func(s *state) { s.hung, s.failed = s.hung|1<<disk, s.failed|1<<disk })
		}
	}
	if from.sealed.size() < m.sealed && !from.sealed.has(disk) && !from.hadBadDisk {
		x.Try(search.Step{Format: "every call on disk %d hangs", A: disk}, func(s *state) { s.sealed |= 1 << disk })
	}
}

// eachSeatOn visits the seats that a disk has.
func (m *model) eachSeatOn(disk uint8, visit func(k, i uint8)) {
	for k := range m.kernels {
		for i := range m.seats {
			if m.disk(k, i) == disk {
				visit(k, i)
			}
		}
	}
}

// spoil makes a disk the bad one.
func (m *model) spoil(x *stepper, disk uint8) {
	from := &x.From
	if from.hadBadDisk || from.mending || from.sealed != 0 {
		return
	}
	replace := func(format string, with [maxKernels]seat) {
		x.Try(search.Step{Format: format, A: disk}, func(s *state) {
			s.hadBadDisk, s.image, s.imageOf = true, [maxKernels]seat{}, 0
			m.eachSeatOn(disk, func(k, i uint8) {
				s.kernels[k].seats[i] = with[k]
				if s.phase == running {
					s.kernels[k].learners |= 1 << i
				}
			})
		})
	}
	if m.emptyDisk {
		replace("disk %d is emptied", [maxKernels]seat{})
	}
	if from.phase != off {
		return
	}
	if from.imageOf == disk+1 {
		replace("disk %d is put back to its copy", from.image)
	}
	if m.oldDisk && from.imageOf == 0 && from.losses < m.losses {
		x.Try(search.Step{Format: "disk %d is copied", A: disk}, func(s *state) {
			s.imageOf = disk + 1
			m.eachSeatOn(disk, func(k, i uint8) { s.image[k] = s.kernels[k].seats[i] })
		})
	}
	if m.unreadableDisk {
		x.Try(search.Step{Format: "disk %d cannot be read", A: disk}, func(s *state) { s.hadBadDisk, s.unreadable = true, 1<<disk })
	}
}

// loseRescue makes a disk that has rescue copies the bad one.
func (m *model) loseRescue(x *stepper) {
	for place := range m.seats {
		s := x.Begin()
		for k := range s.kernels {
			s.kernels[k].rescue[place] = 0
		}
		if *s != x.From {
			s.hadBadDisk = true
			x.Emit(search.Step{Format: "other disk %d is emptied", A: place}, "")
		}
	}
}

// loseTwoHosts reports it if two hosts could not lose power now. The rest would run on, with no rollback, so
// nothing that is committed may go.
func (m *model) loseTwoHosts(x *stepper, first uint8) {
	for second := range first {
		for k := range m.kernels {
			me, lost, survives := &x.From.kernels[k], m.seatsOn(1<<first|1<<second, k), false
			for i := range m.seats {
				left := me.seats[i].written
				if lost.has(i) {
					left = me.seats[i].synced
				}
				survives = survives || me.holds(left, me.committed)
			}
			if !survives {
				x.Begin()
				x.Emit(search.Step{Format: "hosts %d and %d lose power", A: second, B: first}, "running kernels have mail from a lost entry")
			}
		}
	}
}
