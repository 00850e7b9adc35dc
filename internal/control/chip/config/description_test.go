package config

import (
	"encoding/json"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"rookery/chips"
	"rookery/internal/riscv"
)

func TestCorvid(t *testing.T) {
	file, err := Parse(chips.Corvid)
	if err != nil || !reflect.DeepEqual(file, Corvid(256)) {
		t.Fatalf("the file gives %+v, %v", file, err)
	}
	big, little := file.Core(63), file.Core(64)
	if big.ISA != ISA(riscv.Zba|riscv.Zbb|riscv.Zbs|riscv.Zicond) || big.Clock != 3e9 || big.Memory != 4<<30 || little.ISA != 0 {
		t.Errorf("core 63 is %+v, and core 64 is %+v", big, little)
	}
	for kernels, bigs := range map[int]int{1: 1, 2: 1, 7: 1, 8: 2, 1000: 250} {
		if d := Corvid(kernels); d.Check() != nil || d.Kernels() != kernels || len(d.Fastest()) != bigs || d.EmulatorsCPU() != MaxCPU {
			t.Errorf("%d kernels: %+v", kernels, d)
		}
	}
	var back Description
	if text, _ := json.Marshal(file); json.Unmarshal(text, &back) != nil || !reflect.DeepEqual(file, back) {
		t.Errorf("%s came back as %+v", text, back)
	}
}

func TestBadChipFilesAreExplained(t *testing.T) {
	const core = "[[cores]]\ntype = 'a'\ncount = 2\n"
	for text, want := range map[string]string{
		"":                                           "no cores",
		"cores = [":                                  "line 1",
		core + "colck = '1GHz'":                      `"cores.colck"`,
		core + "clock = '3'":                         `"3GHz"`,
		core + "clock = '-1GHz'":                     "positive",
		core + "memory = 'NaNGiB'":                   "positive",
		core + "memory = '4kB'":                      "at least 1MiB",
		core + "isa = 'rv32gc'":                      "rv64gc",
		core + "isa = 'rv64gc_h'":                    `extension "h"`,
		core + "vlen = 256":                          "has no vectors",
		core + "isa = 'rva23u64'\nvlen = 192":        "a power of two from 128 to 1024",
		core + "isa = 'rv64gcv_zvl512b'\nvlen = 256": "from 512 to",
		"[[cores]]\ncount = 1":                       "no type",
		"[[cores]]\ntype = 'a'\ncount = 0":           "from 1 to 1024",
		strings.Repeat(core, 513):                    "1026 cores",
		"durability = 'always'\n" + core:             `"power" or "crash"`,
		"durability = 'instance'\n" + core:           `"power" or "crash"`,
		core + "[[hosts]]\nname = 'h'":               "HOST:PORT",
		core + "[[hosts]]\naddress = 'h:7400'":       "name",
	} {
		if _, err := Parse(text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.60q gives %v, which does not say %q", text, err, want)
		}
	}
}

func TestEveryShippedChipIsBuiltIn(t *testing.T) {
	files, _ := filepath.Glob("../../../../chips/*.toml")
	if len(files) == 0 {
		t.Fatal("no chip is shipped")
	}
	for _, file := range files {
		want, err := Load(file)
		if err != nil {
			t.Fatal(err)
		}
		name := strings.TrimSuffix(filepath.Base(file), ".toml")
		if got, err := Load(name); err != nil || !got.Same(want) {
			t.Errorf("--chip %s gives %+v, %v", name, got, err)
		}
	}
}
