package vm

import (
	"encoding/binary"
	"testing"

	"rookery/internal/riscv"
)

// A page can be granted for writing whatever its mapping allows. So the zeros that a core was shown while the mapping
// had never been writable must go when it becomes so: no recall of the page will come to flush them.
func TestZerosGoWhenAMappingBecomesWritable(t *testing.T) {
	r, addr, code := newRig(t, 2), address(0, 0), address(0, 1)
	data, text := private(addr, 1), private(code, 1)
	data.Prot, text.Prot = riscv.Read, readWrite|riscv.Execute
	r.finish(r.change(0, Fill, data))
	r.finish(r.change(0, Fill, text))
	for i, b := range binary.LittleEndian.AppendUint64(nil, 0x00000073_00054583) { // lbu a1, (a0); ecall
		r.finish(r.store(0, code+uint64(i), b))
	}
	loads := func() bool {
		registers := riscv.Registers{PC: code, X: [32]uint64{10: addr}}
		_, trap := r.Nodes[0].Core.Run(r.threads[0].Space.View(), &registers, 10)
		return trap.Cause == riscv.Ecall
	}

	r.guess(1, r.keyOf(addr), true)
	if r.Settle(); !loads() {
		t.Fatal("the core was not shown the zeros")
	}
	r.finish(r.change(0, Protect, private(addr, 1)))
	if r.finish(r.store(1, addr, 42)); loads() {
		t.Fatal("the core reads a page that another kernel has written")
	}
}
