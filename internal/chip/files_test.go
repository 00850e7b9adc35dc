package chip

import (
	"context"
	"net"
	"slices"
	"testing"

	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/instance"
	"rookery/internal/members"
	"rookery/internal/replica"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// offices makes a chip of so many hosts, with no instances. The offices of the first few are open, and the others hang up.
func offices(t *testing.T, count, open int) (chips []*Chip) {
	var hosts []Host
	var listeners []net.Listener
	for i := range count {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		t.Cleanup(func() { l.Close() })
		hosts, listeners = append(hosts, Host{string(rune('a' + i)), l.Addr().String()}), append(listeners, l)
	}
	for i, l := range listeners {
		s, err := store.Open(t.TempDir())
		check(t, err)
		c := &Chip{State: t.TempDir(), Here: i, Key: make([]byte, 32), Founders: []string{"founder"}, Store: s, owner: new(owner)}
		c.Cores, c.Hosts = []CoreType{{Type: "a", Count: count, Memory: 1 << 30, Clock: 1e9}}, hosts
		chips = append(chips, c)
		if i >= open {
			go func() {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					conn.Close()
				}
			}()
			continue
		}
		o := new(office)
		o.chip.Store(c)
		go instance.ServeHost(t.Context(), o, l)
	}
	return chips
}

func TestAFolderIsNotSecuredOnAMinority(t *testing.T) {
	for open, secured := range map[int]bool{2: false, 3: true} {
		c := offices(t, 5, open)[0]
		tree, err := c.Store.TakeIn(t.TempDir())
		check(t, err)
		if err := c.secureHere(t.Context(), []image.Hash{tree}); (err == nil) != secured {
			t.Errorf("with %d hosts of 5: %v", open, err)
		}
	}
}

func TestAKernelAsksHostsThatWereLost(t *testing.T) {
	chips := offices(t, 4, 4)
	h, err := chips[3].Store.Put([]byte("one"))
	check(t, err)
	check(t, instance.SaveRoster(chips[0].Instances(), []members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: 3}}}))
	if slices.Contains(chips[0].Layout().Members(), 3) {
		t.Fatal("the host is a member")
	}
	_, err = chips[0].Disk().Read(h)
	check(t, err)
}

// Two hosts with one store are one copy.
func TestHostsThatShareAStoreKeepASpare(t *testing.T) {
	chips := offices(t, 2, 2)
	chips[1].Store = chips[0].Store
	tree, err := chips[0].Store.TakeIn(t.TempDir())
	check(t, err)
	check(t, chips[0].Secure(context.Background(), tree))
	if !store.Store(chips[0].spare()).Has(tree) {
		t.Error("there is no second copy")
	}
}
