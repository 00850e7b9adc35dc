package fs

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

// A fakeHost is a file system in memory, on which fakeServers and a test act.
type fakeHost struct {
	root  *fakeFile
	disk  *image.MemoryDisk
	clock int64
	date  func() int64
}

type fakeFile struct {
	inode         uint64
	mode, links   uint32
	data          []byte
	target        string
	names         map[string]*fakeFile
	mtime, ctime  int64
	version       int64
	flockedByHost bool
}

func (h *fakeHost) newFile(mode uint32) *fakeFile {
	h.clock++
	f := &fakeFile{inode: uint64(h.clock), mode: mode}
	if mode&abi.S_IFMT == abi.S_IFDIR {
		f.names = map[string]*fakeFile{}
	}
	h.touch(f)
	return f
}

func (h *fakeHost) touch(f *fakeFile) {
	h.clock++
	f.version, f.ctime = h.clock, h.date()
}

func (h *fakeHost) find(name string) *fakeFile {
	f := h.root
	for part := range strings.SplitSeq(path.Clean(name), "/") {
		if f != nil && part != "." {
			f = f.names[part]
		}
	}
	return f
}

// pathTo returns "" if the file is not beneath the directory.
func (f *fakeFile) pathTo(file *fakeFile) string {
	for _, name := range slices.Sorted(maps.Keys(f.names)) {
		if below := f.names[name].pathTo(file); below != "" || f.names[name] == file {
			return path.Join(name, below)
		}
	}
	return ""
}

// put makes a path stand for a file, or for none.
func (h *fakeHost) put(name string, f *fakeFile) {
	dir, last := h.find(path.Dir(name)), path.Base(name)
	if old := dir.names[last]; old != nil {
		old.links--
		h.touch(old)
	}
	if delete(dir.names, last); f != nil {
		dir.names[last] = f
		f.links++
		h.touch(f)
	}
	h.touch(dir)
}

// write gives a path other bytes, in place if it has a file.
func (h *fakeHost) write(name, text string) {
	if h.find(name) == nil {
		h.put(name, h.newFile(abi.S_IFREG|0o644))
	}
	f := h.find(name)
	h.touch(f)
	f.data, f.mtime = []byte(text), h.clock
}

func (f *fakeFile) state() foldermsg.State {
	if f == nil {
		return foldermsg.State{}
	}
	return foldermsg.State{ID: foldermsg.FileID{Inode: f.inode}, Version: foldermsg.Version{Size: int64(len(f.data)), Mtime: f.mtime, Ctime: f.version}}
}

func (f *fakeFile) stat() foldermsg.Stat {
	s := f.state()
	return foldermsg.Stat{
		ID: s.ID, Version: s.Version, Mode: f.mode, Links: f.links, Size: int64(len(f.data) + len(f.target)), Mtime: f.mtime, Ctime: f.ctime, Target: f.target,
	}
}

// A fakeServer serves one folder of a fakeHost. It takes a message only when it is stepped.
type fakeServer struct {
	listings int // how many it has been asked for

	host   *fakeHost
	top    string
	folder foldermsg.Folder

	peer          machine.Peer // 0 while it is away
	term          uint64
	inbox, outbox []any
	told          map[*fakeFile]map[string]foldermsg.Stat
	flocks        map[*fakeFile]int16
	// keepsLocks has them outlast each loss of the server.
	keepsLocks bool
	retained   map[foldermsg.Handle]*fakeFile

	// These outlast an attachment, as a ledger does.
	results map[uint64]foldermsg.Result
	files   map[foldermsg.Handle]*fakeFile
	left    map[foldermsg.Handle]foldermsg.State

	// letsGo has it forget a file when that is closed.
	letsGo bool
	// users are those that it finds of each file that a change takes a name from.
	users foldermsg.Users

	lists, fetches, holds int
}

const mostFakeRetained = 6

