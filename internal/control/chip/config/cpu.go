package config

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

// The cores of one job, as qemu's -cpu describes them.

// MaxCPU has every extension, and the shortest vectors.
const MaxCPU = riscv.ZbbOrZbkb - 1

// cpuModels has the ISA of each of qemu's models that is not named after a profile. Those of "max" are MaxCPU.
var cpuModels = map[string]string{
	"rv64":     "rv64gc_zba_zbb_zbc_zbs_zawrs_zfa_zicbom_zicbop_zicboz_zihintntl_zihpm_zic64b_za64rs",
	"rva22s64": "rva22u64", "rva23s64": "rva23u64", "sifive-u54": "rv64gc", "shakti-c": "rv64gc",
}

var quirkNames = map[string]vector.Quirks{"rvv_ta_all_1s": vector.TailOnes, "rvv_ma_all_1s": vector.MaskedOnes, "rvv_vl_half_avl": vector.HalfLength}

// CPUHelp lists what ParseCPU takes.
func CPUHelp() string {
	names := func(all ...[]string) string {
		return strings.Join(slices.Sorted(slices.Values(slices.Concat(all...))), " ")
	}
	return fmt.Sprintf("-cpu MODEL[,PROPERTY=VALUE...]\nmodels: max %s, or an ISA such as rv64gcv_zba\nvlen: 128, 256, 512 or 1024\ntrue or false: %s",
		names(slices.Collect(maps.Keys(cpuModels)), slices.Collect(maps.Keys(profiles))), names(slices.Collect(maps.Keys(quirkNames)), riscv.ExtensionNames))
}

// ParseCPU reads a model and its properties, like "rv64,v=true,vlen=256". The result is never 0.
func ParseCPU(text string) (riscv.Extensions, error) {
	model, properties, _ := strings.Cut(strings.ToLower(text), ",")
	has := MaxCPU
	if model != "max" && model != "any" {
		var isa ISA
		if err := isa.UnmarshalText([]byte(cmp.Or(cpuModels[model], model))); err != nil {
			return 0, fmt.Errorf("%w; `-cpu help` lists the models", err)
		}
		has = riscv.Extensions(isa)
	}
	for property := range strings.FieldsFuncSeq(properties, func(r rune) bool { return r == ',' || r == ' ' }) {
		name, value, _ := strings.Cut(strings.TrimPrefix(property, "x-"), "=")
		var err error
		if has, err = withProperty(has, name, value); err != nil {
			return 0, err
		}
	}
	if has&riscv.V == 0 {
		has &= MaxCPU &^ (riscv.Zvkb | riscv.Zvbb | riscv.Zvfhmin | riscv.Zvfh | riscv.Zvkt)
	}
	return (has | riscv.Za64rs).Complete(), nil // which every core could claim
}

func withProperty(has riscv.Extensions, name, value string) (riscv.Extensions, error) {
	fixed := map[string]string{"elen": "64", "vext_spec": "v1.0", "cbom_blocksize": "64", "cbop_blocksize": "64", "cboz_blocksize": "64"}
	switch vlen, _ := strconv.Atoi(value); {
	case name == "vlen" && (vlen < riscv.MinVLEN || vlen > riscv.MaxVLEN || vlen&(vlen-1) != 0):
		return 0, fmt.Errorf("vlen is %q, and must be a power of two from %d to %d", value, riscv.MinVLEN, riscv.MaxVLEN)
	case name == "vlen":
		return has.WithVLEN(vlen), nil
	case fixed[name] != "" && fixed[name] != value:
		return 0, fmt.Errorf("%s is %q, and Rookery has only %s", name, value, fixed[name])
	case fixed[name] != "" || isPrivileged(name):
		return has, nil
	}
	on := slices.Contains([]string{"", "true", "on", "yes", "y"}, value)
	if !on && !slices.Contains([]string{"false", "off", "no", "n"}, value) {
		return 0, fmt.Errorf("%s is %q, and must be true or false", name, value)
	}
	bits := riscv.Extensions(0).WithQuirks(quirkNames[name])
	if bits == 0 {
		var err error
		if bits, err = switchedBy(name, on); err != nil {
			return 0, err
		}
	}
	if on {
		return has | bits, nil
	}
	return has &^ bits, nil
}

// isPrivileged reports whether a property means nothing to a user's program.
func isPrivileged(name string) bool {
	return slices.Contains(strings.Fields("h s u sha mmu pmp debug priv_spec"), name) ||
		slices.ContainsFunc([]string{"sv", "ss", "sm"}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// switchedBy returns the extensions that go on, or off, with one. A part of V brings all of that.
func switchedBy(name string, on bool) (bits riscv.Extensions, _ error) {
	names := strings.Fields(cmp.Or(shorthands[name], name))
	if on {
		names = expand(names)
	}
	for _, name := range names {
		switch bit, always := slices.Index(riscv.ExtensionNames, name), slices.Contains(slices.Concat(required, universal), name); {
		case bit >= 0:
			bits |= 1 << bit
		case slices.Contains(withinV, name) && on:
			bits |= riscv.V
		case slices.Contains(required, name) && !on:
			return 0, fmt.Errorf("%q cannot be turned off: every core has all of rv64gc", name)
		case !always && (on || len(name) > 1 && !strings.ContainsAny(name[:1], "zx")):
			return 0, fmt.Errorf("%q is no extension or property that Rookery has: `-cpu help` lists those", name)
		}
	}
	return bits, nil
}

// EmulatorsCPU is the CPU of a job that stands in for qemu-user, and names none. That is 0 where the chip's cores have been
// chosen, and otherwise has every extension, as under qemu.
func (d Description) EmulatorsCPU() riscv.Extensions {
	usual := Corvid(MaxKernels).Cores
	for _, c := range d.Cores {
		if !slices.ContainsFunc(usual, func(u CoreType) bool { return u.Type == c.Type && u.ISA == c.ISA && u.Clock == c.Clock }) {
			return 0
		}
	}
	return MaxCPU
}
