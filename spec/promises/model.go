// Package promises is an exhaustive model of who may be killed for memory while hosts change. journal/who-is-killed.md
// has the design, and says where internal/kernel/promise.go differs.
//
// Three kernels begin on two hosts of unequal size. A host may be silent for a while, and the other then stands in. The hosts change
// twice at most: a small one is added and gets two kernels, it is replaced, or all but the first are removed. Each of two jobs begins at any
// time, with or without a limit, takes and frees memory a unit at a time, and moves between kernels. At first the disks have no room for pages.
//
// The judge is a twin: the same jobs on the same kernels, with the hosts under which a job began, of which none ever fails or changes.
//
// Safety: a job that has a limit is never killed. Any other is killed only if its pool in that twin cannot hold it beside the jobs that
// began under the same hosts. A host with no disk lets nothing grow beyond its memory.
// Progress: no job waits while its host has a disk or room. With no fault and no change, one waits only while a job with a limit has
// memory on another host than the one that set it aside.
//
// Not modelled: the messages by which a kernel learns what others hold (spec/allowance), the order of the queue (spec/claims), files, and logs.
package promises

import "rookery/spec/search"

// A Variant is the design, or a way to get it wrong.
type Variant uint8

// The variants. All but the last three stand for what 0.4.0 did.
const (
	Correct Variant = iota
	// PoolsFollowStandIns judges a job by the host that happens to run its kernel (qa8).
	PoolsFollowStandIns
	// OnlyWhatWasHeld excuses after a change what a job held just then, wherever it goes (qa2, qa7).
	OnlyWhatWasHeld
	// PromiseStaysBehind forgets a job's earlier hosts when it moves to another kernel (qa3).
	PromiseStaysBehind
	// LimitsAreUnknown chooses a victim with no regard for what the queue has set aside (qa4, nb1, nb5, nb6).
	LimitsAreUnknown
	// StandInsOnlyWait has a job wait on a full stand-in, though that has a disk (qa9, ma2).
	StandInsOnlyWait
	// OldJobsCount counts against a job what those hold that began under other hosts.
	OldJobsCount
	// NoBrake lets a job take what it was promised, though its host has neither memory nor disk.
	NoBrake
	// HogStays has a job with a limit wait for memory that one beyond its promise has.
	HogStays
)

const kernels, hosts, jobs, mostChanges = 3, 3, 2, 2

// memory is each host's. The last has not joined at first.
var memory = [hosts]uint8{3, 2, 1}

// A layout gives each kernel its own host.
type layout [kernels]uint8

// has reports whether a host is a member.
func (l layout) has(host uint8) bool { return l[0] == host || l[1] == host || l[2] == host }

type job struct {
	alive bool
	// born is the version of the hosts under which it began, and knownFrom the first that the rule still knows it to have had.
	born, knownFrom uint8
	anchor, kernel  uint8
	// limit is 0 if it has none. excused is for OnlyWhatWasHeld.
	held, limit, excused uint8
}

// countsOn is the kernel whose pool is charged. With a limit that is where it was set aside, wherever the memory is.
func (j job) countsOn() uint8 {
	if j.limit > 0 {
		return j.anchor
	}
	return j.kernel
}

type state struct {
	layouts [mostChanges + 1]layout
	version uint8
	// silent is the host that others stand in for, plus one.
	silent uint8
	disk   bool
	jobs   [jobs]job
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	start := state{layouts: [mostChanges + 1]layout{{0, 0, 1}}}
	return (&search.Model[state]{Start: start, Next: v.next}).Check()
}

// running is where the kernels are now. The first other member stands in for one that is silent.
func (s *state) running() layout {
	own := s.layouts[s.version]
	now := own
	for k, host := range own {
		for other := uint8(hosts); other > 0 && host+1 == s.silent; other-- {
			if other != s.silent && own.has(other-1) {
				now[k] = other - 1
			}
		}
	}
	return now
}

