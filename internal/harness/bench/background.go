package bench

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/harness/rig"
)

// Backgrounds names the workloads that can run again and again on a chip that somebody else owns, and breaks.
var Backgrounds = []string{"build", "day", "unmap", "revoke", "migrate", "hotpage", "thrice", "grind"}

// A Round is one run of a background workload.
type Round struct {
	Job   rig.Job
	Stdin string
	// Judge checks what the job printed and left in its folder, once it has ended with status 0, and
	// returns how much it did: objects compiled, or calls made.
	Judge func(stdout string) (done int, err error)
}

// Background prepares one of Backgrounds in the folder work, and returns what makes each of its rounds.
func Background(ctx context.Context, name string, o Options, work string) (next func() (Round, error), err error) {
	s := &session{Options: o, ctx: ctx, work: work}
	if s.image, err = o.Store.Resolve(o.Image); err != nil {
		return nil, err
	}
	switch {
	case name == "build":
		return s.buildRounds()
	case name == "day":
		return s.programRounds(name, s.dayLoad()...)
	case slices.Contains(Backgrounds, name):
		return s.programRounds(name)
	}
	return nil, fmt.Errorf("there is no load %q; choose from %v", name, Backgrounds)
}

func (s *session) buildRounds() (func() (Round, error), error) {
	b, err := s.newBuilds()
	if err == nil {
		err = backdate(b.source)
	}
	return func() (Round, error) {
		dir, err := s.folder()
		if err == nil {
			err = rig.CopyTree(s.ctx, b.source, dir)
		}
		return Round{Job: rig.Job{Dir: dir, Args: []string{"sh", "build.sh"}}, Judge: func(string) (int, error) {
			defer os.RemoveAll(dir)
			made, err := readOutputs(dir)
			if err == nil {
				err = made.mustEqual(b.want)
			}
			return made.objects(), err
		}}, err
	}, err
}

// programRounds gives each round the next seed. Such a program checks its own answers.
func (s *session) programRounds(name string, args ...string) (func() (Round, error), error) {
	const answers = 100 // more than any program has phases
	job, err := s.compile(name, args...)
	seed := s.Seed
	return func() (Round, error) {
		seed++
		job.Args = append([]string{job.Args[0], fmt.Sprint(seed)}, job.Args[2:]...)
		return Round{Job: job, Stdin: strings.Repeat("\n", answers), Judge: operations}, nil
	}, err
}

// operations adds up the counts of a program's phases, each of which must begin once and end once.
func operations(stdout string) (total int, err error) {
	begun, open := map[string]bool{}, false
	for line := range strings.Lines(stdout) {
		verb, rest, _ := strings.Cut(strings.TrimSpace(line), " ")
		count, notNumber := strconv.Atoi(rest)
		switch {
		case verb == "begin" && !open && !begun[rest]:
			begun[rest], open = true, true
		case verb == "end" && open && notNumber == nil:
			total, open = total+count, false
		case verb != "note":
			return 0, fmt.Errorf("its output has %q out of turn:\n%s", line, stdout)
		}
	}
	if open || len(begun) == 0 {
		return 0, fmt.Errorf("its output is cut short:\n%s", stdout)
	}
	return total, nil
}
