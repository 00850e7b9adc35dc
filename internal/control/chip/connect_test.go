package chip

import (
	"context"
	"errors"
	"net"
	"slices"
	"testing"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/store"
)

// All hosts may lose power between a command's first word with them and the sending of its job's files.
func TestFilesFromOutsideWaitForTheHosts(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	calls := make(chan struct{})
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			conn.Close()
			calls <- struct{}{}
		}
	}()
	c := &Chip{Dir: statedir.Dir{Here: hostnet.Outside, Key: make([]byte, 32), State: t.TempDir()}}
	c.Cores, c.Hosts = []config.CoreType{{Count: 1}}, []config.Host{{Name: "a", Address: listener.Addr().String()}}
	if c.Store, err = store.Open(t.TempDir()); err != nil {
		t.Fatal(err)
	}
	tree, err := c.Store.TakeInImage(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	ended := make(chan error, 1)
	go func() { ended <- c.Files().Secure(ctx, tree) }()
	for range 2 {
		select {
		case <-calls:
		case err := <-ended:
			t.Fatalf("it gave up at once: %v", err)
		}
	}
}

func TestACommandOutsideLearnsOfARestore(t *testing.T) {
	givenUp, restored := members.Decree{Mark: "given up"}, members.Decree{Mark: "restored"}
	loss := members.Decree{Change: replica.Change{Kind: replica.Lose, Host: 3}}
	// caller knows some decrees, and so many of the four hosts have gone on from a backup.
	caller := func(hosts int, known ...members.Decree) *Chip {
		chips := rpcServers(t, 4, 4)
		for _, c := range chips[:hosts] {
			check(t, hostnet.SaveMembership(c.Instances(), []members.Decree{restored}))
		}
		c := outsider(t, chips[0])
		c.Instances().Knowing(known)
		return c
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if caller(2, givenUp, loss).peers().otherHistory(ctx) != nil {
		t.Error("half of the hosts were believed")
	}
	if caller(4, restored, loss).peers().otherHistory(ctx) != nil {
		t.Error("hosts that are only behind passed for another history")
	}
	if caller(4, givenUp).hasOtherHosts(members.Found(replica.Layout{Kernels: 4, Hosts: 4}).With([]members.Decree{restored})) {
		t.Error("a client that can find its way would be ended")
	}
	client, page, ended := caller(3, givenUp, loss), caller(3, givenUp), make(chan error)
	go func() { ended <- client.AwaitAnother(ctx) }()
	go func() { ended <- page.FollowHosts(ctx) }()
	for range 2 {
		if err := <-ended; !errors.Is(err, statedir.ErrAnotherChip) {
			t.Errorf("a command went on with the history that was given up: %v", err)
		}
	}
}

// The command still tries when the hosts come back from a backup, and before they have decreed a mark.
func TestACommandTeachesNoHostADecree(t *testing.T) {
	c := rpcServers(t, 5, 5)[0]
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	restored := *c
	restored.State, restored.Hosts = t.TempDir(), slices.Concat([]config.Host{{Name: "a", Address: l.Addr().String()}}, c.Hosts[1:])
	s, err := newController(&restored, "restored", false, 0, func(string) {})
	check(t, err)
	o := new(rpcServer)
	o.chip.Store(&restored)
	o.controller.Store(s)
	go instance.ServeHost(t.Context(), o, l)

	caller := outsider(t, &restored)
	caller.Instances().Knowing([]members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: 4}}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if err := caller.RemoveHost(ctx, "d"); !errors.Is(err, members.ErrNoMajority) {
		t.Errorf("it says: %v", err)
	}
	if restored.Membership().Len() > 0 {
		t.Error("a host has taken a decree of the history that was given up")
	}
}

func TestAWaitForAHostEndsAtARestore(t *testing.T) {
	chips := rpcServers(t, 4, 4)
	for _, c := range chips {
		check(t, hostnet.SaveMembership(c.Instances(), []members.Decree{{Mark: "restored"}}))
	}
	caller := outsider(t, chips[0])
	caller.Instances().Knowing([]members.Decree{{Wish: members.Wish{Host: 3, Name: "d"}}})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	if err := caller.AwaitHost(ctx, "d", false); !errors.Is(err, statedir.ErrAnotherChip) {
		t.Errorf("it says: %v", err)
	}
}
