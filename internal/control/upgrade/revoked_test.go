package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

func TestAKeyIsPutOutWhenTheHostWithItsRecordAnswersAgain(t *testing.T) {
	t.Parallel()
	f, binary := newFleet(t, 3), thisVersion(t)
	recorder, admin, key := f.serve(binary, 0, 1, 2)[0].cmd.Process, f.sites[0], f.file+".ann"
	admin.do("user add", "ann", key)
	text, err := os.ReadFile(key)
	check(t, err)
	record := fmt.Sprintf("revoked/%x", hostnet.UserOf(text).PublicKey)
	check(t, shell(`cd "$0"; mkdir -p revoked; touch "$1"`, admin.home, record))
	c, err := chip.Open(admin.state)
	check(t, err)

	check(t, recorder.Signal(syscall.SIGSTOP))
	defer recorder.Signal(syscall.SIGCONT)
	await(t, "the pause", func() bool {
		var info unix.Siginfo
		return unix.Waitid(unix.P_PID, recorder.Pid, &info, unix.WSTOPPED|unix.WNOHANG, nil) == nil && info.Signo != 0
	})
	ann, call := newSite(t, binary), []string{"volume", "list", "--connect", c.Hosts[2].Address, "--key", key}
	// Nobody is admitted until a kernel answers, which may take a take-over.
	await(t, "the key's admission", func() bool { return ann.bare(call...).Run() == nil })
	check(t, recorder.Signal(syscall.SIGCONT))
	await(t, "a copy of the record", func() bool {
		_ = ann.bare(call...).Run() // which keeps the key held
		return hostfile.Exists(filepath.Join(f.sites[2].home, record))
	})
	check(t, recorder.Signal(syscall.SIGSTOP))
	start(t, ann.bare(call...)).ends(125, "revoked")
}

// Five hosts go back to a backup from before a revoke. Only the first still has its record, and that stays away.
func TestNoKeyGetsInWhileOnlyAnAbsentHostCanKnow(t *testing.T) {
	t.Parallel()
	f, binary, copies := newFleet(t, 5), thisVersion(t), t.TempDir()
	admin := f.sites[0]
	withAll := func(do func()) {
		hosts := f.serve(binary, 0, 1, 2, 3, 4)
		do()
		admin.do("down")
		allEnd(0, hosts)
	}
	withAll(func() {
		for _, user := range []string{"ann", "bob"} {
			admin.do("user add", user, f.file+"."+user)
		}
	})
	for i, s := range f.sites {
		check(t, shell(`cp -a "$0" "$1"`, s.state, fmt.Sprint(copies, "/", i)))
	}
	withAll(func() { admin.do("user revoke", "ann") })
	c, err := chip.Open(admin.state)
	check(t, err)
	for i, s := range f.sites {
		check(t, shell(`rm -r "$0"; mv "$1" "$0"`, s.state, fmt.Sprint(copies, "/", i)))
		if i > 0 {
			check(t, os.RemoveAll(s.home+"/revoked"))
			f.host(binary, i)
		}
	}
	laptop := newSite(t, binary)
	ask := func(user string) (said string, admitted bool) {
		out, err := laptop.bare("volume", "list", "--connect", c.Hosts[1].Address, "--key", f.file+"."+user).CombinedOutput()
		if err == nil && user == "ann" {
			t.Fatal("the revoked key has got in")
		}
		return string(out), err == nil
	}
	annIsTold := func(want string) {
		await(t, want, func() bool { said, _ := ask("ann"); return strings.Contains(said, want) })
	}
	annIsTold("a whole record of revoked keys")
	f.host(binary, 0)
	annIsTold("has been revoked")
	await(t, "another key's admission", func() bool { _, admitted := ask("bob"); return admitted })
}
