package check

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"rookery/internal/control/client"
)

// rebuilds names the rounds in which a folder is edited and built, to see that clocks do not fool make.
const rebuilds = "rebuild"

// chain is the files of that folder. Each is made from the one before.
var chain = []string{"source", "object", "program"}

// project is that folder, and the guest that builds it.
type project struct {
	maker, dir string
	edits      int
	// furthestAhead is the most that the host's clock has been set forward.
	furthestAhead time.Duration
	// builtAhead is how far it was set at the last build.
	builtAhead time.Duration
}

// skew sets the host's clock forward and back, in either order, and builds before and after each take-over.
func (b *breaker) skew() {
	f := Fault{Kind: "skew", What: "skew the clock by", Start: b.now()}
	b.rebuild(0)
	for _, i := range b.random.Perm(2) {
		ahead := time.Duration(2*i-1) * pick(b.random, 5*time.Second, time.Minute, 10*time.Minute)
		f.What += fmt.Sprint(" ", ahead)
		b.say("skew the clock by %v", ahead)
		b.project.furthestAhead = max(b.project.furthestAhead, ahead)
		b.try(b.chip.Skew(0, ahead))
		b.rebuild(ahead)
		b.try(b.chip.Restart(b.victim()))
		b.rebuild(ahead)
		b.try(b.chip.Skew(0, 0))
		b.recover()
		b.rebuild(0)
	}
	f.End = b.now()
	b.record(func(h *History) { h.Faults = append(h.Faults, f) })
}

// rebuild edits the source, with the host's clock so far ahead. The next job must make all from it, and the one after that nothing.
func (b *breaker) rebuild(ahead time.Duration) {
	p := &b.project
	if p.maker == "" {
		maker, err := buildGuest(b.ctx, filepath.Join(b.scratch, "maker"), "maker", "")
		p.maker, p.dir = maker, filepath.Join(b.scratch, "project")
		b.try(err)
		b.try(os.Mkdir(p.dir, 0o700))
	}
	// After the clock has been set back, an edit is older than what was built before. Then the user has to clean, as on Linux.
	now, slack := b.chip.Instances().Clock(), time.Second
	if ahead < p.builtAhead {
		slack = 0
	}
	p.builtAhead = ahead
	for _, name := range chain[1:] {
		product := filepath.Join(p.dir, name)
		if info, err := os.Stat(product); err == nil && info.ModTime().After(now.Add(slack)) {
			b.try(os.Remove(product))
		}
	}
	p.edits++
	source, text := filepath.Join(p.dir, chain[0]), strconv.Itoa(p.edits)
	b.try(os.WriteFile(source, []byte(text), 0o644))
	b.try(os.Chtimes(source, time.Time{}, b.chip.Instances().Clock()))
	for _, want := range [][]string{chain[1:], nil} {
		round := Round{Load: rebuilds, Command: "make after edit " + text, Start: b.now(), Done: len(want)}
		err := b.build(want, text)
		b.exitIfOver()
		if round.End = b.now(); err != nil {
			round.Wrong = err.Error()
		}
		b.record(func(h *History) { h.Rounds = append(h.Rounds, round) })
	}
}

// build runs the maker, which should write these files and leave this text in the last.
func (b *breaker) build(want []string, text string) error {
	const slack = time.Second
	p := &b.project
	var stdout, stderr strings.Builder
	stuck := time.AfterFunc(b.Patience, func() { b.fail("a small build did not end in %v", b.Patience) })
	defer stuck.Stop()
	result, err := client.Run(b.ctx, b.chip, client.Job{Args: append([]string{p.maker}, chain...), Dir: p.dir, Stdout: &stdout, Stderr: &stderr})
	words := strings.Fields(stdout.String())
	if err != nil || result.Status != 0 || len(result.Notes) > 0 || len(words) == 0 {
		return fmt.Errorf("it ended with %s", describeEnd(result, err, stderr.String()))
	}
	nanoseconds, err := strconv.ParseInt(words[0], 10, 64)
	if err != nil {
		return err
	}
	lead := time.Until(time.Unix(0, nanoseconds))
	last := filepath.Join(p.dir, chain[len(chain)-1])
	got, _ := os.ReadFile(last)
	info, err := os.Stat(last)
	switch {
	case err != nil:
		return err
	case !slices.Equal(words[1:], want) || string(got) != text:
		return fmt.Errorf("it made %v where %v was due, and left the program of edit %s", words[1:], want, got)
	case b.Running != nil: // others may be setting this machine's clock
	case len(want) > 0 && info.ModTime().After(b.chip.Instances().Clock()):
		return fmt.Errorf("the program is dated %v, which is in the client's future", info.ModTime())
	case lead > p.furthestAhead+slack:
		return fmt.Errorf("its clock was %v ahead, and the host's has been no more than %v", lead, p.furthestAhead)
	}
	return nil
}
