package proc

import (
	"math"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

// Restartable sequences. glibc registers every thread, so the usual case must be free: a switch looks at one word, and only for a
// thread that did not leave the core in a system call. A move writes the number of the CPU.
//
// Invariant: a thread never goes on within a critical section once another has run on its core, it has moved, or a handler has run.

// Rseq is a thread's registration, or zero.
type Rseq struct {
	Addr            uint64
	Size, Signature uint32
	// shown is one more than the CPU that the guest's struct rseq has.
	shown uint32
	// Exposed says that the thread's last instruction was no system call, which a critical section may not have.
	Exposed   bool
	preempted bool
}

// Offsets in struct rseq.
const rseqSection, rseqNode = 8, 20

// sectionAt is the address of the pointer to the thread's critical section, or 0.
func (r *Rseq) sectionAt() uint64 {
	if r.Addr == 0 {
		return 0
	}
	return r.Addr + rseqSection
}

// RegisterSequences replaces the thread's registration, in a call.
func (t *Thread) RegisterSequences(r Rseq) {
	if t.Rseq.Addr != 0 {
		t.showCPU(0, math.MaxUint32)
	}
	if t.Rseq = r; r.Addr != 0 {
		t.showCPU(uint32(t.ShownCPU()), uint32(t.ShownCPU()))
	}
}

// BeginTurn is for a thread that has been given the core.
func (t *Thread) BeginTurn() {
	k := t.Process.table
	if t.Rseq.Exposed && k.lastOnCore != t.TID && t.Role == nil { // with one, only the threads of its job count
		t.preemptSequence()
	}
	if k.lastOnCore = t.TID; t.hasPolled() { // it may have lost the core in the middle of a wait, which is still to be told
		t.Attention = true
	}
}

func (t *Thread) preemptSequence() {
	if r := &t.Rseq; r.Exposed && t.MayBeInSequence() {
		r.preempted, t.Attention = true, true
	}
}

// MayBeInSequence is false only if the thread is sure to be in no critical section. Otherwise each of its instructions must
// run on its core, or a commit could take effect while another thread has that.
func (t *Thread) MayBeInSequence() bool {
	r := &t.Rseq
	if r.Addr == 0 {
		return false
	}
	page, held := t.Process.Space.Resolve(r.Addr, riscv.Read)
	return !held || le.Uint64(page.Bytes[r.Addr%riscv.PageSize+rseqSection:]) != 0
}

// ResumeSequence is the last thing before a thread that has had Attention runs here. It returns ErrWait or nil.
func (t *Thread) ResumeSequence() error {
	r, cpu := &t.Rseq, uint32(t.ShownCPU())
	if r.Addr == 0 || !r.preempted && r.shown == cpu+1 {
		return nil
	}
	if err := t.abortSequence(); err != nil || r.Addr == 0 || r.shown == cpu+1 {
		return err
	}
	t.showCPU(cpu, cpu)
	return t.judgeSequence(t.Mem.Flush())
}

// showCPU writes the ids in the thread's struct rseq. The first also serves as its concurrency id.
func (t *Thread) showCPU(start, cpu uint32) {
	t.Rseq.shown = cpu + 1
	t.Mem.Write(t.Rseq.Addr, le.AppendUint64(nil, uint64(start)|uint64(cpu)<<32))
	t.Mem.Write(t.Rseq.Addr+rseqNode, le.AppendUint64(nil, uint64(start)<<32))
}

// abortSequence takes the thread out of its critical section, if it is in one. It returns ErrWait or nil.
func (t *Thread) abortSequence() error {
	r := &t.Rseq
	if r.Addr != 0 && r.Exposed && t.judgeSequence(t.leaveSection()) != nil {
		return node.ErrWait
	}
	r.Exposed, r.preempted = false, false
	return nil
}

// judgeSequence ends a process whose records make no sense.
func (t *Thread) judgeSequence(err error) error {
	if err == nil || err == node.ErrWait {
		return err
	}
	t.Rseq = Rseq{}
	t.ExitGroup(abi.StatusKilled(abi.SIGSEGV))
	return nil
}

func (t *Thread) leaveSection() error {
	var b [32]byte
	pointer := t.Rseq.Addr + rseqSection
	if err := t.Mem.Read(pointer, b[:8]); err != nil || le.Uint64(b[:]) == 0 {
		return err
	}
	if err := t.Mem.Read(le.Uint64(b[:]), b[:]); err != nil {
		return err
	}
	versionAndFlags, start, length, abort := le.Uint64(b[:]), le.Uint64(b[8:]), le.Uint64(b[16:]), le.Uint64(b[24:])
	if err := t.Mem.Read(abort-4, b[:4]); err != nil {
		return err
	}
	if versionAndFlags != 0 || start+length < start || abort-start < length || le.Uint32(b[:]) != t.Rseq.Signature {
		return abi.EINVAL
	}
	if err := t.Mem.Writable(pointer, 8); err != nil {
		return err
	}
	if t.Mem.Write(pointer, make([]byte, 8)); t.Registers.PC-start < length {
		t.Registers.PC = abort &^ 1
	}
	return t.Mem.Flush()
}
