// Detour checks the relaying of frames round broken links, among four instances. Connections between hosts keep the same rules.
//
// Properties: no frame crosses more than two links. And instance 0 is never answered in the name of instance 1 unless, when it
// asked, links that worked led from it to that one. So a roll call counts nobody on the other side of a cut.
//
// Any link may break, either way, at any time, and none is mended during a question. Whoever may choose a relay chooses any,
// each time anew, which covers whatever its inquiries have found, or have yet to. Frames do not affect each other, so one is enough.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"relay-detours": "a relay passes a frame on by a detour of its own",
	"relay-answers": "a relay answers for the far end",
}

var variant string

const (
	instances    = 4
	asker, asked = 0, 1
)

type state struct {
	broken [instances][instances]bool
	// The frame is at an instance, for instance to. One that is for the asker is an answer.
	flying       bool
	at, to, hops uint8
	// joined says that there was a way to the one who is asked, when it was.
	joined bool
}

func (s *state) reaches(from, to uint8) bool {
	var reached [instances]bool
	reached[from] = true
	for range instances {
		for a := range instances {
			for b := range instances {
				reached[b] = reached[b] || reached[a] && !s.broken[a][b]
			}
		}
	}
	return reached[to]
}

// cross moves the frame over one link, and names a property that this violates.
func (s *state) cross(next uint8) (fault string) {
	lost := s.broken[s.at][next]
	s.at, s.hops = next, s.hops+1
	switch {
	case lost:
		*s = state{broken: s.broken}
	case s.hops > 2:
		return "a frame crosses a third link"
	case s.to == asked && (next == asked || variant == "relay-answers"):
		s.to, s.hops = asker, 0
	case s.to == asker && next == asker:
		if !s.joined {
			return "an instance that is cut off is answered"
		}
		*s = state{broken: s.broken}
	}
	return ""
}

func next(x *search.Stepper[state]) {
	s := &x.From
	if !s.flying {
		x.Try(search.Step{Format: "instance 0 asks instance 1"}, func(s *state) {
			s.flying, s.at, s.to, s.joined = true, asker, asked, s.reaches(asker, asked)
		})
	}
	for b := range uint8(instances) {
		for a := range uint8(instances) {
			if a != b && !s.broken[a][b] {
				x.Try(search.Step{Format: "the link from %d to %d breaks", A: a, B: b}, func(s *state) { s.broken[a][b] = true })
			}
		}
		if s.flying && b != s.at && (b == s.to || s.hops == 0 || variant == "relay-detours") {
			fault := x.Begin().cross(b)
			x.Emit(search.Step{Format: "instance %d sends the frame to %d", A: s.at, B: b}, fault)
		}
	}
}

func check(args []string) search.Result {
	flags := flag.NewFlagSet("detour", flag.ExitOnError)
	search.VariantFlag(flags, &variant, variants)
	_ = flags.Parse(args) // it exits on an error
	return (&search.Model[state]{Next: next}).Check()
}

func main() { search.Main(check) }
