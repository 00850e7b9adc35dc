// Package users is an exhaustive model of a user's revocation (internal/kernel/job/users.go).
//
// A user has key 1. Two revokes and two adds of new keys reach the registrar in any order, and it sends its list to two other
// kernels. Those may serve its requests in any order, which is more than real links allow.
//
// Safety: once a revoke is answered, even by "there is no user", no kernel has a key that the registrar had dropped when it
// served that revoke. Once all are answered, the kernels agree.
package users

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// RefuseAtOnce says that there is no user while an earlier revoke still waits for a kernel.
	RefuseAtOnce
	// NoVersions has a kernel take whichever list comes last.
	NoVersions
)

const kernels, revokes, commands = 2, 2, 4

// A list has the user's key, or 0.
type list struct{ version, key uint8 }

// A command is a revoke, or else adds the key that is its number.
type command struct {
	served  bool
	sent    list
	awaits  [kernels]bool
	revoked uint8 // a set of keys
}

func (c *command) answered() bool { return c.served && c.awaits == [kernels]bool{} }

type state struct {
	registrar list
	kernels   [kernels]list
	commands  [commands]command
	revoked   uint8
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	first := list{key: 1}
	start := state{registrar: first, kernels: [kernels]list{first, first}}
	return (&search.Model[state]{Start: start, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) spreading() bool {
	for _, c := range s.commands {
		if c.served && !c.answered() {
			return true
		}
	}
	return false
}

func (s *state) violation() string {
	for _, k := range s.kernels {
		for _, c := range s.commands {
			if c.answered() && c.revoked&(1<<k.key) != 0 {
				return "a kernel accepts a key after its revoke has returned"
			}
		}
		if !s.spreading() && k != s.registrar {
			return "a kernel keeps an old list"
		}
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	for i := range uint8(commands) {
		c := x.From.commands[i]
		if !c.served {
			x.Try(search.Step{Format: "the registrar serves command %d", A: i}, func(s *state) { v.serve(s, i) })
		}
		for k := range uint8(kernels) {
			if c.awaits[k] {
				x.Try(search.Step{Format: "kernel %d gets the list of command %d", A: k, B: i}, func(s *state) {
					if s.commands[i].awaits[k] = false; c.sent.version > s.kernels[k].version || v == NoVersions {
						s.kernels[k] = c.sent
					}
				})
			}
		}
	}
}

func (v Variant) serve(s *state, i uint8) {
	c, r, sends := &s.commands[i], &s.registrar, true
	switch adds, found := i >= revokes, r.key != 0; {
	case adds && found:
		sends = false
	case adds:
		*r = list{r.version + 1, i}
	case found:
		s.revoked |= 1 << r.key
		*r, c.revoked = list{r.version + 1, 0}, s.revoked
	default:
		sends, c.revoked = s.spreading() && v != RefuseAtOnce, s.revoked
		if sends {
			r.version++
		}
	}
	c.served, c.sent, c.awaits = true, *r, [kernels]bool{sends, sends}
}
