package check

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/replication/instance"
)

const (
	// slowSync is what a sync takes on a disk that does ten operations a second, and slowTrip a round trip on a slow network.
	slowSync, slowTrip = 800 * time.Millisecond, 200 * time.Millisecond
	// A host with a slow processor runs for shortRun, and is then stopped for longStop.
	shortRun, longStop = time.Millisecond, 80 * time.Millisecond
	// ailmentLasts is well beyond what a host needs to find that it ails.
	ailmentLasts = 4 * time.Second
)

// ail makes a host slow or full. It must give up its kernels, keep none while that lasts, and then get its own back.
// spoil returns what undoes it.
func (b *breaker) ail(kind string, spoil func(host int) (mend func())) {
	host := b.otherHost()
	ids := b.instancesOn(host)
	allRun := func(where func(k chip.KernelStatus) bool) bool {
		return !slices.ContainsFunc(b.chip.Status(b.ctx).Kernels, func(k chip.KernelStatus) bool { return k.State != instance.Running || !where(k) })
	}
	// A host that is slow enough is taken for lost, and then its instances are started on others under the same numbers.
	isOnHost := func(k chip.KernelStatus) bool { return slices.Contains(b.instancesOn(host), k.Instance) }
	elsewhere := func() bool {
		return allRun(func(k chip.KernelStatus) bool { return !isOnHost(k) })
	}
	began, mend := b.now(), spoil(host)
	b.say("%s %s", kind, hostName(host))
	b.until(began, "its kernels run elsewhere", elsewhere)
	b.hold(Fault{Kind: kind, What: fmt.Sprint(kind, " ", hostName(host), " goes on"), Start: began, Slowed: ids}, ailmentLasts, b.apartFrom(ids...))
	status := b.chip.Status(b.ctx)
	for _, k := range status.Kernels {
		if isOnHost(k) {
			b.fail("kernel %d is back on host %s, which still ails. The hosts are %+v", k.ID, hostName(host), status.Hosts)
		}
	}
	mend()
	b.until(b.now(), "they are back", func() bool {
		return allRun(func(k chip.KernelStatus) bool { return k.Instance == k.ID })
	})
}

// healable is for a fault that the chip has been told to have.
func (b *breaker) healable(err error) (mend func()) {
	b.try(err)
	return func() { b.try(b.chip.Heal()) }
}

func (b *breaker) slowHost() {
	b.ail("slow-host", func(host int) func() { return b.healable(b.chip.SlowDisk(slowSync, host)) })
}

func (b *breaker) slowNetwork() {
	b.ail("slow-network", func(host int) func() { return b.healable(b.chip.SlowNetwork(slowTrip, host)) })
}

func (b *breaker) fullHost() {
	b.ail("full-host", func(host int) func() { return b.healable(b.chip.FillDisk(host)) })
}

// slowProcessor lets a host's processes run only now and then, as if far too many others wanted its cores.
func (b *breaker) slowProcessor() {
	var throttle sync.WaitGroup
	over := make(chan struct{})
	mend := sync.OnceFunc(func() {
		close(over)
		throttle.Wait()
	})
	defer mend()
	b.ail("slow-processor", func(host int) func() {
		processes := b.processesOn(host)
		throttle.Go(func() {
			for {
				signalAll(processes, syscall.SIGSTOP)
				time.Sleep(longStop)
				signalAll(processes, syscall.SIGCONT)
				select {
				case <-over:
					return
				case <-time.After(shortRun):
				}
			}
		})
		return mend
	})
}

// slowEverywhere gives all hosts a disk or a network that would make one alone ail. None may.
func (b *breaker) slowEverywhere() {
	const slowEnough = 60 * time.Millisecond
	part, slow := "disk", b.chip.SlowDisk
	if b.random.IntN(2) == 0 {
		part, slow = "network", b.chip.SlowNetwork
	}
	b.try(slow(slowEnough, b.members()...)) // at once, or the first would be slow alone for a while
	b.hold(Fault{Kind: "slow-everywhere", What: "every host has a slow " + part}, ailmentLasts, b.witnesses)
	for _, h := range b.chip.Status(b.ctx).Hosts {
		if strings.HasPrefix(h.Reason, "its "+part) {
			b.fail("host %s has given up its kernels, though all are as slow: %s", h.Name, h.Reason)
		}
	}
	b.try(b.chip.Heal())
}
