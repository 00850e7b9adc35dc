package bench

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"rookery/internal/harness/rig"
)

// startUp times whole runs of `true`: with no folder, and with a large one, new and then unchanged.
func startUp(s *session) error {
	dir, err := s.manyFiles(s.scaled(100_000))
	if err != nil {
		return err
	}
	// This chip only makes the image known, and gives the report its size.
	if err := s.onChip(s.Binary, s.Chip, func(*rig.Chip) error { return nil }); err != nil {
		return err
	}
	for _, phase := range []struct {
		name  string
		runs  int
		flags []string
	}{
		{"no folder", 5, nil},
		{"new folder", 1, []string{"--dir", dir}},
		{"unchanged folder", 3, []string{"--dir", dir}},
	} {
		for range phase.runs {
			args, start := slices.Concat([]string{"run", "--image", s.Image}, s.Chip, phase.flags, []string{"--", "true"}), time.Now()
			if _, err := rig.Output(s.Binary.Command(s.ctx, args...)); err != nil {
				return err
			}
			s.add(phase.name, "wall time", time.Since(start).Seconds(), "s")
		}
	}
	return nil
}

// manyFiles makes a folder of small files, all different, a hundred to a directory.
func (s *session) manyFiles(count int) (string, error) {
	root, err := s.folder()
	for i := 0; i < count && err == nil; i++ {
		dir := filepath.Join(root, fmt.Sprint(i/100))
		if err = os.MkdirAll(dir, 0o755); err == nil {
			err = os.WriteFile(filepath.Join(dir, fmt.Sprint(i)), fmt.Appendln(nil, s.Seed, i), 0o644)
		}
	}
	return root, err
}
