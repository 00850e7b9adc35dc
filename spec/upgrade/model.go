// Package upgrade models how the hosts of a chip switch from one release's state folders to another's (internal/control/upgrade).
//
// It is a two-phase commit. `rookery upgrade` runs on every host, and while it does, neither chip runs there. Once all have met,
// host 0 leads them in staging a new chip with the old one's contents. Each follower then fences its folder, so that neither
// release can run it. When all have, the leader commits its own folder, and tells the others to.
//
// Any of these processes can be killed at any step, and any connection can break. The user can then start either release, or the
// upgrade, on any hosts whose folders allow it. A chip does work whenever a majority of its hosts run. A fenced host learns the
// outcome from the leader, or from any host that runs the new chip.
//
// Checked: the new chip has all the work that the old one ever did; all hosts commit the same attempt; and from every state, running
// the upgrade again on every host, with no more faults, gets all of them to the new chip. Exporting and importing are assumed right.
package upgrade

import "rookery/spec/search"

const (
	hosts       = 3
	leader      = 0
	maxFaults   = 3
	maxOldWorks = 2
)

// A Variant is the design, or a plausible mistake in it.
type Variant int

const (
	Correct Variant = iota
	// NoFence leaves a follower's old folder usable until it hears of the commit.
	NoFence
	// CommitEarly has the leader commit once a majority is fenced.
	CommitEarly
	// AbortAlone has a fenced follower roll back when it is started again.
	AbortAlone
	// CommitAlone has it commit then.
	CommitAlone
	// NeverAsk has it wait for the leader to call.
	NeverAsk
	// ReuseStaged keeps the chip that an interrupted attempt has staged.
	ReuseStaged
)

// What a state folder holds.
const (
	old uint8 = iota
	fenced
	committed
)

// What runs on a host.
const (
	nothing uint8 = iota
	oldHost
	newHost
	upgradeAlone  // `rookery upgrade`, before it has met the others
	upgradeInTeam // and afterwards
)

type host struct {
	Folder, Runs uint8
	// Attempt is the one in which its new folder was staged.
	Attempt uint8
	// Linked says that its connection to the leader's present attempt stands. Acked says that the leader has heard of its fence.
	Linked, Acked bool
	// ToldFence and ToldCommit are orders on their way. They can arrive after the leader has died.
	ToldFence, ToldCommit bool
}

type state struct {
	Hosts [hosts]host
	// OldWork counts what the old chip has confirmed, and StagedWork is how much of that the staged chip has.
	OldWork, StagedWork uint8
	Attempts, Faults    uint8
	// Calm says that faults are over, and the user only runs the upgrade.
	Calm bool
}

type model struct{ variant Variant }

// Check explores a variant.
func Check(v Variant) search.Result {
	m := search.Model[state]{Next: model{v}.next, Settle: check}
	return m.Check()
}

func check(s *state) string {
	for _, h := range s.Hosts {
		switch {
		case h.Folder != committed:
		case s.StagedWork != s.OldWork:
			return "the new chip lacks work that the old one has confirmed"
		case s.Hosts[leader].Folder != committed || h.Attempt != s.Hosts[leader].Attempt:
			return "a host has committed an attempt that the leader has not"
		}
	}
	return ""
}

func (m model) next(x *search.Stepper[state]) {
	for id := range uint8(hosts) {
		m.follow(x, id)
		if !x.From.Calm {
			disturb(x, id)
		}
	}
	m.lead(x)
	if x.From.Calm {
		if x.Steps == 0 && x.From.count(func(h host) bool { return h.Folder == committed }) < hosts {
			x.Stuck("running the upgrade again does not finish it")
		}
		return
	}
	if x.From.OldWork < maxOldWorks && 2*x.From.count(func(h host) bool { return h.Runs == oldHost }) > hosts {
		x.Try(search.Step{Format: "the old chip confirms some work"}, func(s *state) { s.OldWork++ })
	}
	x.Try(search.Step{Format: "the user stops everything, and faults end"}, func(s *state) {
		s.Calm = true
		for id := range uint8(hosts) {
			s.end(id)
		}
	})
}

