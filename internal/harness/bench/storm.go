package bench

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/harness/rig"
)

// storm has unpinned threads map, touch and unmap: guest/workloads/storm.c.
func storm(s *session) error {
	job, err := s.compile("storm")
	if err != nil {
		return err
	}
	return s.onPeerAndChip(func(where string, r rig.Runner) error {
		for _, variant := range []string{"private", "traded", "together"} {
			phase := variant + ", " + where
			c, err := s.measure(r, rig.Job{Dir: job.Dir, Args: append(slices.Clip(job.Args), variant)})
			if err != nil {
				return err
			}
			unmaps, err := strconv.ParseFloat(strings.TrimSpace(c.output), 64)
			if err != nil {
				return fmt.Errorf("wrong answer from %s: %w", phase, err)
			}
			s.add(phase, "unmaps", unmaps/c.wall.Seconds(), "a second")
			s.addCost(phase, c)
		}
		return nil
	})
}
