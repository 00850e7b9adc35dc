package bench

import (
	"errors"
	"slices"
	"sync"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/harness/stamp"
)

// workday runs build again and again on a chip that is being offered day.
func workday(s *session) error {
	b, err := s.newBuilds()
	if err != nil {
		return err
	}
	day, err := s.compile("day", s.dayLoad()...)
	if err != nil {
		return err
	}
	stamps, err := s.folder()
	if err != nil {
		return err
	}
	var pulse rig.Job
	if s.Fault != "" {
		if pulse, err = s.compile("pulse"); err != nil {
			return err
		}
	}
	return s.onChip(s.Binary.With(stamp.Variable, stamps), s.dayChip(), func(chip *rig.Chip) error {
		if err := b.warmUp(chip); err != nil {
			return err
		}
		if b.AtOnce > 1 && s.Fault == "" {
			if err := b.fill(chip); err != nil {
				return err
			}
		}
		var finish, finishFault func() error
		return s.converse(chip, day, func(name string) {
			if name == "offered" {
				built := make(chan struct{})
				finish, finishFault = b.repeat(chip, "build beside day", s.Duration, built), s.strikeWorkday(chip, pulse, stamps, built)
			}
		}, func(p phase) error {
			if p.name != "offered" {
				return nil
			}
			return errors.Join(finish(), finishFault(), s.addPhase(p, stamps))
		})
	})
}

// repeat builds until a time is up. Its result waits for the last build, and reports the rate of those that ended in time.
// Whoever waits on built is told of the next build that ends, and it is closed after the last.
func (b *builds) repeat(chip *rig.Chip, phase string, length time.Duration, built chan<- struct{}) (finish func() error) {
	end, copies := time.Now().Add(length), max(1, b.AtOnce)
	times, errs := make([][]time.Duration, copies), make([]error, copies)
	var builders sync.WaitGroup
	for i := range copies {
		builders.Go(func() {
			for errs[i] == nil && time.Now().Before(end) {
				var c cost
				c, errs[i] = b.runAndCompare(chip)
				if time.Now().Before(end) {
					times[i] = append(times[i], c.wall)
				}
				select {
				case built <- struct{}{}:
				default:
				}
			}
		})
	}
	go func() {
		builders.Wait()
		close(built)
	}()
	return func() error {
		builders.Wait()
		if err := errors.Join(errs...); err != nil {
			return err
		}
		b.add(phase, "builds that ended in time", float64(len(slices.Concat(times...))), "")
		var rate float64
		for _, inTime := range times {
			var building time.Duration
			for _, wall := range inTime {
				b.add(phase, "wall time", wall.Seconds(), "s")
				building += wall
			}
			if building > 0 {
				rate += float64(len(inTime)*b.want.objects()) / building.Hours()
			}
		}
		if rate > 0 {
			b.add(phase, "jobs", rate, "an hour")
		}
		return nil
	}
}
