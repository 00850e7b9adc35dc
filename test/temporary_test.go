package test

import (
	"os"
	"path/filepath"
	"testing"

	"rookery/internal/harness/rig"
)

func TestATemporaryChipOutlivesThreeKillsAndABadDisk(t *testing.T) {
	t.Parallel()
	for _, flags := range [][]string{nil, {"--durability", "crash"}} {
		tmp := must(os.MkdirTemp(scratch, ""))(t)
		cmd := runInImage(t, append(flags, "--kernels", "8", "sh", "-c", "while read line; do echo $line; done")...)
		cmd.Env = append(cmd.Environ(), "TMPDIR="+tmp)
		s := begin(t, cmd)
		s.enter("begun\n")
		s.await("begun\n")
		chip := &rig.Chip{Binary: rookery(t), State: must(filepath.Glob(tmp + "/rookery-*"))(t)[0]}
		awaitWhole(t, chip)
		for _, line := range []string{"one\n", "two\n", "three\n"} {
			s.enter(line)
			s.await(line)
		}
		// These are the seats of kernel 0.
		for _, fault := range [][]string{{"pause", "8,9"}, {"kill", "0,8,9"}, {"wipe", "0"}, {"restart", "0,8,9"}} {
			run(t, on(t, chip, "fault", fault...))
		}
		s.enter("after\n")
		must(0, s.stdin.Close())(t)
		s.ends(0)
		expect(t, "the output", s.stdout.String(), "begun\none\ntwo\nthree\nafter\n")
	}
}
