package replica

import (
	"testing"

	"rookery/internal/replication/wal"
)

func TestASparedSeatStandsOnceTheSuccessorCannotWin(t *testing.T) {
	t.Parallel()
	const now, later = second, 2 * second
	for _, c := range []struct {
		passedOver uint64
		misses     int
		want       int64
	}{{9, probeLimit + 1, now}, {9, probeDoubt, later}, {0, probeLimit + 1, later}} {
		g := &group{n: &Node{now: now}, store: &wal.Store{Log: new(wal.Log)}, passedOver: c.passedOver, watch: watch{misses: c.misses, due: later}}
		if g.stopDeferring(); g.watch.due != c.want || g.isSpared() {
			t.Errorf("%+v: it next acts at %d, and is spared: %v", c, g.watch.due, g.isSpared())
		}
	}
}
