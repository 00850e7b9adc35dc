package test

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
)

// TestOneSceneOfTheAudit has the audit kill, wipe, cut off and cut the power of a chip of five kernels, and judge its clients' record.
func TestOneSceneOfTheAudit(t *testing.T) {
	b := rookery(t)
	need.Root(t, "for loop devices and network namespaces")
	need.Programs(t, "python3", "gcc", "make", "strace", "ip", "nft", "setpriv", "mkfs.ext4")
	said, err := exec.Command("unshare", "--net", "--mount", "--pid", "--time", "--fork", "losetup", "--find").CombinedOutput()
	if err != nil {
		t.Skipf("needs namespaces and a loop device: %s", said)
	}
	work := must(os.MkdirTemp("", "audit"))(t) // not t.TempDir, whose name is too long for a socket's
	cmd := exec.CommandContext(within(t, 4), "audit/run", "no-keepers")
	cmd.Env = append(cmd.Environ(), "ROOKERY="+b.Path, "IMAGE="+must(rig.Unpacked(debian(t)))(t), "WORK="+work, "SEED=1")
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) } // so that it ends its scene
	cmd.WaitDelay = time.Minute
	said, err = cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v; the history is kept in %s\n%s", err, work, said)
	}
	t.Logf("%s", said)
	must(0, os.RemoveAll(work))(t)
}

func TestTheAuditTellsAMovedKernelFromOneBehindACut(t *testing.T) {
	t.Parallel()
	need.Programs(t, "python3")
	if out, err := exec.Command("python3", "-B", "testdata/stranded.py").CombinedOutput(); err != nil {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestTheAuditReadsNoFIFO(t *testing.T) {
	t.Parallel()
	need.Programs(t, "python3")
	dir := t.TempDir()
	onHost(t, dir, "mkfifo fifo; printf text >plain; ln -s 100644 link")
	cmd := exec.CommandContext(within(t, 1), "python3", "-B", "-c", "import errands, sys; print(errands.texts(sys.argv[1]))", dir)
	cmd.Dir, cmd.Env = "audit", append(cmd.Environ(), "ROOKERY=", "AGENT=")
	expect(t, "the texts", run(t, cmd), "{'plain': 'text'}\n")
}
