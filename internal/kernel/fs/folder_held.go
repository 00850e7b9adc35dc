package fs

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// The chip knows a file of the host's by its path, but a guest that has one open keeps it whatever the host does to its name. So the
// server holds a descriptor of each file and directory that stays open. If the host takes the name that the chip knows, that tells
// where it has gone, and serves for reads and writes if it has gone altogether.
//
// An open or a chdir waits for that (folder_open.go), and the gateway is told of a close at once (folder_linger.go). Of a retained file, a running program or a mount, a
// kernel tells only when it has had that for a moment. Of the last two it also tells before output, by which the host could learn of them.

func init() { codec.Register(tellHeld{}, (*heldTimer)(nil), (*tracer)(nil), (*holder)(nil)) }

// An openFile is one of a live folder, at a kernel that has it open.
type openFile struct {
	folder folderKey
	inode  node.Name
}

func (a openFile) compare(b openFile) int {
	return cmp.Or(a.folder.compare(b.folder), compareInodes(a.inode, b.inode))
}

type openFiles struct {
	counts map[openFile]int32
	kept   map[openFile]*keptFile
	// untold are those that their gateways do not know to be open.
	untold map[openFile]bool
	// unretained says that one of those may not be retained. The end of a retention has them all told.
	unretained, hasTimer bool
}

var openFilesPart = node.NewPart(func(*node.Node) *openFiles {
	return &openFiles{counts: map[openFile]int32{}, kept: map[openFile]*keptFile{}, untold: map[openFile]bool{}}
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
	case wasOpen:
		n.Tell(file.folder.Gateway, tellHeld{Folder: file.folder.Number, Closed: []node.Name{file.inode}})
	default:
		o.unretained = o.unretained || !isRetained(n, r)
		if o.untold[file] = true; !o.hasTimer {
			o.hasTimer = true
			n.Spawn(&heldTimer{n.Now() + usualDelay})
		}
	}
}

