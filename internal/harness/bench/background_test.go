package bench

import "testing"

func TestOperationsWantsEachPhaseOnce(t *testing.T) {
	if total, err := operations("begin a\nnote 1 x\nend 2\nbegin b\nend 3\n"); total != 5 || err != nil {
		t.Errorf("got %d and %v, want 5", total, err)
	}
	for _, wrong := range []string{"", "begin a\n", "begin a\nend 1\nend 1\n", "begin a\nend 1\nbegin a\nend 1\n", "begin a\nbegin b\nend 1\n", "begin a\nnd 1\n"} {
		if _, err := operations(wrong); err == nil {
			t.Errorf("%q passes", wrong)
		}
	}
}
