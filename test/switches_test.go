package test

import (
	"strings"
	"testing"

	"rookery/internal/harness/rig"
)

// A chip keeps its switches for life, since its logs would not replay with others.
func TestAChipKeepsItsSwitches(t *testing.T) {
	t.Parallel()
	debian(t)
	chip := upWith(t, rookery(t), "--image", imageName, "--kernels", "3", "--without", "quick-paths")
	compute := func(when string) {
		run(t, chip.Command(within(t, 1), rig.Job{Args: []string{"/bin/sh", "-c", "i=0; while [ $i -lt 20000 ]; do i=$((i+1)); done"}}))
		if uses := status(t, chip).Uses; uses["quick-paths"] != 0 || uses["turns"] == 0 {
			t.Errorf("%s, the uses are %v", when, uses)
		}
	}
	compute("at first")
	must(chip.Do(within(t, 1), "down"))(t)
	if _, err := chip.Do(within(t, 1), "up", "--without", "pairs"); err == nil || !strings.Contains(err.Error(), `was made with --without "quick-paths"`) {
		t.Fatalf("other switches give %v", err)
	}
	must(chip.Do(within(t, 1), "up"))(t)
	compute("after a restart")
}
