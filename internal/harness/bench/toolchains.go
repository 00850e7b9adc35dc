package bench

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// toolchains times each chosen tool, with its default threads, under qemu-user and on chips of several sizes.
func toolchains(s *session) error {
	var runs []*toolRun
	for _, name := range s.Parts {
		if !slices.Contains(ToolNames(), name) {
			return fmt.Errorf("no part is named %q: there are %s", name, strings.Join(ToolNames(), ", "))
		}
	}
	for _, t := range tools {
		if len(s.Parts) > 0 && !slices.Contains(s.Parts, t.name) {
			continue
		}
		r, err := s.newToolRun(t)
		if err != nil {
			return fmt.Errorf("%s: %w", t.name, err)
		}
		runs = append(runs, r)
	}
	// The workload's own chip comes first, since it is the quickest to make the translations.
	chips := [][]string{s.Chip}
	for _, kernels := range s.Beside {
		chips = append(chips, append(slices.Clone(s.Chip), "--kernels", strconv.Itoa(kernels)))
	}
	for i, flags := range chips {
		err := s.onChip(s.Binary, flags, func(chip *rig.Chip) error {
			for _, r := range runs {
				if err := r.onChip(chip, i == 0 && !s.Quick); err != nil {
					return fmt.Errorf("%s: %w", r.name, err)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// A toolRun is a tool with its inputs, and what qemu-user makes of them.
type toolRun struct {
	tool
	s      *session
	script lap
	want   string
	peer   cost // zero if the peer was not timed in this run
}

// withInputs returns a run that has only those.
func (s *session) withInputs(t tool) (*toolRun, error) {
	r := &toolRun{tool: t, s: s, script: lap{before: t.before, timed: t.timed, after: t.after}}
	if s.Scale < 1 && t.small != "" {
		r.script.timed = t.small
	}
	if t.source != "" {
		r.script.dir = s.Store.Rig("inputs-" + s.digest(t.source, t.prepare))
		if err := rig.MakeOnce(r.script.dir, r.makeInputs); err != nil {
			return nil, err
		}
	}
	return r, nil
}

func (s *session) newToolRun(t tool) (*toolRun, error) {
	r, err := s.withInputs(t)
	if err != nil {
		return nil, err
	}
	known := s.Store.Rig("outputs-" + s.digest(t.source, t.prepare, r.script.text()))
	if text, err := os.ReadFile(known); err == nil && s.Quick {
		r.want = string(text)
		return r, nil
	}
	peer, err := rig.NewPeer(s.ctx, s.Store, s.image)
	if err != nil {
		return nil, err
	}
	if r.peer, _, err = s.timeLap(peer, r.script); err != nil {
		return nil, err
	}
	s.add(t.name+", qemu-user", "wall time", r.peer.wall.Seconds(), "s")
	r.want = r.peer.output
	return r, hostfile.Write(known, []byte(r.want))
}

// digest names what follows from the image and some text.
func (s *session) digest(texts ...string) string {
	return image.Sum(fmt.Appendf(nil, "%v %q", s.image, texts)).String()
}

func (r *toolRun) makeInputs(dir string) error {
	s := r.s
	source, err := rig.Sources(s.ctx, s.Store, r.source)
	if err != nil {
		return err
	}
	peer, err := rig.NewPeer(s.ctx, s.Store, s.image)
	if err = errors.Join(err, rig.CopyTree(s.ctx, source, dir)); err != nil {
		return err
	}
	_, err = rig.Output(peer.Command(s.ctx, rig.Shell(dir, r.prepare)))
	return err
}

func (r *toolRun) onChip(chip *rig.Chip, warmUp bool) error {
	s := r.s
	if warmUp {
		if _, _, err := s.timeLap(chip, r.script); err != nil {
			return err
		}
	}
	c, counted, err := s.timeLap(chip, r.script)
	if err != nil {
		return err
	}
	if c.output != r.want {
		return fmt.Errorf("wrong answer: got\n%.2000s\nand qemu-user\n%.2000s", c.output, r.want)
	}
	phase := fmt.Sprintf("%s on %d", r.name, len(counted.Kernels))
	s.addCost(phase, c)
	if r.peer.wall > 0 {
		s.add(phase, "against qemu-user", r.peer.wall.Seconds()/c.wall.Seconds(), "times")
	}
	for _, name := range []string{"instructions", "page_transfers", "migrations", "messages"} {
		s.add(phase, name, counted.Counters[name], "")
	}
	return nil
}
