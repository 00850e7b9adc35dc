package chip

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/hostfile/disktest"
	"rookery/internal/wait"
)

func damage(t *testing.T, path, old, new string) {
	text, err := os.ReadFile(path)
	check(t, err)
	if !bytes.Contains(text, []byte(old)) {
		t.Fatalf("%s has no %s", text, old)
	}
	check(t, os.WriteFile(path, bytes.Replace(text, []byte(old), []byte(new), 1), 0o600))
}

func TestADamagedMembershipIsNotBelieved(t *testing.T) {
	c := rpcServers(t, 4, 0)[0]
	chip := c.Instances()
	check(t, hostnet.SaveMembership(chip, []members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: 3}}}))
	damage(t, c.Path("members.json"), `"host":3`, `"host":2`)
	if members := c.Layout().Members(); !slices.Equal(members, []int{0, 1, 2}) {
		t.Errorf("the members are %v", members)
	}
	check(t, hostnet.CheckMembership(chip))
	damage(t, c.Path("members.copy.json"), `"host":3`, `"host":2`)
	if hostnet.CheckMembership(chip) == nil {
		t.Error("a host would start with no good copy")
	}
}

// As New does, the test has found no host in the folder, and writes its chip while it holds the lock.
func TestAHostKeepsOutOfAChipThatIsBeingMade(t *testing.T) {
	opts := Options{Description: config.Description{Cores: []config.CoreType{{Type: "a", Count: 3, Memory: 1 << 30, Clock: 1e9}}}, Store: rpcServers(t, 1, 0)[0].Store}
	c, err := plan(t.TempDir(), opts, hostnet.Crash)
	check(t, err)
	opts.Description.Hosts = []config.Host{{Name: "a", Address: "127.0.0.1:1"}}
	opened := make(chan error, 1)
	check(t, c.Exclusively(func() error {
		go func() {
			_, err := Share{Options: opts}.open(c.State)
			opened <- err
		}()
		check(t, wait.Until(t.Context(), func() bool { return len(opened) > 0 || hostfile.Exists(c.Path("processes/host.lock")) }))
		return c.create()
	}))
	if err := <-opened; err == nil || !strings.Contains(err.Error(), "another chip") {
		t.Errorf("the host's claim gives %v", err)
	}
}

func TestADamagedDescriptionIsRefused(t *testing.T) {
	c, err := plan(t.TempDir(), Options{Description: config.Description{Cores: []config.CoreType{{Type: "a", Count: 3, Memory: 1 << 30, Clock: 1e9}}}, Store: rpcServers(t, 1, 0)[0].Store}, hostnet.Crash)
	check(t, err)
	check(t, c.create())
	_, err = Open(c.State)
	check(t, err)
	for _, name := range []string{"chip.json", statedir.DescriptionCopy} {
		damage(t, c.Path(name), `"count": 3`, `"count": 7`)
		if again, err := Open(c.State); err != nil || again.Kernels() != 3 {
			t.Fatalf("with a damaged %s the chip is not what it was: %v", name, err)
		}
		check(t, c.SyncDescription())
	}
	damage(t, c.Path("chip.json"), `"count": 3`, `"count": 7`)
	damage(t, c.Path(statedir.DescriptionCopy), `"count": 3`, `"count": 7`)
	if _, err := Open(c.State); err == nil {
		t.Error("it is believed")
	}
}

func TestALostDescriptionIsMadeAnew(t *testing.T) {
	c, err := plan(t.TempDir(), Options{Description: config.Description{Cores: []config.CoreType{{Type: "a", Count: 3, Memory: 1 << 30, Clock: 1e9}}}, Store: rpcServers(t, 1, 0)[0].Store}, hostnet.Crash)
	check(t, err)
	check(t, c.create())
	for _, name := range []string{"chip.json", statedir.DescriptionCopy} {
		check(t, hostfile.Remove(c.Path(name)))
		again, err := Open(c.State)
		if err != nil || again.Birth != c.Birth || !statedir.IsState(c.State) {
			t.Fatalf("without %s the chip is not what it was: %v", name, err)
		}
		check(t, again.SyncDescription())
	}
}

func TestAHostAnswersForNoOther(t *testing.T) {
	c := rpcServers(t, 4, 4)[0]
	_, port, _ := net.SplitHostPort(c.Hosts[1].Address)
	caller := *c
	caller.Hosts = slices.Clone(c.Hosts)
	caller.Hosts[2].Address = c.Hosts[1].Address
	if _, err := caller.ask(t.Context(), 2, rpc{Verb: listTrees}); err == nil {
		t.Error("host b answers for c")
	}
	if _, err := c.AddHost(t.Context(), config.Host{Name: "c", Address: "localhost:" + port}); err == nil || !strings.Contains(err.Error(), "host b") {
		t.Errorf("giving c the address of b: %v", err)
	}
}