// UsesOwnFiles reports whether a guest has a file of a live folder open on a kernel that has made it, and is its home.
func UsesOwnFiles(n *node.Node) bool {
	o := openFilesPart.Of(n)
	return slices.ContainsFunc(slices.SortedFunc(maps.Keys(o.counts), openFile.compare), func(f openFile) bool {
		return f.inode.Home == n.ID && f.folder.Gateway != n.ID && int(o.counts[f]) > count(o.kept[f] != nil)
	})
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

// TellBeforeOutput is TellOpenFiles, unless the servers have descriptors of them all already.
func TellBeforeOutput(n *node.Node) {
	if openFilesPart.Of(n).unretained {
		TellOpenFiles(n)
	}
}

// TellOpenFiles has the servers of live folders hold the files that are open on this kernel.
func TellOpenFiles(n *node.Node) {
	o := openFilesPart.Of(n)
	if o.unretained = false; len(o.untold) == 0 {
		return
	}
	files, tell := slices.SortedFunc(maps.Keys(o.untold), openFile.compare), tellHeld{}
	clear(o.untold)
	for i, file := range files {
		if tell.Folder, tell.Opened = file.folder.Number, append(tell.Opened, file.inode); i+1 == len(files) || files[i+1].folder != file.folder {
			n.Tell(file.folder.Gateway, tell)
			tell = tellHeld{}
		}
	}
}

// tellOpen is TellOpenFiles for one file, of any volume.
func tellOpen(n *node.Node, r Ref) {
	if o, file := openFilesPart.Of(n), (openFile{r.Volume.folder(), r.Inode}); r.Volume.Kind == Live && o.untold[file] {
		delete(o.untold, file)
		n.Tell(file.folder.Gateway, tellHeld{Folder: file.folder.Number, Opened: []node.Name{file.inode}})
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
	g := gatewayPart.Of(n)
	var changed, told []node.Name
	for _, file := range tell.Opened {
		if f.held[file]++; f.held[file] == 1 {
			if changed = append(changed, file); !g.reopen(f, file) {
				told = append(told, file)
			}
			g.severIfReleased(f, file)
		}
	}
	for _, file := range tell.Closed {
		if f.held[file]--; f.held[file] == 0 {
			delete(f.held, file)
			delete(f.keepers, file)
			g.pickUp(n, f, file)
			if changed = append(changed, file); !g.linger(n, f, file) {
				told = append(told, file)
			}
		}
	}
	f.hold(n, told)
	for _, file := range changed {
		if f.held[file] > 0 {
			g.traceIfLost(n, f, file)
		} else if g.endSparing(file) {
			g.tellNameless(n, f, file, g.files.Look(file).links)
		}
	}
	if f.lingers || f.outlived || len(f.servers) > 0 {
		g.tidy(n, f)
	}
}

// hold has the server told whether some files are open.
func (f *folder) hold(n *node.Node, files []node.Name) {
	if len(files) == 0 {
		return
	}
	h := &holder{folder: f, files: files}
	f.holders = append(f.holders, h)
	for _, file := range files {
		f.holds[file] = h
	}
	n.Spawn(h)
}

// isHolding reports whether the server has a descriptor of a file, or is about to, for whatever is sent now.
func (f *folder) isHolding(file node.Name) bool {
	return f.reachable() && f.holds[file] != nil && f.holds[file].refusal(file) == nil
}

// isDue reports whether output must wait for it. Nothing rests on the news of a close.
func (h *holder) isDue() bool {
	return !h.done && slices.ContainsFunc(h.files, func(file node.Name) bool { return h.folder.held[file] > 0 })
}

// A holder puts one Hold.
type holder struct {
	folder *folder
	files  []node.Name

	begun    bool
	flushes  node.Round
	question *question
	// awaited says that a call waits for it. It may be done and not answered, if the server has gone.
	awaited, done, answered bool
	// compares says that it tells of bytes which the chip has from another folder.
	compares bool
	// mayLinger is as in the answer.
	mayLinger bool
	// unheld are those of its files that the server could not hold.
	unheld []foldermsg.Unheld
}

// hurry is for a call that comes to wait for it.
func (h *holder) hurry(n *node.Node) {
	if h.awaited = true; h.question != nil && !h.question.sent && h.folder.sendTimer != nil {
		gatewayPart.Of(n).send(n, h.folder)
	}
}

// refusal is why the server does not hold a file, or nil.
func (h *holder) refusal(file node.Name) error {
	if i := slices.IndexFunc(h.unheld, func(u foldermsg.Unheld) bool { return fileOf(u.File) == file }); i >= 0 {
		return h.unheld[i].Errno
	}
	return nil
}

func (h *holder) Serve(t *node.Task) (any, error) {
	g, f := gatewayPart.Of(t.Node), h.folder
	if !h.begun {
		h.begun = true
		for _, file := range h.files { // its last changes need the descriptor too
			if f.held[file] == 0 && f.writers[file.Home] != 0 {
				h.flushes.Ask(t, file.Home, &flushFile{File: file})
			}
		}
	}
	if err := h.flushes.Wait(); err != nil {
		return nil, err
	}
	if h.question == nil {
		m, err := h.message(g)
		if err != nil {
			return nil, g.changed.Wait(t)
		}
		g.introduceBytes(f, m.Open)
		h.question = g.ask(t.Node, f, f.top, func(number uint64) any {
			m.Question = number
			return m
		})
		if h.awaited {
			h.hurry(t.Node)
		}
		if f.retention != nil && len(f.retention.leaving) > 0 { // their drop may wait for this
			g.changed.WakeAll()
		}
	}
	if err := h.question.wait(t); err == node.ErrWait {
		return nil, err
	}
	held, answered := h.question.answer.(foldermsg.Held)
	h.unheld, h.question, h.answered, h.mayLinger = held.Unheld, nil, answered, held.MayLinger
	f.endLingering(t.Node, func(c closedFile) bool { return f.holds[c.name] == h && (!h.mayLinger || h.refusal(c.name) != nil) })
	for _, name := range h.files {
		if file := g.files.Get(name); file != nil {
			file.held = g.isHeldApartFrom(nil, name) && (file.held || answered && f.held[name] > 0 && h.refusal(name) == nil)
		}
	}
	h.done, f.holders = true, slices.DeleteFunc(f.holders, func(other *holder) bool { return other == h })
	g.changed.WakeAll()
	return nil, nil
}

// message fails while a file has no path. Only the last holder of a file closes it, since any other may have missed a flush.
func (h *holder) message(g *gateway) (m foldermsg.Hold, _ error) {
	f := h.folder
	for _, name := range h.files {
		if file := g.files.Look(name); (f.held[name] > 0 || f.isLingering(name)) && file != nil {
			target, err := g.target(f, name)
			if err != nil {
				return m, err
			}
			if m.Open = append(m.Open, target); file.mapped {
				m.Mapped = append(m.Mapped, target.Handle)
			}
		} else if f.holds[name] == h {
			m.Closed = append(m.Closed, handleFor(name))
		}
	}
	for _, handle := range m.Closed {
		if f.held[fileOf(handle)] == 0 {
			delete(f.holds, fileOf(handle))
		}
	}
	return m, nil
}

// traceHeld follows the host's taking of a name. It finds what has left its folder with that, and is open.
func (g *gateway) traceHeld(n *node.Node, name node.Name) {
	for _, f := range g.folders {
		open := []node.Name{name}
		if g.isDirectory(name) {
			open = slices.SortedFunc(maps.Keys(f.held), compareInodes)
		}
		for _, held := range open {
			if file := g.files.Look(held); f.held[held] > 0 && file != nil &&
				(held == name || slices.ContainsFunc(file.names, func(at hostName) bool { return g.isBeneath(at.Dir, name) })) {
				g.trace(n, f, held)
			}
		}
	}
}

// A tracer asks where a file is, and lists the directories on the way there. The last of those gives it its name back.
type tracer struct {
	folder *folder
	file   node.Name
	// follows says that it is for a guest's watch. The file keeps its inode until the tracer has ended.
	follows bool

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
	if r.lister != nil && r.tries < mostTries && (g.hasLeft(r.file) || g.isDirectory(r.file) && !g.isBeneath(r.file, r.folder.top)) { // it has moved on
		*r = tracer{folder: r.folder, file: r.file, follows: r.follows, tries: r.tries + 1}
		return r.Serve(t)
	}
	if file := g.files.Look(r.file); r.follows && file != nil && !file.released && len(file.names) == 0 {
		r.giveUp(t.Node, g, file)
	}
	if r.folder.tracing--; r.folder.tracing == 0 {
		r.folder.traced = nil
	}
	g.changed.WakeAll()
	return nil, nil
}

// giveUp ends the watches of a file that has no name in the folder, unless it has one elsewhere. Only a server that holds
// it can count its links. Otherwise those that it was not seen to lose are taken to be there still.
func (r *tracer) giveUp(n *node.Node, g *gateway, file *hostFile) {
	found, _ := r.question.answer.(foldermsg.Located)
	links := found.Stat.Links
	if found.Stat.Mode == 0 && file.directory == nil && file.links > 1 && !file.lostLast {
		links = file.links - 1
	}
	if links == 0 {
		var tale narration
		tale.lose(file.entry(r.file), true)
		tellWatchers(n, tale.events)
	}
	if file.directory == nil && found.Stat.Links > 0 && r.folder.followed[r.file] {
		g.files.Get(r.file).adrift = true
	} else if file.directory == nil {
		g.tellNameless(n, r.folder, r.file, links)
	}
}

func (r *tracer) step(t *node.Task, g *gateway) error {
	n, f := t.Node, r.folder
	if r.question == nil {
		r.question = g.ask(n, f, r.file, func(number uint64) any {
			return foldermsg.Locate{Question: number, File: handleFor(r.file)}
		})
	}
	if err := r.question.wait(t); err != nil {
		if err == abi.ESTALE && g.isDirectory(r.file) && f.held[r.file] > 0 && f.journal.term > 1 {
			d := g.files.Get(r.file).directory
			d.untraceable = !d.seenRemoved
		}
		return err
	}
	found := r.question.answer.(foldermsg.Located)
	if found.Path == "" {
		if g.isDirectory(r.file) {
			d := g.files.Get(r.file).directory
			d.departed, d.seenRemoved, d.untraceable = found.Stat.Links > 0, found.Stat.Links == 0, false
			postRecalls(n, r.file)
		}
		return nil
	}
	if r.lister == nil {
		r.list(n, f.top, found.Path)
	}
	for r.lister.done {
		name, rest, more := strings.Cut(r.rest, "/")
		if g.isDirectory(r.lister.dir) {
			g.wake(n, f, hostName{r.lister.dir, name})
		}
		if !more || !g.isDirectory(r.lister.dir) || !part.Of(n).shards.Look(r.lister.dir).entry(name).isDir() {
			return nil
		}
		r.list(n, part.Of(n).shards.Look(r.lister.dir).entry(name).Inode, rest)
	}
	return g.changed.Wait(t)
}

// list makes do with any listing that is asked for after the tracer's own question, so files that have moved together share one.
func (r *tracer) list(n *node.Node, dir node.Name, rest string) {
	f := r.folder
	r.lister, r.rest = f.traced[dir], rest
	if l := r.lister; l != nil && l.err == nil && (l.question == nil && !l.done || l.question != nil && l.question.number > r.question.number) {
		return
	}
	if f.traced == nil {
		f.traced = map[node.Name]*lister{}
	}
	r.lister = &lister{folder: f, dir: dir, all: true}
	f.traced[dir] = r.lister
	n.Spawn(r.lister)
}

func hasOtherBytes(a, b foldermsg.Version) bool { return a.Size != b.Size || a.Mtime != b.Mtime }
