// Folders checks how a job's changes reach one file of a host's folder (internal/kernel/fs/foldermsg).
//
// The job appends, overwrites and appends. The host appends or overwrites once. Meanwhile the gateway is taken over, servers are
// killed or paused and replaced, and the host loses power, with any part of the file and of the ledger on its disk.
//
// Properties:
//   - No change reaches the host before it is committed.
//   - No change is made twice or out of order, unless a loss of power, or a write of the host's, has hidden that it was made.
//     Even then the file ends with each at most once, and in order.
//   - The last change that was confirmed is on the disk, unless something later has replaced it.
//   - What the host wrote is in the file, or has been kept, or was seen by the chip.
//   - There is no conflict unless the host has written or lost power.
package main

import (
	"flag"
	"slices"

	"rookery/spec/search"
)

var variants = map[string]string{
	"uncommitted":   "a change is sent before its window is committed",
	"no-ledger":     "a server makes every change that it is sent",
	"no-intent":     "a change is recorded only after it has been made",
	"no-term":       "a server that has been replaced goes on from where it was",
	"trust-ledger":  "the ledger is believed after a reboot",
	"early-synced":  "the chip forgets a change when it has the Result",
	"no-version":    "a change is made whatever version is there",
	"mixed-version": "an append after the host's gives a version as if the chip had seen all",
	"no-follows":    "a change is checked against what the chip saw, though an earlier one is on its way",
}

var (
	variant string
	servers uint
)

// The changes are numbered from 1, and each writes its number.
const (
	changes     = 3
	overwrite   = 2
	byHost      = changes + 1
	mostServers = 3
)

type file struct {
	bytes   [8]uint8
	version uint8
}

func (f *file) has(b uint8) bool { return slices.Contains(f.bytes[:], b) }

type ledger struct {
	term, done uint8
	// left is the version in the last Result, and found the one that the change after done began with, or 0.
	left, found uint8
	// Changes up to doubted are in doubt with no record.
	doubted  uint8
	rebooted bool
}

// The steps of a server's change. It holds the ledger's lock unless it is idle.
const (
	idle = iota
	begun
	made
)

type server struct {
	alive bool
	// It has answered the changes up to answered, and been sent those up to sent.
	answered, sent, step, left uint8
}

type state struct {
	// The gateway.
	proposed, committed, sent, answered, synced, term uint8
	seen                                              uint8
	sawHost                                           bool
	// presumed is the Seen of each change as it was last sent, or follows.
	presumed [changes + 1]uint8

	servers [mostServers]server

	file, fileOnDisk     file
	ledger, ledgerOnDisk ledger
	clock                uint8
	keptHost, conflict   bool

	// What has happened.
	hostWrote, hostOverwrote, hostLost, lostPower, repeated bool
	lastMade                                                uint8
}

const follows = 255

func (s *state) write(b uint8, replaces bool) {
	if replaces {
		s.file.bytes = [8]uint8{}
	}
	search.Push(s.file.bytes[:], b)
	s.clock++
	s.file.version = s.clock
}

func (s *state) locked() bool {
	return slices.ContainsFunc(s.servers[:], func(v server) bool { return v.alive && v.step != idle })
}

func next(x *search.Stepper[state]) {
	gateway(x)
	host(x)
	for i := range x.From.term {
		if x.From.servers[i].alive {
			serve(x, i)
		}
	}
}

func gateway(x *search.Stepper[state]) {
	s := &x.From
	if s.proposed == s.committed && s.proposed < changes {
		x.Try(search.Step{Format: "the job makes change %d", A: s.proposed + 1}, func(t *state) { t.proposed++ })
	}
	if s.proposed > s.committed {
		x.Try(search.Step{Format: "it is committed"}, func(t *state) { t.committed++ })
		x.Try(search.Step{Format: "a take-over undoes it"}, func(t *state) { t.proposed-- })
	}
	if uint(s.term) < min(servers, mostServers) && !s.locked() {
		x.Try(search.Step{Format: "server %d attaches", A: s.term}, (*state).attach)
	}
	if s.term == 0 {
		return
	}
	v := &s.servers[s.term-1]
	if v.sent < s.committed || variant == "uncommitted" && v.sent < s.proposed {
		x.Try(search.Step{Format: "change %d is sent", A: v.sent + 1}, (*state).send)
	}
	if v.alive && s.answered < v.answered && v.step == idle {
		x.Try(search.Step{Format: "the gateway has the Results"}, func(t *state) {
			t.answered, t.seen = v.answered, t.ledger.left
			if variant == "early-synced" {
				t.synced = t.answered
			}
		})
	}
	if v.alive && s.answered == s.proposed && v.answered == s.proposed {
		x.Try(search.Step{Format: "the gateway has a Listing"}, func(t *state) {
			t.seen, t.sawHost = t.file.version, t.sawHost || t.file.has(byHost)
		})
	}
}

func (s *state) attach() {
	s.servers[s.term] = server{alive: true, answered: s.synced, sent: s.synced}
	s.term++
	l := &s.ledger
	if l.rebooted && variant != "trust-ledger" {
		*l = ledger{done: s.synced, doubted: s.sent}
	}
	l.term = s.term
}

func (s *state) send() {
	v := &s.servers[s.term-1]
	v.sent++
	s.sent = max(s.sent, v.sent)
	if v.sent > s.answered+1 && variant != "no-follows" {
		s.presumed[v.sent] = follows
	} else if v.sent > s.answered {
		s.presumed[v.sent] = s.seen
	}
}

