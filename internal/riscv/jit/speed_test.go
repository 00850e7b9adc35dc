package jit

import (
	"os"
	"testing"

	"rookery/internal/riscv"
	rt "rookery/internal/riscv/riscvtest"
)

// BenchmarkTranslate translates, on one core, the riscv64 program that $ROOKERY_TRANSLATE names.
func BenchmarkTranslate(b *testing.B) {
	content, err := os.ReadFile(os.Getenv("ROOKERY_TRANSLATE"))
	if err != nil {
		b.Skip(err)
	}
	for name, direct := range map[string]bool{"TLB": false, "window": true} {
		b.Run(name, func(b *testing.B) {
			src := textSource(&riscv.Text{Content: content, Start: 0x10000, End: 0x10000 + uint64(len(content))}, riscv.NoSlot, direct)
			room, emitters := make([]byte, imageBound(len(src.text))), make([]emitter, 1)
			for b.Loop() {
				built, err := translate(src, room, emitters)
				if err != nil {
					b.Fatal(err)
				}
				b.ReportMetric(float64(built.size())/(1<<20), "MiB")
			}
		})
	}
}

// BenchmarkOverheads times what every system call, page fault and change of process pays.
func BenchmarkOverheads(b *testing.B) {
	engine := newEngine(b, "").Engine
	s := rt.NewSpace(riscv.NewCore(0, engine))
	defer s.Core.Close()
	translateNow(engine, s.MapText(nearCode, rt.Assemble(rt.S(rt.SD, a0, a1, 0), rt.ECALL).Pages()), nil)
	s.Load(dataAt, []byte{0}, rt.All)
	r := riscv.Registers{X: [32]uint64{a1: dataAt}}
	for name, before := range map[string]func(){
		"call":           func() {},
		"flush and call": func() { s.View.Flush(dataAt, dataAt+riscv.PageSize) },
		"new view":       func() { s.View.Close(); s.View = s.Core.NewView(s) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				before()
				r.PC = nearCode
				s.Core.Run(s.View, &r, 1000)
			}
		})
	}
}
