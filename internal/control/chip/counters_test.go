package chip

import (
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip/config"
	"rookery/internal/control/chip/statedir"
	"rookery/internal/parallel"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
	"rookery/internal/replication/members"
)

func TestCountsDoNotFallAmongManyStatuses(t *testing.T) {
	c := &Chip{Dir: statedir.Dir{State: t.TempDir()}}
	show := func(commits uint64) uint64 {
		kernels := []KernelStatus{{Counters: Counters{Commits: commits}}}
		c.keepFromFalling(kernels)
		return kernels[0].Commits
	}
	stopped, err := os.Create(filepath.Join(c.State, highestFile))
	if err != nil {
		t.Fatal(err)
	}
	defer stopped.Close()
	_ = unix.Flock(int(stopped.Fd()), unix.LOCK_EX) // nothing that another holds may matter
	_ = parallel.Each(200, 8, func(i int) error {
		if shown, later := show(uint64(i)), show(0); later < shown {
			t.Errorf("a count fell from %d to %d", shown, later)
		}
		return nil
	})
}

func TestCountsOutsideStartAfreshAfterARestore(t *testing.T) {
	c := &Chip{Dir: statedir.Dir{State: t.TempDir(), Here: hostnet.Outside, Founders: []string{"founder"}}}
	c.Cores, c.Hosts = []config.CoreType{{Count: 3}}, make([]config.Host, 3)
	show := func(state string, commits, want uint64) {
		t.Helper()
		kernels := []KernelStatus{{}, {State: state, Counters: Counters{Commits: commits}}}
		if c.keepFromFalling(kernels); kernels[1].Commits != want {
			t.Errorf("%d is shown, and not %d", kernels[1].Commits, want)
		}
	}
	show(instance.Running, 100, 100)
	show(instance.Running, 90, 100)
	c.Instances().Knowing([]members.Decree{{Mark: "all have started again"}})
	show(Leaderless, 0, 100)
	show(instance.Running, 20, 20)
	show(Leaderless, 0, 20)
}
