package fs

import (
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

// While the host changes a directory faster than its server can report, the chip's names there may be older than those that a job
// has seen elsewhere.
//
// Invariant: no name of such a directory is granted, and each call that uses one first has the server report all that it has been
// notified of. So it is with the attributes of a file that is open. Hence those show the host's changes in order.
//
// A read of such a file has the host read it (folder_excerpt.go), and waits so only if that cannot be done.
//
// A file that lags behind a version of the host's is marked likewise. It can take that only while it has no changes of its own, so a call
// that finds it lagging still has its writers pause.

func init() {
	codec.Register(markRestless{}, (*catchUpFile)(nil), (*checkRestless)(nil), hasCalmed{}, stillLags{})
}

// takeRestless returns ErrWait until the grants of the files are back.
func (g *gateway) takeRestless(t *node.Task, f *folder, files []foldermsg.FileID, z *freeze) error {
	before := f.restless
	f.restless = map[foldermsg.FileID]bool{}
	for _, id := range files {
		f.restless[id] = true
		switch known := g.inodes.Look(hostKey{f.name.Account, id}); {
		case known == nil || before[id]:
		case g.isDirectory(known.name):
			z.add(t, known.name)
		default:
			z.round.Ask(t, known.name.Home, &update{File: Ref{f.volume(), known.name}, Edit: markRestless{}})
		}
	}
	if err := z.round.Wait(); err != nil {
		return err
	}
	z.thaw(g)
	return nil
}

// isRestless is for the gateway.
func isRestless(n *node.Node, dir *Ref) bool {
	g := gatewayPart.Of(n)
	f := g.folder(dir.Volume.Number)
	if f == nil || len(f.restless) == 0 {
		return false
	}
	file := g.files.Look(dir.Inode)
	return file != nil && f.restless[file.seen.ID]
}

// awaitPresent returns ErrWait or nil. It asks at most once in a call.
func (w *listWait) awaitPresent(t *node.Task, dir *Ref) error {
	if g := gatewayPart.Of(t.Node); w.check == nil && isRestless(t.Node, dir) {
		f := g.folder(dir.Volume.Number)
		w.check = g.ask(t.Node, f, f.top, func(number uint64) any { return foldermsg.Check{Question: number, Brief: true} })
	}
	if w.check != nil && w.check.wait(t) == node.ErrWait {
		return node.ErrWait
	}
	return nil
}

// markRestless is the Edit for a regular file. Its mark stays until a call finds that it has calmed.
type markRestless struct{}

func (markRestless) apply(_ *node.Task, in *inode) (any, error) {
	in.live.restless = true
	return nil, nil
}

func (in *inode) isRestless() bool { return in.live != nil && in.live.restless || in.hasPrinters() }

func (g *gateway) isRestless(file *hostFile) bool {
	return slices.ContainsFunc(g.folders, func(f *folder) bool { return f.restless[file.seen.ID] })
}

// awaitRestless comes first in a request. It returns an excerpt that has all of its read, or nil if the inode will do.
func (r *fetchAttributes) awaitRestless(t *node.Task) (*excerpt, error) {
	if !r.excerpt.Begun() {
		if r.begun || r.Want == wantAsForRead {
			return nil, nil
		}
		if err := awaitPrinters(t, &r.File, &r.printers); err != nil {
			return nil, err
		}
		in := part.Of(t.Node).inodes.Look(r.File.Inode)
		if in == nil || in.live == nil || !in.live.restless {
			return nil, nil
		}
		// Its mappings could not follow an excerpt.
		if r.Size == 0 || r.Size > foldermsg.MostData || in.Shown {
			r.excerpt.Settle(nil)
		} else if _, has := in.live.excerpt.read(&r.File, r.Offset, r.Size); has {
			r.excerpt.Settle(in.live.excerpt)
		}
	}
	request := &fetchExcerpt{Ask: askExcerpt{File: r.File, Offset: r.Offset, Size: r.Size}}
	if got, err := node.Do[*excerpt](t, &r.excerpt, t.Node.ID, request); got != nil || err != nil {
		return got, err
	}
	return nil, r.check.Do(t, t.Node.ID, &catchUpFile{File: r.File})
}

// An editPause keeps guests from changing a file, for as long as some calls wait for the host's version.
type editPause struct {
	calls   int
	waiters node.Queue
}

// pauseFor returns the one that an update must wait out, or nil. What has begun is finished.
func (in *inode) pauseFor(r *update) *editPause {
	if in.live == nil || in.live.pause == nil || !mayReachHost(r.Edit) || r.Edit == (rewrite{}) || r.live != nil && r.live.admitted {
		return nil
	} else if w, writes := r.Edit.(*write); writes && w.Series.Later {
		return nil
	}
	return in.live.pause
}

// catchUpFile is served at the home of a file with that mark. Once it is answered, the inode is no older than the host's file was when it was asked.
type catchUpFile struct {
	File Ref

	check, pausedCheck node.Ask
	pause              *editPause
}

func (r *catchUpFile) Serve(t *node.Task) (any, error) {
	s, anchor := part.Of(t.Node), r.File.Volume.Anchor
	if r.pause == nil {
		answer, err := node.Do[any](t, &r.check, anchor, &checkRestless{File: r.File})
		in := s.inodes.Get(r.File.Inode)
		if answer != (stillLags{}) || in == nil {
			return nil, err
		}
		r.pause = allocate(&in.live.pause)
		r.pause.calls++
	}
	if !r.pausedCheck.Begun() {
		if err := r.awaitEdits(t); err != nil {
			return nil, err
		}
	}
	answer, err := node.Do[any](t, &r.pausedCheck, anchor, &checkRestless{File: r.File, Pauses: true})
	if err == node.ErrWait {
		return nil, err
	}
	if r.pause.calls--; r.pause.calls == 0 {
		if in := s.inodes.Get(r.File.Inode); in != nil {
			in.live.pause = nil
		}
		r.pause.waiters.WakeAll()
	}
	if answer == (deserted{}) { // the server is waited for with no pause
		*r = catchUpFile{File: r.File}
		return r.Serve(t)
	}
	return nil, err
}

// awaitEdits returns ErrWait until those that began before the pause have ended, and then nil.
func (r *catchUpFile) awaitEdits(t *node.Task) error {
	s, name := part.Of(t.Node), r.File.Inode
	in := s.inodes.Get(name)
	if in == nil {
		return nil
	} else if err := in.line.Lock(t); err != nil {
		return err
	}
	s.endTurn(t, name, in)
	if long := s.longWrites[name]; long != nil && !long.reads {
		return long.waiters.Wait(t)
	}
	return nil
}

// checkRestless is what the home of a file with that mark asks of the gateway.
type checkRestless struct {
	File Ref
	// Pauses says that the file's writers wait for the answer. That is then deserted if the folder has no server.
	Pauses bool

	check checkFolder
}

func (r *checkRestless) Serve(t *node.Task) (any, error) {
	g, v := gatewayPart.Of(t.Node), &r.File.Volume
	if r.check.Folder = v.Number; !v.Offline && !r.Pauses {
		r.check.Mount = v.Mount // the chip's version may be older than an excerpt that has been read
	}
	if _, err := r.check.Serve(t); err == node.ErrWait || err == abi.ERESTARTNOINTR {
		return nil, err
	}
	reachable := r.check.folder != nil && r.check.folder.reachable()
	switch file := g.files.Look(r.File.Inode); {
	case r.Pauses && !reachable:
		return deserted{}, nil
	case file != nil && file.lags && reachable:
		return stillLags{}, nil
	case file != nil && (file.lags || g.isRestless(file)):
		return nil, nil
	}
	return hasCalmed{r.File.Inode}, nil
}

// stillLags is the answer for a file that was changed on the chip during the check.
type stillLags struct{}

// hasCalmed takes effect on arrival, and so before any later mark.
type hasCalmed struct{ Inode node.Name }

func (c hasCalmed) Install(n *node.Node) {
	if in := part.Of(n).inodes.Get(c.Inode); in != nil {
		in.live.restless = false
	}
}
