package upgrade_test

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"

	"rookery/internal/control/chip"
)

// A fleet is the hosts of one chip, each with a store of its own.
type fleet struct {
	sites []site
	file  string
}

var fleets atomic.Int32

// newFleet gives its hosts a loopback address that no other test uses, since their ports are free between the steps of an upgrade.
func newFleet(t *testing.T, hosts int) fleet {
	f := fleet{file: filepath.Join(t.TempDir(), "chip.toml")}
	address := fmt.Sprintf("127.%d.%d.%d:0", 100+fleets.Add(1)%100, os.Getpid()>>8&255, os.Getpid()&255)
	text := "[[cores]]\ntype = 'big'\ncount = 6\nisa = 'rva23u64'\nvlen = 256\n"
	for i := range hosts {
		listener, err := net.Listen("tcp", address)
		check(t, err)
		defer listener.Close()
		text += fmt.Sprintf("[[hosts]]\nname = 'h%d'\naddress = '%s'\n", i, listener.Addr())
		f.sites = append(f.sites, newSite(t, thisVersion(t)))
	}
	check(t, os.WriteFile(f.file, []byte(text), 0o600))
	return f
}

func (f fleet) host(binary string, i int, flags ...string) *process {
	return f.sites[i].with(binary).start("host", append(flags, "--chip", f.file, "--name", fmt.Sprint("h", i), "--host-memory", "1GiB")...)
}

// serve starts some hosts, and returns when the chip is ready.
func (f fleet) serve(binary string, which ...int) (hosts []*process) {
	for _, i := range which {
		hosts = append(hosts, f.host(binary, i))
	}
	for _, h := range hosts {
		h.says("the chip is ready")
	}
	return hosts
}

func allEnd(status int, processes []*process) {
	for _, p := range processes {
		p.t.Helper()
		p.ends(status)
	}
}

func TestManyHosts(t *testing.T) {
	eachOldVersion(t, func(t *testing.T, binary string, flags ...string) {
		f := newFleet(t, 4)
		hosts, old := f.serve(binary, 0, 1, 2, 3), f.sites[2].with(binary)
		old.guest("populate")
		talker := old.detach(guest(t), "talk")
		old.do("hosts", "remove", "h0") // so the members are not those that founded it
		asAnn := func(s site, name string, args ...string) string {
			c, err := chip.Open(old.state)
			check(t, err)
			return start(t, s.bare(append([]string{name, "--connect", c.Hosts[2].Address, "--key", f.file + ".ann"}, args...)...)).ends(0)
		}
		hasUsers := len(flags) == 0 // only the first release needs any
		if hasUsers {
			old.do("user", "add", "ann", f.file+".ann")
			asAnn(old, "exec", "--detach", "--name", "hers", "echo", "kept")
			asAnn(old, "logs", "-f", "hers")
		}
		want := old.contents()

		upgrades := []*process{f.sites[3].start("upgrade", flags...).says("waiting for `rookery upgrade` on h1")}
		allEnd(0, hosts[1:])
		f.sites[0].start("upgrade", flags...).ends(125, "no member")
		upgrades = append(upgrades, f.sites[1].start("upgrade", flags...).says("waiting for `rookery upgrade` on h2\n"))
		allEnd(0, append(upgrades, f.sites[2].start("upgrade", flags...)))

		f.serve(thisVersion(t), 1, 2, 3)
		same(t, "the chip", f.sites[2].contents(), want)
		same(t, "the output", f.sites[3].start("attach", talker).ends(7), talk)
		if hasUsers {
			same(t, "a user's job", asAnn(f.sites[2], "attach", "hers"), "kept\n")
		}
		if id := f.sites[3].detach("echo", "new"); number(t, id) <= number(t, talker) || f.sites[2].do("attach", id) != "new\n" {
			t.Errorf("the new job %s is not told from the old ones", id)
		}
	})
}

