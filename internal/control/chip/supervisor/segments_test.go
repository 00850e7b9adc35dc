package supervisor

import (
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/harness/need"
	"rookery/internal/replication/replica"
)

func segmentsOf(d *statedir.Dir) kept {
	state := labelFor(d, 0).State
	return slices.DeleteFunc(ownSegments(), func(s segment) bool { return s.State != state })
}

// hostWithMemos has them under the name 7, for two instances.
func hostWithMemos(t *testing.T) *statedir.Dir {
	d := &statedir.Dir{State: t.TempDir(), Founders: []string{"first"}}
	d.Hosts = make([]config.Host, replica.LeastHosts)
	t.Cleanup(func() {
		for _, s := range segmentsOf(d) {
			s.remove()
		}
	})
	k := keep(d, 7)
	if len(k) != 1 || k[0].Name != 7 {
		t.Fatalf("a new host has %d segments, or another name", len(k))
	}
	for instance := range 2 {
		if _, err := k.of(instance, 100); err != nil {
			t.Fatal(err)
		}
	}
	return d
}

func TestANameIsKeptOnlyWithAllItsMemos(t *testing.T) {
	for what, c := range map[string]struct {
		happens     func(d *statedir.Dir)
		fresh, want replica.MemoName
		segments    int
	}{
		"nothing":             {func(*statedir.Dir) {}, 8, 7, 3},
		"the chip is founded": {func(*statedir.Dir) {}, replica.FirstMemo, replica.FirstMemo, 1},
		"a memo is removed":   {func(d *statedir.Dir) { segmentsOf(d)[1].remove() }, 8, 8, 1},
		"another chip":        {func(d *statedir.Dir) { d.Founders = []string{"second"} }, 8, 8, 1},
		"another place":       {func(d *statedir.Dir) { d.Here++ }, 8, 8, 1},
		"another folder": {func(d *statedir.Dir) {
			if os.Rename(d.State, t.TempDir()+"/was") != nil || os.Mkdir(d.State, 0o700) != nil {
				t.Fatal("the folder cannot be replaced")
			}
		}, 8, 8, 1},
	} {
		d := hostWithMemos(t)
		c.happens(d)
		if name := keep(d, c.fresh)[0].Name; name != c.want || len(segmentsOf(d)) != c.segments {
			t.Errorf("after %s the name is %d, with %d segments; want %d, with %d", what, name, len(segmentsOf(d)), c.want, c.segments)
		}
	}
}

func TestTheMemosOfARemovedFolderGoWhenAnyHostStarts(t *testing.T) {
	gone := hostWithMemos(t)
	if err := os.Remove(gone.State); err != nil {
		t.Fatal(err)
	}
	other := hostWithMemos(t)
	for try := 0; try < 100 && len(segmentsOf(gone)) > 0; try++ { // another program's look at them passes for use
		keep(other, 8)
	}
	if left := len(segmentsOf(gone)); left > 0 {
		t.Errorf("%d are left", left)
	}
}

func TestMemosAreFilesWhereNoSegmentLasts(t *testing.T) {
	const inside = "ROOKERY_TEST_OWN_IPC"
	if os.Getenv(inside) == "" {
		need.Root(t, "for an IPC namespace")
		cmd := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		cmd.Env, cmd.SysProcAttr = append(os.Environ(), inside+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWIPC}
		if said, err := cmd.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, said)
		}
		return
	}
	if err := os.WriteFile("/proc/sys/kernel/shm_rmid_forced", []byte("1"), 0); err != nil { // it is the namespace's alone
		t.Fatal(err)
	}
	d := &statedir.Dir{State: t.TempDir(), Founders: []string{"first"}}
	d.Hosts = make([]config.Host, replica.LeastHosts)
	if k := keep(d, 7); len(k) > 0 {
		t.Errorf("a supervisor is promised %d segments, and would find %d", len(k), len(segmentsOf(d)))
	}
}
