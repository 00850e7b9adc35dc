package chip

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile/disktest"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// RPC servers makes a chip of so many hosts, with no instances. The RPC servers of the first few are open, and the others hang up.
func rpcServers(t *testing.T, count, open int, changes ...func(*Chip)) (chips []*Chip) {
	var hosts []config.Host
	var listeners []net.Listener
	for i := range count {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		t.Cleanup(func() { l.Close() })
		hosts, listeners = append(hosts, config.Host{Name: string(rune('a' + i)), Address: l.Addr().String()}), append(listeners, l)
	}
	for i, l := range listeners {
		s, err := store.Open(t.TempDir())
		check(t, err)
		c := &Chip{Dir: statedir.Dir{State: t.TempDir(), Here: i, Key: make([]byte, 32), Founders: []string{"founder"}, Store: s}}
		c.owner = new(supervisor.Owner)
		c.Cores, c.Hosts = []config.CoreType{{Type: "a", Count: count, Memory: 1 << 30, Clock: 1e9}}, hosts
		for _, change := range changes {
			change(c)
		}
		chips = append(chips, c)
		if i >= open {
			go func() {
				for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
					conn.Close()
				}
			}()
			continue
		}
		o := new(rpcServer)
		o.chip.Store(c)
		go instance.ServeHost(t.Context(), o, l)
	}
	return chips
}

func TestAFolderIsNotSecuredOnAMinority(t *testing.T) {
	for open, secured := range map[int]bool{2: false, 3: true} {
		c := rpcServers(t, 5, open)[0]
		tree, err := c.Store.TakeInImage(t.TempDir())
		check(t, err)
		if err := c.Files().secureHere(t.Context(), []image.Hash{tree}); (err == nil) != secured {
			t.Errorf("with %d hosts of 5: %v", open, err)
		}
	}
}

func TestAKernelAsksHostsThatWereLost(t *testing.T) {
	chips := rpcServers(t, 4, 4)
	h, err := chips[3].Store.Put([]byte("one"))
	check(t, err)
	check(t, hostnet.SaveMembership(chips[0].Instances(), []members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: 3}}}))
	if slices.Contains(chips[0].Layout().Members(), 3) {
		t.Fatal("the host is a member")
	}
	_, err = chips[0].Files().Disk().Read(h)
	check(t, err)
}

// A census asks only members, and frees what none of them holds.
func TestMembersHoldTheFilesOfAHostThatHasLeft(t *testing.T) {
	chips := rpcServers(t, 4, 4)
	for _, c := range chips {
		check(t, hostnet.SaveMembership(c.Instances(), []members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: 3}}, {Wish: members.Wish{Host: 3, Name: "d"}}}))
	}
	isHeld := func(tree image.Hash) bool {
		return slices.ContainsFunc(chips[:3], func(c *Chip) bool {
			claim, err := c.StoreClaim()
			check(t, err)
			review, err := claim.Review()
			check(t, err)
			defer review.Close()
			held, err := review.Held()
			check(t, err)
			return held.Has(tree)
		})
	}
	command, own, visitors := chips[3].Holding(), noise(t, chips[3], 1), noise(t, chips[3], 1)
	check(t, command.Files().Secure(t.Context(), own))
	_, err := chips[3].carryOut(t.Context(), rpc{Verb: secure, Hashes: []image.Hash{visitors}, Holder: "a command with --connect"})
	check(t, err)
	if !isHeld(own) || !isHeld(visitors) {
		t.Errorf("held for a command there: %v; for one that connects to it: %v", isHeld(own), isHeld(visitors))
	}
}

func TestAJobWaitsForHostsThatAreStarting(t *testing.T) {
	chips := rpcServers(t, 3, 3, func(c *Chip) { c.owner = nil })
	if _, err := chips[0].Files().secureElsewhere(t.Context(), []image.Hash{noise(t, chips[0], 1)}); !isUnreachable(err) {
		t.Errorf("the error is not one that is tried again: %v", err)
	}
	laptop := outsider(t, chips[0])
	if err := laptop.Files().push(t.Context(), []image.Hash{noise(t, laptop, 1)}); !isUnreachable(err) {
		t.Errorf("from outside, the error is not one that is tried again: %v", err)
	}
	if _, err := laptop.EnterFromOutside(t.Context()); err == nil || !strings.Contains(err.Error(), "cannot connect to the chip: host ") {
		t.Errorf("a new job is told: %v", err)
	}
}

