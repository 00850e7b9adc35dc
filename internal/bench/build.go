package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"rookery/internal/hostfile"
	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/rig"
)

// build runs ten builds at once: under qemu-user, on a new chip with no translations on disk (cold,
// with the chip's start), and on that chip again (warm).
func build(s *session) error {
	b, err := s.newBuilds()
	if err != nil {
		return err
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
	known := filepath.Join(string(s.Store), "rig", "outputs-"+image.Sum(key).String())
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

// runOnCopy runs a program in a fresh copy of source, and returns what the copy holds afterwards.
func (s *session) runOnCopy(r rig.Runner, source string, args ...string) (c cost, made outputs, err error) {
	dir, err := s.folder()
	if err != nil {
		return c, nil, err
	}
	defer os.RemoveAll(dir)
	if err := copyTree(s.ctx, source, dir); err != nil {
		return c, nil, err
	}
	if c, err = s.measure(r, rig.Job{Dir: dir, Args: args}); err != nil {
		return c, nil, err
	}
	made, err = readOutputs(dir)
	return c, made, err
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

// withoutCaches returns the binary with a store that has the user's images and nothing else.
func (s *session) withoutCaches() (rig.Binary, error) {
	dir, err := s.folder()
	for _, kept := range []string{"objects", "images", "tmp"} {
		err = errors.Join(err, os.Symlink(filepath.Join(string(s.Store), kept), filepath.Join(dir, kept)))
	}
	return s.Binary.With(store.HomeVariable, dir), err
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

// spawnScript runs four tiny programs a round, and prints a number that depends on three of them.
const spawnScript = `n=%d i=0
while [ $i -lt %d ]; do
	n=$(expr $n + $i)
	basename /some/folder/$n.c .c >/tmp/spawn.$$
	n=$(cat /tmp/spawn.$$)
	/bin/true
	i=$((i + 1))
done
echo $n`

// spawn runs 2,000 tiny programs one after another.
func spawn(s *session) error {
	first, rounds := 1+int(s.Seed%1e6), s.scaled(500)
	run := func(phase string, r rig.Runner) error {
		c, err := s.measure(r, rig.Shell("", fmt.Sprintf(spawnScript, first, rounds)))
		if err != nil {
			return err
		}
		if want := fmt.Sprintln(first + rounds*(rounds-1)/2); c.output != want {
			return fmt.Errorf("wrong answer from %s: got %q, want %q", phase, c.output, want)
		}
		s.add(phase, "processes", float64(4*rounds)/c.wall.Seconds(), "a second")
		s.addCost(phase, c)
		return nil
	}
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
