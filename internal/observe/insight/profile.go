package insight

import (
	"cmp"
	"io"
	"maps"
	"path"
	"slices"

	"github.com/google/pprof/profile"
	"github.com/ianlancetaylor/demangle"

	"rookery/internal/kernel/event"
	"rookery/internal/storage/image"
)

// A Profile adds up a job's samples: which instructions it executed, and in which functions.
type Profile struct {
	mix       event.Mix
	sites     map[site]uint64
	siteBytes int
	directory directory
}

// A site is a function of a file, as one program used it.
type site struct{ program, file, symbol string }

const (
	// mostSites and mostSiteBytes bound how many are told apart.
	mostSites, mostSiteBytes = 200_000, 32 << 20
	// mostFunctions is how many a report keeps, so that another can be compared with it.
	mostFunctions = 500
)

// A Share is the instructions of one kind, or in one function. All are estimates from samples.
type Share struct {
	Name         string `json:"name"`
	Instructions uint64 `json:"instructions"`
	// File is that of a function.
	File string `json:"file,omitempty"`
}

// NewProfile takes a function that returns an immutable file, or nil.
func NewProfile(read func(image.Hash) []byte) *Profile {
	return &Profile{mix: event.Mix{}, sites: map[site]uint64{}, directory: directory{read: read}}
}

// Add takes all of a batch but its events.
func (p *Profile) Add(b event.Batch) {
	for in, count := range b.Mix {
		p.mix[in] += count
	}
	for _, table := range b.Tables {
		p.directory.add(fileKey{table: table.ID}, table.Symbols)
	}
	// By place, since the directory may not hold all their tables at once.
	for _, sample := range slices.SortedFunc(slices.Values(b.Samples), func(a, b event.Sample) int { return a.Place - b.Place }) {
		place := b.Places[sample.Place]
		at := site{path.Base(place.Program), place.Path, p.directory.of(place).at(sample.Offset)}
		if _, known := p.sites[at]; !known && (len(p.sites) >= mostSites || p.siteBytes >= mostSiteBytes) {
			at = site{others, others, others}
		} else if !known {
			p.siteBytes += len(place.Program) + len(at.file) + len(at.symbol)
		}
		p.sites[at] += sample.Weight
	}
}

// function is what people call it.
func (s site) function() string {
	const longest = 12 // as a power of two: a hostile name could grow without end
	switch {
	case s.symbol != "":
		return demangle.Filter(s.symbol, demangle.NoParams, demangle.NoTemplateParams, demangle.MaxLength(longest))
	case s.file != "":
		return "(no symbol, in " + path.Base(s.file) + ")"
	}
	return "(generated code)"
}

// Describe adds the mix and the functions to a report that has its Counters.
func (p *Profile) Describe(r *Report) {
	classes, extensions, functions := map[Share]uint64{}, map[Share]uint64{}, map[Share]uint64{}
	for in, count := range p.mix {
		classes[Share{Name: in.Op.Class()}] += count
		extensions[Share{Name: in.Op.Extension(int(in.Length))}] += count
	}
	for at, weight := range p.sites {
		function := Share{Name: at.function()}
		if at.symbol != "" && at.file != "" {
			function.File = path.Base(at.file)
		}
		functions[function] += weight
	}
	total := r.Counters.Instructions
	r.Classes, r.Extensions, r.Functions = shares(classes, total), shares(extensions, total), shares(functions, total)
	r.Functions = r.Functions[:min(len(r.Functions), mostFunctions)]
}

// shares divides a total by weights, greatest first.
func shares(weights map[Share]uint64, total uint64) (list []Share) {
	scale := scaleTo(weights, total)
	for share, weight := range weights {
		share.Instructions = scale(weight)
		list = append(list, share)
	}
	slices.SortFunc(list, func(a, b Share) int {
		return cmp.Or(cmp.Compare(b.Instructions, a.Instructions), cmp.Compare(a.Name, b.Name), cmp.Compare(a.File, b.File))
	})
	return list
}

// scaleTo makes weights add up to the count of instructions, which is exact.
func scaleTo[K comparable](weights map[K]uint64, total uint64) func(uint64) uint64 {
	sum := 0.0
	for _, weight := range weights {
		sum += float64(weight)
	}
	return func(weight uint64) uint64 { return uint64(float64(weight)/sum*float64(total) + 0.5) }
}

// Write writes the profile for `go tool pprof`, of a job with so many instructions. Each function's caller is its program.
func (p *Profile) Write(w io.Writer, instructions uint64) error {
	unit := &profile.ValueType{Type: "instructions", Unit: "count"}
	all := &profile.Mapping{ID: 1, HasFunctions: true}
	out := &profile.Profile{SampleType: []*profile.ValueType{unit}, PeriodType: unit, Period: 1, Mapping: []*profile.Mapping{all}}
	locations := map[profile.Function]*profile.Location{}
	locate := func(f profile.Function) *profile.Location {
		if locations[f] == nil {
			function := f
			function.ID = uint64(len(locations) + 1)
			locations[f] = &profile.Location{ID: function.ID, Mapping: all, Line: []profile.Line{{Function: &function}}}
			out.Location, out.Function = append(out.Location, locations[f]), append(out.Function, &function)
		}
		return locations[f]
	}
	scale := scaleTo(p.sites, instructions)
	for _, at := range slices.SortedFunc(maps.Keys(p.sites), compareSites) {
		function := locate(profile.Function{Name: Printable(at.function()), SystemName: Printable(at.symbol), Filename: Printable(at.file)})
		out.Sample = append(out.Sample, &profile.Sample{
			Location: []*profile.Location{function, locate(profile.Function{Name: "[" + Printable(at.program) + "]"})},
			Value:    []int64{int64(scale(p.sites[at]))}, Label: map[string][]string{"program": {Printable(at.program)}},
		})
	}
	return out.Write(w)
}

func compareSites(a, b site) int {
	return cmp.Or(cmp.Compare(a.program, b.program), cmp.Compare(a.file, b.file), cmp.Compare(a.symbol, b.symbol))
}
