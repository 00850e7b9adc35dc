package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A grant of a file's page leaves a line at the home and a record at the reader, even if the page is a hole, or its copy is dropped.
// A file may be far larger than any memory, so the home counts those lines, and takes back read copies once they are too many.
//
// Invariant: but for pages that other kernels own, which have frames there, the lines take about an eighth of the home's memory at most.

func init() { codec.Register((*trimLines)(nil)) }

// lineCost is about what a line takes, with its page's records at the home and at a reader.
const lineCost = 384

type fileLines struct {
	count int
	// left is how many the last trim has left, or fewer. While one goes on, trimming is set.
	left     int
	trimming bool
}

// LineOverhead is about what the lines of this kernel's files take.
func (m *Memory) LineOverhead() uint64 { return uint64(m.fileLines.count) * lineCost }

// countLines follows each change in the number of pages that have one.
func (o *Object) countLines(more int) {
	if o.lines += more; !o.id.isFile() {
		return
	}
	const least = 4096
	m := o.memory
	l := &m.fileLines
	l.count += more
	l.left = min(l.left, l.count)
	if !l.trimming && l.count-l.left > max(least, int(m.node.Self().FirstAllowance()/8/lineCost)) {
		l.trimming = true
		m.node.Spawn(new(trimLines))
	}
}

// trimLines takes back the read copies of the pages of all files.
type trimLines struct {
	begun bool
	runs  []bringHome
	ask   node.Ask
}

func (r *trimLines) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	if !r.begun {
		r.begun = true
		for _, o := range m.objects() {
			if o.id.isFile() && o.atHome() && o.lines > 0 {
				r.runs = o.appendReadRuns(r.runs)
			}
		}
	}
	for ; len(r.runs) > 0; r.runs, r.ask = r.runs[1:], (node.Ask{}) {
		if r.ask.Do(t, t.Node.ID, r.runs[0]) == node.ErrWait {
			return nil, node.ErrWait
		}
		if o := m.files.Get(r.runs[0].Object); o != nil {
			o.forgetHoles(r.runs[0].Pages)
		}
	}
	m.fileLines.left, m.fileLines.trimming = m.ownedAway(), false
	return nil, nil
}

// appendReadRuns adds the longest ranges that have lines, and no page that another kernel owns.
func (o *Object) appendReadRuns(runs []bringHome) []bringHome {
	open := false
	for index, p := range o.pages.each(everything) {
		switch {
		case p.line == nil:
		case p.line.exclusive():
			open = false
		case open:
			runs[len(runs)-1].Pages.End = index + 1
		default:
			runs, open = append(runs, bringHome{o.id, span{index, index + 1}}), true
		}
	}
	return runs
}

// ownedAway counts the pages of this kernel's files that others own.
func (m *Memory) ownedAway() (pages int) {
	for _, o := range m.objects() {
		if o.id.isFile() && o.atHome() {
			pages += o.away
		}
	}
	return pages
}

// forgetHoles frees the records of the pages of s that have neither a frame nor a line, at the home.
func (o *Object) forgetHoles(s span) {
	for _, p := range o.pages.each(s) {
		if p.frame == nil && p.line == nil {
			*p = page{}
		}
	}
	o.pages.prune(s)
}
