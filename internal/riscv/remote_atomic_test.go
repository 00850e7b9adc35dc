package riscv_test

import (
	"encoding/binary"
	"testing"

	"rookery/internal/harness/seeds"
	"rookery/internal/riscv"
)

// Every instruction that can be a remote atomic gives the same register and the same page as it does on the core.
func TestRemoteAtomicIsWhatTheCoreDoes(t *testing.T) {
	const operands, ecall = 12<<15 | 10<<7, 0x73 // a0 from (a2)
	var words []uint32
	for _, kind := range []uint32{0x00, 0x01, 0x04, 0x08, 0x0c, 0x10, 0x14, 0x18, 0x1c} {
		words = append(words, kind<<27|11<<20|2<<12|operands|0x2f, kind<<27|11<<20|3<<12|operands|0x2f)
	}
	random := seeds.Rand(1, 1)
	for _, word := range words {
		s := newSpace(t, 0)
		s.Load(codeAt, binary.LittleEndian.AppendUint64(nil, ecall<<32|uint64(word)), riscv.Read|riscv.Execute)
		frame := s.Load(dataAt, make([]byte, riscv.PageSize), riscv.Read|riscv.Write)[0]
		for range 50 {
			binary.LittleEndian.PutUint64(frame.Bytes[0:], random.Uint64())
			r, page := riscv.Registers{PC: codeAt}, *frame.Bytes
			r.X[11], r.X[12] = random.Uint64(), dataAt
			e, possible := riscv.RemoteAtomicOf(&r, riscv.Decode(word))
			s.Core.Run(s.View, &r, 10)
			if !possible || e.Do(&page) != r.X[10] || page != *frame.Bytes {
				t.Fatalf("the remote atomic of %#08x differs from what the core does", word)
			}
		}
	}
}
