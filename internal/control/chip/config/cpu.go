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

// ParseCPU reads a model and its properties, like "rv64,v=true,vlen=256". The result is the very core that they describe, and is never 0.
func ParseCPU(text string) (riscv.Extensions, error) {
	model, properties, _ := strings.Cut(strings.ToLower(text), ",")
	c := cpu{model: slices.Concat(required, riscv.ExtensionNames), switched: map[string]bool{}, quirks: map[vector.Quirks]bool{}}
	if model != "max" {
		var err error
		if c.model, err = splitISA(cmp.Or(cpuModels[model], model)); err != nil {
			return 0, fmt.Errorf("the model %q %w; `-cpu help` lists the models", model, err)
		}
	}
	for property := range strings.FieldsFuncSeq(properties, func(r rune) bool { return r == ',' || r == ' ' }) {
		name, value, _ := strings.Cut(strings.TrimPrefix(property, "x-"), "=")
		if err := c.set(name, value); err != nil {
			return 0, err
		}
	}
	names, err := c.extensions()
	if err != nil {
		return 0, err
	}
	isa, err := isaOf(names)
	if err != nil {
		return 0, fmt.Errorf("that core %w", err)
	}
	has := riscv.Extensions(isa) | riscv.Za64rs // which every core could claim
	if has&riscv.V != 0 {
		has = has.WithVLEN(cmp.Or(c.vlen, has.VLEN()))
		for quirk, on := range c.quirks {
			if on {
				has = has.WithQuirks(quirk)
			}
		}
	}
	return has.Complete(), nil
}

// A cpu is a model and the last value of each of its properties. Only together do they say what the core has.
type cpu struct {
	model    []string
	switched map[string]bool // by extension
	quirks   map[vector.Quirks]bool
	vlen     int
}

// lacking are extensions of qemu's that no core has. They are listed so that to turn off a misspelt name is an error.
var lacking = strings.Fields(`e j q zabha zacas zalasr zama16b zbkc zbkx zce zcf zclsd zcmp zcmt zdinx zfbfmin zfinx zhinx zhinxmin zicfilp zicfiss
	zilsd zk zkn zknd zkne zknh zkr zks zksed zksh ztso zvbc zvfbfmin zvfbfwma zvkg zvkn zvknc zvkned zvkng zvknha zvknhb zvks zvksc zvksed
	zvksg zvksh xtheadba xtheadbb xtheadbs xtheadcmo xtheadcondmov xtheadfmemidx xtheadfmv xtheadmac xtheadmemidx xtheadmempair xtheadsync
	xventanacondops`)

func (c *cpu) set(name, value string) error {
	fixed := map[string]string{"elen": "64", "vext_spec": "v1.0", "cbom_blocksize": "64", "cbop_blocksize": "64", "cboz_blocksize": "64"}
	switch vlen, _ := strconv.Atoi(value); {
	case name == "vlen" && (vlen < riscv.MinVLEN || vlen > riscv.MaxVLEN || vlen&(vlen-1) != 0):
		return fmt.Errorf("vlen is %q, and must be a power of two from %d to %d", value, riscv.MinVLEN, riscv.MaxVLEN)
	case name == "vlen":
		c.vlen = vlen
		return nil
	case fixed[name] != "" && fixed[name] != value:
		return fmt.Errorf("%s is %q, and Rookery has only %s", name, value, fixed[name])
	case fixed[name] != "" || isPrivileged(name):
		return nil
	}
	on := slices.Contains([]string{"", "true", "on", "yes", "y"}, value)
	if !on && !slices.Contains([]string{"false", "off", "no", "n"}, value) {
		return fmt.Errorf("%s is %q, and must be true or false", name, value)
	}
	if quirk, isQuirk := quirkNames[name]; isQuirk {
		c.quirks[quirk] = on
		return nil
	}
	always := slices.Concat(required, universal, []string{"za64rs"})
	for _, name := range strings.Fields(cmp.Or(shorthands[name], profiles[name], profiles[cpuModels[name]], name)) {
		for name := range strings.FieldsSeq(cmp.Or(shorthands[name], name)) {
			switch {
			case !on && slices.Contains(always, name):
				return fmt.Errorf("%q cannot be turned off: every core has it", name)
			case slices.Contains(slices.Concat(always, riscv.ExtensionNames, withinV), name), !on && slices.Contains(lacking, name):
				c.switched[name] = on
			default:
				return fmt.Errorf("%q is no extension or property that Rookery has: `-cpu help` lists those", name)
			}
		}
	}
	return nil
}

// isPrivileged reports whether a property means nothing to a user's program.
func isPrivileged(name string) bool {
	return slices.Contains(strings.Fields("h s u sha mmu pmp debug priv_spec"), name) ||
		slices.ContainsFunc([]string{"sv", "ss", "sm"}, func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// extensions names those of the core. With V go all the vector extensions of its model. It fails if one that is on needs one that is off.
func (c *cpu) extensions() ([]string, error) {
	isOff := func(name string) bool {
		on, switched := c.switched[name]
		return switched && !on
	}
	names := slices.DeleteFunc(expand(c.model), func(name string) bool { return isOff(name) || isOff("v") && strings.HasPrefix(name, "zv") })
	for _, name := range slices.Sorted(maps.Keys(c.switched)) {
		if c.switched[name] {
			names = append(names, name)
		}
	}
	for _, name := range names {
		parts := expand([]string{name})
		if name == "v" {
			parts = withinV
		}
		if i := slices.IndexFunc(parts, isOff); i >= 0 {
			return nil, fmt.Errorf("%q cannot be turned off while %q is on, of which it is a part: turn that off too", parts[i], name)
		}
	}
	return expand(names), nil
}

// usualCores are Corvid's, whose file would take each test of a harness a millisecond to parse.
var usualCores = []CoreType{{Type: "big", Clock: 3e9, ISA: ISA(riscv.Zba | riscv.Zbb | riscv.Zbs | riscv.Zicond)}, {Type: "little", Clock: 1.5e9}}

// EmulatorsCPU is the CPU of a job that stands in for qemu-user, and names none. That is 0 where the chip's cores have been
// chosen, and otherwise has every extension, as under qemu.
func (d Description) EmulatorsCPU() riscv.Extensions {
	for _, c := range d.Cores {
		if !slices.ContainsFunc(usualCores, func(u CoreType) bool { return u.Type == c.Type && u.ISA == c.ISA && u.Clock == c.Clock }) || len(c.Instructions) > 0 {
			return 0
		}
	}
	return MaxCPU
}
