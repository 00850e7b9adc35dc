package instance_test

import (
	"syscall"
	"testing"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/instance"
)

// On 48 kernels, kernel 3 has its backups on keepers 48 and 49, and kernel 1 on 49 and 50.
func TestABlockedKernelHoldsUpNoOthersOutput(t *testing.T) {
	t.Parallel()
	c := startChip(t, 48, instance.Power)
	c.awaitWhole()
	a, count := c.attach(1, 1), uint64(0)
	work := func(hops int) {
		t.Helper()
		answer, err := call(c.ctx, a, toy.Job{Hops: hops})
		if c.must(err); answer.Count != count+1 {
			t.Fatalf("the kernel counts %d jobs of %d", answer.Count, count+1)
		}
		count++
	}
	signalAll := func(ids []int, sig syscall.Signal) {
		for _, id := range ids {
			c.signal(id, sig)
		}
	}
	for _, lost := range [][]int{{48, 49}, {3, 48}} {
		work(100)
		signalAll(lost, syscall.SIGSTOP)
		work(0)
		work(0)
		signalAll(lost, syscall.SIGCONT)
		work(100)
		c.must(instance.SetFaults(c.Chip, instance.Faults{Cuts: [][]int{lost}}))
		work(0)
		c.must(instance.SetFaults(c.Chip, instance.Faults{}))
		c.awaitWhole()
		c.kill(lost[0])
		c.kill(lost[1])
		work(0)
		c.restart(lost[0])
		c.restart(lost[1])
		c.awaitWhole()
	}
	work(100)
}
