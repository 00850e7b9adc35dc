package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"unicode"

	"github.com/BurntSushi/toml"

	"rookery/chips"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/hostfile"
)

// To add a key to the chip file, add a field to Description or CoreType, and check its range in Description.checkFile.
// A quantity has the type Duration, Hertz or Bytes. Those need a unit and refuse zero, so zero can stand for "not given".

// The limits on a chip file. One with a table for each of 1,024 cores and hosts has about 200 KiB, and nests two deep.
const (
	maxChipFile = 1 << 20
	maxNesting  = 8
	maxKey      = 64
	maxValues   = 50_000
	maxName     = 255
)

// What a core has when its chip file does not say.
const (
	defaultClock  Hertz = 1e9
	defaultMemory Bytes = 4 << 30
)

// Load reads a chip file, or takes the name of a built-in chip. A file of that name comes first, but a folder does not.
func Load(path string) (Description, error) {
	info, err := os.Stat(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && info.IsDir() {
		if text, isBuiltIn := chips.BuiltIn[strings.ToLower(path)]; isBuiltIn {
			return Parse(text)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return Description{}, fmt.Errorf("reading the chip file: %w; the built-in chips are %s", err, strings.Join(chips.Names(), " and "))
	}
	text, err := hostfile.ReadFileWithin(path, maxChipFile)
	if err != nil {
		return Description{}, fmt.Errorf("reading the chip file: %w", err)
	}
	d, err := parseIn(filepath.Dir(path), string(text))
	if err != nil {
		return d, fmt.Errorf("chip file %s: %w; see docs/chip-file.md", path, err)
	}
	return d, nil
}

// Parse reads the text of a chip file.
func Parse(text string) (Description, error) { return parseIn(".", text) }

// parseIn takes the folder from which the files that it names are found.
func parseIn(dir, text string) (d Description, err error) {
	var given givenKeys
	if err := decodeStrictly(text, &given, func() (any, error) { return &d, d.setDefaults(given) }); err != nil {
		return d, err
	}
	if err := d.OS.check(); err != nil {
		return d, err
	}
	if *d.Costs == defaultCosts {
		d.Costs = nil
	}
	if d.OS == defaultOS {
		d.OS = OS{}
	}
	if given.Durability != nil {
		if d.Durability, err = ParseDurability(*given.Durability); err != nil {
			return d, err
		}
	}
	if given.Failures != nil && d.Failures != 1 && d.Failures != 2 {
		return d, fmt.Errorf("failures is %d, and must be 1 or 2", d.Failures)
	}
	for i := range d.Cores {
		c := &d.Cores[i]
		c.Clock, c.Memory = cmp.Or(c.Clock, defaultClock), cmp.Or(c.Memory, defaultMemory)
		if given.Cores[i].VLEN == nil {
			c.VLEN = c.ISA.leastVLEN()
		}
		c.Agnostic, c.VL = unlessDefault(c.Agnostic, "undisturbed"), unlessDefault(c.VL, "full")
		if len(c.Instructions) == 0 {
			c.Instructions = nil // as it is stored
		}
		if c.Model = strings.ToLower(strings.TrimSpace(c.Model)); c.Model == simpleModel && c.Timing == models()[simpleModel] && c.Instructions == nil {
			c.Timing = Timing{}
		}
	}
	if len(d.Instructions) == 0 {
		d.Instructions = nil
	}
	if err := d.Check(); err != nil {
		return d, err
	}
	return d, cmp.Or(d.checkFile(), d.readRoutines(dir))
}

// givenKeys are those whose zero value in a Description would pass for "not given", or on which the defaults of others depend.
type givenKeys struct {
	Durability   *string
	Failures     *int
	Fabric       *struct{}
	Instructions []struct{}
	Cores        []struct {
		VLEN  *int
		Model *string
	}
}

// setDefaults fills in the tables of which a file may give only some keys.
func (d *Description) setDefaults(given givenKeys) (err error) {
	d.Costs, d.OS, d.Cores = new(defaultCosts), defaultOS, make([]CoreType, len(given.Cores))
	d.Instructions = slices.Repeat([]Instruction{defaultInstruction}, len(given.Instructions))
	if given.Fabric != nil {
		d.Fabric = defaultFabric
	}
	for i, c := range given.Cores {
		if d.Cores[i].Timing, err = modelCalled(*cmp.Or(c.Model, new(simpleModel))); err != nil {
			break
		}
	}
	return err
}

func unlessDefault(word, byDefault string) string {
	if word = strings.ToLower(strings.TrimSpace(word)); word == byDefault {
		return ""
	}
	return word
}

// checkFile has the rules that bind a chip file, and not the stored description of a chip that an earlier release made.
func (d Description) checkFile() (err error) {
	if d.LeastMoves > MaxLeastMoves {
		return fmt.Errorf("least_moves is %d, and must be from 0 to %d", d.LeastMoves, MaxLeastMoves)
	}
	err = cmp.Or(d.ModelCosts().check(), d.checkTimings(), d.checkFabric())
	for _, c := range d.Cores {
		err = cmp.Or(err, checkName("type of a core", c.Type))
	}
	for _, h := range d.Hosts {
		err = cmp.Or(err, h.Check())
	}
	return err
}

// ParseDurability reads a durability, in either case.
func ParseDurability(text string) (hostnet.Durability, error) {
	d := hostnet.Durability(strings.ToLower(strings.TrimSpace(text)))
	return d, d.Check()
}

// Check refuses a host that no other could name or reach.
func (h Host) Check() error {
	host, port, errSplit := net.SplitHostPort(h.Address)
	number, errPort := strconv.ParseUint(port, 10, 16)
	if errSplit != nil || errPort != nil || number == 0 || strings.ContainsAny(host, " /,") || checkName("host", host) != nil {
		return fmt.Errorf("the address of host %q is %q, and must be HOST:PORT, with a port from 1 to 65535", h.Name, h.Address)
	}
	return checkName("name of a host", h.Name)
}

// checkName refuses what would not fit on a line of a table, or of a file in /proc.
func checkName(what, name string) error {
	if len(name) > maxName || strings.ContainsFunc(name, unicode.IsControl) {
		return fmt.Errorf("the %s is %.80q, and must have at most %d bytes and no control character", what, name, maxName)
	}
	return nil
}

// decodeStrictly decodes TOML into some, and then into what prepare returns, which must have a field for every key.
func decodeStrictly(text string, some any, prepare func() (all any, _ error)) error {
	if err := checkShape(text); err != nil {
		return err
	}
	var document toml.Primitive
	meta, err := toml.Decode(text, &document)
	if err != nil {
		return err
	}
	if err := meta.PrimitiveDecode(document, some); err != nil {
		return err
	}
	all, err := prepare()
	if err != nil {
		return err
	}
	if err := meta.PrimitiveDecode(document, all); err != nil {
		return err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return fmt.Errorf("unknown key %q: check its spelling, and its place (the chip's own keys come before the first table)", unknown[0].String())
	}
	var tables any
	if err := meta.PrimitiveDecode(document, &tables); err != nil {
		return err
	}
	return checkKeysDiffer(tables)
}

// checkKeysDiffer refuses a table with two keys that differ only in case. The decoder would take one of them at random.
func checkKeysDiffer(value any) (err error) {
	switch value := value.(type) {
	case map[string]any:
		keys := slices.Sorted(maps.Keys(value))
		for i, key := range keys {
			first := slices.IndexFunc(keys, func(other string) bool { return strings.EqualFold(key, other) })
			if first != i {
				return fmt.Errorf("one key is given twice, as %q and as %q", keys[first], key)
			}
			err = cmp.Or(err, checkKeysDiffer(value[key]))
		}
	case []map[string]any:
		for _, table := range value {
			err = cmp.Or(err, checkKeysDiffer(table))
		}
	case []any:
		for _, item := range value {
			err = cmp.Or(err, checkKeysDiffer(item))
		}
	}
	return err
}

// checkShape bounds what the decoder does not: its stack grows with the depth of a value, and it keeps each value's whole key,
// with the names of all the tables above it.
func checkShape(text string) error {
	var brackets, values int
	var dots, length int // of the key or value that is being read
	for rest := text; rest != ""; {
		next, problem := rest[1:], ""
		switch rest[0] {
		case ' ', '\t', '\r':
		case '#':
			_, next, _ = strings.Cut(rest, "\n")
			dots, length = 0, 0
		case '"', '\'':
			next = afterString(rest)
			length += len(rest) - len(next)
		case '[', '{':
			brackets++
			values++
		case ']', '}':
			brackets--
		case '=', ',':
			values++
		case '.':
			dots++
		default:
			length++
		}
		switch {
		case brackets > maxNesting || dots >= maxNesting:
			problem = fmt.Sprintf("nests keys or values deeper than the limit of %d", maxNesting)
		case length > maxKey && (rest[0] == '=' || rest[0] == ']'):
			problem = fmt.Sprintf("has a key longer than the limit of %d bytes", maxKey)
		case values > maxValues:
			problem = fmt.Sprintf("passes the limit of %d values and tables", maxValues)
		}
		if problem != "" {
			return fmt.Errorf("line %d %s", 1+strings.Count(text[:len(text)-len(rest)], "\n"), problem)
		}
		if strings.IndexByte("=,]}\n", rest[0]) >= 0 {
			dots, length = 0, 0
		}
		rest = next
	}
	return nil
}

// afterString returns what follows the TOML string with which text begins.
func afterString(text string) string {
	quote := text[:1]
	if triple := strings.Repeat(quote, 3); strings.HasPrefix(text, triple) {
		quote = triple
	}
	for i := len(quote); i < len(text); i++ {
		if strings.HasPrefix(text[i:], quote) {
			return strings.TrimLeft(text[i:], quote) // a string in triple quotes may end with quotes of its own
		}
		if text[i] == '\n' && len(quote) == 1 { // it was left open, which the decoder will say
			return text[i:]
		}
		if text[i] == '\\' && quote[0] == '"' {
			i++
		}
	}
	return ""
}
