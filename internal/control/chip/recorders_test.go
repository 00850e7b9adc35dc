package chip

import (
	"encoding/hex"
	"slices"
	"testing"

	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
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
	var keys []string
	heard := map[int]bool{}
	for try := 0; try < 60 && !heard[3]; try++ { // as for a held key, since each waits only a second
		keys = member.revokedElsewhere(t.Context(), heard)
	}
	if !slices.Contains(keys, hex.EncodeToString(earlier[:])) {
		t.Error("its record is not heard")
	}
	check(t, member.RecordRevoked(t.Context(), later))
	if recorded, err := joining.WasRevoked(later); !recorded {
		t.Errorf("it has not recorded a later key: %v", err)
	}
}
