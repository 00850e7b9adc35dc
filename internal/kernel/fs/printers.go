package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Other jobs do not know a job's aliases. So a file of a live folder lists the outputs that print to it, and counts as restless meanwhile.
//
// Invariant: for another job, its home reads it, tells its size or changes its bytes only once the folder has all the prints that had returned when the request came.

func init() { codec.Register(notePrinter{}) }

// A Printed is a file that lists an output.
type Printed struct {
	file    Ref
	printer Alias
}

// Printed is for a path that has been found. It returns false unless that is a regular file of a live folder.
func (p *Path) Printed(by Alias) (Printed, bool) {
	return Printed{p.found.Ref, by}, p.found.Type == abi.S_IFREG && p.found.Volume.Kind == Live
}

// Begin returns nil or ErrWait. A file that has gone lists nothing.
func (p Printed) Begin(t *node.Task, ask *node.Ask) error {
	if ask.Do(t, p.file.Inode.Home, &update{File: p.file, Edit: notePrinter{Printer: p.entry()}}) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}

// End takes the output off the list.
func (p Printed) End(n *node.Node) {
	n.Post(p.file.Inode.Home, &update{File: p.file, Edit: notePrinter{Printer: p.entry(), Ends: true}})
}

// A printer is such an output, and the mount by which its own job has the file. That job's calls go by its aliases.
type printer struct {
	Alias Alias
	Mount uint32
}

func (p Printed) entry() printer { return printer{p.printer, p.file.Volume.Mount} }

// notePrinter is the Edit for both.
type notePrinter struct {
	Printer printer
	Ends    bool
}

func (e notePrinter) apply(_ *node.Task, in *inode) (any, error) {
	others := slices.DeleteFunc(slices.Clone(in.live.printers), func(p printer) bool { return p == e.Printer })
	if in.live.printers = others; !e.Ends {
		in.live.printers = append(others, e.Printer)
	}
	return nil, nil
}

func (in *inode) hasPrinters() bool { return in != nil && in.live != nil && len(in.live.printers) > 0 }

// A printersWait is one request's wait for them. It comes before the request has the turn.
type printersWait struct {
	printers []Alias
	round    node.Round
}

// awaitPrinters returns nil, ErrWait or ERESTARTNOINTR. Once a request has waited, it need not again.
func awaitPrinters(t *node.Task, file *Ref, wait **printersWait) error {
	if *wait == nil {
		in := part.Of(t.Node).inodes.Look(file.Inode)
		if !in.hasPrinters() {
			return nil
		}
		*wait = new(printersWait)
		for _, p := range in.live.printers {
			if p.Mount != file.Volume.Mount {
				(*wait).printers = append((*wait).printers, p.Alias)
			}
		}
	}
	return useAliases(t, &(*wait).round, (*wait).printers, AliasUse{ByHome: true})
}

// movesBytes reports whether an edit must follow what has been printed.
func movesBytes(e Edit) bool {
	switch e.(type) {
	case *write, Resize, *Allocate, PunchHole:
		return true
	}
	return false
}
