package config

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"sync"

	"github.com/BurntSushi/toml"

	"rookery/chips"
	"rookery/internal/riscv"
)

// Timing is what instructions take on a type of core, in the model behind a report. docs/cores.md is its reference.
// The zero Timing is one cycle for each. Any other has all its fields filled in, from its Model where the chip file is silent.
//
// Invariant: no key outside Cycles and Vector means anything by zero, so a Timing that is written as TOML reads back the same.
type Timing struct {
	Model      string `toml:"model,omitempty" json:"model"`
	IssueWidth int    `toml:"issue_width,omitzero" json:"issue_width"`
	// Window is how many instructions may be under way, out of order. It is 1 for a core that issues in order.
	Window int `toml:"window,omitzero" json:"window"`

	L1I    CacheSize `toml:"l1i,omitzero" json:"l1i"`
	L1D    CacheSize `toml:"l1d,omitzero" json:"l1d"`
	L2     CacheSize `toml:"l2,omitzero" json:"l2"`
	L3     CacheSize `toml:"l3,omitzero" json:"l3"`
	L1Ways int       `toml:"l1_ways,omitzero" json:"l1_ways"`
	L2Ways int       `toml:"l2_ways,omitzero" json:"l2_ways"`
	L3Ways int       `toml:"l3_ways,omitzero" json:"l3_ways"`
	// Misses is how many lines of data may be on their way at once.
	Misses          int      `toml:"misses,omitzero" json:"misses"`
	Prefetch        Word     `toml:"prefetch,omitempty" json:"prefetch"`
	MemoryLatency   Duration `toml:"memory_latency,omitzero" json:"memory_latency"`
	MemoryBandwidth Rate     `toml:"memory_bandwidth,omitzero" json:"memory_bandwidth"`

	Cycles Cycles       `toml:"cycles,omitempty" json:"cycles"`
	Vector VectorCycles `toml:"vector,omitempty" json:"vector"`
}

// Cycles are the times from an instruction's start to its result. An interval is the least between the starts of two.
type Cycles struct {
	Integer          float64 `toml:"integer" json:"integer"`
	Multiply         float64 `toml:"multiply" json:"multiply"`
	MultiplyInterval float64 `toml:"multiply_interval" json:"multiply_interval"`
	Divide           float64 `toml:"divide" json:"divide"`
	Load             float64 `toml:"load" json:"load"`
	LoadInterval     float64 `toml:"load_interval" json:"load_interval"`
	StoreInterval    float64 `toml:"store_interval" json:"store_interval"`
	Atomic           float64 `toml:"atomic" json:"atomic"`
	Float            float64 `toml:"float" json:"float"`
	FloatInterval    float64 `toml:"float_interval" json:"float_interval"`
	FloatDivide      float64 `toml:"float_divide" json:"float_divide"`
	// These two are lost after a jump: one that was predicted, and one that was not.
	TakenBranch float64 `toml:"taken_branch" json:"taken_branch"`
	Mispredict  float64 `toml:"mispredict" json:"mispredict"`
	// These are what a line from that cache adds to a load.
	L2         float64 `toml:"l2" json:"l2"`
	L2Interval float64 `toml:"l2_interval" json:"l2_interval"`
	L3         float64 `toml:"l3" json:"l3"`
	L3Interval float64 `toml:"l3_interval" json:"l3_interval"`
}

