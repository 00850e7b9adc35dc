package proc

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

// A thread gets vector registers at its first vector instruction. It keeps them until exec, and its children get copies.
// Compiled code keeps their length in its frames and loop counters, and libraries keep it in globals. So the first thread to
// get some fixes the length for its whole process, at that of its core.
//
// Invariant: a thread with Vectors has its process's length among its Needs, so it runs on no core of another. One with a CPU of its own needs nothing of a core.

func init() { codec.Register(fixLength{}) }

// A LengthChoice finds the length for a thread that has met its first vector instruction.
type LengthChoice struct{ ask node.Ask }

// Step returns the length as a need, or ErrWait. It is 0 if none is fixed yet, and this core cannot run the instruction.
func (c *LengthChoice) Step(t *Thread, needs riscv.Extensions) (riscv.Extensions, error) {
	n := t.Task.Node
	if t.CPU != 0 {
		return t.CPU & riscv.VectorLengths, nil
	}
	if !c.ask.Begun() {
		a, err := t.Process.Attributes(t.Task)
		if err != nil {
			return 0, err
		}
		if a.VectorLength != 0 || !(&Context{Affinity: t.Affinity, Needs: t.Bound() | needs}).MayRunOn(n, n.ID) {
			return a.VectorLength, nil
		}
	}
	length, err := Change(t.Task, &c.ask, t.Process.PID, fixLength{n.Self().Extensions & riscv.VectorLengths})
	if err == node.ErrWait {
		return 0, err
	}
	return riscv.Extensions(length), nil
}

// fixLength answers with the length that stands, since another thread may have come first.
type fixLength struct{ Length riscv.Extensions }

func (f fixLength) Apply(a *Attributes) (uint64, error) {
	a.VectorLength = cmp.Or(a.VectorLength, f.Length)
	return uint64(a.VectorLength), nil
}

// Need notes that the thread's next instruction is in these extensions. If this core will do, and they include a length of
// vectors, it now has its registers. If not it moves, and comes here again.
func (t *Thread) Need(needs riscv.Extensions) {
	n := t.Task.Node
	if t.Attention = true; t.CPU == 0 {
		t.Needs |= needs
	}
	if needs.VLEN() != 0 && t.Vectors == nil && t.MayRunOn(n, n.ID) {
		t.Vectors = vector.NewRegisters(needs.VLEN() / 8)
	}
}

// Bound returns those of the thread's Needs that its registers depend on, and that it therefore cannot be done with.
func (c *Context) Bound() riscv.Extensions {
	bound := c.Needs & riscv.VectorLengths
	if c.Registers.IgnoredBits != 0 && c.CPU == 0 {
		bound |= riscv.Supm
	}
	return bound
}

// hardwareAux returns the entries of the auxiliary vector that describe the cores. As on Linux, a program is told of what
// every core has, whatever its affinity, since that can change.
func hardwareAux(chip *node.Config, vectorsOff bool) []uint64 {
	letters := uint64(1<<('I'-'A') | 1<<('M'-'A') | 1<<0 | 1<<('F'-'A') | 1<<('D'-'A') | 1<<('C'-'A'))
	signalFrame := frameSize
	if longest := chip.LongestVector(); longest != 0 {
		signalFrame += vectorFrameSize(longest)
		if chip.Common(nil)&riscv.V != 0 && !vectorsOff {
			letters |= 1 << ('V' - 'A')
		}
	}
	// A geometry has the size of a block in its low bits. The rest is not modelled, and 0 means unknown.
	return []uint64{
		abi.AT_HWCAP, letters, abi.AT_MINSIGSTKSZ, uint64(signalFrame+15) &^ 15, abi.AT_SYSINFO_EHDR, vdsoAddress,
		abi.AT_L1I_CACHESIZE, 0, abi.AT_L1I_CACHEGEOMETRY, riscv.CacheBlock, abi.AT_L1D_CACHESIZE, 0, abi.AT_L1D_CACHEGEOMETRY, riscv.CacheBlock,
		abi.AT_L2_CACHESIZE, 0, abi.AT_L2_CACHEGEOMETRY, 0, abi.AT_L3_CACHESIZE, 0, abi.AT_L3_CACHEGEOMETRY, 0,
	}
}

// A vectorFrame is Linux's record of vector state, which begins in the last bytes of a signal frame. The registers come
// next, and then a header of zeros.
type vectorFrame struct {
	Magic, Size                                uint32
	Start, Length, Type, Status, Bytes, DataAt uint64
}

const (
	vectorMagic                      = 0x53465457
	recordHeaderSize, vectorHeadSize = 8, 56
	frameRecords                     = frameSize - recordHeaderSize
)

// vectorFrameSize is how much longer a frame is with registers of size bytes.
func vectorFrameSize(size int) int { return vectorHeadSize + 32*size }

// appendVectors completes a signal frame that will lie at sp.
func appendVectors(frame []byte, v *vector.Registers, sp uint64) []byte {
	frame, _ = binary.Append(frame[:frameRecords], le, vectorFrame{
		vectorMagic, uint32(vectorFrameSize(v.Size())),
		v.Start, v.Length, uint64(v.Type), v.Status, uint64(v.Size()), sp + frameRecords + vectorHeadSize,
	})
	return append(append(frame, v.Bytes...), make([]byte, recordHeaderSize)...)
}

// restoreVectors reads the state in the frame at sp, if there is any. It changes nothing if it returns an error.
func (t *Thread) restoreVectors(sp uint64) error {
	var head [vectorHeadSize]byte
	if err := t.Mem.Read(sp+frameRecords, head[:recordHeaderSize]); err != nil || le.Uint64(head[:]) == 0 {
		return err // it may have had its first vector instruction in the handler
	}
	if err := t.Mem.Read(sp+frameRecords, head[:]); err != nil {
		return err
	}
	var f vectorFrame
	if _, _ = binary.Decode(head[:], le, &f); f.Magic != vectorMagic || int(f.Size) != vectorFrameSize(t.Vectors.Size()) {
		return abi.EINVAL
	}
	data := make([]byte, len(t.Vectors.Bytes))
	if err := t.Mem.Read(f.DataAt, data); err != nil {
		return err
	}
	t.Vectors.Bytes = data
	t.Vectors.Restore(vector.Control{Type: vector.Type(f.Type), Length: f.Length, Start: f.Start, Status: f.Status})
	return nil
}

// showVectors returns the vector registers as debug.ReadRegisters has them, each padded to size bytes.
func (t *Thread) showVectors(size int) (data []byte) {
	v := t.Vectors
	if size == 0 {
		return nil
	} else if v == nil {
		v = vector.NewRegisters(size)
	}
	data, _ = binary.Append(nil, le, []uint64{v.Start, v.Status, v.Length, uint64(v.Type), uint64(v.Size())})
	for i := range 32 {
		data = append(append(data, v.Bytes[i*v.Size():][:v.Size()]...), make([]byte, size-v.Size())...)
	}
	return data
}

// changeVectors is the reverse. A debugger cannot give a thread registers that it has not yet needed.
func (t *Thread) changeVectors(data []byte, size int) error {
	v := t.Vectors
	if shown := t.showVectors(size); bytes.Equal(data, shown) {
		return nil
	} else if v == nil || len(data) != len(shown) {
		return abi.EINVAL
	}
	word := func(i int) uint64 { return le.Uint64(data[8*i:]) }
	v.Restore(vector.Control{Start: word(0), Status: word(1), Length: word(2), Type: vector.Type(word(3))})
	for i := range 32 {
		copy(v.Bytes[i*v.Size():][:v.Size()], data[len(data)-(32-i)*size:])
	}
	return nil
}
