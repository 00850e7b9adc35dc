package replica

import (
	"math/rand/v2"
	"testing"

	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
)

func TestARecalledStandbyKeepsOnlyWhatItsPeersLack(t *testing.T) {
	n := &Node{cfg: Config{Layout: Layout{Kernels: 3}, Rand: rand.New(rand.NewPCG(0, 0))}}
	g := &group{n: n, store: &wal.Store{Log: wal.EmptyLog(snapshot.Checkpoint{})}}
	s := standby{leader: newReplayer(g), of: g.store.Log}
	s.warm = &Engine{mail: []output{{to: 1, payload: []byte("a")}, {to: 2}, {verdict: &verdict{}}, {to: 1}, {to: 1, payload: []byte("c")}}}
	s.forget([]takenBy{{1, 2}})
	left, c := s.warm.mail, s.post.link(1)
	if len(left) != 3 || left[0].to != 2 || left[1].verdict == nil || string(left[2].payload) != "c" {
		t.Errorf("the engine keeps %+v", left)
	}
	if c.Sent != 2 || c.Acked != 2 || s.post.outbox.bytes != 0 || c.Forked() {
		t.Errorf("%d bytes are queued, and the channel is %+v", s.post.outbox.bytes, c.End)
	}
}