func (s *fakeServer) step() {
	m := s.inbox[0]
	s.inbox = s.inbox[1:]
	switch m := m.(type) {
	case foldermsg.Serving:
		s.term = m.Term
		for _, handle := range slices.Sorted(maps.Keys(s.files)) {
			if kind, has := s.flocks[s.files[handle]]; has && kind != abi.F_UNLCK {
				s.outbox = append(s.outbox, foldermsg.Kept{Files: []foldermsg.KeptFile{{File: handle, Since: 1}}})
			}
		}
	case foldermsg.Change:
		if result, made := s.results[m.Number]; !made || result.Errno != 0 {
			s.results[m.Number] = s.change(&m)
		}
		s.outbox = append(s.outbox, s.results[m.Number])
	case foldermsg.Ping:
		s.outbox = append(s.outbox, m)
	case foldermsg.Hold:
		answer := foldermsg.Held{Question: m.Question, MayLinger: true}
		for _, handle := range m.Closed {
			if s.letsGo {
				delete(s.files, handle)
			}
		}
		for _, target := range m.Open {
			if s.open(&target) == nil {
				answer.Unheld = append(answer.Unheld, foldermsg.Unheld{File: target.Handle, Errno: abi.ESTALE})
			}
		}
		for _, handle := range m.Dropped {
			delete(s.retained, handle)
		}
		for _, offered := range m.Retain.Files {
			if f := s.find(path.Join(m.Retain.Path, offered.Name)); f.state().ID != offered.ID {
				continue
			} else if answer.Full = len(s.retained) == mostFakeRetained; !answer.Full {
				s.retained[offered.Handle], answer.Retained = f, append(answer.Retained, offered.Handle)
			}
		}
		s.holds++
		s.outbox = append(s.outbox, answer)
	case foldermsg.Idle:
		clear(s.retained)
	case foldermsg.Locate:
		if f := cmp.Or(s.files[m.File], s.retained[m.File]); f != nil {
			s.outbox = append(s.outbox, foldermsg.Located{Question: m.Question, Path: s.find(".").pathTo(f), Stat: f.stat()})
		} else {
			s.outbox = append(s.outbox, foldermsg.Located{Question: m.Question, Errno: abi.ESTALE})
		}
	case foldermsg.ProbeMode:
		s.outbox = append(s.outbox, foldermsg.ModeProbed{Question: m.Question})
	case foldermsg.Probe:
		s.outbox = append(s.outbox, foldermsg.Probed{Question: m.Question})
	case foldermsg.Sync:
		s.outbox = append(s.outbox, foldermsg.Synced(m))
	case foldermsg.List:
		s.listings++
		s.notify()
		s.outbox = append(s.outbox, s.list(m))
	case foldermsg.Fetch:
		s.outbox = append(s.outbox, s.fetch(m))
	case foldermsg.Read:
		f := s.open(&m.File)
		s.outbox = append(s.outbox, foldermsg.Excerpt{Question: m.Question, Data: window(f.data, m.Offset, m.Size), Steady: true})
	case foldermsg.Check:
		s.notify()
		s.outbox = append(s.outbox, foldermsg.Checked{Question: m.Question, Top: s.find(".").stat()})
	case foldermsg.Lock:
		answer := foldermsg.Locked{Question: m.Question}
		if f := s.open(&m.File); f.flockedByHost && m.Flock != abi.F_UNLCK {
			answer.Errno = abi.EAGAIN
		} else {
			s.flocks[f] = m.Flock
		}
		s.notify()
		s.outbox = append(s.outbox, answer)
	}
}

func (s *fakeServer) find(name string) *fakeFile {
	if name == "" {
		return nil
	}
	return s.host.find(path.Join(s.top, name))
}