// heldOn is what a host has of all jobs, if the kernels are placed so.
func (s *state) heldOn(l layout, host uint8) (held uint8) {
	for _, j := range s.jobs {
		if j.alive && l[j.kernel] == host {
			held += j.held
		}
	}
	return held
}

// fits reports whether a kernel's pool in l has so much more for the jobs that began in some versions.
func (s *state) fits(l layout, kernel, more, firstBorn, lastBorn uint8) bool {
	for _, j := range s.jobs {
		if j.alive && l[j.countsOn()] == l[kernel] && firstBorn <= j.born && j.born <= lastBorn {
			more += j.held
		}
	}
	return more <= memory[l[kernel]]
}

// twinFits is the judge. It knows of no fault, and of no later change.
func (s *state) twinFits(j job, more uint8) bool {
	return s.fits(s.layouts[j.born], j.kernel, more, j.born, j.born)
}

// promised is the rule: whether a job that takes so much more is within its promise.
func (v Variant) promised(s *state, j job, more uint8) bool {
	switch now := s.layouts[s.version]; {
	case j.limit > 0 && v != LimitsAreUnknown:
		return true
	case v == PoolsFollowStandIns && s.silent != 0:
		return s.fits(s.running(), j.kernel, more, j.born, j.born)
	case v == OnlyWhatWasHeld:
		return j.held+more <= j.excused || s.fits(now, j.kernel, more, j.born, j.born)
	}
	firstBorn := j.born
	if v == OldJobsCount {
		firstBorn = 0
	}
	for _, l := range s.layouts[j.knownFrom : s.version+1] {
		if s.fits(l, j.kernel, more, firstBorn, j.born) {
			return true
		}
	}
	return false
}

func (v Variant) next(x *search.Stepper[state]) {
	v.changeHosts(x)
	for id, j := range x.From.jobs {
		if j.alive {
			v.run(x, uint8(id))
		} else {
			begin(x, uint8(id))
		}
	}
}

func (v Variant) changeHosts(x *search.Stepper[state]) {
	from := &x.From
	now := from.layouts[from.version]
	change := func(format string, to layout) {
		if from.version == mostChanges {
			return
		}
		x.Try(search.Step{Format: format}, func(s *state) {
			s.version, s.silent = s.version+1, 0
			s.layouts[s.version] = to
			for id := range s.jobs {
				if j := &s.jobs[id]; v == OnlyWhatWasHeld {
					j.excused = max(j.excused, j.held)
				}
			}
		})
	}
	if !now.has(2) && from.silent == 0 {
		change("a small host is added", layout{0, 2, 2})
	}
	if now != (layout{}) && from.silent != 1 {
		change("all but host 0 are removed", layout{0, 0, 0})
	}
	if now.has(2) && from.silent != 1 {
		change("host 1 takes the small one's place", layout{0, 1, 1})
	}
	if from.silent != 0 {
		x.Try(search.Step{Format: "the silent host is back"}, func(s *state) { s.silent = 0 })
	}
	for host := range uint8(hosts) {
		if from.silent == 0 && now.has(host) && now != (layout{host, host, host}) {
			x.Try(search.Step{Format: "host %d falls silent", A: host}, func(s *state) { s.silent = host + 1 })
		}
	}
	if !from.disk {
		x.Try(search.Step{Format: "the disks get room"}, func(s *state) { s.disk = true })
	}
}

// begin starts a job. The queue lets one with a limit do so when that fits beside the other limits of its pool.
func begin(x *search.Stepper[state], id uint8) {
	from := &x.From
	now := from.layouts[from.version]
	for kernel := range uint8(kernels) {
		var setAside uint8
		for _, j := range from.jobs {
			if j.alive && now[j.anchor] == now[kernel] {
				setAside += j.limit
			}
		}
		for limit := uint8(0); limit == 0 || setAside+limit <= memory[now[kernel]]; limit++ {
			x.Try(search.Step{Format: "job %d begins on kernel %d, with a limit of %d", A: id, B: kernel, C: limit}, func(s *state) {
				s.jobs[id] = job{alive: true, born: s.version, knownFrom: s.version, anchor: kernel, kernel: kernel, limit: limit}
			})
		}
	}
}

