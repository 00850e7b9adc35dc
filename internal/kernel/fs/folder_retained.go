package fs

import (
	"iter"
	"maps"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
	"rookery/internal/tuning"
)

// A compiler opens hundreds of headers, and each open would wait until the server holds its file. So one that has to wait has the
// server retain descriptors of that file and of its cached neighbours, and its kernel is told so. An open of those for reading sends
// nothing, and is told of late (folder_held.go). spec/opens is the model.
//
// Invariant: a kernel counts a file as retained only while the server has its descriptor. It tells of its opens when that is recalled,
// which is before the file loses a name on the chip, and the descriptor is dropped only behind their Hold.

func init() { codec.Register(grantRetained{}, recallRetained{}, (*dropRetained)(nil)) }

const (
	// retainedAtOnce bounds a batch, and mostRetained the files of a folder.
	retainedAtOnce, mostRetained = 256, 8192
	// A file that the server has declined is offered again only after offerPause.
	offerPause = node.Second
)

// A retention is the gateway's record for one folder. It lasts until the server is lost or idle.
type retention struct {
	files map[node.Name]*retainedBatch
	// batches has the oldest first.
	batches []*retainedBatch
	// leaving has the files that are being dropped. Each is true until its kernels have answered the recall.
	leaving map[node.Name]bool
	// kernels are all that have been told of any.
	kernels node.Set
	// most bounds the files. It falls once they have filled the server, since room comes back only after a recall.
	most int
	// ungranted counts the files of the batches that no kernel has been told of.
	ungranted int
}

// A retainedBatch is the files of one offer. Only those that its retention has for it still count.
type retainedBatch struct {
	files    []node.Name
	question *question // until it has been answered
	kernels  node.Set
	left     int
}

func (r *retention) has(file node.Name) bool {
	if r == nil {
		return false
	}
	_, leaving := r.leaving[file]
	return leaving || r.files[file] != nil
}

// hasRoomAhead keeps what is offered ahead of a walk from pushing out what is in use, or is nearer. find runs far ahead of the cat that it feeds.
func (r *retention) hasRoomAhead() bool { return r == nil || r.ungranted < r.most/2 }

func (r *retention) filesOf(b *retainedBatch) []node.Name {
	return slices.DeleteFunc(slices.Clone(b.files), func(file node.Name) bool { return r.files[file] != b })
}

func (r *retention) remove(file node.Name) {
	b := r.files[file]
	delete(r.files, file)
	r.ungranted -= count(len(b.kernels) == 0)
	if b.left--; b.left == 0 {
		r.batches = slices.DeleteFunc(r.batches, func(other *retainedBatch) bool { return other == b })
	}
}

// mayOffer reports whether nothing is being done to a file, and the chip has its bytes if it is a regular one.
func (g *gateway) mayOffer(n *node.Node, f *folder, name node.Name) bool {
	file := g.files.Look(name)
	if file == nil || f.retention.has(name) || n.Now() < file.offerAfter || len(file.names) != 1 || file.seen.ID == (foldermsg.FileID{}) ||
		slices.Contains(file.newTo, f.number) {
		return false
	}
	isCached := file.isRegular() && file.links == 1 && file.refusal == 0 && (file.content != image.Hash{} || file.flushes > 0 || file.seen.Version.Size == 0)
	return (isCached || file.directory != nil) && file.moving == 0 && !g.unanswered(file.lastChange)
}

// offerAround has a file that is being opened retained, with those of its type that are listed near it.
func (g *gateway) offerAround(n *node.Node, f *folder, file Ref) {
	if !g.mayOffer(n, f, file.Inode) {
		return
	}
	at := g.files.Look(file.Inode).names[0]
	sh := part.Of(n).shards.Look(at.Dir)
	sl := sh.slots.byName.Look(at.Name)
	if sl == nil || sl.position == 0 {
		return
	}
	if g.offer(n, f, at.Dir, sh.slots.added.block(sl, retainedAtOnce), func(e Entry) bool { return e.Type == sl.entry.Type }) {
		if f.walk.reads = f.walk.reads || !sl.entry.isDir(); f.walk.underWay(n) {
			g.noteWait(n, f, Ref{file.Volume, at.Dir})
		}
	}
}

