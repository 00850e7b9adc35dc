package chip

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/riscv"
)

type unit struct {
	name string
	size uint64
}

// Units come largest first, so that no name is tried after one that it ends with.
var (
	hertzUnits = []unit{{"GHz", 1e9}, {"MHz", 1e6}, {"kHz", 1e3}, {"Hz", 1}}
	byteUnits  = []unit{
		{"TiB", 1 << 40}, {"GiB", 1 << 30}, {"MiB", 1 << 20}, {"KiB", 1 << 10},
		{"TB", 1e12}, {"GB", 1e9}, {"MB", 1e6}, {"kB", 1e3}, {"B", 1},
	}
)

func parseQuantity(text []byte, units []unit, example string) (uint64, error) {
	for _, u := range units {
		if number, ok := strings.CutSuffix(string(text), u.name); ok {
			x, err := strconv.ParseFloat(strings.TrimSpace(number), 64)
			if x *= float64(u.size); err == nil && x >= 1 && x < 1<<53 {
				return uint64(x + 0.5), nil
			}
			break
		}
	}
	return 0, fmt.Errorf("%q is not a positive number with a unit, such as %q", text, example)
}

// formatQuantity is exact: it uses the first unit that divides x.
func formatQuantity(x uint64, units []unit) string {
	u := units[slices.IndexFunc(units, func(u unit) bool { return x%u.size == 0 })]
	return strconv.FormatUint(x/u.size, 10) + u.name
}

// Hertz is a clock speed, written like "3GHz".
type Hertz uint64

func (h Hertz) String() string { return formatQuantity(uint64(h), hertzUnits) }

// MarshalText implements encoding.TextMarshaler.
func (h Hertz) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (h *Hertz) UnmarshalText(text []byte) error {
	x, err := parseQuantity(text, hertzUnits, "3GHz")
	*h = Hertz(x)
	return err
}

// Bytes is an amount of memory, written like "4GiB".
type Bytes uint64

func (b Bytes) String() string { return formatQuantity(uint64(b), byteUnits) }

// MarshalText implements encoding.TextMarshaler.
func (b Bytes) MarshalText() ([]byte, error) { return []byte(b.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Bytes) UnmarshalText(text []byte) error {
	x, err := parseQuantity(text, byteUnits, "4GiB")
	*b = Bytes(x)
	return err
}

// ISA is what a core has beyond RV64GC, written like "rv64gc_zba_zbb".
type ISA riscv.Extensions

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
	parts := strings.Split(strings.ToLower(string(text)), "_")
	if parts[0] != "rv64gc" && parts[0] != "rv64imafdc" {
		return fmt.Errorf("isa %q must start with rv64gc, which every core has", text)
	}
	*isa = 0
	for _, name := range parts[1:] {
		bit := slices.Index(riscv.ExtensionNames, name)
		switch {
		case bit >= 0:
			*isa |= 1 << bit
		case name != "zicsr" && name != "zifencei": // these are part of G
			return fmt.Errorf("isa %q has the extension %q, and only %s are known", text, name, strings.Join(riscv.ExtensionNames, ", "))
		}
	}
	return nil
}
