package check

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"rookery/internal/control/chip"
	"rookery/internal/harness/rig"
	"rookery/internal/replication/replica"
)

// HostFaultKinds lists the faults that need Options.Hosts. None stops the first host, on which the clients are.
var HostFaultKinds = []string{"lose-hosts", "late-host", "swap-host", "old-host", "host-link", "slow-host", "slow-processor", "slow-network", "full-host", "slow-everywhere"}

// FaultsOnHosts is those and the others that a chip on several hosts can be put through.
var FaultsOnHosts = slices.Concat(HostFaultKinds, []string{"kill", "kill-many", "pause", "cut", "cut-link", "mute", "wipe", "corrupt", "storm", "kill-server", "pause-server"})

func (b *breaker) members() []int { return b.chip.Layout().Members() }

func (b *breaker) otherHost() int { return pick(b.random, b.members()[1:]...) }

func (b *breaker) instancesOn(hosts ...int) []int {
	var names []string
	for _, host := range hosts {
		names = append(names, hostName(host))
	}
	ids, err := instancesOf(b.chip, b.chip.Layout(), names)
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

// awaitMembers waits until some hosts are members or are none, no more seats are to move, and every log has all its copies.
func (b *breaker) awaitMembers(since time.Duration, member bool, hosts ...int) {
	what := map[bool]string{true: " is a member", false: " is no member"}[member]
	for _, host := range hosts {
		b.until(since, hostName(host)+what, func() bool { return b.chip.Layout().IsMember(host) == member })
	}
	b.until(since, "the chip is whole", func() bool { return b.chip.Layout().IsSettled() && b.chip.Status(b.ctx).Ready() })
}

// awaitChange returns at some moment soon after the hosts have left a version.
func (b *breaker) awaitChange(version int) {
	for deadline := b.now() + b.Patience; b.chip.Layout().Version() == version && b.now() < deadline; {
		b.sleep(time.Millisecond)
	}
	b.rest(0, 1+400>>b.random.IntN(8))
}

// processesOn lists a host's own process, and then those of its instances.
// Each is held by a descriptor, so that no signal goes to a stranger that has since been given its pid.
func (b *breaker) processesOn(host int) (processes []*os.Process) {
	ids, pids := b.instancesOn(host), []int{b.rack.processes[host].Process.Pid}
	for _, in := range b.chip.Status(b.ctx).All() {
		if slices.Contains(ids, in.ID) && in.PID != 0 {
			pids = append(pids, in.PID)
		}
	}
	for _, pid := range pids {
		p, _ := os.FindProcess(pid) // it cannot fail on Linux
		processes = append(processes, p)
	}
	return processes
}

func signalAll(processes []*os.Process, sig syscall.Signal) {
	for _, p := range slices.Backward(processes) {
		_ = p.Signal(sig) // it may have died
	}
}

// harass kills an instance at some moment of a change, half of the time.
func (b *breaker) harass() {
	if b.random.IntN(2) == 0 {
		return
	}
	b.awaitChange(b.chip.Layout().Version())
	id := b.victim()
	b.say("  restart %d meanwhile", id)
	_ = b.chip.Restart(id) // it may have just moved, or be on a host that is lost
}

// otherHosts picks as many as the chip can lose at once.
func (b *breaker) otherHosts() []int {
	hosts := []int{b.otherHost()}
	if b.chip.Layout().Bears() > 1 {
		hosts = append(hosts, pick(b.random, slices.DeleteFunc(b.members()[1:], func(host int) bool { return host == hosts[0] })...))
	}
	return hosts
}

// describeHosts is "host h1", or "hosts h1 and h2".
func describeHosts(hosts []int) string {
	if len(hosts) == 1 {
		return "host " + hostName(hosts[0])
	}
	return fmt.Sprintf("hosts %s and %s", hostName(hosts[0]), hostName(hosts[1]))
}

// loseHosts kills hosts, as many at once as the chip can bear, until three are left. Then they come back, some with empty disks.
func (b *breaker) loseHosts() {
	var lost []int
	for len(b.members()) > replica.LeastHosts {
		hosts := b.otherHosts()
		f, spared := Fault{Kind: "lose-hosts", What: "lose " + describeHosts(hosts)}, b.apartFrom(b.instancesOn(hosts...)...)
		b.amidWithdrawals()
		began := b.now()
		var killing sync.WaitGroup
		for _, host := range hosts {
			killing.Go(func() { b.rack.kill(host) })
		}
		killing.Wait()
		for _, host := range hosts {
			if b.random.IntN(1+len(hosts)) < len(hosts) {
				f.What += ", with the disk of " + hostName(host)
				b.try(b.rack.wipe(host))
			}
		}
		b.hold(f, 0, spared)
		b.awaitMembers(began, false, hosts...)
		b.recover()
		lost = append(lost, hosts...)
	}
	began := b.now()
	for _, host := range lost {
		b.try(b.rack.start(host))
	}
	b.harass()
	b.awaitMembers(began, true, lost...)
}

// lateHost freezes as many hosts as the chip can lose, or breaks all their links, until they have been removed. They then go on as if they had not.
func (b *breaker) lateHost() {
	hosts := b.otherHosts()
	ids := b.instancesOn(hosts...)
	f := Fault{Kind: "late-host", What: "cut off " + describeHosts(hosts)}
	var frozen []*os.Process
	if b.random.IntN(2) == 0 {
		f.What = "freeze " + describeHosts(hosts)
		for _, host := range hosts {
			frozen = append(frozen, b.processesOn(host)...)
		}
	}
	defer func() { signalAll(frozen, syscall.SIGCONT) }()
	b.amidWithdrawals()
	signalAll(frozen, syscall.SIGSTOP)
	for _, other := range b.members() {
		for _, host := range hosts {
			if frozen == nil && !slices.Contains(hosts, other) {
				b.try(b.chip.CutLink(hostName(host), hostName(other), false))
			}
		}
	}
	began := b.now()
	b.hold(f, 0, b.apartFrom(ids...))
	for _, host := range hosts {
		b.until(began, hostName(host)+" is no member", func() bool { return !b.chip.Layout().IsMember(host) })
	}
	b.rest(0, 1+3000>>b.random.IntN(8))
	signalAll(frozen, syscall.SIGCONT)
	frozen = nil
	b.try(b.chip.Heal())
	b.awaitMembers(b.now(), true, hosts...)
}

// swapHost drains a host, and adds a new one.
func (b *breaker) swapHost() {
	f, old := Fault{Kind: "swap-host", What: "a host has been swapped", Start: b.now()}, b.otherHost()
	b.patiently("to let a host go", func(ctx context.Context) error { return b.chip.RemoveHost(ctx, hostName(old)) })
	b.say("drain host %s", hostName(old))
	b.harass()
	b.awaitMembers(f.Start, false, old)
	b.rack.kill(old)
	b.try(b.rack.wipe(old))

	// A chip file names no more hosts than there are kernels. Once it is full, the new host takes the name of the old.
	d, added := &b.rack.options.Description, old
	if len(d.Hosts) < d.Kernels() {
		added = len(d.Hosts)
		b.try(b.rack.extend())
	}
	h, began := d.Hosts[added], b.now()
	b.try(b.rack.start(added))
	b.patiently("to take a new host", func(ctx context.Context) error {
		_, err := b.chip.AddHost(ctx, h)
		return err
	})
	b.say("add host %s", h.Name)
	b.harass()
	b.awaitMembers(began, true, added)
	b.hold(f, 0, b.witnesses)
}

// oldHost drains a host and adds it again. In the midst of each change some host restarts with an old copy of its folder, or with none.
func (b *breaker) oldHost() {
	host, moved := b.otherHost(), b.otherHost()
	backup := filepath.Join(b.scratch, "old-"+hostName(host))
	if _, err := os.Stat(backup); err != nil || b.random.IntN(2) == 0 {
		processes := b.processesOn(host)
		signalAll(processes, syscall.SIGSTOP)
		err := rig.CopyDisk(b.rack.state(host), backup)
		signalAll(processes, syscall.SIGCONT)
		b.try(err)
		b.awaitSettled(host)
	}
	for _, member := range []bool{false, true} {
		began, version := b.now(), b.chip.Layout().Version()
		b.patiently("to take a wish", func(ctx context.Context) (err error) {
			if !member {
				return b.chip.RemoveHost(ctx, hostName(moved))
			}
			_, err = b.chip.AddHost(ctx, b.rack.options.Description.Hosts[moved])
			return err
		})
		b.awaitChange(version)
		f := Fault{Kind: "old-host", What: fmt.Sprintf("put back the folder of %s while %s moves", hostName(host), hostName(moved))}
		b.rack.kill(host)
		if b.random.IntN(3) == 0 {
			f.What = fmt.Sprintf("empty the folder of %s while %s moves", hostName(host), hostName(moved))
			b.try(b.rack.wipe(host))
		} else {
			b.try(rig.CopyDisk(backup, b.rack.state(host)))
		}
		b.try(b.rack.start(host))
		b.hold(f, 0, nil)
		b.awaitMembers(began, member, moved)
		if host != moved {
			b.awaitSettled(host)
		}
	}
}

// awaitSettled is for a host that was away for a moment, and on a busy machine may have been taken for lost.
func (b *breaker) awaitSettled(host int) {
	b.until(b.now(), hostName(host)+" is up", func() bool { return b.chip.HostList(b.ctx)[host].State == chip.HostUp })
	b.recover()
}

// cutHostLink breaks the link between two hosts, one way or both. Every call must be answered meanwhile, and status must name it.
func (b *breaker) cutHostLink() {
	members, oneWay := b.members(), b.random.IntN(2) == 0
	ends := b.random.Perm(len(members))
	from, to := hostName(members[ends[0]]), hostName(members[ends[1]])
	named := func() bool {
		return slices.ContainsFunc(b.chip.Status(b.ctx).BrokenLinks, func(l chip.BrokenLink) bool {
			return l.A == from && l.B == to || l.A == to && l.B == from
		})
	}
	b.amidWithdrawals()
	f := Fault{Kind: "host-link", What: fmt.Sprintf("cut the link from %s to %s", from, to), Start: b.now()}
	if !oneWay {
		f.What += ", and back"
	}
	b.try(b.chip.CutLink(from, to, oneWay))
	b.until(f.Start, "status names the broken link", named)
	b.hold(f, shortCut, b.witnesses)
	b.awaitCallsBefore(b.now(), "during "+f.What)
	b.try(b.chip.Heal())
	b.until(b.now(), "status names it no more", func() bool { return !named() })
}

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
