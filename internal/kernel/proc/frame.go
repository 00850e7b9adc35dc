package proc

import (
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

const (
	// vdsoAddress is where every address space has the vDSO.
	vdsoAddress = vm.StackTop + 16*vm.PageSize
	// sigreturnAddress is that of the code that a handler returns to.
	sigreturnAddress = vdsoAddress + vm.SigreturnOffset
)

// Offsets in struct rt_sigframe, which is a siginfo_t and a ucontext_t.
const (
	frameContext = abi.SigInfoSize
	frameStack   = frameContext + 16
	frameMask    = frameContext + 40
	frameX       = frameContext + 176 // with the pc in place of x0
	frameF       = frameX + 32*8
	frameFCSR    = frameF + 32*8
	frameSize    = frameF + 528
)

var le = binary.LittleEndian

// SignalStack is the alternate stack as sigaltstack reports it.
func (t *Thread) SignalStack() abi.SignalStack {
	stack := t.AltStack
	if stack.Size == 0 {
		stack.Flags = abi.SS_DISABLE
	} else if sp := t.Registers.X[abi.RegSP]; stack.Flags&abi.SS_AUTODISARM == 0 && sp-stack.Base-1 < stack.Size {
		stack.Flags |= abi.SS_ONSTACK
	}
	return stack
}

// SetSignalStack is sigaltstack.
func (t *Thread) SetSignalStack(stack abi.SignalStack) error {
	switch mode := stack.Flags &^ abi.SS_AUTODISARM; {
	case t.SignalStack().Flags&abi.SS_ONSTACK != 0:
		return abi.EPERM
	case mode == abi.SS_DISABLE:
		stack = abi.SignalStack{}
	case mode != 0 && mode != abi.SS_ONSTACK:
		return abi.EINVAL
	case stack.Size < abi.MINSIGSTKSZ:
		return abi.ENOMEM
	}
	stack.Flags &= abi.SS_AUTODISARM
	t.AltStack = stack
	return nil
}

// enterHandler saves the registers on the guest's stack, and points them at the handler.
func (t *Thread) enterHandler(info abi.SigInfo, action abi.SigAction) {
	r := &t.Registers
	if t.interrupted == abi.ERESTARTNOINTR || t.interrupted == abi.ERESTARTSYS && action.Flags&abi.SA_RESTART != 0 {
		t.restartCall()
	} else if t.interrupted != 0 {
		t.failCall()
	}
	t.deadline = 0

	sp, stack := r.X[abi.RegSP], t.SignalStack()
	alternate := stack.Flags&abi.SS_ONSTACK != 0
	if action.Flags&abi.SA_ONSTACK != 0 && stack.Flags&(abi.SS_DISABLE|abi.SS_ONSTACK) == 0 {
		sp, alternate = stack.Base+stack.Size, true
	}
	frame := t.frame(info, stack)
	if v := t.Vectors; v == nil {
		sp = (sp - frameSize) &^ 15
	} else {
		sp = (sp - uint64(frameSize+vectorFrameSize(v.Size()))) &^ 15
		frame, v.Start = appendVectors(frame, v, sp), 0
	}
	if alternate && sp-stack.Base-1 >= stack.Size { // the frame would overwrite whatever lies below that stack
		t.ExitGroup(abi.StatusKilled(abi.SIGSEGV))
		return
	}
	t.Mem.Write(sp, frame)
	t.framing = true

	r.PC, r.Reservation = action.Handler&^1, 0
	r.X[abi.RegRA], r.X[abi.RegSP] = sigreturnAddress, sp
	r.X[abi.RegA0], r.X[abi.RegA0+1], r.X[abi.RegA0+2] = uint64(info.Signal), sp, sp+frameContext
	if stack.Flags&abi.SS_AUTODISARM != 0 {
		t.AltStack = abi.SignalStack{}
	}
	if action.Flags&abi.SA_NODEFER == 0 {
		action.Mask |= info.Signal.Set()
	}
	t.savedMask = nil
	t.SetMask(t.Mask | action.Mask)
}

func (t *Thread) frame(info abi.SigInfo, stack abi.SignalStack) []byte {
	r, mask := &t.Registers, t.Mask
	if t.savedMask != nil {
		mask = *t.savedMask
	}
	b := make([]byte, frameSize)
	copy(b, info.Bytes())
	le.PutUint64(b[frameStack:], stack.Base)
	le.PutUint32(b[frameStack+8:], stack.Flags)
	le.PutUint64(b[frameStack+16:], stack.Size)
	le.PutUint64(b[frameMask:], uint64(mask))
	for i := range 32 {
		le.PutUint64(b[frameX+8*i:], r.X[i])
		le.PutUint64(b[frameF+8*i:], r.F[i])
	}
	le.PutUint64(b[frameX:], r.PC)
	le.PutUint32(b[frameFCSR:], r.FCSR)
	return b
}

// finishFrame waits for the frame to be written. With no stack for it, the process dies.
func (t *Thread) finishFrame() error {
	err := t.Mem.Flush()
	if err == node.ErrWait {
		return err
	}
	if t.framing = false; err != nil {
		t.ExitGroup(abi.StatusKilled(abi.SIGSEGV))
	}
	return nil
}

// LeaveHandler is rt_sigreturn. It returns the guest's a0, or ErrWait.
func (t *Thread) LeaveHandler() (uint64, error) {
	r := &t.Registers
	var b [frameFCSR + 4]byte
	err := t.Mem.Read(r.X[abi.RegSP], b[:])
	if err == nil && t.Vectors != nil {
		err = t.restoreVectors(r.X[abi.RegSP])
	}
	if err == node.ErrWait {
		return 0, err
	} else if err != nil {
		t.Force(abi.FaultInfo(abi.SIGSEGV, abi.SI_KERNEL, 0))
		return 0, nil
	}
	for i := range 32 {
		r.X[i], r.F[i] = le.Uint64(b[frameX+8*i:]), le.Uint64(b[frameF+8*i:])
	}
	r.PC, r.X[0], r.FCSR = r.X[0]&^1, 0, le.Uint32(b[frameFCSR:])&0xff
	t.SetMask(abi.SigSet(le.Uint64(b[frameMask:])))
	// As in Linux, a stack that cannot be put back is no error.
	_ = t.SetSignalStack(abi.SignalStack{
		Base: le.Uint64(b[frameStack:]), Flags: le.Uint32(b[frameStack+8:]), Size: le.Uint64(b[frameStack+16:]),
	})
	return r.X[abi.RegA0], nil
}