// Two hosts with one store are one copy.
func TestHostsThatShareAStoreKeepASpare(t *testing.T) {
	var one store.Store
	chips := rpcServers(t, 2, 2, func(c *Chip) {
		one = cmp.Or(one, c.Store)
		c.Store = one
	})
	tree, err := chips[0].Store.TakeInImage(t.TempDir())
	check(t, err)
	check(t, chips[0].Files().Secure(context.Background(), tree))
	if !store.Store(chips[0].Spare()).Has(tree) {
		t.Error("there is no second copy")
	}
}

// noise returns a folder of so many files of 1 MiB, in a host's store.
func noise(t *testing.T, c *Chip, files int) image.Hash {
	dir, data := t.TempDir(), make([]byte, 1<<20)
	for i := range files {
		rand.Read(data)
		check(t, os.WriteFile(fmt.Sprint(dir, "/", i), data, 0o600))
	}
	tree, err := c.Store.TakeInImage(dir)
	check(t, err)
	return tree
}

func TestPruneKeepsAFolderThatOnlyStoresHave(t *testing.T) {
	disk := disktest.Small(t, "16m")
	if disk == "" {
		return
	}
	chips := rpcServers(t, 2, 2, func(c *Chip) {
		c.State = fmt.Sprint(disk, "/", c.Here)
		check(t, os.Mkdir(c.State, 0o700))
	})
	tree := noise(t, chips[0], 1)
	check(t, chips[0].Files().Secure(t.Context(), tree))
	for i, c := range chips {
		check(t, os.Rename(c.State, c.State+".moved"))
		if _, err := c.Store.Prune(); err != nil || !c.Store.IsWhole(tree) {
			t.Errorf("host %d has lost the folder: %v", i, err)
		}
	}
}

func TestAFolderThatIsRefusedBurdensNobody(t *testing.T) {
	disk := disktest.Small(t, "8m")
	if disk == "" {
		return
	}
	for _, count := range []int{2, 5} {
		small, err := store.Open(disk + "/store")
		check(t, err)
		chips := rpcServers(t, count, min(count, 3), func(c *Chip) {
			if c.Here == 1 {
				c.Store = small
			}
		})
		tree := noise(t, chips[0], 10)
		if chips[0].Files().secureHere(t.Context(), []image.Hash{tree}) == nil {
			t.Fatal("it was secured")
		}
		for i, c := range chips {
			if len(c.NotedTrees()) > 0 {
				t.Errorf("host %d of %d would have the others fetch it", i, count)
			}
		}
		if files, _ := chips[0].Store.Contents(tree); len(small.Lacking(files)) < len(files) {
			t.Error("a host with no room has kept a part")
		}
	}
}

func TestFoldersThatEachFitLeaveRoomForTheLogs(t *testing.T) {
	disk := disktest.Small(t, "16m")
	if disk == "" {
		return
	}
	small, err := store.Open(disk + "/store")
	check(t, err)
	chips := rpcServers(t, 2, 2, func(c *Chip) {
		if c.Here == 1 {
			c.Store = small
		}
	})
	taken := 0
	for chips[0].Files().secureHere(t.Context(), []image.Hash{noise(t, chips[0], 1)}) == nil {
		taken++
	}
	if err := os.WriteFile(disk+"/log", make([]byte, 3<<20), 0o600); err != nil || taken < 8 {
		t.Errorf("after %d folders, writing a log gave %v", taken, err)
	}
}

// Connections cannot be counted, since hosts also call each other for the time. So the host answers in the end, and any RPC would clear its mark.
func TestASilentHostIsNotAskedForEachFile(t *testing.T) {
	silent.Clear()
	defer silent.Clear()
	for _, open := range []int{2, 3} {
		chips := rpcServers(t, 3, open, func(c *Chip) { c.Entry = 2 })
		for i := range 10 {
			h, err := chips[1].Store.Put(fmt.Append(nil, i))
			check(t, err)
			check(t, chips[0].Files().fetch(h, chips[0].Store))
			if isMarked, _ := silent.Load(2); isMarked != true {
				t.Fatalf("with %d hosts open, after file %d, it does not count as silent", open, i)
			}
		}
	}
}

