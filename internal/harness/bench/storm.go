package bench

import (
	"fmt"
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
	return s.onPeerAndChip(func(phase string, r rig.Runner) error {
		c, err := s.measure(r, job)
		if err != nil {
			return err
		}
		unmaps, err := strconv.ParseFloat(strings.TrimSpace(c.output), 64)
		if err != nil {
			return fmt.Errorf("wrong answer from %s: %w", phase, err)
		}
		s.add(phase, "unmaps", unmaps/c.wall.Seconds(), "a second")
		s.addCost(phase, c)
		return nil
	})
}
