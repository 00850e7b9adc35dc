package fs

import (
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// A script opens its log for each line, and each open would ask the gateway. So a kernel that opens a file for writing again and
// again is let keep it: that counts as one more open of its own, until it has not been used for keptSpan. Opens meanwhile send nothing.
// To the gateway and the server the file is simply open, so spec/opens holds as it is.
//
// Invariant: no file is kept when it matters that it is closed: as a guest takes its name, as the folder's last job ends, or as a server comes or goes.

func init() { codec.Register(grantKept{}, endKept{}, (*keptTimer)(nil)) }

const (
	keptSpan = node.Second
	// leastReopens leaves out the scratch files that are written twice and then removed, which would cost a recall.
	leastReopens = 3
)

// A keptFile serves only the opens of one mount, since an idle server has closed its descriptors.
type keptFile struct {
	file  Ref
	until int64
}

// useKept reports whether a file is kept here, and then keeps it longer.
func useKept(n *node.Node, file *Ref) bool {
	k := openFilesPart.Of(n).kept[openFile{file.Volume.folder(), file.Inode}]
	if k == nil || k.file.Volume.Mount != file.Volume.Mount {
		return false
	}
	k.until = n.Now() + keptSpan
	n.Switches.Count(tuning.KeptOpens)
	return true
}

// keepOpen returns the answer for an open for writing of a file that h holds: a grantKept, or nil.
func (g *gateway) keepOpen(t *node.Task, f *folder, ref Ref, h *holder) any {
	file := g.files.Get(ref.Inode)
	if file == nil || !h.mayLinger || !g.mayLinger(f, file) || t.From == t.Node.ID || !t.Node.Switches.On(tuning.KeptOpens) {
		return nil
	}
	if file.reopens = min(file.reopens+1, leastReopens); file.reopens < leastReopens {
		return nil
	}
	keepers := f.keepers[ref.Inode]
	keepers.Add(t.From)
	f.keepers[ref.Inode] = keepers
	f.users.Add(t.From)
	return grantKept{ref}
}

// grantKept takes effect on arrival, and so before its recall.
type grantKept struct{ File Ref }

func (g grantKept) Install(n *node.Node) {
	o, key := openFilesPart.Of(n), openFile{g.File.Volume.folder(), g.File.Inode}
	if o.kept[key] == nil {
		countOpen(n, &g.File, 1)
		n.Spawn(&keptTimer{key})
	}
	o.kept[key] = &keptFile{g.File, n.Now() + keptSpan}
}

type keptTimer struct{ file openFile }

func (r *keptTimer) Serve(t *node.Task) (any, error) {
	if k := openFilesPart.Of(t.Node).kept[r.file]; k != nil && t.Node.Now() < k.until {
		return nil, t.WakeAt(k.until)
	}
	stopKeeping(t.Node, r.file)
	return nil, nil
}

func stopKeeping(n *node.Node, file openFile) {
	o := openFilesPart.Of(n)
	if k := o.kept[file]; k != nil {
		delete(o.kept, file)
		countOpen(n, &k.file, -1)
	}
}

// stopKeepingFor is stopKeeping for all the files of a gateway.
func stopKeepingFor(n *node.Node, gateway node.ID) {
	for _, file := range slices.SortedFunc(maps.Keys(openFilesPart.Of(n).kept), openFile.compare) {
		if file.folder.Gateway == gateway {
			stopKeeping(n, file)
		}
	}
}

// recallKept adds to a round the end of a file's keeping. The news of its close comes ahead of the answer.
func (f *folder) recallKept(t *node.Task, round *node.Round, file node.Name) {
	for _, id := range f.keepers[file] {
		round.Ask(t, id, endKept{f.volume().folder(), file})
	}
	delete(f.keepers, file)
}

type endKept struct {
	Folder folderKey
	File   node.Name
}

func (e endKept) Serve(t *node.Task) (any, error) {
	stopKeeping(t.Node, openFile{e.Folder, e.File})
	return nil, nil
}