func TestAKillOnAnyHostLosesNothing(t *testing.T) {
	t.Parallel()
	both := []string{
		"copying the old chip#1", "removing the copy#1", "making the new chip#1", "saving the new chip#1", "recording the decision#1",
		"replacing the description#1", "switching to the new chip#3", "ending the switch#1",
	}
	for victim, steps := range [][]string{
		append([]string{"exporting the old chip#1", "filling and checking the new chip#1", "telling the other hosts#1", "telling the other hosts#2"}, both...),
		append([]string{"starting the copy#1", "preparing to switch#1"}, both...),
	} {
		for _, step := range steps {
			t.Run(fmt.Sprintf("h%d before %s", victim, step), func(t *testing.T) {
				t.Parallel()
				killOneHost(t, victim, step)
			})
		}
	}
}

func killOneHost(t *testing.T, victim int, step string) {
	f := newFleet(t, 3)
	f.serve(otherVersion(t), 0, 1, 2)
	old, want := f.sites[0].with(otherVersion(t)), "before"
	old.guest("write", "/root/kept", want)
	job := old.detach("echo", "uncollected")
	var upgrades []*process
	for i, s := range f.sites {
		if i == victim {
			upgrades = append(upgrades, start(t, s.doomed(step)))
		} else {
			upgrades = append(upgrades, s.start("upgrade"))
		}
	}
	upgrades[victim].ends(killed)
	stillOld := 0
	for i, s := range f.sites {
		_ = upgrades[i].wait() // it has noticed, and has failed or finished
		if strings.Contains(upgrades[i].String(), "terminated") {
			t.Fatalf("the upgrade on h%d hung", i)
		}
		if strings.Contains(s.with(old.binary).start("jobs").ends(125), "is down") {
			stillOld++
		}
	}
	if stillOld > 0 && strings.Contains(f.sites[0].start("jobs").ends(125), "is down") {
		t.Fatal("the leader has the new chip, and another host could still run the old one")
	}
	if stillOld == len(f.sites) { // and what it does from now on counts
		f.serve(old.binary, 0, 1, 2)
		same(t, "the old chip's file", old.do("exec", "cat", "/root/kept"), want)
		want = "after"
		old.guest("write", "/root/kept", want)
	}
	allEnd(0, []*process{f.sites[2].start("upgrade"), f.sites[1].start("upgrade"), f.sites[0].start("upgrade")})
	f.serve(thisVersion(t), 0, 1, 2)
	same(t, "the file", f.sites[1].do("exec", "cat", "/root/kept"), want)
	same(t, "the job", f.sites[2].do("attach", job), "uncollected\n")
}

func TestAHostInDoubtLearnsFromARunningChip(t *testing.T) {
	t.Parallel()
	leaveInDoubt := func(t *testing.T, step string) fleet {
		f := newFleet(t, 3)
		f.serve(otherVersion(t), 0, 1, 2)
		f.sites[0].with(otherVersion(t)).guest("write", "/root/kept", "before")
		followers := []*process{f.sites[1].start("upgrade"), f.sites[2].start("upgrade")}
		start(t, f.sites[0].doomed(step)).ends(killed)
		allEnd(125, followers)
		f.host(otherVersion(t), 1).ends(125, "has not finished")
		f.host(thisVersion(t), 1).ends(125, "has not finished")
		return f
	}
	t.Run("the new one", func(t *testing.T) {
		t.Parallel()
		f := leaveInDoubt(t, "telling the other hosts#2")
		f.host(thisVersion(t), 0)
		allEnd(0, []*process{f.sites[1].start("upgrade"), f.sites[2].start("upgrade")})
		f.serve(thisVersion(t), 1, 2)
		same(t, "the file", f.sites[1].do("exec", "cat", "/root/kept"), "before")
	})
	t.Run("the old one", func(t *testing.T) {
		t.Parallel()
		f := leaveInDoubt(t, "replacing the description#1")
		f.host(otherVersion(t), 0)
		for _, s := range f.sites[1:] {
			s.start("upgrade").ends(125, "the old chip stands")
		}
		f.serve(otherVersion(t), 1, 2)
		same(t, "the file", f.sites[1].with(otherVersion(t)).do("exec", "cat", "/root/kept"), "before")
	})
}
