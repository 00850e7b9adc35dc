package bench

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/rig"
	"rookery/internal/observe/insight"
)

func modelled(s *session) error {
	source, err := s.seededSource()
	if err != nil {
		return err
	}
	return s.model(source, "sh build.sh")
}

func modelledCargo(s *session) error {
	r, err := s.withInputs(tools[slices.Index(ToolNames(), "cargo")])
	if err != nil {
		return err
	}
	return s.model(r.script.dir, "mkdir /tmp/lap; cd /tmp/lap; "+r.script.before+"; "+r.script.timed)
}

// model checks that the modelled time of a script is the chip's, and not the host's: it must be the same on a
// quarter of the host's cores. It also shows what a smaller chip would take.
func (s *session) model(source, script string) error {
	const tolerance, smallChip = 0.1, 16
	processors, err := hostProcessors()
	if err != nil {
		return err
	}
	whole, err := s.modelBuild("whole host", source, script, processors, s.Chip)
	if err != nil {
		return err
	}
	s.report.Kernels = len(whole.Cores)
	quarter, err := s.modelBuild("quarter of the host", source, script, processors[:(len(processors)+3)/4], s.Chip)
	if err != nil {
		return err
	}
	ratio := quarter.ModelledSeconds / whole.ModelledSeconds
	s.add("quarter of the host", "against the whole host", ratio, "times")
	if math.Abs(ratio-1) > tolerance {
		return fmt.Errorf("the modelled time follows the host: %.3f s on all its cores, and %.3f s on a quarter", whole.ModelledSeconds, quarter.ModelledSeconds)
	}
	if len(whole.Cores) <= smallChip {
		return nil
	}
	phase := fmt.Sprint(smallChip, " kernels")
	small, err := s.modelBuild(phase, source, script, processors, []string{"--kernels", strconv.Itoa(smallChip)})
	if err == nil {
		s.add(phase, "against the whole chip", small.ModelledSeconds/whole.ModelledSeconds, "times")
	}
	return err
}

// modelBuild builds a fresh copy of source on some of the host's processors.
func (s *session) modelBuild(phase, source, script string, processors, chip []string) (r insight.Report, err error) {
	dir, err := s.folder()
	if err != nil {
		return r, err
	}
	if err := rig.CopyTree(s.ctx, source, dir); err != nil {
		return r, err
	}
	file, taskset := filepath.Join(s.work, "report.json"), rig.Binary{Path: "taskset", Env: s.Binary.Env}
	args := []string{"-c", strings.Join(processors, ","), s.Binary.Path, "run", "--image", s.Image, "--dir", dir, "--report", file}
	if _, err := rig.Output(taskset.Command(s.ctx, slices.Concat(args, chip, []string{"--", "sh", "-c", script})...)); err != nil {
		return r, err
	}
	text, err := os.ReadFile(file)
	if err == nil {
		r, err = insight.ParseReport(text)
	}
	if err != nil {
		return r, err
	}
	s.add(phase, "modelled time", r.ModelledSeconds, "s")
	s.add(phase, "wall time", r.WallSeconds, "s")
	if len(r.Unsound) > 0 {
		return r, fmt.Errorf("%s: the modelled time is unsound: %v", phase, r.Unsound)
	}
	return r, nil
}

// hostProcessors lists those that this process may run on.
func hostProcessors() (list []string, err error) {
	var set unix.CPUSet
	err = unix.SchedGetaffinity(0, &set)
	for id := 0; len(list) < set.Count(); id++ {
		if set.IsSet(id) {
			list = append(list, strconv.Itoa(id))
		}
	}
	return list, err
}
