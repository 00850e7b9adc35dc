package upgrade_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/replication/instance"
	"rookery/internal/storage/hostfile"
)

func TestAKeyIsPutOutWhenTheHostWithItsRecordAnswersAgain(t *testing.T) {
	t.Parallel()
	f, binary := newFleet(t, 3), thisVersion(t)
	recorder, admin, key := f.serve(binary, 0, 1, 2)[0].cmd.Process, f.sites[0], f.file+".ann"
	admin.do("user add", "ann", key)
	text, err := os.ReadFile(key)
	check(t, err)
	record := fmt.Sprintf("revoked/%x", instance.UserOf(text).PublicKey)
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
