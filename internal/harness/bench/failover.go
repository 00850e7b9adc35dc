package bench

import (
	"context"
	"errors"
	"fmt"
	"strconv"
	"time"

	"rookery/internal/harness/rig"
)

type fault struct{ do, undo string }

// faults are done to one instance, and undone after outage.
var faults = []fault{{"kill", "restart"}, {"pause", "resume"}, {"cut", "heal"}}

const outage = 5 * time.Second

// A load runs once on a chip, calls begun when its timed part starts, and returns that part's length
// and throughput.
type load func(chip *rig.Chip, begun func()) (length time.Duration, throughput float64, err error)

// failover runs build and day undisturbed, and then with each fault a third of the way through.
func failover(s *session) error {
	b, err := s.newBuilds()
	if err != nil {
		return err
	}
	err = s.underFaults("build", s.Chip, func(chip *rig.Chip, begun func()) (time.Duration, float64, error) {
		begun()
		c, err := b.runAndCompare(chip)
		return c.wall, 1 / c.wall.Seconds(), err
	})
	if err != nil || s.Quick {
		return err
	}
	job, err := s.compile("day", s.dayLoad()...)
	if err != nil {
		return err
	}
	return s.underFaults("day", s.dayChip(), func(chip *rig.Chip, begun func()) (length time.Duration, throughput float64, err error) {
		err = s.converse(chip, job, func(name string) {
			if name == "offered" {
				begun()
			}
		}, func(p phase) error {
			if p.name == "offered" {
				length, throughput = p.end.Sub(p.start), p.perSecond(p.count)
			}
			return nil
		})
		return length, throughput, err
	})
}

func (s *session) underFaults(name string, flags []string, run load) error {
	pulse, err := s.compile("pulse")
	if err != nil {
		return err
	}
	return s.onChip(s.Binary, flags, func(chip *rig.Chip) error {
		length, calm, err := run(chip, func() {})
		if err == nil && name == "build" { // the first one also made the translations
			length, calm, err = run(chip, func() {})
		}
		if err != nil {
			return err
		}
		s.add(name, "wall time", length.Seconds(), "s")
		for _, f := range faults {
			var stall, repair time.Duration
			done := make(chan error, 1)
			_, throughput, err := run(chip, func() {
				go func() {
					time.Sleep(length / 3)
					var err error
					stall, repair, err = s.strike(chip, pulse, f.do, f.undo)
					done <- err
				}()
			})
			if err != nil {
				return fmt.Errorf("%s with a %s: %w", name, f.do, err)
			}
			if err := <-done; err != nil {
				return err
			}
			s.add(name+", "+f.do, "longest stall on the victim's kernel", stall.Seconds(), "s")
			s.add(name+", "+f.do, "from "+f.undo+" to full redundancy", repair.Seconds(), "s")
			s.add(name+", "+f.do, "throughput lost", 100*(1-throughput/calm), "%")
			if s.Quick {
				break
			}
		}
		return nil
	})
}

// strike does a fault to the instance whose kernel is busiest, undoes it, and waits for the chip to
// be whole. Meanwhile a guest on that kernel reports its pulse.
func (s *session) strike(chip *rig.Chip, pulse rig.Job, do, undo string) (stall, repair time.Duration, err error) {
	kernel, instance, err := s.busiest(chip)
	if err != nil {
		return 0, 0, err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	pulse.Args = []string{pulse.Args[0], strconv.Itoa(kernel)}
	cmd, gaps := chip.Command(ctx, pulse), &gapMeter{first: make(chan struct{})}
	cmd.Stdout = gaps
	ended := make(chan error, 1)
	go func() { ended <- cmd.Run() }()
	select {
	case <-gaps.first:
	case err := <-ended:
		return 0, 0, fmt.Errorf("the pulse did not start: %w", err)
	}

	victim := []string{strconv.Itoa(instance)}
	_, err = chip.Do(ctx, "fault", append([]string{do}, victim...)...)
	time.Sleep(outage)
	if undo == "heal" {
		victim = nil
	}
	start := time.Now()
	_, failure := chip.Do(ctx, "fault", append([]string{undo}, victim...)...)
	for err = errors.Join(err, failure); err == nil; time.Sleep(50 * time.Millisecond) {
		var status rig.Status
		if status, err = chip.Status(ctx); status.Whole() {
			break
		}
	}
	repair = time.Since(start)
	time.Sleep(time.Second) // handing the kernel back may stall it too
	end := time.Now()
	cancel()
	<-ended
	return max(gaps.longest, end.Sub(gaps.last)), repair, err
}

func (s *session) busiest(chip *rig.Chip) (kernel, instance int, err error) {
	before, err := chip.Status(s.ctx)
	if err != nil {
		return 0, 0, err
	}
	time.Sleep(100 * time.Millisecond)
	after, err := chip.Status(s.ctx)
	var most uint64
	for i, k := range after.Kernels {
		if ran := k.Instructions - before.Kernels[i].Instructions; ran > most {
			most, kernel, instance = ran, k.ID, k.Instance
		}
	}
	return kernel, instance, err
}

// gapMeter is a writer that finds the longest time between two writes.
type gapMeter struct {
	first   chan struct{} // closed by the first write
	last    time.Time
	longest time.Duration
}

func (g *gapMeter) Write(p []byte) (int, error) {
	now := time.Now()
	if g.last.IsZero() {
		close(g.first)
	} else {
		g.longest = max(g.longest, now.Sub(g.last))
	}
	g.last = now
	return len(p), nil
}
