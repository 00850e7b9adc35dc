package config

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

func TestParseCPU(t *testing.T) {
	for text, want := range map[string]riscv.Extensions{
		"sifive-u54":                                                        0,
		"rv64gc,x-zba,zfh=on,zk=false,sv48=true":                            riscv.Zba | riscv.Zfh | riscv.Zfhmin,
		"rv64gc,vlen=256,rvv_ta_all_1s=true":                                0,
		"rv64gc,vlen=256,zve64d=true,v=true":                                riscv.V.WithVLEN(256),
		"rv64gc,zfh=true,zfh=false":                                         0,
		"rv64gcv_zvbb_zvl256b,v=false":                                      0,
		"rv64gc_zfh,zfh=false,zfhmin=false":                                 0,
		"rv64i,m=true,a=true,f=true,d=true,c=true,zicsr=true,zifencei=true": 0,
		"rv64gc,rva22u64=true,zkt=false,b=false":                            riscv.Zihpm | riscv.Zic64b | riscv.Zicbom | riscv.Zicbop | riscv.Zicboz | riscv.Zfhmin,
		"max":                                                               MaxCPU,
		"rv64gcv_zvl512b,rvv_vl_half_avl=true":                              riscv.V.WithVLEN(512).WithQuirks(vector.HalfLength),
	} {
		if got, err := ParseCPU(text); err != nil || got != (want|riscv.Za64rs).Complete() {
			t.Errorf("%s gives %v, and not %v: %v", text, ISA(got), ISA(want), err)
		}
	}
	for text, want := range map[string]string{
		"rv32": "rv64", "max,vlen=100": "power of two", "max,zvkng=true": "zvkng", "max,c=false": "turned off", "max,v=2": "true or false",
		"rv64,zve32x=true": `"zve32x" without "v"`, "rv64,zve64d=true": `"zve64d" without "v"`, "rv64,zve32f=true,v=false": `"zve32f" without "v"`,
		"max,zve64d=false": `while "v" is on`, "max,zfhmin=false": `while "zfh" is on`, "rv64,zvbb=true": `"zvbb" without "v"`,
		"max,zbbb=false": "zbbb", "rv64i,m=true": "leaves out", "any": "lists the models",
	} {
		if _, err := ParseCPU(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives the error %v, which lacks %q", text, err, want)
		}
	}
}

func TestEachPropertyOfACPUTakesEffectOrIsRefused(t *testing.T) {
	for _, model := range []string{"max", "rv64", "rva23u64", "rv64gc"} {
		for _, name := range slices.Concat(riscv.ExtensionNames, required, universal, withinV, lacking) {
			for _, on := range []bool{false, true} {
				text := fmt.Sprintf("%s,%s=%t", model, name, on)
				got, err := ParseCPU(text)
				if err != nil {
					continue
				}
				has := slices.Concat(expand(got.Names()), required, universal)
				if got&riscv.V != 0 {
					has = append(has, withinV...)
				}
				if slices.Contains(has, name) != on {
					t.Errorf("%s gives %v", text, ISA(got))
				}
				if plain, _ := ParseCPU(model); name != "v" && (got^plain)&riscv.V != 0 {
					t.Errorf("%s gives %v, and so switches V", text, ISA(got))
				}
			}
		}
	}
}
