package bench

import (
	"errors"
	"time"

	"rookery/internal/rig"
	"rookery/internal/stamp"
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
	stamps, err := s.stampFolder()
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
		// It makes the translations, unless they are there already.
		if _, err := b.runAndCompare(chip); err != nil {
			return err
		}
		var finish, finishFault func() error
		return s.converse(chip, day, func(name string) {
			if name == "offered" {
				finish, finishFault = b.repeat(chip, s.Duration), s.strikeWorkday(chip, pulse, stamps)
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
func (b *builds) repeat(chip *rig.Chip, length time.Duration) (finish func() error) {
	const phase = "build beside day"
	end, done := time.Now().Add(length), make(chan error, 1)
	var inTime []time.Duration
	go func() {
		var err error
		for err == nil && time.Now().Before(end) {
			var c cost
			if c, err = b.runAndCompare(chip); time.Now().Before(end) {
				inTime = append(inTime, c.wall)
			}
		}
		done <- err
	}()
	return func() error {
		if err := <-done; err != nil {
			return err
		}
		b.add(phase, "builds that ended in time", float64(len(inTime)), "")
		var building time.Duration
		for _, wall := range inTime {
			b.add(phase, "wall time", wall.Seconds(), "s")
			building += wall
		}
		if building > 0 {
			b.add(phase, "jobs", float64(len(inTime)*b.want.objects())/building.Hours(), "an hour")
		}
		return nil
	}
}
