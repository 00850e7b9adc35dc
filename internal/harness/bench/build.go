package bench

import (
	"encoding/json"
	"os"
	"time"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// build runs ten builds at once: under qemu-user, on a new chip with no translations on disk (cold,
// with the chip's start), and on that chip again (warm).
func build(s *session) error {
	b, err := s.newBuilds()
	if err != nil {
		return err
	}
	if s.AtOnce > 1 {
		return s.onChip(s.Binary, s.Chip, func(chip *rig.Chip) error {
			if err := b.warmUp(chip); err != nil {
				return err
			}
			return b.fill(chip)
		})
	}
	binary, phases := s.Binary, []string{"first"}
	if !s.Quick && s.State == "" {
		phases = []string{"cold", "warm"}
		if binary, err = s.withoutCaches(); err != nil {
			return err
		}
	}
	start := time.Now()
	return s.onChip(binary, s.Chip, func(chip *rig.Chip) error {
		status, err := chip.Status(s.ctx)
		if err != nil {
			return err
		}
		boot := cost{wall: time.Since(start), cpu: status.HostCPU}
		if s.State == "" {
			s.addCost("starting the chip", boot)
		}
		for _, phase := range phases {
			c, err := b.runAndCompare(chip)
			if err != nil {
				return err
			}
			if phase == "cold" {
				c.wall, c.cpu = c.wall+boot.wall, c.cpu+boot.cpu
			}
			b.addFigures(phase, c)
		}
		return s.addCounters("in all", chip)
	})
}

// warmUp makes the translations, unless they are there already.
func (b *builds) warmUp(chip *rig.Chip) error {
	_, err := b.runAndCompare(chip)
	return err
}

// fill keeps Options.AtOnce copies of the workload going on a chip that has nothing else to do.
func (b *builds) fill(chip *rig.Chip) error {
	if err := b.repeat(chip, "build alone", b.Duration, make(chan struct{}))(); err != nil {
		return err
	}
	return b.addCounters("build alone", chip)
}

// builds is the seeded source of the workload, and what qemu-user makes of it.
type builds struct {
	*session
	source string
	want   outputs
	peer   cost // zero if the peer was not timed in this run
}

func (s *session) newBuilds() (*builds, error) {
	b := &builds{session: s}
	var err error
	if b.source, err = s.seededSource(); err != nil {
		return nil, err
	}
	inputs, err := readOutputs(b.source)
	if err != nil {
		return nil, err
	}
	key, _ := json.Marshal([]any{s.image, inputs})
	known := s.Store.Rig("outputs-" + image.Sum(key).String())
	if text, err := os.ReadFile(known); err == nil && s.Quick {
		return b, json.Unmarshal(text, &b.want)
	}
	peer, err := rig.NewPeer(s.ctx, s.Store, s.image)
	if err != nil {
		return nil, err
	}
	var c cost
	if c, b.want, err = b.run(peer); err != nil {
		return nil, err
	}
	b.addFigures("qemu-user", c)
	b.peer = c
	text, _ := json.Marshal(b.want)
	return b, hostfile.Write(known, text)
}

// run builds a fresh copy of the source.
func (b *builds) run(r rig.Runner) (cost, outputs, error) {
	return b.runOnCopy(r, b.source, "sh", "build.sh")
}

func (b *builds) runAndCompare(chip *rig.Chip) (cost, error) {
	c, made, err := b.run(chip)
	if err == nil {
		err = made.mustEqual(b.want)
	}
	return c, err
}

func (b *builds) addFigures(phase string, c cost) {
	b.add(phase, "jobs", float64(b.want.objects())/c.wall.Hours(), "an hour")
	b.addCost(phase, c)
	if b.peer.wall > 0 {
		b.add(phase, "against qemu-user", b.peer.wall.Seconds()/c.wall.Seconds(), "times")
	}
}
