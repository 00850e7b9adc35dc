package replica

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

func TestAHeartbeatWithAContextIsRefused(t *testing.T) {
	const from = 1
	for _, kind := range []pb.MessageType{pb.MsgHeartbeat, pb.MsgHeartbeatResp, pb.MsgVote} {
		for _, size := range []int{0, 1, 8} {
			m := raftMessage{kind: kind, from: from, context: make([]byte, size)}
			if got, want := m.couldBeFrom(seatOf(from)), size == 0 || kind == pb.MsgVote; got != want {
				t.Errorf("%v with a context of %d bytes is taken: %v", kind, size, got)
			}
		}
	}
}
