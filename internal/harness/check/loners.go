package check

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"time"

	"rookery/internal/harness/check/wire"
)

// These agents belong to no team.

// witness changes state that no other kernel shares, ten times a second, on one kernel. So nothing but
// its own kernel's trouble can stop it, and nothing but the majority rule does in some cuts.
func (a *agent) witness() {
	const callsPerObject = 200
	for !a.run.ending.Load() {
		o, v := Object{Word, a.run.objects.Add(1)}, view{fd: a.newMemoryFile()}
		for i := 0; i < callsPerObject && !a.run.ending.Load(); i += 2 {
			a.access(o, Write, v)
			a.run.sleep(100 * time.Millisecond)
			a.access(o, Inspect, v)
		}
		a.close(v.fd)
	}
}

// visit starts one short job after another, so that faults also hit attaching, starting and exiting.
// Each reads what the last wrote, and writes anew.
func (r *run) visit(random *rand.Rand) {
	o := Object{Word, r.objects.Add(1)}
	for n := 0; !r.ending.Load(); n++ {
		a := r.newAgent(fmt.Sprint("visitor", n), random.IntN(r.chip.Kernels()), random.IntN(2) == 0, true)
		v := view{fd: a.grow(a.open("/tmp/"+o.String(), syscall.O_RDWR|syscall.O_CREAT))}
		a.access(o, Read, v)
		a.access(o, Write, v)
		a.leave()
		r.sleep(200 * time.Millisecond)
	}
}

// work is the background load. It keeps a core busy and dirties pages, with requests and replies
// always on their way, while others move it in mid-computation.
func (a *agent) work() {
	const spins = 1 << 20
	a.turn.Lock()
	defer a.turn.Unlock()
	var sent []*exchange
	for !a.run.ending.Load() || len(sent) > 0 {
		for len(sent) < inFlight && !a.run.ending.Load() {
			sent = append(sent, a.send(Call{Op: Work}, instruction(wire.Work, spins), nil))
		}
		if len(sent) > 0 {
			await(a.run, sent[0].reply)
			sent = sent[1:]
		}
	}
}

// push moves the workers from outside, to one kernel or to any of a few.
func (a *agent) push(workers []*agent, random *rand.Rand) {
	for !a.run.ending.Load() {
		cpus := make([]byte, wire.DataSize)
		for range pick(random, 1, 1, 4) {
			cpu := random.IntN(a.run.chip.Kernels())
			cpus[cpu/8] |= 1 << (cpu % 8)
		}
		q := request(sysSetaffinity, pick(random, workers...).pid, len(cpus), cpus)
		if reply := a.do(Call{Op: Push}, q, nil); reply.Errno != uint64(syscall.EAGAIN) {
			a.run.sleep(time.Duration(random.IntN(40)) * time.Millisecond)
		}
	}
}
