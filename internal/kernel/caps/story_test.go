package caps

import (
	"fmt"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node/nodetest"
)

// TestStories plays the races in testdata on four kernels.
//
//	k1 opens A          k1 derives B from A       k1 maps B          k1 closes B
//	k1 loads B          (through a mapping)       k1 reads B         (which blocks)
//	k1 revokes A        k1 passes B to k2         k1 migrates B to k2  (a thread that has it mapped)
func TestStories(t *testing.T) {
	nodetest.TellStories(t, func(t *testing.T) nodetest.Stage {
		s := &story{rig: newRig(t, 4), named: map[string]descriptor{}, caps: map[string]Cap{}, names: map[Cap]string{}}
		return nodetest.Stage{Chip: s.Chip, Play: s.play, Describe: s.describe}
	})
}

type story struct {
	*rig
	named map[string]descriptor
	caps  map[string]Cap
	names map[Cap]string
}

// play does what only sets the scene at once and in silence, and returns any other call.
func (s *story) play(words []string) nodetest.Outcome {
	observe := s.Observe
	s.Observe = nil
	defer func() { s.Observe = observe }()
	on, name, last := nodetest.Kernel(words[0]), words[2], words[len(words)-1]
	switch n := s.Nodes[on]; words[1] {
	case "opens":
		s.name(name, s.open(on, new(testFile)))
	case "derives":
		s.name(name, s.derive(on, s.named[last]))
	case "maps":
		s.mmap(s.named[name])
	case "passes":
		n.Tell(nodetest.Kernel(last), arrival{image: s.tables[on].Fork().Export(), name: s.caps[name]})
	case "migrates":
		n.Tell(nodetest.Kernel(last), arrival{name: s.caps[name]})
	case "closes":
		return s.close(on, s.tables[on], s.named[name].fd).Outcome
	case "loads":
		return s.load(on, s.caps[name]).Outcome
	case "reads":
		return s.apply(on, s.caps[name], &Read{Size: 1}).Outcome
	case "revokes":
		return s.apply(on, s.caps[name], new(Revoke)).Outcome
	default:
		s.t.Fatalf("%q is not a command", words)
	}
	return nil
}

func (s *story) name(name string, d descriptor) {
	s.named[name], s.caps[name], s.names[s.capOf(d)] = d, s.capOf(d), name
}

func (s *story) describe(body any) string {
	switch b := body.(type) {
	case nil, ownRevoked:
		return "done"
	case abi.Errno:
		return b.Error()
	case *use:
		return strings.ToLower(strings.TrimPrefix(fmt.Sprintf("%T ", b.op), "*caps.")) + s.names[b.cap]
	case fetchGrant:
		return "may I use " + s.names[b.cap] + "?"
	case grant:
		return "grant " + s.names[b.cap]
	case recall:
		text := "recall"
		for _, c := range b.caps {
			text += " " + s.names[c]
		}
		return text
	case *giveBack:
		return "give back " + s.names[b.tickets[0].Cap]
	case arrival:
		if b.image == nil {
			return "a thread that has " + s.names[b.name] + " mapped"
		}
		return "a descriptor for " + s.names[b.name]
	}
	return fmt.Sprintf("%T", body)
}
