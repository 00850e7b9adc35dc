package config

import (
	"strings"
	"testing"

	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

func TestParseCPU(t *testing.T) {
	for text, want := range map[string]riscv.Extensions{
		"sifive-u54":                             0,
		"rv64gc,x-zba,zfh=on,zk=false,sv48=true": riscv.Zba | riscv.Zfh | riscv.Zfhmin,
		"rv64gc,vlen=256,rvv_ta_all_1s=true":     0,
		"rv64gc,vlen=256,zve64d=true":            riscv.V.WithVLEN(256),
		"rv64gcv_zvl512b,rvv_vl_half_avl=true":   riscv.V.WithVLEN(512).WithQuirks(vector.HalfLength),
	} {
		if got, err := ParseCPU(text); err != nil || got != (want|riscv.Za64rs).Complete() {
			t.Errorf("%s gives %v, and not %v: %v", text, ISA(got), ISA(want), err)
		}
	}
	for text, want := range map[string]string{"rv32": "rv64", "max,vlen=100": "power of two", "max,zvkng=true": "zvkng", "max,c=false": "turned off", "max,v=2": "true or false"} {
		if _, err := ParseCPU(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives the error %v, which lacks %q", text, err, want)
		}
	}
}
