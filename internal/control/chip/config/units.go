package config

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"rookery/internal/lazy"
)

// A unit is printed by its name. It is read by that or by one of its aliases, in either case.
type unit struct {
	name    string
	size    uint64
	aliases string
}

// Units come largest first. The bare letters of sizes count in 1024s, as they do for docker and systemd.
var (
	hertzUnits = []unit{{"GHz", 1e9, ""}, {"MHz", 1e6, ""}, {"kHz", 1e3, ""}, {"Hz", 1, ""}}
	byteUnits  = []unit{
		{"TiB", 1 << 40, "t ti"}, {"GiB", 1 << 30, "g gi"}, {"MiB", 1 << 20, "m mi"}, {"KiB", 1 << 10, "k ki"},
		{"TB", 1e12, ""}, {"GB", 1e9, ""}, {"MB", 1e6, ""}, {"kB", 1e3, ""}, {"B", 1, "byte bytes"},
	}
	rateUnits = []unit{{"TB", 1e12, ""}, {"GB", 1e9, ""}, {"MB", 1e6, ""}, {"B", 1, ""}}
	timeUnits = []unit{
		{"d", 86400e9, "day days"}, {"h", 3600e9, "hr hrs hour hours"}, {"m", 60e9, "min mins minute minutes"},
		{"s", 1e9, "sec secs second seconds"}, {"ms", 1e6, "msec millisecond milliseconds"},
		{"us", 1e3, "µs usec microsecond microseconds"}, {"ns", 1, "nsec nanosecond nanoseconds"},
	}
)

const (
	// maxQuantity keeps a size or a clock speed exact as a float64, and its sum over all cores within a uint64.
	maxQuantity = 1 << 53
	// maxDuration, about a century, can be added to today's date in nanoseconds.
	maxDuration = 36500 * 24 * time.Hour
)

func (u unit) isCalled(name string) bool {
	return slices.ContainsFunc(append(strings.Fields(u.aliases), u.name), func(own string) bool { return strings.EqualFold(own, name) })
}

// firstTerm matches a decimal number and its unit.
var firstTerm = lazy.Regexp(`^\+?((?:\d+(?:_\d+)*\.?\d*|\.\d+)(?:[eE][-+]?\d+)?)[\s\pZ]*(\pL+)\s*`)

// parseQuantity reads a number with a unit, or a sum of such in falling units, as in "1h 30m". The result is in the smallest unit.
func parseQuantity(text string, units []unit, limit uint64, example string) (uint64, error) {
	sum, allowed := 0.0, units
	for rest := strings.TrimSpace(text); ; {
		term := firstTerm().FindStringSubmatch(rest)
		at := slices.IndexFunc(allowed, func(u unit) bool { return term != nil && u.isCalled(term[2]) })
		if at < 0 {
			return 0, notAQuantity(text, example)
		}
		number, _ := strconv.ParseFloat(strings.ReplaceAll(term[1], "_", ""), 64) // too large a one is infinite
		sum += number * float64(allowed[at].size)
		rest, allowed = rest[len(term[0]):], allowed[at+1:]
		if rest == "" {
			break
		}
	}
	// Nobody misses the fraction of a byte in "0.1GiB". But "2.5ns" is neither 2 nor 3.
	const negligible = 1e-4
	whole := math.Round(sum)
	switch {
	case sum > float64(limit):
		return 0, fmt.Errorf("%q is above the limit of %s", text, formatQuantity(limit, units))
	case math.Abs(sum-whole) > sum*negligible:
		return 0, fmt.Errorf("%q is not a whole number of %s", text, units[len(units)-1].name)
	}
	return uint64(whole), nil
}

func parsePositive(text []byte, units []unit, example string) (uint64, error) {
	x, err := parseQuantity(string(text), units, maxQuantity, example)
	if err == nil && x == 0 {
		err = notAQuantity(string(text), example)
	}
	return x, err
}

func notAQuantity(text, example string) error {
	return fmt.Errorf("%q is not a positive number with a unit, such as %q", text, example)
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
	x, err := parsePositive(text, hertzUnits, "3GHz")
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
	x, err := parsePositive(text, byteUnits, "4GiB")
	*b = Bytes(x)
	return err
}

// Rate is a number of bytes a second, written like "32GB/s".
type Rate uint64

func (r Rate) String() string { return formatQuantity(uint64(r), rateUnits) + "/s" }

// MarshalText implements encoding.TextMarshaler.
func (r Rate) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// perSecond matches the end of a rate. A small b after a capital is for bits, as in "100Gb/s".
var perSecond = lazy.Regexp(`^(.*?)([KMGT]i?b)?\s*/\s*(?i:s|sec)\s*$`)

// UnmarshalText implements encoding.TextUnmarshaler.
func (r *Rate) UnmarshalText(text []byte) error {
	const example = "32GB/s"
	match := perSecond().FindSubmatch(text)
	if match != nil && len(match[2]) > 0 {
		return fmt.Errorf("%.80q seems to count bits: give bytes, as in %q", text, example)
	} else if match != nil {
		if x, err := parsePositive(match[1], byteUnits, example); err == nil {
			*r = Rate(x)
			return nil
		}
	}
	return notAQuantity(string(text), example)
}

// ParseDuration reads a length of time, like "5ms" or "1h 30min". Only "0" needs no unit.
func ParseDuration(text string) (time.Duration, error) {
	if text == "0" {
		return 0, nil
	}
	x, err := parseQuantity(text, timeUnits, uint64(maxDuration), "5ms")
	return time.Duration(x), err
}

// Duration is a positive length of time in a chip file, written like "20s". In JSON it is a number of nanoseconds.
type Duration time.Duration

func (d Duration) String() string { return time.Duration(d).String() }

func (d Duration) atMost(key string, most Duration) error {
	if d > most {
		return fmt.Errorf("%s is %v, and must be at most %v", key, d, most)
	}
	return nil
}

// MarshalTOML implements toml.Marshaler.
func (d Duration) MarshalTOML() ([]byte, error) { return []byte(strconv.Quote(d.String())), nil }

// UnmarshalTOML implements toml.Unmarshaler.
func (d *Duration) UnmarshalTOML(value any) error {
	text := fmt.Sprint(value)
	x, err := ParseDuration(text)
	if err == nil && x == 0 {
		return fmt.Errorf("%q is no time at all: give at least 1ns, or leave the key out for its default", text)
	}
	*d = Duration(x)
	return err
}
