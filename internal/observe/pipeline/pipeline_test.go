package pipeline

import (
	"math"
	"math/rand/v2"
	"testing"

	"rookery/internal/control/chip/config"
	"rookery/internal/riscv"
	"rookery/internal/riscv/trace"
	"rookery/internal/riscv/vector"
)

// Each has a0 as its first source. Those of a chain write it too.
const (
	add, addChain                   = 0x00c506b3, 0x00c50533
	multiplyWord, mulChain          = 0x02c506b3, 0x02c50533
	divideWord                      = 0x02c546b3
	loadWord, loadChain             = 0x00053683, 0x00053503
	floatChain                      = 0x02b57553
	vectorAddWord                   = 0x030c0457 // v8 = v16 + v24
	vectorGatherWord                = 0x330c0457
	vectorSlideWord                 = 0x3d00b457             // v8 = v16, down by one
	vectorLoadWord, vectorStoreWord = 0x02050407, 0x02050827 // v8 and v16
	residentBytes, measured         = 1 << 30, 4000
)

// A stretch is a loop whose nth instruction is given by next, with the address in a0.
type stretch struct {
	next   func(n uint64) (word uint32, address uint64)
	warmth uint64
	vtype  vector.Type
}

func repeat(word uint32) stretch {
	return stretch{next: func(uint64) (uint32, uint64) { return word, 0 }}
}

// walk goes round and round so many bytes, a line at a time, in an order that is no stream unless step is 1.
func walk(word uint32, bytes, step uint64) stretch {
	lines := bytes / config.CacheLine
	return stretch{warmth: 2 * lines, next: func(n uint64) (uint32, uint64) { return word, n * step % lines * config.CacheLine }}
}

// on returns the cost of a mean instruction, on a core of 1 GHz with some keys.
func (s stretch) on(t *testing.T, keys string) Cost {
	d, err := config.Parse("[[cores]]\ntype = 'a'\ncount = 1\n" + keys)
	if err != nil {
		t.Fatal(err)
	}
	var r trace.Recorder
	at, predictor := riscv.Traced{PC: 1 << 40, Registers: new(riscv.Registers), Vector: &vector.Unit{Size: 32}}, new(trace.Predictor)
	at.Vector.Configure(s.vtype, 16, 32)
	for n := range s.warmth + measured {
		r.Detailed = n >= s.warmth
		at.Word, at.Registers.X[10] = s.next(n)
		at.Inst = new(riscv.Decode(at.Word))
		r.Note(predictor, at)
		at.PC += 4
	}
	var w Window
	w.Load(r.Warmth(), r.Steps, residentBytes, func(uint64) int { return 0 })
	costs, mean := make([]Cost, 1), Cost{}
	New(d.Paces()[0]).Time(&w, costs)
	mean.Add(&costs[0], 1/costs[0].Instructions)
	return mean
}

