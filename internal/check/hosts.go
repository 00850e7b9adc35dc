package check

import (
	"context"
	"fmt"
	"slices"
	"syscall"
	"time"

	"rookery/internal/chip"
	"rookery/internal/instance"
	"rookery/internal/replica"
)

// HostFaultKinds lists the faults that need Options.Hosts. None hits the first host, on which the clients are.
var HostFaultKinds = []string{"lose-hosts", "late-host", "swap-host", "slow-host", "full-host"}

// FaultsOnHosts is those and the others that a chip on several hosts can be put through.
var FaultsOnHosts = slices.Concat(HostFaultKinds, []string{"kill", "kill-many", "pause", "cut", "cut-link", "mute", "wipe", "corrupt", "storm"})

func (b *breaker) members() []int { return b.chip.Layout().Members() }

func (b *breaker) otherHost() int { return pick(b.random, b.members()[1:]...) }

func (b *breaker) instancesOn(host int) []int {
	ids, err := instancesOf(b.chip, []string{hostName(host)})
	b.try(err)
	return ids
}

// until waits for something that is promised to happen, and tells how long that took from a time.
func (b *breaker) until(since time.Duration, what string, done func() bool) {
	for deadline := b.now() + b.Patience; !done(); b.sleep(100 * time.Millisecond) {
		if b.now() > deadline {
			b.fail("%v was not enough until %s", b.Patience, what)
		}
	}
	b.say("  after %.1f s, %s", (b.now() - since).Seconds(), what)
}

// awaitMember waits until a host is a member or is none, and every log has all its copies.
func (b *breaker) awaitMember(since time.Duration, host int, member bool) {
	what := map[bool]string{true: " is a member", false: " is no member"}[member]
	b.until(since, hostName(host)+what, func() bool { return b.chip.Layout().IsMember(host) == member })
	b.until(since, "the chip is whole", func() bool { return b.chip.Status(b.ctx).Ready() })
}

// harass kills an instance at some moment of a change, half of the time.
func (b *breaker) harass() {
	if b.random.IntN(2) == 0 {
		return
	}
	version := b.chip.Layout().Version()
	for deadline := b.now() + b.Patience; b.chip.Layout().Version() == version && b.now() < deadline; {
		b.sleep(time.Millisecond)
	}
	b.rest(0, 1+400>>b.random.IntN(8))
	id := b.victim()
	b.say("  restart %d meanwhile", id)
	_ = b.chip.Restart(id) // it may have just moved, or be on a host that is lost
}

// loseHosts kills one host after another, until three are left. Then they come back, some with empty disks.
func (b *breaker) loseHosts() {
	var lost []int
	for len(b.members()) > replica.LeastHosts {
		host := b.otherHost()
		f, spared := Fault{Kind: "lose-hosts", What: "lose host " + hostName(host)}, b.apartFrom(b.instancesOn(host)...)
		b.amidWithdrawals()
		began := b.now()
		b.rack.kill(host)
		if b.random.IntN(2) == 0 {
			f.What += ", with its disk"
			b.try(b.rack.wipe(host))
		}
		b.hold(f, 0, spared)
		b.awaitMember(began, host, false)
		b.recover()
		lost = append(lost, host)
	}
	began := b.now()
	for _, host := range lost {
		b.try(b.rack.start(host))
	}
	b.harass()
	for _, host := range lost {
		b.awaitMember(began, host, true)
	}
}

// lateHost freezes a host, or breaks all its links, until it has been removed. It then goes on as if it had not.
func (b *breaker) lateHost() {
	host := b.otherHost()
	ids := b.instancesOn(host)
	f := Fault{Kind: "late-host", What: "cut off host " + hostName(host)}
	var frozen []int
	if b.random.IntN(2) == 0 {
		f.What, frozen = "freeze host "+hostName(host), []int{b.rack.processes[host].Process.Pid}
		for _, in := range b.chip.Status(b.ctx).All() {
			if slices.Contains(ids, in.ID) && in.PID != 0 {
				frozen = append(frozen, in.PID)
			}
		}
	}
	signal := func(sig syscall.Signal) {
		for _, pid := range slices.Backward(frozen) {
			_ = syscall.Kill(pid, sig) // it may have died
		}
	}
	defer signal(syscall.SIGCONT)
	b.amidWithdrawals()
	signal(syscall.SIGSTOP)
	for _, other := range b.members() {
		if frozen == nil && other != host {
			b.try(b.chip.CutLink(hostName(host), hostName(other), false))
		}
	}
	began := b.now()
	b.hold(f, 0, b.apartFrom(ids...))
	b.until(began, hostName(host)+" is no member", func() bool { return !b.chip.Layout().IsMember(host) })
	b.rest(0, 1+3000>>b.random.IntN(8))
	signal(syscall.SIGCONT)
	frozen = nil
	b.try(b.chip.Heal())
	b.awaitMember(b.now(), host, true)
}