// notify tells of all that differs from what the chip has been told.
func (s *fakeServer) notify() {
	first := len(s.outbox)
	defer func() {
		for i := first; i < len(s.outbox)-1; i++ {
			l := s.outbox[i].(foldermsg.Listing)
			l.WithNext = true
			s.outbox[i] = l
		}
	}()
	for _, dir := range slices.SortedFunc(maps.Keys(s.told), func(a, b *fakeFile) int { return cmp.Compare(a.inode, b.inode) }) {
		if l := s.differences(dir, nil); len(l.Entries)+len(l.Gone) > 0 {
			s.outbox = append(s.outbox, l)
		}
	}
}

func (s *fakeServer) differences(dir *fakeFile, always []string) foldermsg.Listing {
	l := foldermsg.Listing{Dir: dir.state().ID, Stat: dir.stat(), Whole: s.told[dir] == nil}
	before, now := s.told[dir], map[string]foldermsg.Stat{}
	names := slices.Concat(always, slices.Collect(maps.Keys(dir.names)), slices.Collect(maps.Keys(before)))
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if f := dir.names[name]; f == nil {
			l.Gone = append(l.Gone, name)
		} else if now[name] = f.stat(); now[name] != before[name] || slices.Contains(always, name) {
			l.Entries = append(l.Entries, foldermsg.Entry{Name: name, Stat: now[name]})
		}
	}
	s.told[dir] = now
	return l
}

func (s *fakeServer) list(m foldermsg.List) foldermsg.Listing {
	s.lists++
	dir := s.find(m.Path)
	if dir.state().ID != m.Dir {
		return foldermsg.Listing{Question: m.Question, Errno: abi.ESTALE}
	}
	if m.Whole {
		delete(s.told, dir)
	}
	l := s.differences(dir, m.Names)
	l.Question = m.Question
	return l
}

func (s *fakeServer) fetch(m foldermsg.Fetch) foldermsg.Fetched {
	s.fetches++
	f := s.open(&m.File)
	if f == nil {
		return foldermsg.Fetched{Question: m.Question, Errno: abi.ESTALE}
	}
	stat := f.stat()
	if len(f.data) == 0 || s.fetches%2 == 0 {
		stat.Content = s.host.disk.PutFile(0o644, f.data).Content
	} else { // between two other files
		other := bytes.Repeat([]byte{'#'}, image.PageSize)
		pack := slices.Concat(other, f.data, make([]byte, -len(f.data)&(image.PageSize-1)), other)
		stat.Content, stat.Pack = image.Sum(f.data), foldermsg.Pack{Name: s.host.disk.PutFile(0o644, pack).Content, Page: 1, Size: uint32(len(f.data))}
	}
	return foldermsg.Fetched{Question: m.Question, Stat: stat}
}

func (s *fakeServer) presumed(target *foldermsg.Target) foldermsg.State {
	left := s.left[target.Handle].ID
	madeAgain := left != foldermsg.FileID{} && left != target.Seen.ID
	if target.Follows || madeAgain {
		return s.left[target.Handle]
	}
	return target.Seen
}

func (s *fakeServer) open(target *foldermsg.Target) *fakeFile {
	if f := s.find(target.Path); f != nil && f.state().ID == s.presumed(target).ID {
		s.files[target.Handle] = f
	} else if f := s.retained[target.Handle]; f != nil {
		s.files[target.Handle] = f
	}
	return s.files[target.Handle]
}

// fits reports whether a name is as the chip presumes.
func (s *fakeServer) fits(target *foldermsg.Target) bool {
	dir := s.find(path.Dir(target.Path))
	return target.Path == "" || dir != nil && dir.names != nil && (target.Dir == foldermsg.FileID{} || target.Dir == dir.state().ID) &&
		s.find(target.Path).state().ID == s.presumed(target).ID
}

