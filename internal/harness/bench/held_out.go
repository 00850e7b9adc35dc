package bench

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"rookery/internal/harness/rig"
)

// The workloads here are held out: they show whether a lead won on build holds on other work, so
// nothing should be tuned on them.

// ninja builds Ninja, which is C++, with ninja. The image needs python3 and ninja-build.
func ninja(s *session) error {
	return s.project("ninja-build", "ninja", "python3 -B configure.py && ninja -j32 && rm build/.ninja_*")
}

// configure runs the configure script of XZ Utils.
func configure(s *session) error {
	return s.project("xz-utils", "configure", "./configure")
}

func (s *session) project(debian, name, script string) error {
	source, err := rig.Sources(s.ctx, s.Store, debian)
	if err != nil {
		return err
	}
	return s.besidePeer(source, task{name, script})
}

// single runs long programs of one thread.
func single(s *session) error {
	job, err := s.compile("nbody")
	if err != nil {
		return err
	}
	lua, err := rig.Sources(s.ctx, s.Store, "lua5.4")
	if err != nil {
		return err
	}
	err = errors.Join(
		rig.CopyTree(s.ctx, lua, filepath.Join(job.Dir, "lua")),
		os.WriteFile(filepath.Join(job.Dir, "data"), prose(rand.New(rand.NewPCG(s.Seed, 2)), s.scaled(8<<20)), 0o644))
	if err != nil {
		return err
	}
	_, err = rig.Output(s.Binary.Command(s.ctx, "run", "--durability", "crash", "--image", s.Image, "--dir", job.Dir, "--", "make", "-C", "lua/src", "-j8", "lua"))
	if err != nil {
		return err
	}
	return s.besidePeer(job.Dir,
		task{"xz", "xz -T1 data"},
		task{"Lua", fmt.Sprintf("lua/src/lua workloads/mixed.lua %d %d >answer", s.Seed, s.scaled(20))},
		task{"floating point", fmt.Sprintf("./nbody %d %d >answer", s.Seed, s.scaled(1000))})
}

// A task is a script whose answer is the files that it leaves.
type task struct{ name, script string }

// besidePeer times each task on a fresh copy of source: under qemu-user, then on the chip, and on the
// chip again, now that its programs have been translated. All three must leave the same files.
func (s *session) besidePeer(source string, tasks ...task) error {
	peer, err := rig.NewPeer(s.ctx, s.Store, s.image)
	if err != nil {
		return err
	}
	return s.beside(peer, source, tasks...)
}

func (s *session) beside(peer *rig.Peer, source string, tasks ...task) error {
	binary, err := s.withoutCaches()
	if err != nil {
		return err
	}
	return s.onChip(binary, s.Chip, func(chip *rig.Chip) error {
		for _, t := range tasks {
			theirs, want, err := s.runOnCopy(peer, source, "sh", "-ec", t.script)
			if err != nil {
				return err
			}
			s.addCost(t.name+", qemu-user", theirs)
			for _, phase := range []string{t.name + ", first", t.name + ", again"} {
				ours, made, err := s.runOnCopy(chip, source, "sh", "-ec", t.script)
				if err != nil {
					return err
				}
				s.addCost(phase, ours)
				s.add(phase, "against qemu-user", theirs.wall.Seconds()/ours.wall.Seconds(), "times")
				if err := made.mustEqual(want); err != nil {
					return err
				}
			}
		}
		return nil
	})
}