// swapHost drains a host, and adds a new one.
func (b *breaker) swapHost() {
	f, old := Fault{Kind: "swap-host", What: "a host has been swapped", Start: b.now()}, b.otherHost()
	b.patiently("to let a host go", func(ctx context.Context) error { return b.chip.RemoveHost(ctx, hostName(old)) })
	b.say("drain host %s", hostName(old))
	b.harass()
	b.awaitMember(f.Start, old, false)
	b.rack.kill(old)
	b.try(b.rack.wipe(old))

	h, err := b.rack.extend()
	b.try(err)
	added, began := len(b.rack.processes)-1, b.now()
	b.try(b.rack.start(added))
	b.patiently("to take a new host", func(ctx context.Context) error {
		_, err := b.chip.AddHost(ctx, h)
		return err
	})
	b.say("add host %s", h.Name)
	b.harass()
	b.awaitMember(began, added, true)
	b.hold(f, 0, b.witnesses)
}

// ail makes a host's disk slow or full. It must give up its kernels, keep none while that lasts, and then get its own back.
func (b *breaker) ail(kind string, spoil func(host int) error) {
	const lasts = 4 * time.Second
	host := b.otherHost()
	ids := b.instancesOn(host)
	allRun := func(where func(k chip.KernelStatus) bool) bool {
		return !slices.ContainsFunc(b.chip.Status(b.ctx).Kernels, func(k chip.KernelStatus) bool { return k.State != instance.Running || !where(k) })
	}
	elsewhere := func() bool {
		return allRun(func(k chip.KernelStatus) bool { return !slices.Contains(ids, k.Instance) })
	}
	began := b.now()
	b.try(spoil(host))
	b.say("%s %s", kind, hostName(host))
	b.until(began, "its kernels run elsewhere", elsewhere)
	b.hold(Fault{Kind: kind, What: fmt.Sprint(kind, " ", hostName(host), " goes on"), Start: began, Slowed: ids}, lasts, b.apartFrom(ids...))
	for _, k := range b.chip.Status(b.ctx).Kernels {
		if slices.Contains(ids, k.Instance) {
			b.fail("kernel %d is back on host %s, which still ails", k.ID, hostName(host))
		}
	}
	b.try(b.chip.Heal())
	b.until(b.now(), "they are back", func() bool {
		return allRun(func(k chip.KernelStatus) bool { return k.Instance == k.ID })
	})
}

// slowSync is what a sync takes on a disk that does ten operations a second.
const slowSync = 800 * time.Millisecond

func (b *breaker) slowHost() {
	b.ail("slow-host", func(host int) error { return b.chip.SlowDisk(host, slowSync) })
}

func (b *breaker) fullHost() { b.ail("full-host", b.chip.FillDisk) }

// checkFaults fails unless they can be done on so many hosts.
func (o Options) checkFaults() error {
	kernels := o.Chip.Description.Kernels()
	if o.Hosts != 0 && (o.Hosts <= replica.LeastHosts || o.Hosts > kernels || len(o.Chip.Description.Hosts) > 0) {
		return fmt.Errorf("--hosts must be from %d to the number of kernels, which is %d, and the chip file must name none", replica.LeastHosts+1, kernels)
	}
	kinds, advice := FaultKinds, ", or give --hosts"
	if o.Hosts > 0 {
		kinds, advice = FaultsOnHosts, ""
	}
	for _, kind := range o.Faults {
		if !slices.Contains(kinds, kind) {
			return fmt.Errorf("there is no fault %q; choose from %v%s", kind, kinds, advice)
		}
	}
	return nil
}
