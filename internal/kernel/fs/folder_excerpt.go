package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// A file that the host keeps writing has no version worth fetching, so a read of it asks the host for just those bytes, and a few more.
// They are lent to the file's home, and go with its grants. spec/excerpts is the model.
//
// Invariant: an excerpt is recalled before the gateway acts on the server's next message, so none is older than anything that a job has
// seen. It is also recalled by any Edit.

func init() {
	codec.Register((*fetchExcerpt)(nil), (*askExcerpt)(nil), (*excerpt)(nil), heardExcerpt{})
}

// leastExcerpt is what a small read asks for.
const leastExcerpt = 32 << 10

// An excerpt is the host's bytes of a file from Offset on.
type excerpt struct {
	File   Ref
	Offset int64
	Data   []byte
	// Ends says that the file has no more.
	Ends bool
	// Lent says that it may serve later reads, unless the file has been changed since its home had sent so many Flushes.
	Lent    bool
	Flushes uint64
}

// read reports whether an excerpt, which may be nil, has all of a read.
func (e *excerpt) read(file *Ref, offset int64, size int) ([]byte, bool) {
	if e == nil || e.File.Volume.Number != file.Volume.Number || offset < e.Offset || !e.Ends && offset-e.Offset > int64(len(e.Data)-size) {
		return nil, false
	}
	return window(e.Data, offset-e.Offset, size), true
}

// Install takes effect on arrival at the file's home, and so before the recall.
func (e *excerpt) Install(n *node.Node) {
	if in := part.Of(n).inodes.Get(e.File.Inode); e.Lent && in != nil && in.isFlushed(n, e.File.Inode, e.Flushes) && !in.Shown && !in.hasPrinters() {
		in.live.excerpt = e
	}
}

// excerptOf returns the one that this kernel has of a file, or nil.
func (s *state) excerptOf(file node.Name) *excerpt {
	if in := s.inodes.Look(file); in != nil {
		return in.live.excerpt
	}
	return s.excerpts[file]
}

// fetchExcerpt is served at the file's home. Its answer is an *excerpt, or nil if the chip's own bytes must be brought up to date.
type fetchExcerpt struct {
	Ask askExcerpt

	flush, ask node.Ask
}

func (r *fetchExcerpt) Serve(t *node.Task) (any, error) {
	n, name := t.Node, r.Ask.File.Inode
	if err := r.flush.Do(t, n.ID, &flushFile{File: name}); err != nil {
		return nil, err
	}
	ask := r.Ask
	if in := part.Of(n).inodes.Look(name); in != nil {
		ask.Flushes, ask.Clean = in.live.flushes, writerPart.Of(n).dirty[name] == nil
	}
	if err := r.ask.Do(t, ask.File.Volume.Anchor, &ask); err != nil {
		return nil, err
	}
	// The answer has been installed, and must not be again.
	got, _ := node.Do[*excerpt](t, &r.ask, n.ID, nil)
	if got == nil {
		return nil, nil
	}
	return &excerpt{File: got.File, Offset: got.Offset, Data: got.Data, Ends: got.Ends}, nil
}

// askExcerpt is fetchExcerpt at the gateway. Clean says that the home had nothing left to flush.
type askExcerpt struct {
	File    Ref
	Offset  int64
	Size    int
	Flushes uint64
	Clean   bool

	question *question
}

// A heardExcerpt is the answer of a Read, and its place among the server's messages.
type heardExcerpt struct {
	foldermsg.Excerpt
	place uint64
}

func (r *askExcerpt) Serve(t *node.Task) (any, error) {
	g, size := gatewayPart.Of(t.Node), min(max(r.Size, leastExcerpt), foldermsg.MostData)
	f, file := g.folderOf(r.File), g.files.Look(r.File.Inode)
	if f == nil || file == nil || file.released {
		return nil, nil
	}
	if r.question == nil {
		elsewhere := g.unanswered(file.lastChange) && file.lastChange.folder != f.number
		target, err := g.target(f, r.File.Inode)
		if err != nil || elsewhere || file.refusal != 0 || !g.isRestless(file) {
			return nil, nil
		}
		r.question = g.ask(t.Node, f, r.File.Inode, func(number uint64) any {
			return foldermsg.Read{Question: number, File: target, Offset: r.Offset, Size: size}
		})
	}
	if err := r.question.wait(t); err == node.ErrWait {
		return nil, err
	}
	heard, answered := r.question.answer.(heardExcerpt)
	if !answered || heard.Unread || file.refusal != 0 {
		return nil, nil
	}
	e := &excerpt{File: r.File, Offset: r.Offset, Data: heard.Data, Ends: len(heard.Data) < size, Flushes: r.Flushes}
	if e.Lent = heard.Steady && r.Clean && heard.place == f.excerpts.messages && f.restless[file.seen.ID]; e.Lent {
		f.excerpts.lent = r.File.Inode
	}
	return e, nil
}

// An excerptLoan is the gateway's record of the one file of a folder that may have an excerpt.
type excerptLoan struct {
	// messages counts those of the folder's servers that the gateway has begun to act on.
	messages uint64
	lent     node.Name
}

// recallExcerpt goes before each of those, with a round that is then waited for.
func (f *folder) recallExcerpt(t *node.Task, round *node.Round) {
	if lent := f.excerpts.lent; lent != (node.Name{}) {
		round.Ask(t, lent.Home, &update{File: Ref{f.volume(), lent}, Edit: onlyRecall{}})
	}
	f.excerpts = excerptLoan{messages: f.excerpts.messages + 1}
}
