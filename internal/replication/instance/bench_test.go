package instance_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"rookery/internal/machine/toy"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/instance"
)

// cpu is the time that the instances have had on a core.
func (c *testChip) cpu() (total time.Duration) {
	for _, cmd := range c.processes {
		tasks, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", cmd.Process.Pid))
		for _, name := range tasks {
			var spent time.Duration
			text, _ := os.ReadFile(name)
			fmt.Sscan(string(text), &spent)
			total += spent
		}
	}
	return total
}

func (c *testChip) total(of func(instance.KernelStatus) uint64) (total uint64) {
	for id := range c.Kernels {
		total += of(c.await(id, func(s instance.Status) bool { return len(s.Kernels) > 0 }).Kernels[0])
	}
	return total
}

// BenchmarkHop times a message from one kernel to another, which is one commit, with some number of
// such chains going at once.
func BenchmarkHop(b *testing.B) {
	for _, k := range []struct {
		kernels, chains int
		durability      hostnet.Durability
	}{{2, 1, hostnet.Crash}, {3, 1, hostnet.Crash}, {5, 1, hostnet.Crash}, {16, 1, hostnet.Crash}, {16, 1, hostnet.Power}, {64, 2048, hostnet.Crash}} {
		b.Run(fmt.Sprintf("kernels=%d/chains=%d/%s", k.kernels, k.chains, k.durability), func(b *testing.B) {
			c := startChip(b, k.kernels, k.durability)
			c.awaitWhole()
			a := c.attach(0, instance.AnyInstance)
			before := c.cpu()
			b.ResetTimer()
			for range k.chains {
				c.must(a.Send(c.ctx, toy.Job{Hops: b.N / k.chains}.Encode()))
			}
			for range k.chains {
				_, err := receive(c.ctx, a, 0)
				c.must(err)
			}
			b.StopTimer()
			b.ReportMetric(float64(c.cpu()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkCrowd keeps four cores full with short jobs on 64 kernels, and times a hop's share of them.
func BenchmarkCrowd(b *testing.B) {
	for _, chains := range []int{64, 512} {
		b.Run(fmt.Sprint("chains=", chains), func(b *testing.B) {
			confine(b, 4)
			c := startChip(b, 64, hostnet.Crash)
			c.awaitWhole()
			a := c.attach(0, instance.AnyInstance)
			run := func(hops int) {
				for range chains {
					c.must(a.Send(c.ctx, toy.Job{Hops: hops / chains}.Encode()))
				}
				for range chains {
					_, err := receive(c.ctx, a, 0)
					c.must(err)
				}
			}
			run(20_000) // makes the connections
			commits := func(k instance.KernelStatus) uint64 { return k.Commits }
			commitsBefore, before := c.total(commits), c.cpu()
			b.ResetTimer()
			run(b.N)
			b.StopTimer()
			b.ReportMetric(float64(c.cpu()-before)/float64(b.N), "cpu-ns/op")
			b.ReportMetric(float64(c.total(commits)-commitsBefore)/float64(b.N), "commits/op")
		})
	}
}

// BenchmarkHopOnBusyHost times hops while five kernels compute for every two cores, and a third of
// all kernels do. It also reports how much of that computing gets done.
func BenchmarkHopOnBusyHost(b *testing.B) {
	const cores, busy, kernels, hops = 8, 20, 64, 4
	confine(b, cores)
	c := startChip(b, kernels, hostnet.Crash)
	c.awaitWhole()
	for i := range busy {
		c.must(c.attach(i*kernels/busy, instance.AnyInstance).Send(c.ctx, toy.Job{Ticks: 1 << 50}.Encode()))
	}
	instructions := func() uint64 {
		return c.total(func(k instance.KernelStatus) uint64 { return k.Counters.Instructions })
	}
	var mu sync.Mutex
	var waits []time.Duration
	var wg sync.WaitGroup
	before, cpuBefore := instructions(), c.cpu()
	b.ResetTimer()
	for _, kernel := range []int{1, 2, 4, 5} {
		a := c.attach(kernel, instance.AnyInstance)
		wg.Go(func() {
			for range b.N {
				began := time.Now()
				if _, err := call(c.ctx, a, toy.Job{Hops: hops - 2}); err != nil {
					b.Error(err)
					return
				}
				mu.Lock()
				waits = append(waits, time.Since(began)/hops)
				mu.Unlock()
			}
		})
	}
	wg.Wait()
	b.StopTimer()
	slices.Sort(waits)
	b.ReportMetric(float64(waits[len(waits)/2].Microseconds()), "p50-µs/hop")
	b.ReportMetric(float64(waits[len(waits)*99/100].Microseconds()), "p99-µs/hop")
	b.ReportMetric(float64(instructions()-before)/float64(c.cpu()-cpuBefore), "ticks/cpu-ns")
}

// BenchmarkTimer times a sleep of a millisecond.
func BenchmarkTimer(b *testing.B) {
	c := startChip(b, 3, hostnet.Crash)
	a := c.attach(0, instance.AnyInstance)
	b.ResetTimer()
	_, err := call(c.ctx, a, toy.Job{Hops: b.N, Sleep: int64(time.Millisecond)})
	c.must(err)
}

// BenchmarkAnswer times a client's call that needs no other kernel: a commit and the gate.
func BenchmarkAnswer(b *testing.B) {
	for _, kernels := range []int{1, 3, 16, 128} {
		b.Run(fmt.Sprint("kernels=", kernels), func(b *testing.B) {
			c := startChip(b, kernels, hostnet.Power)
			c.awaitWhole()
			a := c.attach(0, instance.AnyInstance)
			before := c.cpu()
			for b.Loop() {
				_, err := call(c.ctx, a, toy.Job{})
				c.must(err)
			}
			b.ReportMetric(float64(c.cpu()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}
