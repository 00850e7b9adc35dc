package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"rookery/guest"
	"rookery/internal/harness/rig"
	"rookery/internal/harness/stamp"
)

// guestProgram is a workload that is one program of guest/workloads.
func guestProgram(name string) func(*session) error {
	return func(s *session) error { return s.runProgram(s.Chip, name) }
}

func (s *session) runProgram(flags []string, name string, args ...string) error {
	job, err := s.compile(name, args...)
	if err != nil {
		return err
	}
	stamps, err := s.folder()
	if err != nil {
		return err
	}
	return s.onChip(s.Binary.With(stamp.Variable, stamps), flags, func(chip *rig.Chip) error {
		return s.converse(chip, job, nil, func(p phase) error { return s.addPhase(p, stamps) })
	})
}

// compile has the image's gcc compile a workload, on a small chip of its own, and returns the job that
// runs it with the seed, the scale and args.
func (s *session) compile(name string, args ...string) (rig.Job, error) {
	dir, err := s.folder()
	if err == nil {
		err = os.CopyFS(dir, guest.Workloads)
	}
	if err == nil {
		_, err = rig.Output(s.Binary.Command(s.ctx, "run", "--kernels", "1", "--image", s.Image, "--dir", dir,
			"gcc", "-O2", "-static", "-pthread", "-o", name, "workloads/"+name+".c", "-lm"))
	}
	return rig.Job{Dir: dir, Args: append([]string{"./" + name, fmt.Sprint(s.Seed), decimal(s.Scale)}, args...)}, err
}

// phase is a stretch of a workload, with the state of the chip at both ends.
type phase struct {
	name          string
	count         float64 // of operations
	start, end    time.Time
	before, after rig.Status
}

func (p phase) perSecond(n float64) float64 { return n / p.end.Sub(p.start).Seconds() }
func (p phase) counted(name string) float64 { return p.after.Counters[name] - p.before.Counters[name] }

// converse runs a workload, and holds the host's end of the talk that workload.h describes. The
// workload waits during begun, which may be nil, and ended.
func (s *session) converse(chip *rig.Chip, job rig.Job, begun func(name string), ended func(phase) error) error {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	cmd := chip.Command(ctx, job)
	var stderr bytes.Buffer
	cmd.Stderr = &stderr
	stdin, _ := cmd.StdinPipe() // these fail only when set twice
	stdout, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		return err
	}
	var p phase
	var err error
	for lines := bufio.NewScanner(stdout); err == nil && lines.Scan(); {
		switch verb, rest, _ := strings.Cut(lines.Text(), " "); verb {
		case "begin":
			p = phase{name: rest}
			p.before, err = chip.Status(ctx)
			if begun != nil {
				begun(p.name)
			}
			p.start = time.Now()
			io.WriteString(stdin, "\n")
		case "end":
			p.end = time.Now()
			p.count, _ = strconv.ParseFloat(rest, 64)
			if p.after, err = chip.Status(ctx); err == nil {
				err = ended(p)
			}
			io.WriteString(stdin, "\n")
		case "note":
			number, name, _ := strings.Cut(rest, " ")
			value, _ := strconv.ParseFloat(number, 64)
			s.add(p.name, name, value, "")
		}
	}
	if err != nil {
		cancel()
	}
	if failure := cmd.Wait(); failure != nil {
		err = errors.Join(err, fmt.Errorf("%s failed in phase %q: %w\n%s", job.Args[0], p.name, failure, &stderr))
	}
	return err
}