// change reports a conflict, but keeps nothing.
func (s *fakeServer) change(m *foldermsg.Change) foldermsg.Result {
	result := foldermsg.Result{Number: m.Number, Term: cmp.Or(s.results[m.Number].Term, s.term), Users: s.users}
	if m.Op == foldermsg.Skip {
		return result
	}
	if m.Op == foldermsg.Create { // one that is sent again names the file that it made before
		m.File.Seen = foldermsg.State{}
		delete(s.left, m.File.Handle)
		delete(s.files, m.File.Handle)
	}
	files := [...]*fakeFile{s.open(&m.File), s.open(&m.To)}
	unseen := [...]bool{files[0].state() != s.presumed(&m.File), files[1].state() != s.presumed(&m.To)}
	errno := abi.ESTALE
	if m.Op <= foldermsg.Exchange {
		errno = s.changeNames(m, &files)
	} else if files[0] != nil {
		errno = 0
		s.changeFile(m, files[0])
	}
	switch {
	case errno != 0 && m.Awaited:
		result.Errno = errno
		return result
	case errno != 0:
		result.Problem = fmt.Sprintf("%s: %v", m.File.Path, errno)
	case unseen[0] && (m.Op == foldermsg.Write || m.Op == foldermsg.Truncate):
		result.Problem = m.File.Path + ": conflict"
	}
	for i, state := range []*foldermsg.State{&result.File, &result.To} {
		if *state = files[i].state(); unseen[i] {
			state.Version = foldermsg.Version{}
		}
	}
	s.left[m.File.Handle], s.left[m.To.Handle] = result.File, result.To
	return result
}

func (s *fakeServer) changeNames(m *foldermsg.Change, files *[2]*fakeFile) abi.Errno {
	if files[0] == nil && m.Op != foldermsg.Create || !s.fits(&m.File) || !s.fits(&m.To) {
		return abi.ESTALE
	}
	put := func(target *foldermsg.Target, f *fakeFile) {
		s.host.put(path.Join(s.top, target.Path), f)
		if told := s.told[s.find(path.Dir(target.Path))]; told != nil {
			told[path.Base(target.Path)] = foldermsg.Stat{} // so it is echoed, which the chip must bear with
		}
	}
	switch m.Op {
	case foldermsg.Create:
		f := s.host.newFile(m.Mode)
		f.target, f.mtime, files[0], s.files[m.File.Handle] = m.LinkTarget, m.Mtime, f, f
		if put(&m.File, f); f.names != nil {
			s.told[f] = map[string]foldermsg.Stat{}
		}
	case foldermsg.Link:
		if m.File.Path == "" && files[0].links == 0 {
			return abi.ENOENT
		}
		put(&m.To, files[0])
	case foldermsg.Remove:
		if len(files[0].names) > 0 {
			return abi.ENOTEMPTY
		}
		put(&m.File, nil)
	case foldermsg.Rename:
		if files[1] != nil && len(files[1].names) > 0 {
			return abi.ENOTEMPTY
		}
		put(&m.To, files[0])
		put(&m.File, nil)
	case foldermsg.Exchange:
		put(&m.To, files[0])
		put(&m.File, files[1])
	}
	return 0
}

func (s *fakeServer) changeFile(m *foldermsg.Change, f *fakeFile) {
	grow := func(size int64) {
		f.data = append(slices.Clone(f.data), make([]byte, max(0, size-int64(len(f.data))))...)
	}
	switch m.Op {
	case foldermsg.Write:
		grow(m.Offset + int64(len(m.Data)))
		copy(f.data[m.Offset:], m.Data)
	case foldermsg.Append:
		f.data = slices.Concat(f.data, m.Data)
	case foldermsg.Truncate:
		grow(m.Size)
		f.data = f.data[:m.Size]
	case foldermsg.Punch:
		grow(0)
		clear(window(f.data, m.Offset, int(m.Size)))
	}
	if m.Sets&foldermsg.SetsMode != 0 {
		f.mode = m.Mode
	}
	if m.Op != foldermsg.SetAttributes || m.Sets&foldermsg.SetsMtime != 0 {
		f.mtime = m.Mtime
	}
	s.host.touch(f)
}
