package client

import (
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
)

// ownTemporary is the TMPDIR of a job that starts while a kernel is blocked.
const ownTemporary = "/tmp.job"

// avoidSharedTemporary gives such a job a volume of its own for its temporary files. The names in /tmp are spread over many
// kernels, and a stat of it asks all that have changed one, so sooner or later each compiler would wait there.
func (s *session) avoidSharedTemporary() {
	if len(s.chip.BlockedKernels()) > 0 && !slices.ContainsFunc(s.start.Env, hasKey("TMPDIR")) {
		s.start.Env = append(s.start.Env, "TMPDIR="+ownTemporary)
		s.start.Mounts = append(s.start.Mounts, message.Mount{Guest: ownTemporary})
	}
}

// unblocked narrows a choice of kernels to those that run. If none of them does, any other will do.
func unblocked(c *chip.Chip, choices []int) []int {
	blocked := c.BlockedKernels()
	isBlocked := func(id int) bool { return slices.Contains(blocked, id) }
	for _, among := range [][]int{slices.Clone(choices), c.KernelIDs()} {
		if among = slices.DeleteFunc(among, isBlocked); len(among) > 0 {
			return among
		}
	}
	return choices
}
