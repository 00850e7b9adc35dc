package chip

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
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
