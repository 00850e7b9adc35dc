package chip

import (
	"context"
	"slices"
	"testing"

	"rookery/internal/control/controller"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/wait"
)

func TestAHostThatIsToJoinTellsAndHearsOfRevokedKeys(t *testing.T) {
	chips := rpcServers(t, 4, 4)
	member, joining := chips[0], chips[3]
	member.Instances().Knowing([]members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: 3}}})
	if member.Layout().IsMember(3) {
		t.Fatal("the host is still a member")
	}
	earlier, later := [32]byte{1}, [32]byte{2}
	check(t, joining.recordRevokedHere(earlier))
	heard := heardRecords{}
	for try := 0; try < 60 && !heard[3].IsRead; try++ { // as for a held key, since each waits only a second
		member.hear(t.Context(), heard)
	}
	if !slices.Contains(heard.keys(), earlier) {
		t.Error("its record is not heard")
	}
	check(t, member.RecordRevoked(t.Context(), later))
	if recorded, err := joining.WasRevoked(later); !recorded {
		t.Errorf("it has not recorded a later key: %v", err)
	}
}

func TestARevokeIsRecordedByAMajority(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*controller.HeartbeatEvery)
	defer cancel()
	if err := rpcServers(t, 5, 2)[0].RecordRevoked(ctx, [32]byte{1}); err == nil {
		t.Error("two hosts of five have been enough")
	}
	check(t, rpcServers(t, 5, 3)[0].RecordRevoked(t.Context(), [32]byte{1}))
}

func TestAnEmptiedStoreCatchesUpOnlyWithAQuorum(t *testing.T) {
	chips, key := rpcServers(t, 5, 4), [32]byte{1}
	check(t, chips[1].recordRevokedHere(key))
	for _, c := range chips[1:3] {
		check(t, c.addToRecord(c.wholeMark()))
	}
	if chips[0].catchUpRecord(t.Context()) || chips[0].readRecord().IsWhole {
		t.Error("two whole records of five have been enough")
	}
	check(t, chips[3].addToRecord(chips[3].wholeMark()))
	check(t, wait.Until(t.Context(), func() bool { return chips[0].catchUpRecord(t.Context()) }))
	if r := chips[0].readRecord(); !r.IsWhole || !slices.Contains(r.Keys, key) {
		t.Errorf("the record is %+v", r)
	}
}
