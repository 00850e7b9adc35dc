// Command agent is the checker's hand on the chip: it makes the calls that it is sent, one at a time.
//
// It is linked to begin at start, so Go's runtime never runs. The runtime's threads share pages, and
// its timers wake them: each call would wait for other kernels, and those waits would put in order the
// very races that the checker is after. So nothing here may allocate, and a thread shares no written page.
package main

import (
	"syscall"
	"unsafe"

	"rookery/internal/harness/check/wire"
)

const (
	pageSize  = 4096
	pages     = 32 // of patterns
	stackSize = 64 << 10
	registers = 21 + 32 // those that hold patterns
)

type cpuSet [16]uint64

// thread is what one agent keeps between requests.
type thread struct {
	serial uint64
	memory *[pages][pageSize / 8]uint64
	// stamp is the pattern that memory should hold, or 0 while it is fresh.
	stamp uint64
}

// noGoroutine is where register g points. Its stack limit of zero lets every function run.
var noGoroutine [16]uintptr

func start()
func onFault()
func faulted()
func faultHandler() uintptr
func touch(op wire.Op, address, operand uint64) (value, errno uint64)
func clone(flags, stack, in, out, serial uint64) int64

//go:noescape
func hold(before, after *[registers]uint64, spins uint64, cpus *cpuSet) int64

func main() {}

// first is the first thread.
func first() {
	const withContext = 4 // SA_SIGINFO
	action := [3]uintptr{faultHandler(), withContext}
	call(syscall.SYS_RT_SIGACTION, uint64(syscall.SIGSEGV), address(&action), 0, 8, 0, 0)
	const offerDescriptors = 0x526f6f6b // agents are jobs, and borrow from each other
	call(syscall.SYS_PRCTL, offerDescriptors, 1, 0, 0, 0, 0)
	serve(0, 1, 0)
}

func serve(in, out, serial uint64) {
	t := thread{serial: serial, memory: (*[pages][pageSize / 8]uint64)(unsafe.Add(nil, allocate(pages*pageSize)))}
	for ; ; t.serial++ {
		var q wire.Request
		transfer(syscall.SYS_READ, in, address(&q), uint64(unsafe.Sizeof(q)))
		r := wire.Reply{Number: q.Number, Serial: t.serial}
		t.do(&q, &r)
		r.Data = q.Data
		call(syscall.SYS_GETCPU, address(&r.CPU), 0, 0, 0, 0, 0)
		transfer(syscall.SYS_WRITE, out, address(&r), uint64(unsafe.Sizeof(r)))
		if q.Op == wire.Lend {
			sleep()
		}
	}
}

func (t *thread) do(q *wire.Request, r *wire.Reply) {
	a := &q.Args
	for i := range a {
		if q.Pointers>>i&1 != 0 {
			a[i] += address(&q.Data)
		}
	}
	var result int64
	switch q.Op {
	case wire.Syscall:
		result = call(a[0], a[1], a[2], a[3], a[4], a[5], a[6])
	case wire.Load, wire.Store, wire.Add:
		r.Value, r.Errno = touch(q.Op, a[0], a[1])
		return
	case wire.Move:
		cpus := only(a[0])
		result, r.Damage = t.carry(0, &cpus)
	case wire.Work:
		result, r.Damage = t.carry(a[0], nil)
	case wire.Fork:
		if result = call(syscall.SYS_CLONE, uint64(syscall.SIGCHLD), 0, 0, 0, 0, 0); result == 0 {
			cpus := only(a[0])
			call(syscall.SYS_SCHED_SETAFFINITY, 0, uint64(unsafe.Sizeof(cpus)), address(&cpus), 0, 0, 0)
			sleep()
		}
	case wire.Thread:
		const flags = syscall.CLONE_VM | syscall.CLONE_FS | syscall.CLONE_FILES | syscall.CLONE_SIGHAND | syscall.CLONE_THREAD
		result = clone(flags, allocate(stackSize)+stackSize-64, a[0], a[1], a[2])
	}
	if result < 0 {
		r.Errno = uint64(-result)
	} else {
		r.Value = uint64(result)
	}
}

// carry takes new patterns through a move or a spin, and counts what did not arrive.
func (t *thread) carry(spins uint64, cpus *cpuSet) (result int64, damage uint64) {
	damage = t.damagedWords()
	t.stamp = (t.serial+1)*0x9e3779b97f4a7c15 | 1
	for i := range t.memory {
		t.memory[i][i] = t.stamp * uint64(i+1)
	}
	var before, after [registers]uint64
	for i := range before {
		before[i] = t.stamp * uint64(i+pages+1)
	}
	result = hold(&before, &after, spins, cpus)
	for i := range before {
		if after[i] != before[i] {
			damage++
		}
	}
	return result, damage + t.damagedWords()
}

func (t *thread) damagedWords() (n uint64) {
	for i := range t.memory {
		if t.memory[i][i] != t.stamp*uint64(i+1) {
			n++
		}
	}
	return n
}

func only(cpu uint64) (set cpuSet) {
	set[cpu/64] = 1 << (cpu % 64)
	return set
}

func allocate(size uint64) uint64 {
	return uint64(call(syscall.SYS_MMAP, 0, size, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_PRIVATE|syscall.MAP_ANON, 0, 0))
}

// transfer reads or writes a whole record. The process ends with its input, or with the error's number.
func transfer(number, fd, at, size uint64) {
	for size > 0 {
		n := call(number, fd, at, size, 0, 0, 0)
		if n <= 0 {
			call(syscall.SYS_EXIT_GROUP, uint64(-n), 0, 0, 0, 0, 0)
		}
		at, size = at+uint64(n), size-uint64(n)
	}
}

func sleep() {
	for {
		call(syscall.SYS_PPOLL, 0, 0, 0, 0, 0, 0)
	}
}

// address is safe here, since no stack ever moves.
func address[T any](p *T) uint64 { return uint64(uintptr(unsafe.Pointer(p))) }

// call returns what Linux does: a result, or minus an errno.
func call(number, a, b, c, d, e, f uint64) int64