func TestAHostResumesBesideOneStranger(t *testing.T) {
	for open, resumes := range map[int]bool{2: true, 3: false} {
		chips := rpcServers(t, 3, open, func(c *Chip) {
			if c.Here > 0 {
				c.Founders = []string{"of another chip"}
			}
		})
		o := new(rpcServer)
		o.chip.Store(chips[0])
		if _, _, err := o.greetAll(t.Context()); (err == nil) != resumes {
			t.Errorf("with %d strangers of 2: %v", open-1, err)
		}
	}
}

// A move to another disk leaves the store no sign that the state is still somewhere.
func TestPruneKeepsTheFoldersOfHostsThatSeemRemoved(t *testing.T) {
	chips := rpcServers(t, 2, 2)
	tree := noise(t, chips[0], 1)
	check(t, chips[0].Files().Secure(t.Context(), tree))
	for i, c := range chips {
		check(t, os.RemoveAll(c.State))
		if _, err := c.Store.Prune(); err != nil || !c.Store.IsWhole(tree) {
			t.Errorf("host %d has lost the folder: %v", i, err)
		}
	}
}

func TestHostsRefuseAJobOnlyIfNoneHasAllOfTheImage(t *testing.T) {
	chips := rpcServers(t, 3, 3, func(c *Chip) { c.ImageName = "named" })
	tree := noise(t, chips[0], 1)
	check(t, chips[0].Files().Secure(t.Context(), tree))
	files, err := chips[0].Store.Contents(tree)
	check(t, err)
	lose := func(c *Chip) { _ = os.Remove(fmt.Sprint(c.Store, "/objects/", files[0])) } // one may have been late
	client := *chips[0]
	client.Image = tree
	lose(chips[0])
	check(t, client.Files().CheckImageIsWhole())
	for _, c := range chips {
		lose(c)
	}
	if client.Files().CheckImageIsWhole() == nil {
		t.Error("it passes for whole")
	}
}

// outsider is a host's chip as a machine sees it that has connected to the first host.
func outsider(t *testing.T, host *Chip) *Chip {
	c := *host
	s, err := store.Open(t.TempDir())
	check(t, err)
	c.Here, c.State, c.Store, c.owner = hostnet.Outside, t.TempDir(), s, nil
	return &c
}

func TestALostImageIsKnownFromOutside(t *testing.T) {
	chips := rpcServers(t, 3, 3, func(c *Chip) { c.ImageName, c.Image = "named", image.Sum([]byte("lost")) })
	if err := outsider(t, chips[0]).Files().CheckImageIsWhole(); err == nil || !strings.Contains(err.Error(), "has lost") {
		t.Errorf("it says: %v", err)
	}
}

func TestAFolderFromOutsideThatIsTooLargeIsRefused(t *testing.T) {
	disk := disktest.Small(t, "1m")
	if disk == "" {
		return
	}
	small, err := store.Open(disk + "/store")
	check(t, err)
	caller := outsider(t, rpcServers(t, 2, 2, func(c *Chip) { c.Store = small })[0])
	// It is more than the sockets hold. A host that is unreachable would be tried for minutes.
	if err := caller.Files().push(t.Context(), []image.Hash{noise(t, caller, 40)}); err == nil || isUnreachable(err) || !strings.Contains(err.Error(), "is full") {
		t.Errorf("it says: %v", err)
	}
}

// The other host answers that it lacks the file, and is gone before its instances can be asked.
func TestAReplayDoesNotWaitForAHostThatGoesAway(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	chips := rpcServers(t, 2, 1, func(c *Chip) {
		if c.Here == 0 { // before any serves, since all share the list
			c.Hosts[1].Address = l.Addr().String()
		}
	})
	o := new(rpcServer)
	o.chip.Store(chips[1])
	go instance.ServeHost(t.Context(), o, &onceListener{Listener: l})
	defer l.Close()
	if _, err := chips[0].Files().impatientDisk().Read(image.Sum([]byte("lost"))); !isUnreachable(err) {
		t.Errorf("it gave %v", err)
	}
}

// A onceListener hangs up on all callers but the first.
type onceListener struct {
	net.Listener
	called bool
}

func (l *onceListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil && l.called {
		conn.Close()
	}
	l.called = true
	return conn, err
}