// offer is for the wanted files among some names of a directory. It reports whether there were any.
func (g *gateway) offer(n *node.Node, f *folder, dir node.Name, names iter.Seq[*slot], wanted func(Entry) bool) bool {
	if f.name.Sparse || f.mounts == 0 || !f.isPresent() {
		return false
	}
	target, err := g.target(f, dir)
	g.eachAbove(dir, func(_ node.Name, above *hostFile) {
		if above.directory.frozen { // a merge may be about to take it out of the folder
			err = errBusy
		}
	})
	if err != nil || target.Path == "" {
		return false
	}
	b, offer := new(retainedBatch), foldermsg.Retain{Dir: target.Seen.ID, Path: target.Path}
	for sl := range names {
		if wanted(sl.entry) && sl.claims == 0 && g.mayOffer(n, f, sl.entry.Inode) {
			b.files = append(b.files, sl.entry.Inode)
			offer.Files = append(offer.Files, foldermsg.Offered{Name: sl.name, Handle: handleFor(sl.entry.Inode), ID: g.files.Look(sl.entry.Inode).seen.ID})
		}
	}
	if b.left = len(b.files); b.left == 0 || !n.Switches.Use(tuning.Retention) {
		return false
	}
	if f.retention == nil {
		f.retention = &retention{files: map[node.Name]*retainedBatch{}, leaving: map[node.Name]bool{}, most: mostRetained}
	}
	r := f.retention
	for r.batches = append(r.batches, b); len(r.files)+b.left > r.most; {
		g.drop(n, f, r.filesOf(r.batches[0]))
	}
	for _, file := range b.files {
		r.files[file] = b
	}
	r.ungranted += b.left
	b.question = g.ask(n, f, f.top, func(number uint64) any { return foldermsg.Hold{Question: number, Retain: offer} })
	return true
}

// takeRetained is given each Held before that is handed on.
func (g *gateway) takeRetained(n *node.Node, f *folder, m *foldermsg.Held) {
	r, q := f.retention, f.question(m.Question)
	if r == nil || q == nil {
		return
	}
	i := slices.IndexFunc(r.batches, func(b *retainedBatch) bool { return b.question == q })
	if i < 0 {
		return
	}
	b, retained := r.batches[i], map[foldermsg.Handle]bool{}
	for _, handle := range m.Retained {
		retained[handle] = true
	}
	lacking := b.left - len(m.Retained)
	freed := m.Full && g.makeRoom(n, f.name.Account, b, lacking)
	for _, name := range r.filesOf(b) {
		if !retained[handleFor(name)] {
			if r.remove(name); !freed {
				g.files.Get(name).offerAfter = n.Now() + offerPause
			}
		}
	}
	b.question = nil
}

// makeRoom drops the oldest batches of an account's folder that has most, and reports whether there were any.
func (g *gateway) makeRoom(n *node.Node, account foldermsg.Account, spared *retainedBatch, wanted int) (freed bool) {
	var fullest *folder
	for _, f := range g.folders {
		if f.name.Account == account && f.retention != nil && (fullest == nil || len(f.retention.files) > len(fullest.retention.files)) {
			fullest = f
		}
	}
	r := fullest.retention
	if slices.Contains(r.batches, spared) {
		r.most = max(retainedAtOnce, (len(r.files)-wanted)/4*3)
	}
	for left := len(r.files) - max(wanted, len(r.files)/4); len(r.files) > left && len(r.batches) > 0 && r.batches[0] != spared; freed = true {
		g.drop(n, fullest, r.filesOf(r.batches[0]))
	}
	return freed
}

// retainedWith returns the answer for an open: a grantRetained, or nil. If that waits for the host anyway, it also does for an offer.
func (g *gateway) retainedWith(t *node.Task, f *folder, file node.Name, waits bool) (any, error) {
	r := f.retention
	if r == nil || r.files[file] == nil {
		return nil, nil
	}
	b := r.files[file]
	if b.question != nil && !b.question.done && waits {
		if f.sendTimer != nil {
			g.send(t.Node, f)
		}
		return nil, g.changed.Wait(t)
	} else if b.question != nil {
		return nil, nil
	}
	if len(b.kernels) == 0 {
		r.ungranted -= b.left
	}
	b.kernels.Add(t.From)
	r.kernels.Add(t.From)
	return grantRetained{f.volume().folder(), g.lastNumber, r.filesOf(b)}, nil
}

// unretain has some files dropped by every folder that has them retained. It reports whether any is still to be.
func (g *gateway) unretain(n *node.Node, files ...node.Name) (leaving bool) {
	for _, f := range g.folders {
		if r := f.retention; r != nil && slices.ContainsFunc(files, r.has) {
			g.drop(n, f, slices.DeleteFunc(slices.Clone(files), func(file node.Name) bool { return r.files[file] == nil }))
			leaving = true
		}
	}
	return leaving
}

// retainedAt returns the files that are retained at or beneath one.
func (g *gateway) retainedAt(top node.Name) (files []node.Name) {
	for _, f := range g.folders {
		if r := f.retention; r != nil && g.isDirectory(top) {
			for _, name := range slices.Concat(slices.SortedFunc(maps.Keys(r.files), compareInodes), slices.SortedFunc(maps.Keys(r.leaving), compareInodes)) {
				if file := g.files.Look(name); name == top || file != nil && g.isBeneath(file.parent(), top) {
					files = append(files, name)
				}
			}
		} else if r.has(top) {
			files = append(files, top)
		}
	}
	return files
}

