package insight

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/ianlancetaylor/demangle"
)

// A Share is the instructions of one kind, or in one function.
type Share struct {
	// Name is a function's without its parameters.
	Name         string `json:"name"`
	Instructions uint64 `json:"instructions"`
	// File is the program or library of a function. It is the whole path if two such files have one name.
	File string `json:"file,omitempty"`
	// Symbol is a function's name as it is in the file, if that is not its Name.
	Symbol string `json:"symbol,omitempty"`
	// Source tells apart the functions of one file that have one symbol. It names the source file.
	Source string `json:"source,omitempty"`
}

// A report keeps at most so many functions, with so many bytes of names, which keeps it within what `compare` reads.
const mostFunctions, mostFunctionBytes = 20_000, 2 << 20

// Describe adds the mix and the functions to a report that has its Counters.
func (p *Profile) Describe(r *Report) {
	p.finish(r.Counters.Instructions)
	classes, extensions, mixed := map[Share]uint64{}, map[Share]uint64{}, uint64(0)
	for in, count := range p.mix {
		classes[Share{Name: in.Op.Class()}] += count
		extensions[Share{Name: in.Op.Extension(int(in.Length))}] += count
		mixed += count
	}
	if total := r.Counters.Instructions; mixed < total {
		classes[Share{Name: notReceived}], extensions[Share{Name: notReceived}] = total-mixed, total-mixed
	}
	r.Classes, r.Extensions, r.Functions = greatestFirst(classes), greatestFirst(extensions), greatestFirst(p.byFunction())
	size := 0
	for i, f := range r.Functions {
		size += len(f.Name) + len(f.File) + len(f.Symbol) + len(f.Source)
		if i == mostFunctions || size > mostFunctionBytes {
			r.Functions, r.UnlistedFunction = r.Functions[:i], f.Instructions
			break
		}
	}
}

// byFunction adds up each function over the programs that ran it.
func (p *Profile) byFunction() map[Share]uint64 {
	var files namesakes[string, string]
	for at := range p.sites {
		files.note(path.Base(at.file), at.file)
	}
	counts := map[Share]uint64{}
	for at, count := range p.sites {
		if name := path.Base(at.file); at.file != "" && !files.several[name] {
			at.file = name
		}
		counts[at.share()] += count
	}
	return counts
}

// namesakes finds the names that stand for more than one thing.
type namesakes[Name, Thing comparable] struct {
	last    map[Name]Thing
	several map[Name]bool
}

func (n *namesakes[Name, Thing]) note(name Name, thing Thing) {
	if n.last == nil {
		n.last, n.several = map[Name]Thing{}, map[Name]bool{}
	}
	if other, seen := n.last[name]; seen && other != thing {
		n.several[name] = true
	}
	n.last[name] = thing
}

// boundedName cuts a demangled name at 2^12 bytes. A hostile one could grow without end.
var boundedName = demangle.MaxLength(12)

// share names the function of a site.
func (s site) share() Share {
	switch {
	case s.symbol == "" && s.file == "":
		return Share{Name: "(generated code)"}
	case s.symbol == "":
		return Share{Name: "(no symbol, in " + s.file + ")"}
	}
	f := Share{Name: demangle.Filter(s.symbol, demangle.NoParams, demangle.NoTemplateParams, boundedName), File: s.file, Source: s.source}
	if f.Name != s.symbol {
		f.Symbol = s.symbol
	}
	return f
}

func greatestFirst(counts map[Share]uint64) (list []Share) {
	for share, count := range counts {
		share.Instructions = count
		list = append(list, share)
	}
	slices.SortFunc(list, func(a, b Share) int { return cmp.Or(cmp.Compare(b.Instructions, a.Instructions), compareNames(a, b)) })
	return list
}

func compareNames(a, b Share) int {
	return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.File, b.File), cmp.Compare(a.Symbol, b.Symbol), cmp.Compare(a.Source, b.Source))
}

// overloads returns the Names that stand for several symbols.
func overloads(list []Share) map[string]bool {
	var symbols namesakes[string, string]
	for _, s := range list {
		symbols.note(s.Name, s.Symbol)
	}
	return symbols.several
}

// label is what a table calls a share. A long name is cut, but an overloaded one is given whole, with its parameters.
func (s Share) label(overloaded bool) string {
	const longest = 100
	if len(s.Name) > longest {
		s.Name = strings.ToValidUTF8(s.Name[:longest], "") + "..."
	}
	return s.fullName(overloaded)
}

func (s Share) fullName(overloaded bool) string {
	name := s.Name
	if overloaded && s.Symbol != "" {
		name = demangle.Filter(s.Symbol, boundedName)
	}
	switch {
	case s.Source != "" && s.File != "":
		return name + " (" + s.Source + ", in " + s.File + ")"
	case s.Source != "" || s.File != "":
		return name + " (" + s.Source + s.File + ")"
	}
	return name
}