func host(x *search.Stepper[state]) {
	s := &x.From
	// Linux cannot check a version and write in one call. The model leaves out the microseconds between the two.
	if !s.hostWrote && !s.locked() {
		x.Try(search.Step{Format: "the host appends"}, func(t *state) { t.write(byHost, false); t.hostWrote = true })
		x.Try(search.Step{Format: "the host overwrites"}, func(t *state) { t.write(byHost, true); t.hostWrote, t.hostOverwrote = true, true })
	}
	if s.lostPower {
		return
	}
	x.Try(search.Step{Format: "the file reaches the disk"}, func(t *state) { t.fileOnDisk = t.file })
	x.Try(search.Step{Format: "the ledger reaches the disk"}, func(t *state) { t.ledgerOnDisk = t.ledger })
	x.Try(search.Step{Format: "the host loses power"}, func(t *state) {
		t.hostLost = t.file.has(byHost) && !t.fileOnDisk.has(byHost)
		t.file, t.ledger, t.lostPower = t.fileOnDisk, t.ledgerOnDisk, true
		t.ledger.rebooted = true
		for i := range t.servers {
			t.servers[i].alive = false
		}
	})
}

func serve(x *search.Stepper[state], i uint8) {
	s, v := &x.From, x.From.servers[i]
	try := func(format string, act func(*state, *server)) {
		x.Try(search.Step{Format: format, A: i}, func(t *state) { act(t, &t.servers[i]) })
	}
	try("server %d is killed", func(_ *state, v *server) { *v = server{sent: v.sent} })
	replaced := s.ledger.term != i+1
	switch {
	case v.step == begun:
		try("server %d makes the change", (*state).make)
	case v.step == made:
		try("server %d records the Result", func(t *state, v *server) {
			v.answered, v.step = v.answered+1, idle
			t.ledger.done, t.ledger.left, t.ledger.found = v.answered, v.left, 0
		})
	case s.locked(), replaced && variant != "no-term":
	case v.answered < v.sent && v.answered < s.ledger.done && !replaced && variant != "no-ledger":
		try("server %d answers from the ledger", func(_ *state, v *server) { v.answered++ })
	case v.answered < v.sent:
		try("server %d begins a change", (*state).begin)
	case !replaced && s.answered >= v.answered:
		try("server %d syncs", func(t *state, v *server) {
			t.fileOnDisk, t.ledgerOnDisk, t.synced = t.file, t.ledger, max(t.synced, v.answered)
		})
	}
}

// begin looks at the file. A change in doubt whose effect is there is only recorded.
func (s *state) begin(v *server) {
	number, l := v.answered+1, &s.ledger
	if inDoubt := l.found != 0 || number <= l.doubted; inDoubt && s.hasEffectOf(number) {
		v.step, v.left = made, s.file.version
		if s.file.has(byHost) {
			v.left = 0
		}
		return
	}
	v.step = begun
	if variant != "no-intent" {
		l.found = s.file.version
	}
}

func (s *state) hasEffectOf(number uint8) bool {
	if number == overwrite {
		return s.file.bytes == [8]uint8{overwrite}
	}
	return s.file.has(number)
}

func (s *state) make(v *server) {
	number := v.answered + 1
	presumed := s.presumed[number]
	if presumed == follows {
		presumed = s.ledger.left
	}
	unseen := s.file.version != presumed && variant != "no-version"
	if unseen && number == overwrite {
		s.conflict, s.keptHost = true, s.keptHost || s.file.has(byHost)
	}
	s.write(number, number == overwrite)
	s.repeated, s.lastMade = s.repeated || number != s.lastMade+1, max(s.lastMade, number)
	v.step, v.left = made, s.file.version
	if unseen && number != overwrite && variant != "mixed-version" {
		v.left = 0
	}
}

func settle(s *state) (fault string) {
	own := slices.DeleteFunc(slices.Clone(s.file.bytes[:]), func(b uint8) bool { return b == 0 || b == byHost })
	superseded := s.hostOverwrote || s.synced < overwrite && s.lastMade >= overwrite
	switch {
	case s.lastMade > s.committed:
		return "the host has a change that a fault could undo"
	case s.repeated && !s.lostPower && !s.hostWrote:
		return "a change was made twice, or out of order"
	case s.synced == changes && (!slices.IsSorted(own) || len(slices.Compact(own)) < len(own)):
		return "the file ends with a change twice, or out of order"
	case s.synced > 0 && !superseded && !s.fileOnDisk.has(s.synced):
		return "a change that was confirmed is not on the disk"
	case s.hostWrote && !s.hostLost && !s.file.has(byHost) && !s.keptHost && !s.sawHost:
		return "what the host wrote has been overwritten unseen"
	case s.conflict && !s.hostWrote && !s.lostPower:
		return "there is a conflict with nobody"
	}
	return ""
}

// check visits every state.
func check(args []string) search.Result {
	flags := flag.NewFlagSet("folders", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	flags.UintVar(&servers, "servers", 2, "how many servers come, one after another: at most 3")
	_ = flags.Parse(args) // which exits on an error
	first := file{version: 1}
	return (&search.Model[state]{Start: state{file: first, fileOnDisk: first, seen: 1, clock: 1}, Next: next, Settle: settle}).Check()
}

func main() { search.Main(check) }