func TestCyclesFollowFromTheKeys(t *testing.T) {
	const (
		wide    = "issue_width = 2\ncycles = {multiply = 4, multiply_interval = 2, divide = 20, load = 3, float = 5}\n"
		caches  = "l1d = '32KiB'\nl2 = '256KiB'\nmemory_latency = '100ns'\nmemory_bandwidth = '6400MB/s'\ncycles = {l2 = 12}\n"
		vectors = "vector = {add = 0.5, gather = 2}\n"
	)
	group := func(word uint32, logOfRegisters vector.Type) stretch {
		s := repeat(word)
		s.vtype = logOfRegisters
		return s
	}
	// One division, and then 40 additions that do not need it, of which the last does.
	hidden := stretch{next: func(n uint64) (uint32, uint64) {
		if n%40 == 0 {
			return divideWord, 0
		} else if n%40 == 1 {
			return 0x00d68733, 0 // add a4, a3, a3
		}
		return 0x00c507b3, 0
	}}
	at := func(address uint64, words ...uint32) stretch {
		return stretch{next: func(n uint64) (uint32, uint64) { return words[n%uint64(len(words))], address }}
	}
	const accesses = "vector = {load = 2, store = 3, misaligned_load = 1, misaligned_store = 4"
	// A load, a sum that needs it, and a sum that does not.
	waiting := at(0, vectorLoadWord, 0x02840857, 0x038c0257)
	for name, c := range map[string]struct {
		stretch
		keys   string
		cycles float64
		cause  Cause
	}{
		"independent sums":        {repeat(add), wide, 0.5, Issue},
		"a chain of sums":         {repeat(addChain), wide + "window = 64", 1, Issue},
		"independent products":    {repeat(multiplyWord), wide, 2, Issue},
		"a chain of products":     {repeat(mulChain), wide, 4, Operands},
		"divisions":               {repeat(divideWord), wide, 20, Division},
		"a chain of loads":        {repeat(loadChain), wide, 3, Operands},
		"a chain of floats":       {repeat(floatChain), wide, 5, Operands},
		"a division in order":     {hidden, wide, (20 + 19.5) / 40, Issue},
		"a division out of order": {hidden, wide + "window = 64", 0.5, Issue},
		"within l1":               {walk(loadChain, 16<<10, 5), caches, 1, Issue},
		"within l2":               {walk(loadChain, 128<<10, 5), caches, 13, CacheMisses},
		"within l3":               {walk(loadChain, 512<<10, 5), caches + "l3 = '1MiB'", 41, CacheMisses},
		"beyond l2":               {walk(loadChain, 512<<10, 5), caches, 101, Memory},
		"four misses at once":     {walk(loadWord, 512<<10, 5), caches, 25, Memory},
		"a stream":                {walk(loadChain, 512<<10, 1), caches + "prefetch = 'streams'", 10, Memory},
		"one set of l1":           {stretch{func(n uint64) (uint32, uint64) { return loadChain, n % 5 * 8192 }, 10, 0}, caches, 13, CacheMisses},
		"code beyond l1":          {repeat(add), "l1i = '4KiB'\nmemory_latency = '160ns'", (160 + 16) / 16, CodeMisses},
		"sums of two registers":   {group(vectorAddWord, 1), vectors, 2, Issue},
		"sums of eight":           {group(vectorAddWord, 3), vectors, 8, Vectors},
		"sums of 16 bytes":        {group(vectorAddWord, 3), "vector = {add = 3, skips_tail = true}", 3, Vectors},
		"two sums a cycle":        {group(vectorAddWord, 0), "issue_width = 4\nvector = {add = 0.1, units = 2}", 0.5, Issue},
		"a slide as a shift":      {group(vectorSlideWord, 0), "vector = {shift = 3}", 6, Vectors},
		"a slide":                 {group(vectorSlideWord, 0), "vector = {shift = 3, slide = 5}", 10, Vectors},
		"an aligned load":         {at(48, vectorLoadWord), accesses + "}", 4, Vectors},
		"a misaligned load":       {at(8, vectorLoadWord), accesses + "}", 6, Vectors},
		"a misaligned store":      {at(8, vectorStoreWord), accesses + "}", 14, Vectors},
		"loads and stores":        {at(0, vectorLoadWord, vectorStoreWord), accesses + "}", (4 + 6) / 2, Vectors},
		"stores beside loads":     {at(0, vectorLoadWord, vectorStoreWord), accesses + ", store_unit = true}", 6 / 2, Vectors},
		"a long queue":            {waiting, "window = 256\nvector = {load_latency = 28}", 1, Issue},
		"a short queue":           {waiting, "window = 256\nvector = {load_latency = 28, queue = 1}", (28 + 1.0) / 3, Vectors},
		"a gather of eight":       {group(vectorGatherWord, 3), vectors, 256, Vectors},
	} {
		got := c.on(t, c.keys)
		if math.Abs(got.Total()/c.cycles-1) > 0.03 || got.Cycles[c.cause] < 0.49*got.Total() {
			t.Errorf("%s: %.2f cycles each, of which %.2f for %s, and not %.2f", name, got.Total(), got.Cycles[c.cause], CauseNames[c.cause], c.cycles)
		}
	}
}

func TestAnyBytesCanBeTimed(t *testing.T) {
	random := rand.NewChaCha8([32]byte{})
	d, err := config.Parse("[[cores]]\ntype = 'a'\ncount = 1\nmodel = 'x60'\nwindow = 1024")
	if err != nil {
		t.Fatal(err)
	}
	var w Window
	core, junk, costs := New(d.Paces()[0]), make([]byte, 1<<14), make([]Cost, 1)
	for range 200 {
		_, _ = random.Read(junk)
		w.Load(junk[:100], junk, residentBytes, func(uint64) int { return 0 })
		core.Time(&w, costs)
	}
	if total := costs[0].Total(); !(total >= costs[0].Instructions/2 && total < math.Inf(1)) || costs[0].Instructions == 0 {
		t.Errorf("they cost %+v", costs[0])
	}
}