func TestAChipFileMovesAHostThatWasAdded(t *testing.T) {
	c := rpcServers(t, 3, 0)[0]
	var decrees []members.Decree
	add := func(address string) {
		decrees = append(decrees, members.Decree{Wish: members.Wish{Host: 3, Name: "d", Wanted: true, Address: address}})
		check(t, hostnet.SaveMembership(c.Instances(), decrees))
	}
	start := func(filed, want string) {
		t.Helper()
		if c.noteMoves([]config.Host{{Name: "d", Address: filed}}); c.AddressOf(3) != want {
			t.Errorf("with %s in the file, it is at %s", filed, c.AddressOf(3))
		}
	}
	add("one:1")
	add("two:1")
	start("one:1", "two:1")
	start("three:1", "three:1")
	start("three:1", "three:1")
	add("four:1")
	start("three:1", "four:1")
	start("five:1", "five:1")
	start("four:1", "four:1")
}

func TestARemovedHostsMachineMayServeAnotherChip(t *testing.T) {
	chips := rpcServers(t, 4, 1, func(c *Chip) {
		if c.Here == 0 {
			c.Founders = []string{"of another chip"}
		}
	})
	check(t, hostnet.SaveMembership(chips[1].Instances(), []members.Decree{
		{Change: replica.Change{Kind: replica.Lose, Host: 0}}, {Wish: members.Wish{Host: 0, Name: "a"}},
	}))
	o := new(rpcServer)
	o.chip.Store(chips[1])
	_, _, err := o.greetAll(t.Context())
	check(t, err)
}

func TestAnRPCEndsWhenItsHostFreezes(t *testing.T) {
	defer func(old time.Duration) { silenceLimit = old }(silenceLimit)
	silenceLimit = 100 * time.Millisecond
	chips := rpcServers(t, 2, 2)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	check(t, err)
	frozen := *chips[1]
	frozen.State = t.TempDir()
	go instance.ServeHost(t.Context(), silentRPCServer{frozen.Instances()}, listener)
	caller := *chips[0]
	caller.Hosts = []config.Host{caller.Hosts[0], {Name: "b", Address: listener.Addr().String()}}
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if _, err := caller.ask(ctx, 1, rpc{Verb: listTrees}); !isUnreachable(err) || ctx.Err() != nil {
		t.Errorf("a frozen host: %v", err)
	}
}

type silentRPCServer struct{ chip hostnet.Chip }

func (o silentRPCServer) Chip() hostnet.Chip                   { return o.chip }
func (silentRPCServer) Answer(ctx context.Context, _ net.Conn) { <-ctx.Done() }

func TestAnRPCServerShowsLifeDuringAnRPC(t *testing.T) {
	chips := rpcServers(t, 2, 2)
	check(t, chips[1].Exclusively(func() error { // which a kill waits for
		return chips[0].peers().call(t.Context(), 1, rpc{Verb: kill}, func(conn net.Conn) error {
			_, err := impatient{conn}.Read(make([]byte, 1))
			return err
		})
	}))
}

func TestReadyEndsWhenTheChipIsTakenDown(t *testing.T) {
	c := &Chip{Dir: statedir.Dir{State: t.TempDir()}}
	c.Cores = []config.CoreType{{Count: 3}}
	check(t, hostfile.Touch(c.Path("chip.json")))
	check(t, hostfile.Touch(c.Path("down")))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	if err := c.Ready(ctx); err == nil || ctx.Err() != nil {
		t.Errorf("it ended with %v", err)
	}
}

// The caller can reach only its first host.
func TestDownStopsItsRelayLast(t *testing.T) {
	chips := rpcServers(t, 4, 4)
	caller := *chips[0]
	caller.Here, caller.State, caller.Hosts = hostnet.Outside, t.TempDir(), slices.Clone(caller.Hosts)
	for host := 1; host < len(chips); host++ {
		caller.Hosts[host].Address = fmt.Sprintf("127.0.0.%d:1", host)
	}
	ended := make(chan error, 1)
	check(t, chips[3].Exclusively(func() error { // which holds that host up
		go func() { ended <- caller.Down(t.Context()) }()
		err := wait.Until(t.Context(), func() bool { return chips[1].processes().IsDown() && chips[2].processes().IsDown() })
		if chips[0].processes().IsDown() {
			t.Error("the relay has gone first")
		}
		return err
	}))
	if check(t, <-ended); !chips[0].processes().IsDown() || !chips[3].processes().IsDown() {
		t.Error("a host is left")
	}
}