// mayBeOpenUntold reports whether the recall of any of some files is under way.
func (g *gateway) mayBeOpenUntold(files []node.Name) bool {
	return slices.ContainsFunc(g.folders, func(f *folder) bool {
		return f.retention != nil && slices.ContainsFunc(files, func(file node.Name) bool { return f.retention.leaving[file] })
	})
}

func (g *gateway) drop(n *node.Node, f *folder, files []node.Name) {
	r := f.retention
	task := &dropRetained{folder: f, retention: r}
	for _, file := range files {
		if b := r.files[file]; b != nil {
			task.kernels.AddAll(b.kernels)
			task.files, r.leaving[file] = append(task.files, file), true
			r.remove(file)
		}
	}
	if task.files != nil {
		n.Spawn(task)
	}
}

type dropRetained struct {
	folder    *folder
	retention *retention
	files     []node.Name
	kernels   node.Set

	recalls  node.Round
	recalled bool
	holders  []*holder
}

func (d *dropRetained) Serve(t *node.Task) (any, error) {
	g, f := gatewayPart.Of(t.Node), d.folder
	if err := d.recalls.AskAll(t, d.kernels, recallRetained{f.volume().folder(), d.files}); err != nil {
		return nil, err
	}
	if !d.recalled {
		d.recalled = true
		for _, file := range d.files {
			if d.retention.leaving[file] = false; f.holds[file] != nil {
				d.holders = append(d.holders, f.holds[file])
			}
		}
		g.changed.WakeAll()
	}
	if slices.ContainsFunc(d.holders, func(h *holder) bool { return h.question == nil && !h.done }) {
		return nil, g.changed.Wait(t)
	}
	var m foldermsg.Hold
	for _, file := range d.files {
		delete(d.retention.leaving, file)
		m.Dropped = append(m.Dropped, handleFor(file))
	}
	if f.retention == d.retention {
		g.ask(t.Node, f, f.top, func(number uint64) any {
			m.Question = number
			return m
		})
	}
	g.changed.WakeAll()
	return nil, nil
}

// closeAhead goes before the status of a folder's last job. The server has then closed most by the time that the host can act on that,
// as by unmounting the disk.
func (g *gateway) closeAhead(n *node.Node, f *folder) {
	f.endLingering(n, nil)
	if f.retention != nil {
		g.drop(n, f, slices.SortedFunc(maps.Keys(f.retention.files), compareInodes))
	}
	for _, h := range f.holders {
		h.hurry(n)
	}
}

// endRetention is for a server that has lost its descriptors, or is about to close them.
func (f *folder) endRetention(n *node.Node) {
	if f.retention != nil {
		for _, id := range f.retention.kernels {
			n.Tell(id, recallRetained{Folder: f.volume().folder()})
		}
		f.retention = nil
	}
}

// retainedFiles are those of one folder that a kernel has been told of. They serve the mounts up to a number, since the end of a
// retention may still be on its way when a later job comes.
type retainedFiles struct {
	upTo  uint32
	files map[node.Name]bool
}

type retainedHere struct{ in map[folderKey]*retainedFiles }

var retainedPart = node.NewPart(func(*node.Node) *retainedHere { return &retainedHere{map[folderKey]*retainedFiles{}} })

func isRetained(n *node.Node, file *Ref) bool {
	r := retainedPart.Of(n).in[file.Volume.folder()]
	return r != nil && file.Volume.Mount <= r.upTo && r.files[file.Inode]
}

// grantRetained takes effect on arrival, and so before its recall.
type grantRetained struct {
	Folder folderKey
	UpTo   uint32
	Files  []node.Name
}

func (g grantRetained) Install(n *node.Node) {
	in := retainedPart.Of(n).in
	if in[g.Folder] == nil {
		in[g.Folder] = &retainedFiles{files: map[node.Name]bool{}}
	}
	r := in[g.Folder]
	r.upTo = g.UpTo
	for _, file := range g.Files {
		r.files[file] = true
	}
}

// recallRetained is a request for some files, or a notice for all.
type recallRetained struct {
	Folder folderKey
	Files  []node.Name
}

func (c recallRetained) Serve(t *node.Task) (any, error) {
	if r := retainedPart.Of(t.Node).in[c.Folder]; r != nil {
		for _, file := range c.Files {
			delete(r.files, file)
		}
	}
	TellOpenFiles(t.Node)
	return nil, nil
}

func (c recallRetained) Deliver(n *node.Node, _ node.ID) {
	delete(retainedPart.Of(n).in, c.Folder)
	TellOpenFiles(n)
}
