package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"rookery/internal/control/chip"
	"rookery/internal/replication/hostnet"
)

func newBackup(t *testing.T, text string) string {
	s, file := newChip(t, thisVersion(t)), filepath.Join(t.TempDir(), "backup")
	s.guest("noise", "/root/noise", "6")
	s.guest("write", "/var/tmp/data", text)
	s.do("export", file)
	s.do("down")
	return file
}

func TestNoHostServesAChipThatIsHalfRestored(t *testing.T) {
	t.Parallel()
	binary, file := thisVersion(t), newBackup(t, "precious")
	t.Run("each waits", func(t *testing.T) {
		t.Parallel()
		f := newFleet(t, 3)
		f.host(binary, 1, "--from", file)
		f.serve(binary, 0, 2)
		same(t, "the last file", f.sites[2].do("exec", "cat", "/var/tmp/data"), "precious")
	})
	t.Run("all are given the archive", func(t *testing.T) {
		t.Parallel()
		f := newFleet(t, 3)
		f.host(binary, 0, "--from", file)
		f.host(binary, 1, "--from", file)
		f.host(binary, 2, "--from", file).says("runs")
		f.sites[2].do("up")
		same(t, "the last file", f.sites[2].do("exec", "cat", "/var/tmp/data"), "precious")
	})
	t.Run("they are given different ones", func(t *testing.T) {
		t.Parallel()
		f := newFleet(t, 3)
		f.host(binary, 1, "--from", file)
		f.host(binary, 2, "--from", "testdata/format-1.archive")
		f.host(binary, 0).ends(125, "different archives")
	})
	t.Run("the one with the archive is lost", func(t *testing.T) {
		t.Parallel()
		// Its archive is spoilt after the check, so that it cannot finish before it is killed.
		f, spoilt := newFleet(t, 3), filepath.Join(t.TempDir(), "backup")
		check(t, os.WriteFile(spoilt, []byte(read(t, file)), 0o600))
		filler := f.host(binary, 1, "--from", spoilt).says("waiting for")
		check(t, os.Truncate(spoilt, 1<<20))
		others := []*process{f.host(binary, 0), f.host(binary, 2)}
		await(t, "the founding", func() bool { _, err := chip.Open(f.sites[1].state); return err == nil })
		_ = filler.cmd.Process.Signal(syscall.SIGKILL) // it may have ended
		await(t, "the last host", func() bool { _, err := chip.Open(f.sites[2].state); return err == nil })
		f.sites[2].start("exec", "true").ends(125, "has yet to get its files")
		f.sites[2].start("up").ends(125)
		for _, h := range others {
			if strings.Contains(h.String(), "is ready") {
				t.Errorf("a host has said: %s", h)
			}
		}
	})
}

func TestARevokedKeyStaysRevoked(t *testing.T) {
	t.Parallel()
	f, binary := newFleet(t, 3), thisVersion(t)
	file, copies := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	hosts, admin := f.serve(binary, 0, 1, 2), f.sites[0]
	stop := func() {
		admin.do("down")
		allEnd(0, hosts)
	}
	as := func(user string, host int) *process {
		c, err := chip.Open(admin.state)
		check(t, err)
		return start(t, newSite(t, binary).bare("exec", "--connect", c.Hosts[host].Address, "--key", f.file+"."+user, "true"))
	}
	onlyBob := func() {
		for host := range f.sites {
			as("ann", host).ends(125, "revoked")
		}
		as("bob", 1).ends(0)
		if users := admin.do("user list"); strings.Contains(users, "ann") {
			t.Errorf("the users are:\n%s", users)
		}
	}
	for _, user := range []string{"ann", "bob"} {
		admin.do("user add", user, f.file+"."+user)
	}
	admin.do("export", file)
	stop()
	for i, s := range f.sites {
		check(t, shell(`cp -a "$0" "$1"`, s.state, filepath.Join(copies, string(rune('a'+i)))))
	}
	hosts = f.serve(binary, 0, 1, 2)
	admin.do("user revoke", "ann")
	stop()

	for i, s := range f.sites {
		furnished{site: s}.prune()
		check(t, shell(`rm -r "$0"; mv "$1" "$0"`, s.state, filepath.Join(copies, string(rune('a'+i)))))
	}
	hosts = f.serve(binary, 0, 1, 2)
	onlyBob()
	stop()

	for _, s := range f.sites {
		check(t, os.RemoveAll(s.state))
	}
	founder := f.host(binary, 1, "--from", file)
	f.serve(binary, 0, 2)
	founder.says("the user ann is left out")
	onlyBob()
}