func (s *session) addPhase(p phase, stamps string) error {
	s.add(p.name, "operations", p.perSecond(p.count), "a second")
	s.addCost(p.name, cost{wall: p.end.Sub(p.start), cpu: p.after.HostCPU - p.before.HostCPU})
	if micros := (p.after.HostCPU - p.before.HostCPU).Seconds() * 1e6; !s.manyHosts && p.counted("state_changes") > 0 {
		switch s.report.Workload {
		case "day":
			s.add(p.name, "CPU a change", micros/max(p.count, 1), "µs")
		case "bursty": // its operations are calls, of which some change nothing
			s.add(p.name, "CPU a change", micros/p.counted("state_changes"), "µs")
			s.add(p.name, "CPU a call", micros/max(p.count, 1), "µs")
		}
	}
	if !s.manyHosts {
		s.add(p.name, "host memory", float64(p.after.HostMemory())/(1<<30), "GiB")
	}
	s.add(p.name, "changes that were cross-kernel", 100*p.counted("cross_kernel_changes")/max(p.counted("state_changes"), 1), "%")
	for _, name := range []string{"state_changes", "migrations", "page_transfers", "commits"} {
		s.add(p.name, name, p.perSecond(p.counted(name)), "a second")
	}
	s.add(p.name, "messages, of all kinds", p.counted("messages")/max(p.count, 1), "an operation")
	s.add(p.name, "wake-ups, as entries of logs", p.counted("commits")/max(p.count, 1), "an operation")
	s.add(p.name, "takeovers", p.counted("takeovers"), "")
	return s.addWaits(p, stamps)
}

// readWaits says so in the phase's figures if it has not got them all.
func (s *session) readWaits(phase, stamps string) ([]stamp.Wait, error) {
	if s.Stamps == nil {
		return stamp.Read(stamps)
	}
	waits, missing, err := s.Stamps.Waits(s.ctx)
	if missing > 0 {
		s.add(phase, "waits are missing from", float64(missing), "hosts")
	}
	return waits, err
}

// addWaits reports the waits that ended in a phase, kind by kind.
func (s *session) addWaits(p phase, stamps string) error {
	waits, err := s.readWaits(p.name, stamps)
	lengths, messages := map[string][]float64{}, map[string][]float64{}
	for _, w := range waits {
		if w.End.After(p.start) {
			lengths[w.Name] = append(lengths[w.Name], w.Length.Seconds()*1000)
			messages[w.Name] = append(messages[w.Name], float64(w.Messages))
		}
	}
	if s.report.Workload == "bursty" && p.name == "offered" {
		s.addPunctuality(p, waits)
	}
	s.addArrears(p, waits)
	for _, kind := range slices.Sorted(maps.Keys(lengths)) {
		s.addFigure(Figure{p.name, kind, "p50", quantile(lengths[kind], 0.5), "ms"})
		s.addFigure(Figure{p.name, kind, "p99", quantile(lengths[kind], 0.99), "ms"})
		s.addFigure(Figure{p.name, kind, "worst", quantile(lengths[kind], 1), "ms"})
		s.addFigure(Figure{p.name, kind, "timed", float64(len(lengths[kind])), "calls"})
		if sent := quantile(messages[kind], 0.5); sent > 0 && s.report.Workload != "migrate" {
			s.addFigure(Figure{p.name, kind, "sent by the caller's kernel, p50", sent, "messages"})
		}
	}
	return err
}

// addArrears tells, of a chip that could not keep up with an offer, how far behind its callers were by the end. Where all
// are slowed alike these are the same, and one that has been starved is behind by the whole time.
func (s *session) addArrears(p phase, waits []stamp.Wait) {
	const last, behind = 2 * time.Second, time.Second
	var arrears []float64
	for _, w := range waits {
		if p.name == "offered" && w.End.After(p.start.Add(s.Duration-last)) && w.End.Before(p.start.Add(s.Duration)) {
			arrears = append(arrears, w.Length.Seconds())
		}
	}
	if len(arrears) == 0 || quantile(arrears, 0.9) < behind.Seconds() {
		return
	}
	for _, percent := range []int{1, 10, 25, 50, 75, 90, 99, 100} {
		s.add(p.name, fmt.Sprintf("behind at the end, p%d", percent), quantile(arrears, float64(percent)/100), "s")
	}
}

func quantile(values []float64, q float64) float64 {
	slices.Sort(values)
	return values[min(int(q*float64(len(values))), len(values)-1)]
}
