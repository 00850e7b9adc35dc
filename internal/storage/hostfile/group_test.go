package hostfile

import (
	"os/user"
	"testing"
)

func TestWhoIsAloneInAGroup(t *testing.T) {
	const users, groups = "alice:x:7:7::/:/bin/sh\nbob:x:8:8::/:/bin/sh\n", "alice:x:7:\nbob:x:8:alice\n"
	alice := &user.User{Username: "alice", Uid: "7", Gid: "7"}
	for _, c := range []struct {
		users, groups string
		alone         bool
	}{
		{users, groups, true},
		{users + "eve:x:9:7::/:/bin/sh\n", groups, false},
		{users, groups + "alias:x:7:bob\n", false},
		{users, "alice:x:7:bob\n", false},
		{"", groups, false},
	} {
		if isAloneInGroup(alice, c.users, c.groups) != c.alone {
			t.Errorf("%+v is wrong", c)
		}
	}
}
