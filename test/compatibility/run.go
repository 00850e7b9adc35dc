package main

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"rookery/internal/harness/rig"
)

// A suite is a program that lists its cases, and runs those that it is given. It reports as Go's tests do.
type suite struct {
	name, group string
	lister      rig.Job
	job         func(cases []string) rig.Job
}

// verdicts has PASS, FAIL, SKIP or hung for each case. Subtests are not counted apart.
type verdicts map[string]string

const pass, hung = "PASS", "hung or crashed"

var (
	started = regexp.MustCompile(`=== (?:RUN|CONT) +([^\s/]+)`)
	decided = regexp.MustCompile(`--- (PASS|FAIL|SKIP): ([^\s/]+)(?: |$)`)
)

func (s suite) list(ctx context.Context, r rig.Runner) ([]string, error) {
	text, err := rig.Output(r.Command(ctx, s.lister))
	return slices.DeleteFunc(strings.Split(text, "\n"), func(line string) bool {
		return line == "" || strings.HasPrefix(line, "Benchmark") || strings.Contains(line, " ")
	}), err
}

// A starter gives a fresh place to run in, so that what one case has wrecked cannot fail the next.
type starter func() (r rig.Runner, stop func(), err error)

// runAll runs the cases together. When that stops short, the last to start is tried alone, and the
// rest go on without it.
func (s suite) runAll(ctx context.Context, cases []string, path string, start starter) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	output, err := os.Create(path + ".log")
	if err != nil {
		return err
	}
	defer output.Close()
	began, v := time.Now(), verdicts{}
	for batches := [][]string{cases}; len(batches) > 0 && len(cases) > 0; batches = batches[1:] {
		r, stop, err := start()
		if err != nil {
			return err
		}
		last := s.run(ctx, r, batches[0], v, output)
		stop()
		if ctx.Err() != nil {
			return ctx.Err()
		}
		left := slices.DeleteFunc(slices.Clone(batches[0]), func(name string) bool { return v[name] != "" })
		switch culprit := max(slices.Index(left, last), 0); {
		case len(left) == 0:
		case len(batches[0]) == 1 || last == "":
			for _, name := range left {
				v[name] = hung
			}
		case len(left) == 1:
			batches = append(batches, left)
		default:
			batches = append(batches, left[culprit:culprit+1], slices.Concat(left[:culprit], left[culprit+1:]))
		}
	}
	log.Printf("%s: %d cases in %.0f s", path, len(v), time.Since(began).Seconds())
	b, _ := json.MarshalIndent(v, "", " ")
	return os.WriteFile(path+".json", b, 0o644)
}

// run runs some cases until they end or fall silent, and returns the last one that started.
func (s suite) run(ctx context.Context, r rig.Runner, cases []string, v verdicts, output io.Writer) (last string) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watchdog := time.AfterFunc(*patience, cancel)
	defer watchdog.Stop()
	read, write := io.Pipe()
	cmd := r.Command(ctx, s.job(cases))
	cmd.Stdout, cmd.Stderr, cmd.WaitDelay = write, write, 3*time.Second
	go func() {
		fmt.Fprintf(write, "\nended: %v\n", cmd.Run())
		write.Close()
	}()
	for lines := bufio.NewReader(read); ; {
		line, err := lines.ReadString('\n')
		io.WriteString(output, line)
		if m := started.FindStringSubmatch(line); m != nil {
			last = m[1]
			watchdog.Reset(*patience)
		} else if m := decided.FindStringSubmatch(strings.TrimSpace(line)); m != nil && slices.Contains(cases, m[2]) {
			v[m[2]] = m[1]
			watchdog.Reset(*patience)
		}
		if err != nil {
			return last
		}
	}
}
