package config

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"rookery/internal/lazy"
	"rookery/internal/riscv"
	"rookery/internal/riscv/vector"
)

// ISA is what a core has beyond RV64GC. It is written as for gcc's -march, like "rv64gc_zba_zbb".
type ISA riscv.Extensions

// An extension that only some cores have is named in riscv.ExtensionNames. These tables have all other names.
var (
	// required must be named, or implied, since no core can be without them.
	required = strings.Fields("i m a f d c")
	// universal are the other extensions that every core has.
	universal = strings.Fields("zicsr zifencei zicntr zihintpause zmmul zaamo zalrsc zca zcd ziccif ziccrse ziccamoa zicclsm za128rs")
	// implied has what an extension brings with it.
	implied = map[string]string{"d": "f", "zfh": "zfhmin", "zvfh": "zvfhmin zfhmin", "zvbb": "zvkb"}
	// withinV are the parts of V, which mean nothing more where that is named too.
	withinV = strings.Fields("zve32x zve32f zve64x zve64f zve64d zvl32b zvl64b zvl128b")
	// longVectors ask for at least so many bits.
	longVectors = map[string]int{"zvl256b": 256, "zvl512b": 512, "zvl1024b": 1024}
	// shorthands only stand for other names.
	shorthands = map[string]string{"g": "i m a f d zicsr zifencei", "b": "zba zbb zbs"}
	// profiles take the place of "rv64" and the first letters. Each has its mandatory extensions.
	profiles = map[string]string{"rva20u64": rva20, "rva22u64": rva22, "rva23u64": rva23}
)

const (
	rva20 = "i m a f d c zicsr zicntr ziccif ziccrse ziccamoa zicclsm za128rs"
	rva22 = rva20 + " b zihpm za64rs zihintpause zic64b zicbom zicbop zicboz zfhmin zkt"
	rva23 = rva22 + " v zvfhmin zvbb zvkt zihintntl zicond zimop zcmop zcb zfa zawrs supm"
)

func (isa ISA) String() string {
	has, letters := riscv.Extensions(isa), "rv64gc"
	names := (has &^ riscv.V).Names()
	if has&riscv.V != 0 {
		letters += "v"
	}
	if has.VLEN() != 0 {
		names = append(names, fmt.Sprintf("zvl%db", has.VLEN()))
	}
	return strings.Join(append([]string{letters}, names...), "_")
}

// leastVLEN is the shortest vector register that the ISA allows, or 0 if it has none.
func (isa ISA) leastVLEN() int { return riscv.Extensions(isa).Complete().VLEN() }

func (c CoreType) standardExtensions() riscv.Extensions {
	has := riscv.Extensions(c.ISA).WithVLEN(c.VLEN)
	if c.Agnostic != "" {
		has = has.WithQuirks(vector.TailOnes | vector.MaskedOnes)
	}
	if c.VL != "" {
		has = has.WithQuirks(vector.HalfLength)
	}
	return has.Complete()
}

func (c CoreType) checkQuirks(all []CoreType) error {
	switch {
	case c.Agnostic != "" && c.Agnostic != "ones":
		return fmt.Errorf(`agnostic is %q for %q cores, and must be "undisturbed" or "ones"`, c.Agnostic, c.Type)
	case c.VL != "" && c.VL != "half":
		return fmt.Errorf(`vl is %q for %q cores, and must be "full" or "half"`, c.VL, c.Type)
	case c.Agnostic+c.VL != "" && c.VLEN == 0:
		return fmt.Errorf(`%q cores have agnostic or vl, but their isa has no vectors: add "v", or begin it with rva23u64`, c.Type)
	case slices.ContainsFunc(all, func(other CoreType) bool { return other.VLEN == c.VLEN && (other.VL == "") != (c.VL == "") }):
		return fmt.Errorf("all cores with a vlen of %d must have the same vl, since a thread may move between them in the middle of a loop", c.VLEN)
	}
	return nil
}

func (c CoreType) checkVLEN() error {
	switch least := c.ISA.leastVLEN(); {
	case least == 0 && c.VLEN != 0:
		return fmt.Errorf(`%q cores have a vlen, but their isa has no vectors: add "v", or begin it with rva23u64`, c.Type)
	case c.VLEN < least || c.VLEN > riscv.MaxVLEN || c.VLEN&(c.VLEN-1) != 0:
		return fmt.Errorf("the vlen of %q cores is %d, and must be a power of two from %d to %d", c.Type, c.VLEN, least, riscv.MaxVLEN)
	}
	return nil
}

