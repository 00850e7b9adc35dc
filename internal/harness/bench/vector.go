package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"

	"rookery/chips"
	"rookery/guest"
	"rookery/internal/control/chip/config"
	"rookery/internal/harness/rig"
)

// rva23Flags ask for every mandatory extension of RVA23U64 that Debian 13's gcc accepts.
const rva23Flags = "-O3 -march=rv64gcv_zba_zbb_zbs_zicond_zfa_zfhmin_zcb_zvbb_zvfhmin_zicboz_zicbom_zicbop_zawrs" +
	"_zihintntl_zihintpause_zihpm_zkt_zvkt_zic64b_za64rs"

// useRVA23 has the session start chips/rva23.toml where it would start Corvid, at the same size.
func (s *session) useRVA23() error {
	at := slices.Index(s.Chip, "--kernels")
	if at < 0 || slices.Contains(s.Chip, "--chip") {
		return nil
	}
	kernels, _ := strconv.Atoi(s.Chip[at+1])
	d, err := config.Parse(chips.RVA23)
	if err != nil {
		return err
	}
	text, err := toml.Marshal(d.Scaled(kernels))
	if err != nil {
		return err
	}
	file := filepath.Join(s.work, "rva23.toml")
	s.Chip = slices.Replace(slices.Clone(s.Chip), at, at+2, "--chip", file)
	return os.WriteFile(file, text, 0o644)
}

// vectors times each kernel of vector.c: built for RVA23, under qemu-user 10 and on the chip, and built for RV64GC on the chip.
func vectors(s *session) error {
	dir, err := s.folder()
	if err == nil {
		err = os.CopyFS(dir, guest.Workloads)
	}
	if err == nil {
		err = s.useRVA23()
	}
	if err != nil {
		return err
	}
	peer, err := rig.NewestPeer(s.ctx, s.Store, s.image)
	if err != nil {
		return err
	}
	binary, err := s.withoutCaches()
	if err != nil {
		return err
	}
	return s.onChip(binary, s.Chip, func(chip *rig.Chip) error {
		script := "gcc -static " + rva23Flags + " -o rva23 workloads/vector.c; gcc -static -O3 -o rv64gc workloads/vector.c"
		if _, err := rig.Output(chip.Command(s.ctx, rig.Shell(dir, script))); err != nil {
			return err
		}
		for _, kernel := range []string{"matrix", "checksum", "search", "pixels"} {
			var costs [3]cost
			for i, r := range []struct {
				rig.Runner
				program, where string
			}{{peer, "rva23", "qemu-user 10"}, {chip, "rva23", "RVA23"}, {chip, "rv64gc", "RV64GC"}} {
				args := strings.Fields(fmt.Sprint("./", r.program, " ", kernel, " ", s.Seed, " ", s.scaled(40)))
				if costs[i], err = s.measure(r.Runner, rig.Job{Dir: dir, Args: args}); err != nil {
					return err
				} else if costs[i].output != costs[0].output {
					return fmt.Errorf("wrong answer from %s on %s: %q, and not %q", kernel, r.where, costs[i].output, costs[0].output)
				}
				s.addCost(kernel+", "+r.where, costs[i])
			}
			s.add(kernel+", RVA23", "against qemu-user 10", costs[0].wall.Seconds()/costs[1].wall.Seconds(), "times")
			s.add(kernel+", RVA23", "against RV64GC", costs[2].wall.Seconds()/costs[1].wall.Seconds(), "times")
		}
		return nil
	})
}

// buildForRVA23 is build's projects compiled for RVA23. Then each Lua runs a script, as zlib's build runs its tests.
func buildForRVA23(s *session) error {
	source, err := s.seededSource()
	if err == nil {
		err = s.useRVA23()
	}
	if err == nil {
		err = os.CopyFS(filepath.Join(source, "guest"), guest.Workloads)
	}
	if err != nil {
		return err
	}
	// The flags come last, so they override the projects' own.
	if err := os.WriteFile(filepath.Join(source, "gcc"), []byte("#!/bin/sh\nexec /usr/bin/gcc \"$@\" "+rva23Flags+"\n"), 0o755); err != nil {
		return err
	}
	peer, err := rig.NewestPeer(s.ctx, s.Store, s.image)
	if err != nil {
		return err
	}
	return s.beside(peer, source, task{"build", fmt.Sprintf(
		"PATH=/job:$PATH sh build.sh; for lua in lua*/src/lua; do $lua guest/workloads/mixed.lua %d 1 >$lua.answer; done", s.Seed)})
}
