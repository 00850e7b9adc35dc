package replica

import (
	"testing"
	"time"
)

// A compiler dirties 400 MB between checkpoints. A backup that copies them at 10 MB/s must get the time for that, but not for ever.
func TestASlowBackupGetsTimeForALargeCheckpoint(t *testing.T) {
	for _, c := range []struct {
		worked       int64
		copying, due bool
	}{{3 * second, false, true}, {10 * second, true, false}, {60 * second, true, true}} {
		n := &Node{now: 100 * second, cfg: Config{MaxReplay: 2800 * time.Millisecond, MaxLog: 4 << 20}}
		v := saver{n: n, store: &store{log: emptyLog(checkpoint{position: position{1, 10}})}}
		if due := v.due(&progress{spent: c.worked, worked: c.worked, unsaved: 400 << 20}, func() bool { return c.copying }); due != c.due {
			t.Errorf("after %v, with a backup copying: %t, a checkpoint is due: %t", time.Duration(c.worked), c.copying, due)
		}
	}
}

func TestNobodyWaitsForTheCopyOfAHeapThatHasGone(t *testing.T) {
	n := &Node{now: 100 * second, cfg: Config{MaxReplay: 2 * time.Second, MaxLog: 4 << 20}}
	v := saver{n: n, store: &store{log: emptyLog(checkpoint{position: position{1, 10}})}, size: 1 << 30}
	if !v.due(&progress{spent: second, worked: second, unsaved: 1 << 20}, func() bool { return true }) {
		t.Error("a compiler has ended, and no checkpoint is due")
	}
}
