package chip

import (
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"rookery/internal/riscv"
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
	implied = map[string]string{"d": "f"}
	// shorthands only stand for other names.
	shorthands = map[string]string{"g": "i m a f d zicsr zifencei", "b": "zba zbb zbs"}
	// profiles take the place of "rv64" and the first letters.
	profiles = map[string]string{"rva20u64": "i m a f d c zicsr zicntr ziccif ziccrse ziccamoa zicclsm za128rs"}
)

func (isa ISA) String() string {
	text := "rv64gc"
	for bit, name := range riscv.ExtensionNames {
		if isa&(1<<bit) != 0 {
			text += "_" + name
		}
	}
	return text
}

// MarshalText implements encoding.TextMarshaler.
func (isa ISA) MarshalText() ([]byte, error) { return []byte(isa.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (isa *ISA) UnmarshalText(text []byte) error {
	names, err := splitISA(strings.ToLower(string(text)))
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
var firstExtension = regexp.MustCompile(`^(?:([zsx][a-z0-9]*?)(?:\d+(?:p\d+)?)?(?:_|$)|([a-rt-wy])(?:\d+(?:p\d+)?)?)_*`)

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
		match := firstExtension.FindStringSubmatch(rest)
		if match == nil {
			return nil, fmt.Errorf("has %q where the name of an extension should be", rest)
		}
		names, rest = append(names, match[1]+match[2]), rest[len(match[0]):]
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
	for _, name := range extensions {
		if bit := slices.Index(riscv.ExtensionNames, name); bit >= 0 && name[0] != 'v' && !strings.HasPrefix(name, "zv") {
			isa |= 1 << bit
		} else if !slices.Contains(required, name) && !slices.Contains(universal, name) {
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
	return isa, nil
}

func named(extensions []string) string {
	list := `"` + strings.Join(extensions, `", "`) + `"`
	if len(extensions) == 1 {
		return "the extension " + list
	}
	return "the extensions " + list
}
