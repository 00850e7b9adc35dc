package nodetest

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"rookery/internal/kernel/node"
)

// -rewrite saves editing the stories by hand; there is no gain to measure. It is off because it accepts whatever the code does.
// Turn it on after a change of protocol that was meant, and read the difference. journal/unmap.md says what the stories catch.
var rewrite = flag.Bool("rewrite", false, "record what the stories in testdata now do")

// A Stage is a chip on which stories are played.
type Stage struct {
	*Chip
	// Play begins a command. It returns nil if there is no outcome to wait for.
	Play func(words []string) Outcome
	// Describe puts a message into words, or returns "" to leave it out.
	Describe func(body any) string
	// Check, if it is set, is called between any two messages.
	Check func() error
}

// An Outcome says how a command has ended, or returns "" while it has not.
type Outcome func() string

// Outcome is the call's error, or "ok" and its answer if that is a string.
func (c *Call) Outcome() string {
	text, told := c.Answer.(string)
	switch {
	case !c.Done:
		return ""
	case c.Err != nil:
		return c.Err.Error()
	case told:
		return "ok, " + text
	}
	return "ok"
}

// Kernel reads a kernel's name, such as k2.
func Kernel(word string) node.ID { return node.ID(word[1] - '0') }

// TellStories plays each file of testdata/*.txt on a new stage. A story is comments, commands, and under
// each command, indented, the messages that were delivered and the commands that ended. Every stage knows
//
//	hold k1 k2      release k1 k2    (the messages from k1 to k2)
//	deliver k1 k2                    (one of those that are held)
//	given COMMAND                    (which sets the scene, so only a failure is told)
func TellStories(t *testing.T, newStage func(*testing.T) Stage) {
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
			got := (&teller{Stage: newStage(t), t: t}).tell(string(want))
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

type teller struct {
	Stage
	t       *testing.T
	text    strings.Builder
	quiet   bool
	awaited []awaited
}

type awaited struct {
	command string
	outcome Outcome
}

func (s *teller) tell(script string) string {
	s.Observe = s.observe
	for line := range strings.Lines(script) {
		if strings.HasPrefix(line, " ") {
			continue
		}
		s.text.WriteString(line)
		words := strings.Fields(line)
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		if s.quiet = words[0] == "given"; s.quiet {
			words = words[1:]
		}
		s.begin(words)
		s.Settle()
		s.report()
	}
	for _, a := range s.awaited {
		fmt.Fprintf(&s.text, "    %s: never returns\n", a.command)
	}
	return s.text.String()
}

func (s *teller) begin(words []string) {
	switch words[0] {
	case "hold", "release":
		s.Held[Link{Kernel(words[1]), Kernel(words[2])}] = words[0] == "hold"
	case "deliver":
		s.DeliverNext(Link{Kernel(words[1]), Kernel(words[2])})
	default:
		if outcome := s.Play(words); outcome != nil {
			s.awaited = append(s.awaited, awaited{strings.Join(words, " "), outcome})
		}
	}
}

func (s *teller) observe(m Message) {
	s.report()
	what := s.Describe(m.Body())
	if m.Interrupts() {
		what = "interrupt"
	}
	if what != "" && !s.quiet {
		fmt.Fprintf(&s.text, "    k%d -> k%d: %s\n", m.From, m.To, what)
	}
}

func (s *teller) report() {
	if s.Check != nil {
		if err := s.Check(); err != nil {
			s.t.Fatalf("%s%v", &s.text, err)
		}
	}
	s.awaited = slices.DeleteFunc(s.awaited, func(a awaited) bool {
		outcome := a.outcome()
		if outcome != "" && !(s.quiet && strings.HasPrefix(outcome, "ok")) {
			fmt.Fprintf(&s.text, "    %s: %s\n", a.command, outcome)
		}
		return outcome != ""
	})
}
