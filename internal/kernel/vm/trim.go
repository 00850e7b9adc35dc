package vm

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A grant of a file's page leaves a line at the home and a record at the reader, even if the page is a hole, or its copy is dropped.
// A file may be far larger than any memory, so the home counts those lines, and takes back read copies once they are too many.
//
// Invariant: but for pages that other kernels own, which have frames there, the lines take about an eighth of the home's memory at most,
// beside those of readers that do not answer.
//
// Invariant: nothing waits for a trim, so a blocked reader holds up no other. A reader may drop its copies at any time, and is taken
// off a line only if that has not changed since it was asked to. Any earlier grant has arrived before the question.

func init() { codec.Register(trimLines{}, (*trimReader)(nil), forgetPages{}, pagesForgotten{}) }

// lineCost is about what a line takes, with its page's records at the home and at a reader.
const lineCost = 384

type fileLines struct {
	count int
	// left is the fewest that there have been since the last trim began.
	left int
	// trims counts those, and asked are the readers that have yet to answer one.
	trims uint64
	asked node.Set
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
	if l.count-l.left > max(least, int(m.node.Self().FirstAllowance()/8/lineCost)) {
		l.left = l.count
		m.node.Spawn(trimLines{})
	}
}

// trimLines asks each reader to forget its copies of the pages of all files.
type trimLines struct{}

// pagesOfFile are some of one file's, in order.
type pagesOfFile struct {
	File ObjectID
	Runs []span
}

func appendFilePage(list []pagesOfFile, file ObjectID, index uint64) []pagesOfFile {
	if len(list) == 0 || list[len(list)-1].File != file {
		list = append(list, pagesOfFile{File: file})
	}
	last := &list[len(list)-1]
	last.Runs = appendPage(last.Runs, index)
	return list
}

func (trimLines) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	l, copies := &m.fileLines, make([][]pagesOfFile, t.Node.Kernels())
	for _, o := range m.objects() {
		if !o.id.isFile() || !o.atHome() || o.lines == 0 {
			continue
		}
		for index, p := range o.pages.each(everything) {
			if p.line != nil && p.line.state == lineShared {
				for _, id := range p.line.Holders() {
					copies[id] = appendFilePage(copies[id], o.id, index)
				}
			}
		}
	}
	l.trims++
	for _, id := range t.Node.Everyone() {
		if len(copies[id]) > 0 && !l.asked.Has(id) {
			l.asked.Add(id)
			t.Node.Spawn(&trimReader{reader: id, request: forgetPages{l.trims, copies[id]}})
		}
	}
	return nil, nil
}

type trimReader struct {
	reader  node.ID
	request forgetPages
	ask     node.Ask
}

func (r *trimReader) Serve(t *node.Task) (any, error) { return nil, r.ask.Do(t, r.reader, r.request) }

// forgetPages answers with pagesForgotten. It leaves out the pages that are in use.
type forgetPages struct {
	Trim  uint64
	Files []pagesOfFile
}

func (r forgetPages) Serve(t *node.Task) (any, error) {
	m, answer := Of(t.Node), pagesForgotten{Trim: r.Trim, By: t.Node.ID}
	for _, pages := range r.Files {
		if o := m.object(pages.File); o != nil {
			pages.Runs = o.forgetCopies(pages.Runs)
		}
		answer.Files = append(answer.Files, pages)
	}
	return answer, nil
}

func (o *Object) forgetCopies(runs []span) (forgotten []span) {
	for _, run := range runs {
		for index := run.First; index < run.End; index++ {
			if p := o.pages.get(index); !p.is(pageKept) && (p.mode == absent || o.isIdleCopy(index, &p) || p.mode == shared && p.frame == nil) {
				forgotten = appendPage(forgotten, index)
			}
		}
	}
	for _, run := range forgotten {
		o.drop(run)
	}
	if !o.knowsCuts && o.blank() {
		o.memory.forgetFile(o.id)
	}
	return forgotten
}

type pagesForgotten struct {
	Trim  uint64
	By    node.ID
	Files []pagesOfFile
}

func (a pagesForgotten) Install(n *node.Node) {
	m := Of(n)
	m.fileLines.asked.Remove(a.By)
	for _, pages := range a.Files {
		o := m.files.Get(pages.File)
		if o == nil {
			continue
		}
		o.former.Add(a.By)
		for _, run := range pages.Runs {
			for _, p := range o.pages.each(run) {
				if line := p.line; line != nil && line.trims < a.Trim && !line.Busy() {
					line.Remove(a.By)
					o.tidy(p)
				}
			}
			o.forgetHoles(run)
		}
	}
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