// The caller can reach only its first host, which has been drained and still runs.
func TestDownGoesThroughAHostThatIsNoMember(t *testing.T) {
	chips := rpcServers(t, 4, 4)
	caller := *chips[0]
	caller.Here, caller.State, caller.Hosts = hostnet.Outside, t.TempDir(), slices.Clone(caller.Hosts)
	for host := 1; host < len(chips); host++ {
		caller.Hosts[host].Address = fmt.Sprintf("127.0.0.%d:2", host)
	}
	caller.Instances().Knowing([]members.Decree{{Change: replica.Change{Kind: replica.PlanRemove}}, {Change: replica.Change{Kind: replica.Finish}}})
	if caller.Layout().IsMember(0) {
		t.Fatal("it is a member")
	}
	check(t, caller.Down(t.Context()))
	for host, c := range chips {
		if !c.processes().IsDown() {
			t.Errorf("host %d is left", host)
		}
	}
}

func TestDownEndsHostsWhoseDisksCannotBeWritten(t *testing.T) {
	disk := disktest.Small(t, "1m")
	if disk == "" {
		return
	}
	chips := rpcServers(t, 3, 3, func(c *Chip) {
		c.State = fmt.Sprint(disk, "/", c.Here)
		check(t, os.MkdirAll(c.Path("processes"), 0o700))
	})
	for host, c := range chips { // an RPC server writes before it first answers
		_, err := c.peers().askRPCServer(t.Context(), host, rpc{Verb: greet})
		check(t, err)
	}
	check(t, syscall.Mount("", disk, "", syscall.MS_REMOUNT|syscall.MS_RDONLY, ""))
	command := *chips[0]
	command.owner = nil
	check(t, command.Down(t.Context()))
	for host, c := range chips {
		if !c.processes().IsDown() {
			t.Errorf("host %d goes on", host)
		}
	}
}

// The plan to take the host in was made before it was asked to leave, and may yet be finished.
func TestARemovalWaitsForThePlanThatItHasOvertaken(t *testing.T) {
	c := rpcServers(t, 3, 0, func(c *Chip) { c.Cores[0].Count = 6 })[0]
	check(t, hostnet.SaveMembership(c.Instances(), []members.Decree{
		{Wish: members.Wish{Host: 3, Name: "d", Address: "d:1", Wanted: true}},
		{Change: replica.Change{Kind: replica.PlanAdd, Host: 3}},
		{Wish: members.Wish{Host: 3, Name: "d", Address: "d:1"}},
	}))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := c.AwaitHost(ctx, "d", false); err == nil || !strings.Contains(err.Error(), "goes on with it") {
		t.Errorf("it takes the host for gone: %v", err)
	}
}

func TestDownFindsAHostThatWasGivenAWrongAddress(t *testing.T) {
	chips := rpcServers(t, 3, 3)
	for _, c := range chips {
		check(t, hostnet.SaveMembership(c.Instances(), []members.Decree{{Wish: members.Wish{Host: 1, Name: "b", Address: "127.0.0.1:3", Wanted: true}}}))
	}
	if check(t, chips[0].Down(t.Context())); !chips[1].processes().IsDown() {
		t.Error("it goes on")
	}
}

// The third host hears of the address last, and so has become the way round to the second. It now calls the wrong address too.
func TestDownFindsAHostWhoseWrongAddressIsGoneRound(t *testing.T) {
	wrong := []members.Decree{{Wish: members.Wish{Host: 1, Name: "b", Address: "127.0.0.1:3", Wanted: true}}}
	chips := rpcServers(t, 3, 3, func(c *Chip) {
		if c.Here != 2 {
			check(t, hostnet.SaveMembership(c.Instances(), wrong))
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	check(t, wait.Until(ctx, func() bool { _, found := chips[0].Instances().Detours(ctx)[1]; return found }))
	check(t, hostnet.SaveMembership(chips[2].Instances(), wrong))
	if check(t, chips[0].Down(t.Context())); !chips[1].processes().IsDown() {
		t.Error("it goes on")
	}
}

func TestNoDecreesAreTakenFromAnotherChip(t *testing.T) {
	chips := rpcServers(t, 4, 4, func(c *Chip) {
		if c.Here == 0 {
			c.Founders = []string{"of another chip"}
		}
	})
	for host, c := range chips {
		lost := 3
		if host == 0 {
			lost = 2
		}
		check(t, hostnet.SaveMembership(c.Instances(), []members.Decree{{Change: replica.Change{Kind: replica.Lose, Host: lost}}}))
	}
	silent.Clear()
	caller := outsider(t, chips[1])
	if caller.peers().catchUp(t.Context()); !slices.Equal(caller.Layout().Members(), []int{0, 1, 2}) {
		t.Errorf("the members are %v", caller.Layout().Members())
	}
}