func (v Variant) run(x *search.Stepper[state], id uint8) {
	j := x.From.jobs[id]
	x.Try(search.Step{Format: "job %d ends", A: id}, func(s *state) { s.jobs[id] = job{} })
	if j.held > 0 {
		x.Try(search.Step{Format: "job %d frees memory", A: id}, func(s *state) { s.jobs[id].held-- })
	}
	if j.limit == 0 || j.held < j.limit {
		step := search.Step{Format: "job %d wants more", A: id}
		x.Emit(step, v.grow(x.Begin(), id))
	}
	for to := range uint8(kernels) {
		if to != j.kernel && x.From.admits(j, to) {
			x.Try(search.Step{Format: "job %d moves to kernel %d", A: id, B: to}, func(s *state) {
				if s.jobs[id].kernel = to; v == PromiseStaysBehind {
					s.jobs[id].knownFrom = s.version
				}
			})
		}
	}
}

// admits reports whether a job may move. It needs room on the host that it comes to, and in each pool that it enters of all the hosts that it has known.
func (s *state) admits(j job, to uint8) bool {
	for _, l := range s.layouts[j.born : s.version+1] {
		if j.limit == 0 && l[to] != l[j.kernel] && !s.fits(l, to, j.held, j.born, j.born) {
			return false
		}
	}
	at := s.running()
	return at[to] == at[j.kernel] || s.heldOn(at, at[to])+j.held <= memory[at[to]]
}

// grow gives a job one more unit, or has it wait, or kills a job. It returns the property that this violates, if any.
func (v Variant) grow(s *state, id uint8) (fault string) {
	j, own := &s.jobs[id], s.layouts[s.version]
	dry := s.heldOn(own, own[j.kernel]) >= memory[own[j.kernel]] || v == PoolsFollowStandIns
	if victim := v.victim(s, *j); dry && victim != nil && (v != HogStays || j.limit == 0) {
		return s.kill(victim)
	}
	host := s.running()[j.kernel]
	full := s.heldOn(s.running(), host) >= memory[host]
	if full && (!s.disk && v != NoBrake || s.silent != 0 && v == StandInsOnlyWait) {
		return s.wrongWait()
	}
	if j.held++; full && !s.disk {
		return "a host with no disk holds more than its memory"
	}
	return ""
}

// victim is the largest job that the asker's next unit puts beyond its promise, or nil. Only those that began under the same hosts
// count it, and only in the pools that it falls into.
func (v Variant) victim(s *state, asker job) (victim *job) {
	for id := range s.jobs {
		j := &s.jobs[id]
		counts := j.alive && j.born == asker.born
		for _, l := range s.layouts[asker.born : s.version+1] {
			counts = counts && l[j.countsOn()] == l[asker.countsOn()]
		}
		if counts && !v.promised(s, *j, 1) && (victim == nil || j.held > victim.held) {
			victim = j
		}
	}
	return victim
}

func (s *state) kill(victim *job) (fault string) {
	if victim.limit > 0 {
		fault = "a job is killed within its limit"
	} else if s.twinFits(*victim, 1) {
		fault = "a job is killed that would have lived if the hosts had stayed as they were"
	}
	*victim = job{}
	return fault
}

// wrongWait judges a wait on a host that is full.
func (s *state) wrongWait() (fault string) {
	strays := false
	for _, j := range s.jobs {
		strays = strays || j.alive && j.limit > 0 && s.layouts[0][j.kernel] != s.layouts[0][j.anchor]
	}
	if s.disk {
		return "a job waits though its host has a disk"
	} else if s.silent == 0 && s.version == 0 && !strays {
		return "a job waits on a chip where nothing has happened"
	}
	return ""
}
