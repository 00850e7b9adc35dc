package syscalls

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
)

// While some file is watched or leased (fs/watch.go), a call that may concern it is wrapped in what is here. The
// handlers know nothing of that, and pay nothing for it at other times.

// A story says what a call does to files.
type story struct {
	// opens gives the open files that it has used. It may be nil, and may return ErrWait.
	opens func(c *Call) ([]caps.Cap, error)
	// before goes before the handler, unless that had begun when the first watch came. It may be nil.
	before func(c *Call, w *watchedCall) error
	// after fills in the report of a call that has succeeded.
	after func(c *Call, w *watchedCall)
}

// stories are by the name of the call.
var stories = map[string]*story{}

func tell(s story, names string) {
	for name := range strings.FieldsSeq(names) {
		stories[name] = &s
	}
}

func init() {
	tell(movesData(abi.IN_ACCESS), "read readv pread64 preadv preadv2")
	tell(usesOpen(abi.IN_ACCESS), "getdents64")
	tell(movesData(abi.IN_MODIFY), "write writev pwrite64 pwritev pwritev2")
	tell(story{opens: copied, after: afterCopy}, "sendfile copy_file_range splice tee")
	tell(usesOpen(abi.IN_MODIFY), "ftruncate fallocate")
	tell(usesOpen(abi.IN_ATTRIB), "fchmod")
	tell(story{after: func(c *Call, w *watchedCall) { w.report.Used(onePath(c).Subject(), abi.IN_ATTRIB) }}, "fchmodat fchmodat2")
	tell(story{opens: firstArgument, after: afterFchown}, "fchown")
	tell(story{after: afterFchownat}, "fchownat")
	tell(story{opens: firstArgument, after: afterUtimensat}, "utimensat")
	tell(story{before: beforeTruncate, after: afterTruncate}, "truncate")
	tell(story{before: beforeOpen, after: afterOpen}, "openat")
	tell(story{before: beforeName, after: afterUnlink}, "unlinkat")
	tell(makesName(beforeName, func(c *Call) *fs.Path { return &onePath(c).Path }), "mkdirat mknodat")
	tell(makesName(beforeSymlink, func(c *Call) *fs.Path { return &symlinking(c).path.Path }), "symlinkat")
	tell(makesName(nil, func(c *Call) *fs.Path { return addressingState(c).path }), "bind")
	tell(story{before: beforeLink, after: afterLink}, "linkat")
	tell(story{before: beforeRename, after: afterRename}, "renameat2")
}

// A watchedCall is what the wrapping remembers.
type watchedCall struct {
	stage  watchedStage
	result uint64
	err    error

	opens []caps.Cap
	// files are what those open, as far as that is known.
	files []fs.Subject
	ask   node.Ask
	turn  fs.NameTurn
	// turned says that the turn has been taken, or was not needed.
	turned bool
	leases fs.LeaseBreak
	// opened is set if the file's leases are to be looked for again.
	opened bool
	report fs.Report
}

type watchedStage uint8

const (
	preparing watchedStage = iota
	handling
	handled
	reporting
)

// runWatched is the handler of every call that has a story.
func runWatched(c *Call) (uint64, error) {
	row := table[c.Number]
	if c.watched == nil {
		if stories[row.Name].before != nil && c.state == nil && !c.Ask.Begun() {
			c.watched = new(watchedCall)
		} else if result, err := row.Run(c); err != nil && err != errCutShort {
			return result, err
		} else {
			c.watched = &watchedCall{stage: handled, result: result, err: err}
		}
		fs.CountWatchedCalls(c.Node, 1)
	}
	w := c.watched
	result, err := w.step(c, row)
	if err != node.ErrWait {
		w.turn.End(c.Node)
		fs.CountWatchedCalls(c.Node, -1)
		c.watched = nil
	}
	return result, err
}

