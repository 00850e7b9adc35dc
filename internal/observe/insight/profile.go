package insight

import (
	"cmp"
	"io"
	"maps"
	"math/bits"
	"path"
	"slices"

	"github.com/google/pprof/profile"

	"rookery/internal/kernel/debug"
	"rookery/internal/kernel/event"
	"rookery/internal/storage/image"
)

// A Profile adds up which instructions a job executed, and in which functions.
type Profile struct {
	mix       event.Mix
	sites     map[site]uint64
	siteBytes int
	total     uint64 // of sites
	directory directory

	// tables has the table of symbols of each version of a file.
	tables recent[uint64, *event.Naming]
	// unnamed has the counts of each version whose Naming has not come, and held is their number.
	unnamed map[uint64][]placedCounts
	held    int
}

type placedCounts struct {
	place  event.Place
	counts []event.Count
}

// A site is a function of a file, as one program used it. Its source is as in a Share.
type site struct{ program, file, symbol, source string }

const (
	// mostSites and mostSiteBytes bound how many are told apart.
	mostSites, mostSiteBytes = 200_000, 32 << 20
	// mostUnnamed bounds the counts that wait for their symbols.
	mostUnnamed = 1 << 20
	// notReceived stands for the instructions whose counts the client has missed.
	notReceived = "(not received)"
)

// NewProfile takes a function that returns a reader of an immutable file.
func NewProfile(read func(image.Hash) debug.Reader) *Profile {
	return &Profile{mix: event.Mix{}, sites: map[site]uint64{}, directory: directory{read: read}, unnamed: map[uint64][]placedCounts{}}
}

// Add takes all of a batch but its events.
func (p *Profile) Add(b event.Batch) {
	for in, count := range b.Mix {
		p.mix[in] += count
	}
	for _, table := range b.Tables {
		p.directory.add(fileKey{table: table.ID}, table.Symbols)
	}
	for _, naming := range b.Namings {
		p.tables.put(naming.Version, &naming)
		p.release(naming.Version)
	}
	// By place, since the directory may not hold all their tables at once.
	byPlace := make([][]event.Count, len(b.Places))
	for _, count := range b.Counts {
		byPlace[count.Place] = append(byPlace[count.Place], count)
	}
	for i, counts := range byPlace {
		switch place := b.Places[i]; {
		case len(counts) == 0:
		case place.Version != 0 && p.tables.get(place.Version) == nil && p.held < mostUnnamed:
			p.unnamed[place.Version] = append(p.unnamed[place.Version], placedCounts{place, counts})
			p.held += len(counts)
		default:
			p.attribute(place, counts)
		}
	}
}

// release attributes the counts that have waited for a version's symbols.
func (p *Profile) release(version uint64) {
	for _, held := range p.unnamed[version] {
		p.attribute(held.place, held.counts)
		p.held -= len(held.counts)
	}
	delete(p.unnamed, version)
}

func (p *Profile) functionsOf(place event.Place) *functions {
	key := fileKey{content: place.Content}
	if naming := p.tables.get(place.Version); naming != nil {
		key.table = naming.Table
	}
	return p.directory.of(key)
}

// site takes the index of one of a place's functions, or noFunction.
func (f *functions) site(place event.Place, index int) site {
	at := site{program: path.Base(place.Program), file: place.Path}
	if index != noFunction {
		at.symbol, at.source = string(f.symbols.Name(f.list[index])), f.source(index)
	}
	return at
}

// attribute adds counts to their functions. One block may run through several.
func (p *Profile) attribute(place event.Place, counts []event.Count) {
	functions, byIndex := p.functionsOf(place), map[int]uint64{}
	for _, rest := range counts {
		for rest.Starts != 0 {
			index, last := functions.at(rest.Offset + 2*uint64(bits.TrailingZeros64(rest.Starts)))
			inside := rest
			inside.Starts &= 2<<((last-rest.Offset)/2) - 1
			byIndex[index] += inside.Instructions()
			rest.Starts &^= inside.Starts
		}
	}
	for _, index := range slices.Sorted(maps.Keys(byIndex)) {
		at := functions.site(place, index)
		if _, known := p.sites[at]; !known && (len(p.sites) >= mostSites || p.siteBytes >= mostSiteBytes) {
			at = site{program: others, symbol: others}
		} else if !known {
			p.siteBytes += len(place.Program) + len(at.file) + len(at.symbol) + len(at.source)
		}
		p.sites[at] += byIndex[index]
		p.total += byIndex[index]
	}
}

// finish makes the sites add up to the instructions of a job that has ended. It may be called again.
func (p *Profile) finish(instructions uint64) {
	for version := range p.unnamed {
		p.release(version)
	}
	if p.total < instructions {
		p.sites[site{program: notReceived, symbol: notReceived}] = instructions - p.total
		p.total = instructions
	}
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
	p.finish(instructions)
	sites := slices.SortedFunc(maps.Keys(p.sites), compareSites)
	for i, name := range distinctNames(sites) {
		at := sites[i]
		function := locate(profile.Function{Name: Printable(name), SystemName: Printable(at.symbol), Filename: Printable(at.file)})
		out.Sample = append(out.Sample, &profile.Sample{
			Location: []*profile.Location{function, locate(profile.Function{Name: "[" + Printable(at.program) + "]"})},
			Value:    []int64{int64(p.sites[at])}, Label: map[string][]string{"program": {Printable(at.program)}},
		})
	}
	return out.Write(w)
}

// distinctNames names the function of each site. pprof adds up functions of one name, so each has as much as tells it from the others.
func distinctNames(sites []site) (names []string) {
	var functions []Share
	var files namesakes[string, string]
	for _, at := range sites {
		functions = append(functions, at.share())
		files.note(at.symbol, at.file)
	}
	overloaded := overloads(functions)
	for i, f := range functions {
		if !files.several[sites[i].symbol] {
			f.File = ""
		}
		names = append(names, f.fullName(overloaded[f.Name]))
	}
	return names
}

func compareSites(a, b site) int {
	return cmp.Or(cmp.Compare(a.program, b.program), cmp.Compare(a.file, b.file), cmp.Compare(a.symbol, b.symbol), cmp.Compare(a.source, b.source))
}