// So it is after a restore, until a host that has the record has told the kernels.
func TestAHostRefusesAKeyThatOnlyAnotherHasRecorded(t *testing.T) {
	t.Parallel()
	f, binary := newFleet(t, 3), thisVersion(t)
	f.serve(binary, 0, 1, 2)
	admin, key := f.sites[0], f.file+".ann"
	admin.do("user add", "ann", key)
	text, err := os.ReadFile(key)
	check(t, err)
	check(t, shell(`mkdir -p "$0"; touch "$0/$1"`, filepath.Join(admin.home, "revoked"), fmt.Sprintf("%x", hostnet.UserOf(text).PublicKey)))
	c, err := chip.Open(admin.state)
	check(t, err)
	start(t, newSite(t, binary).bare("exec", "--connect", c.Hosts[2].Address, "--key", key, "true")).ends(125, "revoked")
}

func TestAnUnreadableRecordRevokesNobody(t *testing.T) {
	t.Parallel()
	f, binary, file := newFleet(t, 3), thisVersion(t), filepath.Join(t.TempDir(), "backup")
	hosts, admin, key := f.serve(binary, 0, 1, 2), f.sites[0], f.file+".ann"
	admin.do("user add", "ann", key)
	admin.do("user add", "bob", f.file+".bob")
	admin.do("user revoke", "bob")
	admin.do("export", file)
	admin.do("down")
	allEnd(0, hosts)
	check(t, shell(`rm -rf "$0/revoked"; ln -s revoked "$0/revoked"`, f.sites[2].home)) // a loop, which not even root can read
	f.serve(binary, 0, 1, 2)
	c, err := chip.Open(admin.state)
	check(t, err)
	start(t, newSite(t, binary).bare("exec", "--connect", c.Hosts[0].Address, "--key", key, "--via", "2", "true")).ends(0)
	start(t, newSite(t, binary).bare("exec", "--connect", c.Hosts[2].Address, "--key", f.file+".bob", "true")).ends(125, "revoked")

	restored := newSite(t, binary)
	restored.do("up", "--kernels", "1")
	restored.do("down")
	check(t, shell(`rm -r "$0"; ln -s revoked "$1/revoked"`, restored.state, restored.home))
	restored.start("up", "--from", file, "--host-memory", "1GiB").ends(125, "revoked keys cannot be read")
}

// A service gives the same flags for ever.
func TestAReplacementHostPassesOverItsArchive(t *testing.T) {
	t.Parallel()
	f, binary, file := newFleet(t, 3), thisVersion(t), "testdata/format-1.archive"
	first := f.host(binary, 0, "--from", file)
	f.serve(binary, 1, 2)
	first.says("the chip is ready")
	f.sites[1].guest("write", "/root/plain", "newer")
	check(t, first.cmd.Process.Signal(syscall.SIGTERM))
	first.ends(0)
	check(t, os.RemoveAll(f.sites[0].state))

	stopped := f.host(binary, 0, "--from", file)
	await(t, "its enrolment", func() bool { _, err := chip.Open(f.sites[0].state); return err == nil })
	check(t, stopped.cmd.Process.Signal(syscall.SIGTERM))
	_ = stopped.wait()
	again := f.host(binary, 0, "--from", file)
	await(t, "its start", func() bool {
		return strings.Contains(again.String(), "is ready") || strings.Contains(again.String(), "empty folder")
	})
	same(t, "the file", f.sites[0].do("exec", "cat", "/root/plain"), "newer")
}