// VectorCycles are for how long an instruction holds its unit, for each 128 bits of its widest operand, unless a field says otherwise.
type VectorCycles struct {
	// These three are from an instruction's start to its first result.
	Latency     float64 `toml:"latency" json:"latency"`
	LoadLatency float64 `toml:"load_latency" json:"load_latency"`
	ToScalar    float64 `toml:"to_scalar" json:"to_scalar"`
	// SetLength is the same for vsetvl, and for an access to a control register.
	SetLength float64 `toml:"set_length" json:"set_length"`
	// ToScalarInterval is for how long an instruction with a scalar result holds the unit.
	ToScalarInterval float64 `toml:"to_scalar_interval" json:"to_scalar_interval"`
	// Dispatch is for how long each register of the widest operand but the first holds up the instructions that follow.
	Dispatch float64 `toml:"dispatch" json:"dispatch"`

	Add         float64 `toml:"add" json:"add"`
	Logic       float64 `toml:"logic" json:"logic"`
	Shift       float64 `toml:"shift" json:"shift"`
	Multiply    float64 `toml:"multiply" json:"multiply"`
	Multiply64  float64 `toml:"multiply_64" json:"multiply_64"`
	Divide      float64 `toml:"divide" json:"divide"`
	Float       float64 `toml:"float" json:"float"`
	FloatDivide float64 `toml:"float_divide" json:"float_divide"`
	Reduce      float64 `toml:"reduce" json:"reduce"`
	// These three cost what Shift does, if they are zero.
	Slide   float64 `toml:"slide" json:"slide"`
	Compare float64 `toml:"compare" json:"compare"`
	Extend  float64 `toml:"extend" json:"extend"`
	// These two are also multiplied by the number of registers in the group.
	Gather   float64 `toml:"gather" json:"gather"`
	Compress float64 `toml:"compress" json:"compress"`

	Load         float64 `toml:"load" json:"load"`
	Store        float64 `toml:"store" json:"store"`
	SegmentLoad  float64 `toml:"segment_load" json:"segment_load"`
	SegmentStore float64 `toml:"segment_store" json:"segment_store"`
	// These two are added to those four, where the address is no multiple of 16.
	MisalignedLoad  float64 `toml:"misaligned_load" json:"misaligned_load"`
	MisalignedStore float64 `toml:"misaligned_store" json:"misaligned_store"`
	// These two are added once to an instruction: a load that follows a store or the other way round, and a fault-only-first load.
	Turnaround float64 `toml:"turnaround" json:"turnaround"`
	FirstFault float64 `toml:"first_fault" json:"first_fault"`
	// These three are for each element. A StridedStore of zero costs what Strided does.
	StridedStore float64 `toml:"strided_store" json:"strided_store"`
	Strided      float64 `toml:"strided" json:"strided"`
	Indexed      float64 `toml:"indexed" json:"indexed"`

	// Units is how many instructions may start in a cycle, if their costs allow it. Zero stands for one.
	Units int `toml:"units" json:"units"`
	// Queue is how many may wait to start, in a core that is out of order. Zero leaves that to the window.
	Queue int `toml:"queue" json:"queue"`
	// StoreUnit says that stores to consecutive addresses go beside loads.
	StoreUnit bool `toml:"store_unit" json:"store_unit"`
	// SkipsTail says that only the elements below vl take time. Otherwise the whole group does.
	SkipsTail bool `toml:"skips_tail" json:"skips_tail"`
}

const (
	// CacheLine is the bytes in a line of every cache.
	CacheLine = 64
	// MaxWindow, MaxMisses and MaxQueue bound those keys.
	MaxWindow, MaxMisses, MaxQueue = 1024, 64, 64
	// Each timing is simulated by itself, and a cache takes the host a sixteenth of its size for each thread.
	maxTimings           = 16
	maxCache   CacheSize = 256 << 20

	maxInstructionCycles = 10_000
	simpleModel          = "simple"
)

// models are those of chips/cores/models.toml.
var models = sync.OnceValue(func() map[string]Timing {
	var tables map[string]toml.Primitive
	meta, err := toml.Decode(chips.Models, &tables)
	all := map[string]Timing{}
	for _, key := range meta.Keys() { // in the order of the file
		if name := key[0]; len(key) == 1 {
			base := struct{ Like string }{simpleModel}
			err = cmp.Or(err, meta.PrimitiveDecode(tables[name], &base))
			t := all[base.Like]
			err = cmp.Or(err, meta.PrimitiveDecode(tables[name], &t))
			t.Model = name
			all[name] = t
		}
	}
	if err != nil || len(meta.Undecoded()) > 0 {
		panic(fmt.Sprint("chips/cores/models.toml: ", err, meta.Undecoded()))
	}
	return all
})

// modelCalled takes a name as people type it.
func modelCalled(name string) (Timing, error) {
	t, known := models()[strings.ToLower(strings.TrimSpace(name))]
	if !known {
		return t, notOneOf("cores.model", name, slices.Sorted(maps.Keys(models()))...)
	}
	return t, nil
}

func notOneOf(key, value string, choices ...string) error {
	return fmt.Errorf(`%s is %.80q, and must be one of "%s"`, key, value, strings.Join(choices, `", "`))
}

func inRange[N int | int64 | float64](key string, value, least, most N) error {
	if value >= least && value <= most {
		return nil
	}
	return fmt.Errorf("%s is %v, and must be from %v to %v", key, value, least, most)
}

