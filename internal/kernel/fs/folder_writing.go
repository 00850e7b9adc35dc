package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The host cannot run a program that a guest has open for writing, since the server has it so too. The file's home tells the gateway
// when that begins and ends, and both go through the journal, in order with all other changes. A server that is Bound is
// told so of every file, since only that descriptor can write one that is made read-only meanwhile.
//
// Invariant: it is told of a beginning only at an open or a change by a writer, whose close is therefore yet to ask for the end.
// A close waits for that. An exit does not, so each barrier asks too.

func init() { codec.Register(tellWriting{}, (*endWriting)(nil), (*flushClosed)(nil)) }

// noteWriting follows an edit, or with nil the open that has made the file.
func (in *inode) noteWriting(n *node.Node, file Ref, e Edit) {
	if in.Mode&abi.S_IFMT != abi.S_IFREG || in.Mode&0o111 == 0 && !file.Volume.Bound || slices.Contains(in.live.busyIn, file.Volume.Number) {
		return
	}
	_, writes := e.(*write)
	if resize, _ := e.(Resize); writes || resize.Opens || part.Of(n).accesses[file.Inode].Count[writing] > 0 {
		in.live.busyIn = append(in.live.busyIn, file.Volume.Number)
		n.Tell(file.Volume.Anchor, tellWriting{file, foldermsg.BeginsWriting})
	}
}

// tellWriting is a notice or a request. An end is for all folders.
type tellWriting struct {
	File    Ref
	Writing foldermsg.Writing
}

func (w tellWriting) Serve(t *node.Task) (any, error) {
	w.Deliver(t.Node, t.From)
	return nil, nil
}

func (w tellWriting) Deliver(n *node.Node, _ node.ID) {
	g, name := gatewayPart.Of(n), w.File.Inode
	for _, f := range g.folders {
		switch at := slices.Index(f.busy, name); {
		case w.Writing == foldermsg.EndsWriting && at >= 0:
			f.busy = slices.Delete(f.busy, at, at+1)
		case w.Writing == foldermsg.BeginsWriting && at < 0 && f.number == w.File.Volume.Number:
			f.busy = append(f.busy, name)
		default:
			continue
		}
		g.recordWriting(n, f, name, w.Writing)
	}
}

func (g *gateway) recordWriting(n *node.Node, f *folder, program node.Name, w foldermsg.Writing) {
	if f.mounts > 0 || f.outlived { // or else it ends with the hold
		c := &change{message: foldermsg.Change{Op: foldermsg.Skip, Writing: w, Program: handleFor(program)}}
		g.record(n, f, c)
		g.sendSoon(n, f, c.size())
	}
}

// endWriting is answered by a file's home, once that has found a writer, or the journals have the end.
type endWriting struct {
	File Ref

	suspects node.Set
	counts   node.Round
	tell     node.Ask
}

func (r *endWriting) Serve(t *node.Task) (any, error) {
	in := part.Of(t.Node).inodes.Get(r.File.Inode)
	if r.suspects == nil {
		if r.suspects.Add(t.Node.ID); in != nil {
			r.suspects.AddAll(in.writers)
		}
	}
	if err := r.counts.AskAll(t, r.suspects, countAccesses{r.File}); err != nil {
		return nil, err
	}
	for i := range r.suspects {
		if accessesIn(&r.counts, i).Count[writing] > 0 {
			return nil, nil
		}
	}
	if in != nil && !r.tell.Begun() {
		in.live.busyIn = nil
	}
	return nil, r.tell.Do(t, r.File.Volume.Anchor, tellWriting{r.File, foldermsg.EndsWriting})
}

// flushClosed is what a writer's close asks of a file's home.
type flushClosed struct {
	File Ref

	begun, wasBusy bool
	flush          flushFile
	end            endWriting
}

func (r *flushClosed) Serve(t *node.Task) (any, error) {
	if !r.begun { // the file may be gone once it is flushed
		in := part.Of(t.Node).inodes.Look(r.File.Inode)
		r.begun, r.wasBusy = true, in == nil || in.live.busyIn != nil
		r.flush.File, r.end.File = r.File.Inode, r.File
	}
	if r.end.suspects == nil {
		if _, err := r.flush.Serve(t); err != nil || !r.wasBusy {
			return nil, err
		}
	}
	return r.end.Serve(t)
}
