package fs

import (
	"cmp"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// An export takes along what the gateway would need if a folder's server came back: the whole of the files that a conflict would
// have it send again, and what jobs have used in the server's absence.

func init() {
	codec.Register((*tellBacklogs)(nil), (*tellPart)(nil), (*readPart)(nil), (*tellUses)(nil))
}

// exportQuery returns the task that answers a message of foldermsg/export.go, or nil for any other.
func exportQuery(peer machine.Peer, m any) node.Request {
	switch m := m.(type) {
	case foldermsg.ListBacklogs:
		return &tellBacklogs{peer: peer}
	case foldermsg.GetPart:
		return &tellPart{peer: peer, asked: m}
	case foldermsg.GetUses:
		return &tellUses{peer: peer, asked: m}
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
	g, name := gatewayPart.Of(t.Node), fileFor(r.asked.File)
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

// fileFor undoes handleFor.
func fileFor(h foldermsg.Handle) node.Name {
	return node.Name{Home: node.ID(uint16(h)), Serial: uint64(h >> 16)}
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
	if err := in.line.Lock(t); err != nil {
		return nil, err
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

type tellUses struct {
	peer  machine.Peer
	asked foldermsg.GetUses

	folder *folder
	round  node.Round
}

func (r *tellUses) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	var answer foldermsg.Uses
	if r.folder = cmp.Or(r.folder, g.find(r.asked.Folder)); r.folder != nil {
		if err := gatherReads(t, r.folder, &r.round); err == node.ErrWait {
			return nil, err
		}
		if f := r.folder; !f.reachable() || f.absence.catchingUp > 0 {
			answer.List = r.list(t.Node, g, f)
		}
	}
	t.Node.TellClient(r.peer, answer)
	return nil, nil
}

func (r *tellUses) list(n *node.Node, g *gateway, f *folder) (uses []foldermsg.Use) {
	for _, dir := range f.directories {
		record, sh := g.files.Look(dir), part.Of(n).shards.Look(dir)
		if record == nil || sh == nil {
			continue
		}
		for _, name := range slices.Sorted(maps.Keys(record.directory.looks)) {
			file := dir
			if name != "." {
				file = sh.entry(name).Inode
			}
			path, err := g.pathTo(f, hostName{dir, name})
			use := r.useOf(n, g, f, file, r.lastOf(record.directory.looks[name]))
			if use.Path, use.Listed = path, name == "."; err != abi.ENOENT && use.Until > use.Since {
				uses = append(uses, use)
			}
		}
	}
	return uses
}

// useOf describes a file, which may be none, whose name the job has last looked at on a date.
func (r *tellUses) useOf(n *node.Node, g *gateway, f *folder, name node.Name, looked int64) foldermsg.Use {
	use := foldermsg.Use{Since: f.absence.since, Until: looked}
	file := g.files.Look(name)
	if file == nil {
		return use
	}
	if use.Until = max(looked, r.lastOf(file.reads)); r.reliedOnLock(f, name, file) {
		use.Until = n.Date()
	}
	// The host may have a change that has no Result, and then its version is not the one that was seen.
	inDoubt := g.unanswered(file.lastChange) && (file.lastChange.folder != f.number || f.journal.answered < f.journal.everSent)
	if file.seen.ID != (foldermsg.FileID{}) && !inDoubt {
		use.Mode, use.Seen = file.mode, file.seen
	}
	return use
}

// reliedOnLock reports whether a lock that went with the server was to keep a file as it is.
func (r *tellUses) reliedOnLock(f *folder, name node.Name, file *hostFile) bool {
	return slices.Contains(r.asked.Mounts, f.absence.loser(name)) || slices.ContainsFunc(file.reads, func(read mountRead) bool {
		return slices.Contains(r.asked.Mounts, read.Mount) && f.absence.wasUnderLostLock(read, f.held[name] > 0)
	})
}

func (r *tellUses) lastOf(reads []mountRead) (last int64) {
	for _, mount := range r.asked.Mounts {
		last = max(last, lastRead(reads, mount))
	}
	return last
}

// MountNumbers names some volumes of live folders for foldermsg.GetUses.
func MountNumbers(volumes []Volume) (numbers []uint32) {
	for _, v := range volumes {
		numbers = append(numbers, v.Mount)
	}
	return numbers
}
