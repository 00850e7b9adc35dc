package vm

import (
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/tuning"
)

// To lock a mutex, or to add to a count, a program first loads from the page. In memory that processes share, that fetches a copy, and the
// store must then ask again. Each process may do it too seldom for its page to tell, but all do it in the same code. So a kernel
// remembers the loads that a store has followed, and has those ask for ownership. It is a guess, so the protocol is unchanged.

const (
	// A store follows a load if it comes within so many of its thread's ticks.
	intentTicks = 256
	// Each time that it is seen to, the load is trusted for four times as many faults, up to mostTrusted. Then it is tried again.
	leastTrusted, mostTrusted = 4, 64
)

// intents are a kernel's, by a hash of the load's address.
type intents [31]intent

type intent struct {
	pc            uint64
	trusted, left uint8
}

func (all *intents) of(pc uint64) *intent { return &all[pc%uint64(len(all))] }

// A sharedLoad is a thread's last fault on a page of a file that it could also write.
type sharedLoad struct {
	pc, page, tick uint64
	// toStore says that it asks for ownership, and faulting that this step is the load's.
	toStore, faulting bool
}

// FaultAt is Fault for the instruction at pc, of a thread that has run for so many ticks.
func (x *Accessor) FaultAt(pc, ticks, addr uint64, access riscv.Access) error {
	load, all := &x.sharedLoad, &x.Space.memory.intents
	if access == riscv.Read && x.lacksSharedPage(addr) {
		if i := all.of(pc); load.pc != pc || load.tick != ticks {
			if *load = (sharedLoad{pc: pc, page: addr >> pageShift, tick: ticks}); i.pc == pc && i.left > 0 && x.task.Node.Switches.Use(tuning.Intents) {
				i.left, load.toStore = i.left-1, true
			}
		}
		load.faulting = true
	}
	err := x.Fault(addr, access)
	if load.faulting = false; err == node.ErrWait && access == riscv.Write && load.page == addr>>pageShift && ticks-load.tick < intentTicks {
		i := all.of(load.pc)
		if i.pc != load.pc {
			*i = intent{pc: load.pc}
		}
		i.trusted = max(4*min(i.trusted, mostTrusted/4), leastTrusted)
		i.left, *load = i.trusted, sharedLoad{}
	}
	return err
}

// lacksSharedPage reports whether an address is of a shared mapping that could be stored to unnoticed, and its page is elsewhere.
func (x *Accessor) lacksSharedPage(addr uint64) bool {
	s := x.Space
	if s.OnlyLoads(addr) {
		return false
	}
	m := s.arenaAt(addr).find(addr)
	return m.Shared && m.Source != nil && !s.memory.has(m.sourcePage(addr), shared)
}
