package syscalls

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// The numbers of the calls that have a quick path.
const (
	numberClose        = 57
	numberRead         = 63
	numberPread        = 67
	numberClockGettime = 113
	numberMunmap       = 215
	numberMmap         = 222
	numberMprotect     = 226
	numberCapDerive    = 4096
	numberCapRevoke    = 4097
)

// Quick makes the call in a thread's registers if it is one of the plainest, and cannot wait. Otherwise it
// changes nothing and reports false, and the call's handler must run. That is also left to find nearly all errors.
// The thread's Accessor must be at rest.
func Quick(n *node.Node, t *proc.Thread) (done bool) {
	var result uint64
	args := (*[6]uint64)(t.Registers.X[abi.RegA0:])
	switch t.Registers.X[abi.RegA7] {
	case numberPread:
		return quickRead(t, args, caps.Position{Explicit: true, Offset: int64(args[3])})
	case numberRead:
		return quickRead(t, args, caps.Position{})
	case numberClockGettime:
		return quickClockGettime(n, t, args)
	case numberCapDerive:
		result, done = quickDerive(t, args)
	case numberCapRevoke:
		done = t.Process.Files.QuickRevoke(int(int32(args[0])))
	case numberClose:
		done = t.Process.Files.QuickClose(int(int32(args[0])))
	case numberMmap:
		result, done = quickMmap(t, args)
	case numberMprotect:
		done = quickMprotect(t, args)
	case numberMunmap:
		done = isSmallRange(args[0], args[1]) && t.Mem.Space.QuickUnmap(args[0], args[0]+vm.RoundUp(args[1]))
	}
	if done {
		n.Counters.StateChanges++
		t.Process.Account.Counters.StateChanges++
		t.Return(result, nil)
	}
	return done
}

// mostQuickBytes bounds the range of a quick call, so that no sum overflows and no kernel's memory is too small for it.
const mostQuickBytes = 1 << 20

func isSmallRange(addr, size uint64) bool {
	return addr%vm.PageSize == 0 && addr < vm.Top && size > 0 && size <= mostQuickBytes
}

// unlimited returns the process's attributes, if they are here and set no limit to its memory.
func unlimited(t *proc.Thread) *proc.Attributes {
	a := t.Process.PeekAttributes()
	if a == nil || a.NewMarks == vm.Locked || a.NewMarks != 0 && !t.Capable(abi.CAP_IPC_LOCK) || min(a.Limits[abi.RLIMIT_AS].Cur, a.Limits[abi.RLIMIT_DATA].Cur) != abi.RLIM_INFINITY {
		return nil
	}
	return a
}

func quickMmap(t *proc.Thread, args *[6]uint64) (uint64, bool) {
	const fixed, ignored = abi.MAP_FIXED | abi.MAP_FIXED_NOREPLACE, abi.MAP_STACK | abi.MAP_NORESERVE
	if !isSmallRange(args[0], args[1]) || args[3]&^(fixed|ignored) != abi.MAP_PRIVATE|abi.MAP_ANONYMOUS || args[5] != 0 {
		return 0, false
	}
	a := unlimited(t)
	if a == nil {
		return 0, false
	}
	size, prot := vm.RoundUp(args[1]), protection(t, args[2])
	if args[0] != 0 || args[3]&fixed != 0 {
		return args[0], t.Mem.Space.QuickFill(args[0], size, prot, a.NewMarks)
	}
	return t.Mem.Space.QuickMap(size, prot, a.NewMarks)
}

func quickMprotect(t *proc.Thread, args *[6]uint64) bool {
	prot := protection(t, args[2])
	done := isSmallRange(args[0], args[1]) && args[2]&^(abi.PROT_READ|abi.PROT_WRITE|abi.PROT_EXEC) == 0 &&
		(prot&riscv.Write == 0 || unlimited(t) != nil) &&
		t.Mem.Space.QuickProtect(args[0], args[0]+vm.RoundUp(args[1]), prot)
	if done {
		noteProtected(t, args)
	}
	return done
}

func quickDerive(t *proc.Thread, args *[6]uint64) (uint64, bool) {
	a := t.Process.PeekAttributes()
	if a == nil || args[1]&^uint64(caps.AllRights) != 0 {
		return 0, false
	}
	fd, done := t.Process.Files.QuickDerive(int(int32(args[0])), caps.Rights(args[1]), a.Limits[abi.RLIMIT_NOFILE].Cur)
	return uint64(fd), done
}

// quickRead also gives the thread its result, since a read is no state change.
func quickRead(t *proc.Thread, args *[6]uint64, at caps.Position) bool {
	size := args[2]
	to, ready := t.Mem.QuickTarget(args[1], size)
	if !ready || size == 0 || t.Process.PeekAttributes() == nil {
		return false
	}
	data, errno, done := t.Process.Files.QuickRead(int(int32(args[0])), at, int(size))
	if !done {
		return false
	}
	t.Plans.FileCalls++
	t.CountRead(uint64(len(data)))
	if errno != 0 {
		t.Return(0, errno)
		return true
	}
	to.Write(data)
	t.Return(uint64(len(data)), nil)
	return true
}

// quickClockGettime is for the two clocks that a runtime reads all the time. Linux serves those with no call at all.
func quickClockGettime(n *node.Node, t *proc.Thread, args *[6]uint64) bool {
	var reading [16]byte
	id := int32(args[0])
	to, ready := t.Mem.QuickTarget(args[1], uint64(len(reading)))
	if !ready || id != abi.CLOCK_REALTIME && id != abi.CLOCK_MONOTONIC || mightAwaitFreshTime(n, t) {
		return false
	}
	countReading(t)
	which := node.Uptime
	if id == abi.CLOCK_REALTIME {
		which = node.Realtime
	}
	ts := abi.NewTimespec(n.Show(which))
	binary.LittleEndian.PutUint64(reading[:], uint64(ts.Sec))
	binary.LittleEndian.PutUint64(reading[8:], uint64(ts.Nsec))
	to.Write(reading[:])
	t.Return(0, nil)
	return true
}
