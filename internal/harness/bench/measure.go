package bench

import (
	"os"
	"time"

	"rookery/internal/harness/rig"
)

// cost is what a job took, and what it printed.
type cost struct {
	wall, cpu time.Duration
	kernels   int // that ran any of it
	output    string
}

// measure runs a job. On a chip, its CPU is the client's and that of all instances.
func (s *session) measure(r rig.Runner, job rig.Job) (c cost, err error) {
	status := func() (rig.Status, error) { return rig.Status{}, nil }
	if chip, ok := r.(*rig.Chip); ok {
		status = func() (rig.Status, error) { return chip.Status(s.ctx) }
	}
	before, err := status()
	if err != nil {
		return c, err
	}
	cmd, start := r.Command(s.ctx, job), time.Now()
	if c.output, err = rig.Output(cmd); err != nil {
		return c, err
	}
	c.wall = time.Since(start)
	after, err := status()
	c.cpu = after.HostCPU - before.HostCPU + cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	for i, k := range after.Kernels {
		if k.Instructions > before.Kernels[i].Instructions {
			c.kernels++
		}
	}
	return c, err
}

// onPeerAndChip calls run for qemu-user, unless that is to be left out, and then for a chip.
func (s *session) onPeerAndChip(run func(phase string, r rig.Runner) error) error {
	if !s.Quick {
		peer, err := rig.NewPeer(s.ctx, s.Store, s.image)
		if err == nil {
			err = run("qemu-user", peer)
		}
		if err != nil {
			return err
		}
	}
	return s.onChip(s.Binary, s.Chip, func(chip *rig.Chip) error { return run("rookery", chip) })
}

// runOnCopy runs a program in a fresh copy of source, and returns what the copy holds afterwards.
func (s *session) runOnCopy(r rig.Runner, source string, args ...string) (c cost, made outputs, err error) {
	dir, err := s.folder()
	if err != nil {
		return c, nil, err
	}
	defer os.RemoveAll(dir)
	if err := rig.CopyTree(s.ctx, source, dir); err != nil {
		return c, nil, err
	}
	if c, err = s.measure(r, rig.Job{Dir: dir, Args: args}); err != nil {
		return c, nil, err
	}
	made, err = readOutputs(dir)
	return c, made, err
}

func (s *session) addCost(phase string, c cost) {
	s.add(phase, "wall time", c.wall.Seconds(), "s")
	if !s.manyHosts {
		s.add(phase, "host CPU", c.cpu.Seconds(), "s")
	}
}

func (s *session) addCounters(phase string, chip *rig.Chip) error {
	status, err := chip.Status(s.ctx)
	if err != nil {
		return err
	}
	for _, name := range []string{"instructions", "state_changes", "page_transfers", "migrations", "messages", "commits", "takeovers"} {
		s.add(phase, name, status.Counters[name], "")
	}
	return nil
}
