package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"rookery/internal/harness/rig"
)

// settling is how long after a fault's end the waits are expected to be as they were before it.
const settling = 15 * time.Second

// strikeWorkday does Options.Fault beside an offer that begins now. Its result waits for that, and reports what came of it.
func (s *session) strikeWorkday(chip *rig.Chip, pulse rig.Job, stamps string, built <-chan struct{}) (finish func() error) {
	i := slices.IndexFunc(faults, func(f fault) bool { return f.do == s.Fault })
	if i < 0 {
		return func() error { return nil }
	}
	f, phase, began, done := faults[i], "beside a "+s.Fault, time.Now(), make(chan error, 1)
	var struck, mended time.Time
	var stall, repair time.Duration
	var draws []draw
	go func() {
		if s.Minority {
			time.Sleep(min(s.Duration/4, settling))
		} else {
			time.Sleep(s.Duration / 4)
		}
		var err error
		struck = time.Now()
		if s.Minority {
			draws, err = s.strikeMinorities(chip, f, began.Add(s.Duration), built)
		} else {
			stall, repair, err = s.strike(chip, pulse, f.do, f.undo)
		}
		mended = struck.Add(outage)
		done <- err
	}()
	return func() error {
		if err := <-done; err != nil {
			return err
		}
		for _, d := range draws {
			s.add(phase, "until every kernel ran again", d.running.Seconds(), "s")
			s.add(phase, "until a build had ended", d.built.Seconds(), "s")
		}
		if s.Minority {
			return nil
		}
		s.add(phase, "longest stall on the victim's kernel", stall.Seconds(), "s")
		s.add(phase, "from "+f.undo+" to full redundancy", repair.Seconds(), "s")
		waits, err := s.readWaits(phase, stamps)
		addWaits := func(name string, q float64, from, to time.Time) {
			var lengths []float64
			for _, w := range waits {
				if w.End.After(from) && w.End.Before(to) {
					lengths = append(lengths, w.Length.Seconds()*1000)
				}
			}
			if len(lengths) > 0 {
				s.add(phase, name, quantile(lengths, q), "ms")
			}
		}
		addWaits("p99 of all calls before", 0.99, began.Add(s.Duration/8), struck)
		addWaits("longest delay of any call meanwhile", 1, struck, mended.Add(settling))
		addWaits("p99 of all calls once settled", 0.99, mended.Add(settling), began.Add(s.Duration))
		return err
	}
}

// A draw has how long it took from a fault until every kernel ran on the other instances, and until a build had ended there.
type draw struct{ running, built time.Duration }

// strikeMinorities does a fault to the largest minority, drawn anew each time, until a time is up. Each lasts until a build has ended.
func (s *session) strikeMinorities(chip *rig.Chip, f fault, end time.Time, built <-chan struct{}) (draws []draw, err error) {
	random := rand.New(rand.NewPCG(s.Seed, 7))
	await := func(done func(rig.Status) bool) {
		for status := (rig.Status{}); err == nil; time.Sleep(100 * time.Millisecond) {
			if status, err = chip.Status(s.ctx); err == nil && done(status) {
				return
			}
		}
	}
	for kernels := s.report.Kernels; err == nil && time.Now().Before(end); {
		ids := random.Perm(kernels)[:(kernels-1)/2]
		var names []string
		for _, id := range ids {
			names = append(names, strconv.Itoa(id))
		}
		victims, start := []string{strings.Join(names, ",")}, time.Now()
		_, err = chip.Do(s.ctx, "fault", append([]string{f.do}, victims...)...)
		await(func(status rig.Status) bool {
			return !slices.ContainsFunc(status.Kernels, func(k rig.Kernel) bool { return k.State != "running" || slices.Contains(ids, k.Instance) })
		})
		running := time.Since(start)
		if _, more := <-built; more {
			draws = append(draws, draw{running, time.Since(start)})
		}
		if f.undo == "heal" {
			victims = nil
		}
		_, failure := chip.Do(s.ctx, "fault", append([]string{f.undo}, victims...)...)
		err = errors.Join(err, failure)
		await(func(status rig.Status) bool {
			return status.Whole() && !slices.ContainsFunc(status.Kernels, func(k rig.Kernel) bool { return k.Instance != k.ID })
		})
	}
	if err != nil {
		err = fmt.Errorf("after %d draws of a minority: %w", len(draws), err)
	}
	return draws, err
}

// Faults lists what Options.Fault may be.
func Faults() (names []string) {
	for _, f := range faults {
		names = append(names, f.do)
	}
	return names
}
