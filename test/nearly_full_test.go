package test

import (
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"os/exec"
	"testing"
	"time"
)

// trickle is noise that comes at 2 MB a second at most.
type trickle struct{}

func (trickle) Read(p []byte) (int, error) {
	time.Sleep(time.Duration(len(p)) * time.Second / 2e6)
	return rand.Read(p)
}

// Small writes still succeed on the host, but no checkpoint fits there.
func TestANearlyFullHostGivesUpItsKernels(t *testing.T) {
	t.Parallel()
	needMounts(t)
	root := t.TempDir()
	hosts, _ := threeHosts(t, root, 9)
	must(0, os.MkdirAll(hosts[2].State, 0o700))(t)
	var running [3]*session
	for i, host := range hosts {
		cmd := on(t, host, "host", "--chip", root+"/chip.toml", "--name", fmt.Sprint("h", i))
		if i == 2 {
			const smallDisk = `mount -t tmpfs -o size=200m,mode=700 none "$0"; exec "$@"`
			inside := exec.CommandContext(within(t, 1), "unshare", append([]string{"-Urm", "sh", "-ec", smallDisk, host.State}, cmd.Args...)...)
			inside.Env, cmd = cmd.Env, inside
		}
		running[i] = begin(t, cmd)
	}
	running[0].awaitSaid("ready")
	state := fmt.Sprint("/proc/", running[2].cmd.Process.Pid, "/root", hosts[2].State)
	onHost(t, root, fmt.Sprintf("fallocate -l $(($(stat -f -c '%%a*%%S' %[1]s) - 20000000)) %[1]s/filler", state))

	job := on(t, hosts[0], "exec", "--via", "2", compile(t, crossCompiler, "testdata/keep_input.c"))
	job.Stdin = io.LimitReader(trickle{}, 14<<20)
	run(t, job)
	running[2].awaitSaid("its disk is nearly full")
	if !eventually(func() bool { return status(t, hosts[0]).Kernels[5].Instance != 5 }) {
		t.Error("an idle kernel stays on the host")
	}
	must(0, os.Remove(state+"/filler"))(t)
	awaitWhole(t, hosts[0])
	run(t, on(t, hosts[0], "down"))
}