func (t Timing) check() error {
	err := cmp.Or(
		inRange("issue_width", t.IssueWidth, 1, 16), inRange("window", t.Window, 1, MaxWindow), inRange("misses", t.Misses, 1, MaxMisses),
		t.L1I.check("l1i", "l1_ways", t.L1Ways), t.L1D.check("l1d", "l1_ways", t.L1Ways),
		t.L2.check("l2", "l2_ways", t.L2Ways), t.L3.check("l3", "l3_ways", t.L3Ways),
		t.Prefetch.check("prefetch", "none", "streams"), t.MemoryLatency.atMost("memory_latency", maxHop),
		inRange("vector.units", t.Vector.Units, 0, 16), inRange("vector.queue", t.Vector.Queue, 0, MaxQueue),
		checkCycles("cycles", t.Cycles), checkCycles("vector", t.Vector))
	switch {
	case err != nil:
	case t.L2 != NoCache && t.L1I == NoCache && t.L1D == NoCache:
		err = errors.New("l2 would never be used: give l1d or l1i too")
	case t.L3 != NoCache && t.L2 == NoCache:
		err = errors.New("l3 needs an l2")
	}
	return err
}

// checkCycles checks each number of a table.
func checkCycles(name string, table any) (err error) {
	for field, value := range reflect.ValueOf(table).Fields() {
		if value.CanFloat() {
			err = cmp.Or(err, inRange(name+"."+field.Tag.Get("toml"), value.Float(), 0, maxInstructionCycles))
		}
	}
	return err
}

// A Pace is what decides how long a core takes over some instructions.
type Pace struct {
	Timing
	Clock Hertz
	// Customs has the chip's Instructions, and zeros after them.
	Customs [riscv.MaxCustoms]CustomPace
}

// A CustomPace is what the model needs of an Instruction.
type CustomPace struct {
	Match            uint32
	ReadsRd          bool
	Cycles, Interval float64
}

// PaceOf returns that of a type of core.
func (d Description) PaceOf(c CoreType) Pace {
	pace := Pace{Timing: c.Timing, Clock: c.Clock}
	for i, in := range d.Instructions {
		pace.Customs[i] = CustomPace{in.match(), in.ReadsRd, in.Cycles, in.Interval}
	}
	return pace
}

// Paces lists those of the cores that have a Timing, each once.
func (d Description) Paces() (all []Pace) {
	for _, c := range d.Cores {
		if pace := d.PaceOf(c); c.Timing != (Timing{}) && !slices.Contains(all, pace) {
			all = append(all, pace)
		}
	}
	return all
}

func (d Description) checkTimings() error {
	for _, c := range d.Cores {
		if err := c.Timing.check(); err != nil && c.Timing != (Timing{}) {
			return fmt.Errorf("for %q cores, %w", c.Type, err)
		}
	}
	if paces := len(d.Paces()); paces > maxTimings {
		return fmt.Errorf("the cores have %d different models or clocks, and the limit is %d", paces, maxTimings)
	}
	return nil
}

// CacheSize is a number of bytes, or NoCache.
type CacheSize int64

// NoCache is written "none". Every access then hits in a missing first level, and passes a missing later one.
const NoCache CacheSize = -1

// MarshalText implements encoding.TextMarshaler.
func (s CacheSize) MarshalText() ([]byte, error) {
	if s == NoCache {
		return []byte("none"), nil
	}
	return Bytes(s).MarshalText()
}

// UnmarshalText implements encoding.TextUnmarshaler.
func (s *CacheSize) UnmarshalText(text []byte) error {
	if *s = NoCache; strings.EqualFold(strings.TrimSpace(string(text)), "none") {
		return nil
	}
	size, err := parsePositive(text, byteUnits, "32KiB")
	*s = CacheSize(size)
	return err
}

func (s CacheSize) check(key, waysKey string, ways int) error {
	if err := inRange(waysKey, ways, 1, 64); err != nil || s == NoCache {
		return err
	}
	if set := CacheSize(CacheLine * ways); s < set || s > maxCache || s%set != 0 {
		return fmt.Errorf("%s is %v, and must be at most %v and a multiple of %d bytes, which is a line in each of its %s. KiB and MiB count in 1024s",
			key, Bytes(s), Bytes(maxCache), set, waysKey)
	}
	return nil
}

// A Word is one of a few choices, which may be typed in either case.
type Word string

// UnmarshalText implements encoding.TextUnmarshaler.
func (w *Word) UnmarshalText(text []byte) error {
	*w = Word(strings.ToLower(strings.TrimSpace(string(text))))
	return nil
}

func (w Word) check(key string, choices ...string) error {
	if slices.Contains(choices, string(w)) {
		return nil
	}
	return notOneOf(key, string(w), choices...)
}
