package upgrade_test

import "testing"

func TestAVolumesDirectoriesOutlastTheKernelThatNamedIt(t *testing.T) {
	t.Parallel()
	s, saved := newChip(t, thisVersion(t)), t.TempDir()
	s.do("exec", "--via", "0", "--volume", "v:/v", guest(t), "steps", "pin", "make /v/dir/sub/f")
	s.do("down")
	check(t, shell(`rm "$0"/instances/*/k1.*`, s.state))
	s.start("salvage", "--into", saved).ends(1, "/volumes/lost-1")
	s = s.restored(saved + "/chip.archive")
	same(t, "the file", s.do("exec", "--volume", "lost-1:/v", "cat", "/v/dir/sub/f"), "/v/dir/sub/f")
}
