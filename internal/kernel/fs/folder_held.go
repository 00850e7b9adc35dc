package fs

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The chip knows a file of the host's by its path, but a guest that has one open keeps it whatever the host does to its name. So the
// server holds a descriptor of each file and directory that stays open. If the host takes the name that the chip knows, that tells
// where it has gone, and serves for reads and writes if it has gone altogether.
//
// Most files are closed again at once. So a kernel tells of one only when it has been open for a moment, or before output,
// by which the host could learn that it is open.

func init() { codec.Register(tellHeld{}, (*heldTimer)(nil), (*tracer)(nil), (*holder)(nil)) }

// An openFile is one of a live folder, at a kernel that has it open.
type openFile struct {
	folder folderKey
	inode  node.Name
}

func (a openFile) compare(b openFile) int {
	return cmp.Or(cmp.Compare(a.folder.Gateway, b.folder.Gateway), cmp.Compare(a.folder.Number, b.folder.Number), compareInodes(a.inode, b.inode))
}

type openFiles struct {
	counts map[openFile]int32
	// untold are those that have been opened or closed since their gateways were last told.
	untold   map[openFile]bool
	hasTimer bool
}

var openFilesPart = node.NewPart(func(*node.Node) *openFiles {
	return &openFiles{counts: map[openFile]int32{}, untold: map[openFile]bool{}}
})

// countOpen follows each hold of a file and its end, in any volume.
func countOpen(n *node.Node, r *Ref, more int32) {
	if r.Volume.Kind != Live {
		return
	}
	o, file := openFilesPart.Of(n), openFile{r.Volume.folder(), r.Inode}
	wasOpen := o.counts[file] > 0
	if o.counts[file] += more; o.counts[file] <= 0 {
		delete(o.counts, file)
	}
	switch {
	case wasOpen == (o.counts[file] > 0):
	case o.untold[file]:
		delete(o.untold, file)
	default:
		if o.untold[file] = true; !o.hasTimer {
			o.hasTimer = true
			n.Spawn(&heldTimer{n.Now() + usualDelay})
		}
	}
}

type heldTimer struct{ at int64 }

func (r *heldTimer) Serve(t *node.Task) (any, error) {
	if t.Node.Now() < r.at {
		return nil, t.WakeAt(r.at)
	}
	openFilesPart.Of(t.Node).hasTimer = false
	TellOpenFiles(t.Node)
	return nil, nil
}

// TellOpenFiles has the servers of live folders hold the files that are open on this kernel. It goes before a write of output.
func TellOpenFiles(n *node.Node) { tellOpenFiles(n, func(openFile) bool { return true }) }

func tellOpenFiles(n *node.Node, due func(openFile) bool) {
	o := openFilesPart.Of(n)
	if len(o.untold) == 0 {
		return
	}
	files, tell := slices.SortedFunc(maps.Keys(o.untold), openFile.compare), tellHeld{}
	files = slices.DeleteFunc(files, func(file openFile) bool { return !due(file) })
	for i, file := range files {
		delete(o.untold, file)
		if o.counts[file] > 0 {
			tell.Opened = append(tell.Opened, file.inode)
		} else {
			tell.Closed = append(tell.Closed, file.inode)
		}
		if tell.Folder = file.folder.Number; i+1 == len(files) || files[i+1].folder != file.folder {
			n.Tell(file.folder.Gateway, tell)
			tell = tellHeld{}
		}
	}
}

// KeepFolders has some folders count as open, for processes that have outlived their job, or ends that.
func KeepFolders(n *node.Node, volumes []Volume, keep bool) {
	for _, v := range volumes {
		tell := tellHeld{Folder: v.Number, Opened: []node.Name{v.root().Inode}}
		if !keep {
			tell.Opened, tell.Closed = nil, tell.Opened
		}
		n.Tell(v.Anchor, tell)
	}
}

type tellHeld struct {
	Folder         uint32
	Opened, Closed []node.Name
}

func (tell tellHeld) Deliver(n *node.Node, _ node.ID) {
	f := gatewayPart.Of(n).folder(tell.Folder)
	if f == nil {
		return
	}
	var changed []node.Name
	for _, file := range tell.Opened {
		if f.held[file]++; f.held[file] == 1 {
			changed = append(changed, file)
			gatewayPart.Of(n).traceIfLost(n, f, file)
			gatewayPart.Of(n).severIfReleased(f, file)
		}
	}
	for _, file := range tell.Closed {
		if f.held[file]--; f.held[file] == 0 {
			delete(f.held, file)
			changed = append(changed, file)
		}
	}
	f.hold(n, changed)
	if f.lingers || f.outlived && len(f.servers) == 0 {
		gatewayPart.Of(n).tidy(n, f)
	}
}