func (s *state) count(holds func(host) bool) (n int) {
	for _, h := range s.Hosts {
		if holds(h) {
			n++
		}
	}
	return n
}

// end stops what runs on a host. Only its folder remains.
func (s *state) end(id uint8) {
	h := &s.Hosts[id]
	*h = host{Folder: h.Folder, Attempt: h.Attempt, Acked: h.Acked}
	if id == leader {
		for i := range s.Hosts {
			s.Hosts[i].Linked, s.Hosts[i].Acked = false, false
		}
	}
}

// disturb has the faults, and the user's starts of either chip.
func disturb(x *search.Stepper[state], id uint8) {
	h := x.From.Hosts[id]
	step := func(format string, act func(*state)) { x.Try(search.Step{Format: format, A: id}, act) }
	switch {
	case h.Runs == nothing && h.Folder == old:
		step("host %d starts the old release", func(s *state) { s.Hosts[id].Runs = oldHost })
	case h.Runs == nothing && h.Folder == committed:
		step("host %d starts the new release", func(s *state) { s.Hosts[id].Runs = newHost })
	case h.Runs != nothing && h.Runs != upgradeInTeam:
		step("host %d is stopped", func(s *state) { s.end(id) })
	case h.Runs == upgradeInTeam && x.From.Faults < maxFaults:
		step("the upgrade on host %d is killed, or loses its connection", func(s *state) {
			s.Faults++
			s.end(id)
		})
	}
}

func (m model) follow(x *search.Stepper[state], id uint8) {
	h, lead := x.From.Hosts[id], x.From.Hosts[leader]
	step := func(format string, act func(*host)) {
		x.Try(search.Step{Format: format, A: id}, func(s *state) { act(&s.Hosts[id]) })
	}
	switch {
	case h.Runs == nothing:
		step("host %d starts the upgrade", func(h *host) { h.Runs = upgradeAlone })
	case h.Runs == upgradeAlone && h.Folder == fenced && m.variant != NeverAsk:
		witnesses := x.From.count(func(other host) bool { return other.Runs == newHost && other.Attempt == h.Attempt })
		if m.variant == CommitAlone || witnesses > 0 || lead.Runs == upgradeAlone && lead.Folder == committed && lead.Attempt == h.Attempt {
			step("host %d learns of the commit", func(h *host) { h.Folder = committed })
		}
		if m.variant == AbortAlone || lead.Runs == oldHost || lead.Runs == upgradeAlone && lead.Folder == old {
			step("host %d rolls back", func(h *host) { h.Folder = old })
		}
	case h.ToldFence:
		step("host %d fences its folder", func(h *host) {
			h.ToldFence, h.Acked = false, h.Linked
			if m.variant != NoFence {
				h.Folder = fenced
			}
		})
	case h.ToldCommit:
		step("host %d commits", func(h *host) { h.ToldCommit, h.Folder = false, committed })
	case h.Runs == upgradeInTeam && !h.Linked:
		x.Try(search.Step{Format: "host %d gives up on the leader", A: id}, func(s *state) { s.end(id) })
	}
}

func (m model) lead(x *search.Stepper[state]) {
	if x.From.count(func(h host) bool { return h.Runs == upgradeAlone && h.Folder == old }) == hosts {
		x.Try(search.Step{Format: "all meet, and stage the new chip"}, func(s *state) {
			if s.Attempts == 0 || m.variant != ReuseStaged {
				s.StagedWork = s.OldWork
			}
			s.Attempts++
			for id := range s.Hosts {
				s.Hosts[id] = host{Runs: upgradeInTeam, Attempt: s.Attempts, Linked: true, Acked: id == leader, ToldFence: id != leader}
			}
		})
	}
	needed := hosts
	if m.variant == CommitEarly {
		needed = hosts/2 + 1
	}
	lead := x.From.Hosts[leader]
	if lead.Runs == upgradeInTeam && lead.Folder == old && x.From.count(func(h host) bool { return h.Acked }) >= needed {
		x.Try(search.Step{Format: "the leader commits"}, func(s *state) {
			s.Hosts[leader].Folder = committed
			for id := range s.Hosts {
				s.Hosts[id].ToldCommit = id != leader && s.Hosts[id].Linked
			}
		})
	}
}
