package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// Other jobs do not know a job's aliases. So a file of a live folder lists the outputs that print to it, and counts as restless meanwhile.
//
// Invariant: its home reads it, tells its size or changes its bytes only once the folder has all the prints that had returned when the request came.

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
	if ask.Do(t, p.file.Inode.Home, &update{File: p.file, Edit: notePrinter{Printer: p.printer}}) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}

// End takes the output off the list.
func (p Printed) End(n *node.Node) {
	n.Post(p.file.Inode.Home, &update{File: p.file, Edit: notePrinter{Printer: p.printer, Ends: true}})
}

// notePrinter is the Edit for both.
type notePrinter struct {
	Printer Alias
	Ends    bool
}

func (e notePrinter) apply(_ *node.Task, in *inode) (any, error) {
	others := slices.DeleteFunc(slices.Clone(in.live.printers), func(a Alias) bool { return a == e.Printer })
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
func awaitPrinters(t *node.Task, file node.Name, wait **printersWait) error {
	if *wait == nil {
		in := part.Of(t.Node).inodes.Look(file)
		if !in.hasPrinters() {
			return nil
		}
		*wait = &printersWait{printers: slices.Clone(in.live.printers)}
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