// hold has the server told whether some files are open.
func (f *folder) hold(n *node.Node, files []node.Name) {
	if len(files) > 0 {
		h := &holder{folder: f, files: files}
		f.holders = append(f.holders, h)
		n.Spawn(h)
	}
}

// isDue reports whether output must wait for it. Nothing rests on the news of a close.
func (h *holder) isDue() bool {
	return !h.done && slices.ContainsFunc(h.files, func(file node.Name) bool { return h.folder.held[file] > 0 })
}

// A holder puts one Hold.
type holder struct {
	folder *folder
	files  []node.Name

	question *question
	reads    node.Round
	done     bool
}

func (h *holder) Serve(t *node.Task) (any, error) {
	g, f := gatewayPart.Of(t.Node), h.folder
	if h.question == nil {
		var m foldermsg.Hold
		for _, file := range h.files {
			if f.held[file] == 0 || g.files.Look(file) == nil {
				m.Closed = append(m.Closed, handleFor(file))
			} else if target, err := g.target(f, file); err == nil {
				if m.Open = append(m.Open, target); g.files.Look(file).mapped {
					m.Mapped = append(m.Mapped, target.Handle)
				}
			} else {
				return nil, g.changed.Wait(t)
			}
		}
		h.question = g.ask(t.Node, f, f.top, func(number uint64) any {
			m.Question = number
			return m
		})
	}
	if err := h.question.wait(t); err == node.ErrWait {
		return nil, err
	}
	if held, _ := h.question.answer.(foldermsg.Held); len(held.Lost) > 0 {
		if err := gatherReads(t, f, &h.reads); err == node.ErrWait {
			return nil, err
		}
		for _, file := range held.Lost {
			g.blameLost(f, fileOf(file))
		}
	}
	h.done, f.holders = true, slices.DeleteFunc(f.holders, func(other *holder) bool { return other == h })
	g.changed.WakeAll()
	return nil, nil
}

// traceHeld follows the host's taking of a file's last name. It finds what is open of that file, or beneath that directory.
func (g *gateway) traceHeld(n *node.Node, name node.Name) {
	for _, f := range g.folders {
		open := []node.Name{name}
		if g.isDirectory(name) {
			open = slices.SortedFunc(maps.Keys(f.held), compareInodes)
		}
		for _, file := range open {
			if f.held[file] > 0 && g.isBeneath(file, name) {
				g.trace(n, f, file)
			}
		}
	}
}

// A tracer asks where a file is, and lists the directories on the way there. The last of those gives it its name back.
type tracer struct {
	folder *folder
	file   node.Name

	question *question
	lister   *lister
	rest     string // of the path, from the lister's directory
	tries    int
}

func (r *tracer) Serve(t *node.Task) (any, error) {
	g := gatewayPart.Of(t.Node)
	if err := r.step(t, g); err == node.ErrWait {
		return nil, err
	}
	if r.lister != nil && r.tries < mostTries && g.isDirectory(r.file) && !g.isBeneath(r.file, r.folder.top) { // it has moved on
		*r = tracer{folder: r.folder, file: r.file, tries: r.tries + 1}
		return r.Serve(t)
	}
	r.folder.tracing--
	g.changed.WakeAll()
	return nil, nil
}

func (r *tracer) step(t *node.Task, g *gateway) error {
	n, f := t.Node, r.folder
	if r.question == nil {
		m := foldermsg.Locate{File: handleFor(r.file)}
		if g.isDirectory(r.file) {
			m.Dir = g.files.Look(r.file).seen.ID
		}
		r.question = g.ask(n, f, r.file, func(number uint64) any {
			m.Question = number
			return m
		})
	}
	if err := r.question.wait(t); err != nil {
		return err
	}
	found := r.question.answer.(foldermsg.Located)
	if found.Path == "" {
		g.takeWritten(n, f, r.file, found.Version)
		return nil
	}
	if r.lister == nil {
		r.list(n, f.top, found.Path)
	}
	if r.lister.done {
		name, rest, more := strings.Cut(r.rest, "/")
		if !more || !g.isDirectory(r.lister.dir) || !part.Of(n).shards.Look(r.lister.dir).entry(name).isDir() {
			return nil
		}
		r.list(n, part.Of(n).shards.Look(r.lister.dir).entry(name).Inode, rest)
	}
	return g.changed.Wait(t)
}

func (r *tracer) list(n *node.Node, dir node.Name, rest string) {
	r.lister, r.rest = &lister{folder: r.folder, dir: dir, all: true}, rest
	n.Spawn(r.lister)
}

func hasOtherBytes(a, b foldermsg.Version) bool { return a.Size != b.Size || a.Mtime != b.Mtime }