func (w *watchedCall) step(c *Call, row *Syscall) (uint64, error) {
	s := stories[row.Name]
	if w.stage == preparing {
		if err := s.before(c, w); err != nil {
			return 0, err
		}
		w.stage = handling
	}
	if w.stage == handling {
		result, err := row.Run(c)
		if err != nil && err != errCutShort {
			return result, err
		}
		w.result, w.err, w.stage = result, err, handled
	}
	if w.stage == handled {
		if err := w.identify(c, s); err != nil {
			return 0, err
		}
		s.after(c, w)
		w.stage, w.leases = reporting, fs.LeaseBreak{}
	}
	if w.opened && w.leases.Step(c.Task, &opening(c).path.Path, uint32(c.Args[2])) == node.ErrWait {
		return 0, node.ErrWait
	}
	w.opened = false
	if err := w.report.Step(c.Task); err != nil {
		return 0, err
	}
	return w.result, w.err
}

// identify finds out what the call's capabilities open. It returns nil or ErrWait.
func (w *watchedCall) identify(c *Call, s *story) (err error) {
	if s.opens != nil && w.opens == nil {
		if w.opens, err = s.opens(c); err != nil {
			return err
		}
	}
	for ; len(w.files) < len(w.opens); w.ask = (node.Ask{}) {
		var file fs.Subject
		if named := w.opens[len(w.files)]; named != (caps.Cap{}) {
			if file, err = fs.SubjectOf(c.Task, &w.ask, named); err == node.ErrWait {
				return err
			}
		}
		w.files = append(w.files, file)
	}
	return nil
}

func firstArgument(c *Call) ([]caps.Cap, error) { return descriptorAt(c, 0) }

func descriptorAt(c *Call, argument int) ([]caps.Cap, error) {
	named, err := c.Files().Lookup(c.Task, c.Int(argument))
	if err == node.ErrWait {
		return nil, err
	}
	return []caps.Cap{named}, nil
}

// ifFile returns no capability for one that is plainly of a pipe with no name, a socket or a terminal, whose home need not be asked.
func ifFile(named caps.Cap) caps.Cap {
	if named.Derived || named.Named || named.Rights.Has(caps.MayMap) {
		return named
	}
	return caps.Cap{}
}

// onlyWaiting leaves any error but ErrWait for the handler to find.
func onlyWaiting(err error) error {
	if err == node.ErrWait {
		return err
	}
	return nil
}

func movesData(mask uint32) story {
	return story{
		opens: func(c *Call) ([]caps.Cap, error) { return []caps.Cap{ifFile(transferState(c).cap)}, nil },
		after: func(_ *Call, w *watchedCall) {
			if w.result > 0 {
				w.report.Transferred(w.files[0], mask)
			}
		},
	}
}

func copied(c *Call) ([]caps.Cap, error) {
	x := copierState(c)
	return []caps.Cap{ifFile(x.in.cap), ifFile(x.out.cap)}, nil
}

func afterCopy(_ *Call, w *watchedCall) {
	if w.result > 0 {
		w.report.Transferred(w.files[0], abi.IN_ACCESS)
		w.report.Transferred(w.files[1], abi.IN_MODIFY)
	}
}

func usesOpen(mask uint32) story {
	return story{opens: firstArgument, after: func(_ *Call, w *watchedCall) { w.report.Used(w.files[0], mask) }}
}

func afterFchown(c *Call, w *watchedCall) {
	if told, _ := node.Do[any](c.Task, &c.Ask, c.Node.ID, nil); told != false {
		w.report.Used(w.files[0], abi.IN_ATTRIB)
	}
}

func afterFchownat(c *Call, w *watchedCall) {
	if p := onePath(c); p.Edited(c.Task) != false {
		w.report.Used(p.Subject(), abi.IN_ATTRIB)
	}
}

func afterUtimensat(c *Call, w *watchedCall) {
	s, file := touching(c), w.files[0]
	if s.path.loaded {
		file = s.path.Subject()
	}
	switch access, modify := s.times[0].Nsec != abi.UTIME_OMIT, s.times[1].Nsec != abi.UTIME_OMIT; {
	case access && modify:
		w.report.Used(file, abi.IN_ATTRIB)
	case access:
		w.report.Used(file, abi.IN_ACCESS)
	case modify:
		w.report.Used(file, abi.IN_MODIFY)
	}
}

