package caps

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/node/nodetest"
)

var rewrite = flag.Bool("rewrite", false, "record what the stories in testdata now do")

// TestStories plays the races in testdata on four kernels. A story is comments, commands, and under
// each command, indented, the messages that were delivered and the calls that returned.
//
//	k1 opens A          k1 derives B from A       k1 maps B          k1 closes B
//	k1 loads B          (through a mapping)       k1 reads B         (which blocks)
//	k1 revokes A        k1 passes B to k2         k1 migrates B to k2  (a thread that has it mapped)
//	hold k1 k2          release k1 k2             (the messages from k1 to k2)
func TestStories(t *testing.T) {
	paths, _ := filepath.Glob("testdata/*.txt")
	if len(paths) == 0 {
		t.Fatal("testdata has no stories")
	}
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			want, err := os.ReadFile(path)
			if err != nil {
				t.Fatal(err)
			}
			got := tell(t, string(want))
			if *rewrite {
				err = os.WriteFile(path, []byte(got), 0o644)
			} else if got != string(want) {
				t.Errorf("the story now goes like this (-rewrite records it):\n%s", got)
			}
			if err != nil {
				t.Fatal(err)
			}
		})
	}
}

type story struct {
	*rig
	text  strings.Builder
	named map[string]descriptor
	caps  map[string]Cap
	names map[Cap]string
	calls []namedCall
}

type namedCall struct {
	*nodetest.Call
	command string
}

func tell(t *testing.T, script string) string {
	s := &story{rig: newRig(t, 4), named: map[string]descriptor{}, caps: map[string]Cap{}, names: map[Cap]string{}}
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		s.text.WriteString(line)
		if words := strings.Fields(line); len(words) > 0 && words[0] != "#" {
			s.Observe = nil
			call := s.play(words)
			if call != nil {
				s.calls = append(s.calls, namedCall{call, strings.Join(words, " ")})
			}
			s.Observe = s.observe
			s.Settle()
			s.report()
		}
	}
	return s.text.String()
}

func kernel(word string) node.ID { return node.ID(word[1] - '0') }

// play does what only sets the scene at once and in silence, and returns any other call.
func (s *story) play(words []string) *nodetest.Call {
	if words[0] == "hold" || words[0] == "release" {
		s.Held[nodetest.Link{From: kernel(words[1]), To: kernel(words[2])}] = words[0] == "hold"
		return nil
	}
	on, name, last := kernel(words[0]), words[2], words[len(words)-1]
	switch n := s.Nodes[on]; words[1] {
	case "opens":
		s.name(name, s.open(on, new(testFile)))
	case "derives":
		s.name(name, s.derive(on, s.named[last]))
	case "maps":
		s.mmap(s.named[name])
	case "passes":
		n.Tell(kernel(last), arrival{image: s.tables[on].Fork().Export(), name: s.caps[name]})
	case "migrates":
		n.Tell(kernel(last), arrival{name: s.caps[name]})
	case "closes":
		return s.close(on, s.tables[on], s.named[name].fd)
	case "loads":
		return s.load(on, s.caps[name])
	case "reads":
		return s.apply(on, s.caps[name], &Read{Size: 1})
	case "revokes":
		return s.apply(on, s.caps[name], new(Revoke))
	default:
		s.t.Fatalf("%q is not a command", words)
	}
	return nil
}

func (s *story) name(name string, d descriptor) {
	s.named[name], s.caps[name], s.names[s.capOf(d)] = d, s.capOf(d), name
}

func (s *story) observe(m nodetest.Message) {
	s.report()
	what := s.describe(m.Body())
	if m.Interrupts() {
		what = "interrupt"
	}
	fmt.Fprintf(&s.text, "    k%d -> k%d: %s\n", m.From, m.To, what)
}

func (s *story) describe(body any) string {
	switch b := body.(type) {
	case nil:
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

func (s *story) report() {
	s.calls = slices.DeleteFunc(s.calls, func(c namedCall) bool {
		if c.Done && c.Err == nil {
			fmt.Fprintf(&s.text, "    %s: ok\n", c.command)
		} else if c.Done {
			fmt.Fprintf(&s.text, "    %s: %v\n", c.command, c.Err)
		}
		return c.Done
	})
}
