package check

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// A withdrawal that does not wait for a holder shows only if the recall cannot reach that holder while
// it still runs: behind a cut, with a quorum of its seats, and within its lease. Random cuts seldom
// arrange all that, so this one does.

// castaways are two threads of a process, each with a client of its own that talks only to its instance.
type castaways struct {
	caller, holder *agent
	island         []int // the holder's instance and, on a large chip, its next seat
}

func (b *breaker) newCastaways() *castaways {
	n, home := b.chip.Kernels(), b.random.IntN(b.chip.Kernels())
	c := &castaways{island: []int{home}}
	if layout := b.chip.Layout(); layout.Keepers() > 0 {
		c.island = layout.Seats(home)[:2]
	}
	c.caller, c.holder = b.newAgent("strand.caller", (home+n-1)%n, true, false), b.newAgent("strand.holder", home, true, false)
	c.caller.learnPID()
	c.holder.learnPID()
	c.caller.settle()
	c.caller.adopt(c.holder)
	c.holder.settle()
	return c
}

// strand unmaps a page, and then revokes one, while its holder is cut off and goes on loading from it.
func (b *breaker) strand() {
	if b.castaways == nil {
		b.finish("start", func() { b.castaways = b.newCastaways() })
	}
	caller := b.castaways.caller
	b.withdrawFromAfar(Mapping, func(o Object) (view, func()) {
		start := caller.must(Call{Object: o, Op: Map, Rights: MayRead | MayWrite},
			request(sysMmap, 0, pageSize, int(MayRead|MayWrite), syscall.MAP_ANON|syscall.MAP_PRIVATE, -1, 0))
		return view{address: start}, func() { caller.must(Call{Object: o, Op: Unmap}, request(sysMunmap, start, pageSize)) }
	})
	b.recover()
	var root uint64
	var v view
	b.withdrawFromAfar(Capability, func(o Object) (view, func()) {
		root = caller.newMemoryFile()
		v = caller.view(caller.must(Call{Object: o, Op: Share, Rights: MayRead | MayWrite}, request(sysDerive, root, allRights)))
		return v, func() { caller.must(Call{Object: o, Op: Revoke}, request(sysCapRevoke, root)) }
	})
	b.finish("tidy up", func() { caller.drop(v); caller.close(root) })
}

func (b *breaker) withdrawFromAfar(kind Kind, provide func(Object) (v view, withdraw func())) {
	c, o := b.castaways, Object{kind, b.objects.Add(1)}
	var v view
	var withdraw func()
	b.finish("share a page", func() {
		v, withdraw = provide(o)
		c.caller.access(o, Store, v)
		c.holder.access(o, Load, v)
	})
	var calls sync.WaitGroup
	var healed atomic.Bool
	calls.Go(func() {
		for ; !healed.Load(); b.sleep(20 * time.Millisecond) {
			c.holder.access(o, Load, v)
		}
	})
	b.try(b.chip.Cut(c.island...))
	calls.Go(withdraw)
	b.hold(Fault{Kind: "strand", What: fmt.Sprint("strand the holder of ", o, " on ", c.island), Isolated: c.island}, stopsWithin, nil)
	b.try(b.chip.Heal())
	healed.Store(true)
	b.awaitGroup(&calls, "withdraw a page")
	b.finish("try the page", func() { c.holder.access(o, Load, v) })
}

// finish does calls of the breaker's own, with no fault in force.
func (b *breaker) finish(what string, calls func()) {
	var group sync.WaitGroup
	group.Go(calls)
	b.awaitGroup(&group, what)
}
