package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// An upgrade takes along the changes that a folder has not synced, and the whole of the files that a conflict would have the gateway send again.

func init() {
	codec.Register((*tellBacklogs)(nil), (*tellPart)(nil), (*readPart)(nil))
}

// exportQuery returns the task that answers a message of foldermsg/export.go, or nil for any other.
func exportQuery(peer machine.Peer, m any) node.Request {
	switch m := m.(type) {
	case foldermsg.ListBacklogs:
		return &tellBacklogs{peer: peer}
	case foldermsg.GetPart:
		return &tellPart{peer: peer, asked: m}
	}
	return nil
}

type tellBacklogs struct {
	peer machine.Peer

	begun     bool
	left      []*folder
	gathering gathering
}

func (r *tellBacklogs) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	if !r.begun {
		r.begun, r.left = true, slices.Clone(g.folders)
	}
	for ; len(r.left) > 0; r.left, r.gathering = r.left[1:], (gathering{}) {
		if err := r.gathering.step(t, r.left[0]); err == node.ErrWait {
			return nil, err
		}
	}
	var answer foldermsg.Backlogs
	for _, f := range g.folders {
		if f.journal.synced < f.journal.last {
			answer.Folders = append(answer.Folders, foldermsg.Behind{Folder: f.name, Path: f.path, Served: f.reachable(), Last: f.journal.last})
		}
	}
	t.Node.TellClient(r.peer, answer)
	return nil, nil
}

type tellPart struct {
	peer  machine.Peer
	asked foldermsg.GetPart

	ask node.Ask
}

func (r *tellPart) Serve(t *node.Task) (any, error) {
	g, name := gatewayPart.Of(t.Node), fileOf(r.asked.File)
	var answer foldermsg.Part
	if r.ask.Begun() || g.files.Look(name) != nil {
		var err error
		if answer, err = node.Do[foldermsg.Part](t, &r.ask, name.Home, &readPart{name, r.asked.Offset}); err == node.ErrWait {
			return nil, err
		}
	}
	if f := g.find(r.asked.Folder); f != nil && g.files.Look(name) != nil && answer.Mode != 0 {
		target, _ := g.target(f, name) // its old path will do while it is moving
		answer.Path = target.Path
	}
	t.Node.TellClient(r.peer, answer)
	return nil, nil
}

// readPart is answered by a file's home, with a foldermsg.Part that has no Path.
type readPart struct {
	File   node.Name
	Offset int64
}

func (r *readPart) Serve(t *node.Task) (any, error) {
	s := part.Of(t.Node)
	in := s.inodes.Get(r.File)
	if in == nil {
		return nil, abi.ENOENT
	}
	if in.Size > 0 && in.line.Lock(t) != nil { // the maker of an empty one may have the turn, and wait for a server
		return nil, node.ErrWait
	}
	start := min(r.Offset, in.Size)
	if in.object != nil {
		start = min(in.object.NextData(start), in.Size)
	}
	end := min(start+foldermsg.MostData, in.Size)
	if in.object != nil && start < end {
		end = in.object.NextHoleBefore(start, end)
	}
	data, err := []byte(nil), error(abi.ENODATA)
	if !in.Unfetched {
		data, err = s.readHere(t, &in.Attributes, in, start, int(end-start))
	}
	if err == node.ErrWait {
		return nil, err
	}
	t.Node.Charge(len(data))
	answer := foldermsg.Part{Mode: in.Mode, Size: in.Size, Mtime: in.Mtime, Offset: start, Data: slices.Clone(data)}
	if s.endTurn(t, r.File, in); err != nil {
		return nil, err
	}
	return answer, nil
}