// MarshalText implements encoding.TextMarshaler.
func (isa ISA) MarshalText() ([]byte, error) { return []byte(isa.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (isa *ISA) UnmarshalText(text []byte) error {
	const maxLength = 4096
	if len(text) > maxLength {
		return fmt.Errorf("the isa is longer than the limit of %d bytes", maxLength)
	}
	names, err := splitISA(strings.ToLower(strings.TrimSpace(string(text))))
	if err == nil {
		*isa, err = isaOf(expand(names))
	}
	if err != nil {
		return fmt.Errorf("isa %q %w", text, err)
	}
	return nil
}

// firstExtension matches a name and its version, if it has one. A name that starts with z, s or x runs to
// the next underscore, and any other is one letter.
var firstExtension = lazy.Regexp(`^(?:([zsx][a-z0-9]*?)(?:(\d+)(?:p\d+)?)?(?:_|$)|([a-rt-wy])(?:(\d+)(?:p\d+)?)?)_*`)

// splitISA returns the names in an ISA string, without their versions.
func splitISA(text string) (names []string, err error) {
	first, rest, _ := strings.Cut(text, "_")
	switch {
	case profiles[first] != "":
		names = strings.Fields(profiles[first])
	case strings.HasPrefix(text, "rv64"):
		rest = strings.TrimPrefix(text, "rv64")
	default:
		known := strings.Join(slices.Sorted(maps.Keys(profiles)), ", ")
		return nil, errors.New("must start with rv64, as rv64gc does, or with a profile that Rookery has: " + known)
	}
	for rest != "" {
		match := firstExtension().FindStringSubmatch(rest)
		if match == nil {
			return nil, fmt.Errorf("has %q where the name of an extension should be", rest)
		}
		name, major := match[1]+match[3], match[2]+match[4]
		if major == "0" { // such as V 0.7, whose instructions are not those of V
			return nil, fmt.Errorf("asks for a draft of %q, and Rookery has only ratified versions", name)
		}
		names, rest = append(names, name), rest[len(match[0]):]
	}
	return names, nil
}

// expand returns the extensions that some names stand for or imply, each once.
func expand(names []string) (all []string) {
	for ; len(names) > 0; names = names[1:] {
		if name := names[0]; shorthands[name] != "" {
			names = append(names, strings.Fields(shorthands[name])...)
		} else if !slices.Contains(all, name) {
			all, names = append(all, name), append(names, strings.Fields(implied[name])...)
		}
	}
	return all
}

func isaOf(extensions []string) (isa ISA, err error) {
	var unknown []string
	vlen := 0
	for _, name := range extensions {
		if bit := slices.Index(riscv.ExtensionNames, name); bit >= 0 {
			isa |= 1 << bit
		} else if longVectors[name] != 0 {
			vlen = max(vlen, longVectors[name])
		} else if !slices.Contains(slices.Concat(required, universal, withinV), name) {
			unknown = append(unknown, name)
		}
	}
	if len(unknown) > 0 {
		return 0, fmt.Errorf("has %s, which Rookery lacks; beyond rv64gc it has %s", named(unknown), strings.Join(riscv.ExtensionNames, ", "))
	}
	missing := slices.DeleteFunc(slices.Clone(required), func(name string) bool { return slices.Contains(extensions, name) })
	if len(missing) > 0 {
		return 0, fmt.Errorf("leaves out %s, and every core has all of rv64gc", named(missing))
	}
	if i := slices.IndexFunc(extensions, func(name string) bool { return strings.HasPrefix(name, "zv") }); i >= 0 && isa&ISA(riscv.V) == 0 {
		return 0, fmt.Errorf(`has %s without "v", and a core has either all of that or no vectors`, named(extensions[i:i+1]))
	}
	return ISA(riscv.Extensions(isa).WithVLEN(vlen)), nil
}

func named(extensions []string) string {
	list := `"` + strings.Join(extensions, `", "`) + `"`
	if len(extensions) == 1 {
		return "the extension " + list
	}
	return "the extensions " + list
}