func beforeTruncate(c *Call, w *watchedCall) (err error) {
	s := truncating(c)
	if !s.path.loaded {
		if s.limit, err = c.sizeLimit(); err != nil {
			return err
		}
	}
	if err := s.path.load(c, abi.AT_FDCWD, c.Args[0], 0); err != nil {
		return onlyWaiting(err)
	}
	return w.leases.Before(c.Task, &s.path.Path, abi.O_WRONLY)
}

func afterTruncate(c *Call, w *watchedCall) {
	w.report.Used(truncating(c).path.Subject(), abi.IN_MODIFY)
}

// beforeOpen keeps the turn only for a file that is not there, since the open of one that is may wait for a guest.
func beforeOpen(c *Call, w *watchedCall) error {
	const exclusive = abi.O_CREAT | abi.O_EXCL
	p, flags := &opening(c).path, uint32(c.Args[2])
	if err := p.load(c, c.Int(0), c.Args[1], 0); err != nil || flags&abi.O_PATH != 0 {
		return onlyWaiting(err)
	}
	if flags&abi.O_CREAT != 0 && !w.turned {
		if err := w.turn.Take(c.Task, &p.Path); err != nil {
			return err
		}
		w.turned = true
		if !w.turn.Taken() {
			return nil
		}
		w.turn.Forgo(c.Node, &p.Path)
	}
	if flags&exclusive == exclusive {
		return nil
	}
	return w.leases.Before(c.Task, &p.Path, flags)
}

func afterOpen(c *Call, w *watchedCall) {
	p, flags := &opening(c).path, uint32(c.Args[2])
	if flags&abi.O_PATH != 0 {
		return
	}
	file := p.Subject()
	if p.Created() {
		w.report.Made(file, false)
	} else {
		w.opened = true
	}
	w.report.Used(file, abi.IN_OPEN)
	if flags&abi.O_TRUNC != 0 && file.IsRegular() && !p.Created() {
		w.report.Used(file, abi.IN_MODIFY)
	}
}

// takeTurn is for a call that changes the name at a directory and an address.
func (w *watchedCall) takeTurn(c *Call, p *pathArgument, dirfd int, addr uint64) error {
	if err := p.load(c, dirfd, addr, 0); err != nil {
		return onlyWaiting(err)
	}
	return w.turn.Take(c.Task, &p.Path)
}

func beforeName(c *Call, w *watchedCall) error { return w.takeTurn(c, onePath(c), c.Int(0), c.Args[1]) }

func beforeSymlink(c *Call, w *watchedCall) error {
	return w.takeTurn(c, &symlinking(c).path, c.Int(1), c.Args[2])
}

func beforeLink(c *Call, w *watchedCall) error {
	return w.takeTurn(c, &twoPaths(c).to, c.Int(2), c.Args[3])
}

func beforeRename(c *Call, w *watchedCall) error {
	p, err := pathsAt(c, 0)
	if err != nil {
		return onlyWaiting(err)
	}
	return w.turn.Take(c.Task, &p.from.Path, &p.to.Path)
}

// makesName is the story of a call whose new name is at path, if that is not nil.
func makesName(before func(*Call, *watchedCall) error, path func(*Call) *fs.Path) story {
	return story{before: before, after: func(c *Call, w *watchedCall) {
		if p := path(c); p != nil {
			w.report.Made(p.Subject(), table[c.Number].Name == "mkdirat")
		}
	}}
}

func afterLink(c *Call, w *watchedCall) {
	p := twoPaths(c)
	w.report.Linked(p.from.Subject(), p.to.Subject())
}

func afterUnlink(c *Call, w *watchedCall) { w.report.Removed(w.turn.Removed(c.Task, &onePath(c).Path)) }

func afterRename(c *Call, w *watchedCall) {
	p := twoPaths(c)
	names := w.turn.Renamed(c.Task, &p.from.Path, &p.to.Path)
	w.report.Renamed(c.Node, names[0], names[1], c.Int(4) == abi.RENAME_EXCHANGE)
}
