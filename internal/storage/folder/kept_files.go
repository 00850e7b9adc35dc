package folder

import (
	"context"
	"encoding/binary"
	"maps"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// No path leads a later server to an open file that has moved or has no name. So a keeper (keeper.go) has a copy of each descriptor
// that the server holds. It takes them into its own table: those in flight would count against every program of the user's.
//
// Invariant: a descriptor is on its way to the keeper before the chip is told that it is held, unless the keeper is lost or far behind.
// Nothing but the next server's lot rests on that: the chip reports each file that this one has not kept.

// A fileNote goes either way between the two. Its Handles follow: first those of the descriptors that come with it, and then closed ones.
type fileNote struct {
	// Term and Top are those of the server that has sent the descriptors.
	Term   uint64
	Top    foldermsg.FileID
	Opened uint8
	// Settles, from the server, asks for a note that has it too. From the keeper, it also ends the descriptors for a new server.
	Settles bool
}

const (
	filesInNote = 100
	// keeperPatience is how long either waits for the other, which may be paused with its host.
	keeperPatience = 5 * time.Second
	// roomyFile is the size from which a removed file's room must be free when the call returns.
	roomyFile = 1 << 20
)

func (n fileNote) send(link *os.File, handles []foldermsg.Handle, fds []int, flags int) error {
	n.Opened = uint8(len(fds))
	text, _ := binary.Append(nil, binary.LittleEndian, n) // its size is fixed
	for _, handle := range handles {
		text = binary.LittleEndian.AppendUint64(text, uint64(handle))
	}
	return sendDescriptors(link, text, fds, flags)
}

// keptFiles is a keeper's load, and what a new server gets of it. origin is the last note.
type keptFiles struct {
	origin fileNote
	fds    map[foldermsg.Handle]int
}

// take takes in one note. It fails as receiveDescriptors does.
func (k *keptFiles) take(link *os.File) error {
	var buffer [64 + 8*filesInNote]byte
	size, fds, err := receiveDescriptors(link, buffer[:], filesInNote)
	if err != nil {
		return err
	}
	defer func() { closeAll(fds) }()
	at, err := binary.Decode(buffer[:size], binary.LittleEndian, &k.origin)
	for opened := int(k.origin.Opened); err == nil && at+8 <= size; at, opened = at+8, opened-1 {
		handle := foldermsg.Handle(binary.LittleEndian.Uint64(buffer[at:]))
		if old, has := k.fds[handle]; has {
			unix.Close(old)
			delete(k.fds, handle)
		}
		if opened > 0 && len(fds) > 0 { // Linux drops those that a process has no room for
			k.fds[handle], fds = fds[0], fds[1:]
		}
	}
	return err
}

func (k *keptFiles) hear(link *os.File) error {
	err := k.take(link)
	if err == nil && k.origin.Settles {
		_ = k.origin.send(link, nil, nil, unix.MSG_DONTWAIT) // or else the server has gone, and its last notes are still to be read
	}
	return err
}

func (k *keptFiles) handOver(link *os.File) error {
	patience := unix.NsecToTimeval(int64(keeperPatience))
	_ = unix.SetsockoptTimeval(int(link.Fd()), unix.SOL_SOCKET, unix.SO_SNDTIMEO, &patience) // it cannot fail
	note := fileNote{Term: k.origin.Term, Top: k.origin.Top}
	for handles := range slices.Chunk(slices.Collect(maps.Keys(k.fds)), filesInNote) {
		var fds []int
		for _, handle := range handles {
			fds = append(fds, k.fds[handle])
		}
		if err := note.send(link, handles, fds, 0); err != nil {
			return err
		}
	}
	note.Settles = true
	return note.send(link, nil, nil, 0)
}

func (k *keptFiles) isEmpty() bool { return len(k.fds) == 0 }

func (k *keptFiles) close() { closeAll(slices.Collect(maps.Values(k.fds))) }

// A fileKeeper is a session's end of that.
type fileKeeper struct {
	// link is nil if there is none. startedAt is when the last was started.
	link      *os.File
	startedAt time.Time
	// has are the files that it has been sent.
	has map[foldermsg.Handle]bool
	// unsettled says that it may have yet to close some, and overdue that it has not answered the last note that Settles.
	unsettled, overdue bool
}

// claimFiles begins a term. The server holds what the last one did, until the chip says that it is closed.
func (s *server) claimFiles(ctx context.Context, m foldermsg.Serving) error {
	if s.config.StartFileKeeper == nil {
		return nil
	}
	kept := keptFiles{fds: map[foldermsg.Handle]int{}}
	defer kept.close()
	if err := s.withLedger(ctx, func() { s.keeper.link = s.askFileKeeper(&kept) }); err != nil {
		return err
	}
	// In a copy of the folder, or on a chip that has been put back to a backup, the same Handles may stand for other files.
	valid := kept.origin.Top == s.top.id && kept.origin.Term < m.Term && m.Term-kept.origin.Term-1 <= m.SameLedgers
	s.keeper.has, s.handles.changed = map[foldermsg.Handle]bool{}, map[foldermsg.Handle]bool{}
	var answer foldermsg.KeptOpen
	for handle, fd := range kept.fds {
		st, _ := s.systems.stat(fd, "") // FUSE may refuse that for a removed file, as it did to the last server
		s.keeper.has[handle], s.handles.changed[handle] = true, true
		if valid && s.handles.hold(handle, file{fd: fd, status: st}, false) == nil {
			answer.Files = append(answer.Files, handle)
		}
	}
	s.sendLater(answer)
	return s.tellKeeper(ctx)
}

// askFileKeeper returns the link to the folder's, or nil.
func (s *server) askFileKeeper(into *keptFiles) *os.File {
	link, err := atSocket(s.ledger.stem+filesSuffix, unix.Connect)
	for err == nil && !into.origin.Settles {
		if err = os.ErrDeadlineExceeded; isReadable(link, keeperPatience) {
			err = into.take(link)
		}
	}
	if err != nil {
		link.Close()
		return nil
	}
	return link
}

// tellKeeper passes on the changes of what is held, and starts a keeper if one is needed. It must not have the ledger's lock.
func (s *server) tellKeeper(ctx context.Context) error {
	k, h := &s.keeper, &s.handles
	for handle := range h.changed {
		if !k.has[handle] && !s.isForKeeper(handle) {
			delete(h.changed, handle)
		}
	}
	if len(h.changed) > 0 && k.link == nil && time.Since(k.startedAt) > time.Second {
		k.startedAt = time.Now()
		err := s.withLedger(ctx, func() { k.link, _ = s.startKeeper(true) }) // or else a later poll tries again
		if err != nil {
			return err
		}
	}
	if s.sendChanged() == errKeeperLost {
		return s.tellKeeper(ctx)
	}
	return nil
}

// isForKeeper leaves out the top, which every server has.
func (s *server) isForKeeper(handle foldermsg.Handle) bool {
	held := s.handles.open[handle]
	return held != nil && held.id != s.top.id
}

const errKeeperLost = unix.EPIPE

// sendChanged leaves those that the keeper has no room for.
func (s *server) sendChanged() error {
	k, h := &s.keeper, &s.handles
	if k.link == nil || len(h.changed) == 0 {
		return nil
	}
	for some := range slices.Chunk(slices.Collect(maps.Keys(h.changed)), filesInNote) {
		var opened, closed []foldermsg.Handle
		var fds []int
		for _, handle := range some {
			if s.isForKeeper(handle) {
				opened, fds = append(opened, handle), append(fds, h.open[handle].fd)
			} else {
				closed = append(closed, handle)
			}
		}
		err := s.fileNote(false).send(k.link, append(opened, closed...), fds, unix.MSG_DONTWAIT)
		if err == unix.EPIPE || err == unix.ECONNRESET {
			s.loseKeeper()
			return errKeeperLost
		} else if err != nil {
			return err
		}
		for _, handle := range opened {
			k.has[handle] = true
			delete(h.changed, handle)
		}
		for _, handle := range closed {
			delete(k.has, handle)
			delete(h.changed, handle)
			k.unsettled = true
		}
	}
	return nil
}

func (s *server) fileNote(settles bool) fileNote {
	return fileNote{Term: s.ledger.term, Top: s.top.id, Settles: settles}
}

func (s *server) loseKeeper() {
	s.keeper.link.Close()
	s.keeper = fileKeeper{startedAt: s.keeper.startedAt, has: map[foldermsg.Handle]bool{}}
	for handle := range s.handles.open {
		s.handles.changed[handle] = true
	}
}

// hearKeeper takes the answer to a note that Settles, or notices that the keeper has gone.
func (s *server) hearKeeper(within time.Duration) {
	if k := &s.keeper; k.link == nil || !isReadable(k.link, within) {
		return
	} else if new(keptFiles).take(k.link) != nil {
		s.loseKeeper()
	}
	s.keeper.overdue = false
}

// settleKeeper waits until it has closed all that it has been told to, for a disk's room or its unmounting. One that is paused is waited for only once.
func (s *server) settleKeeper() {
	k := &s.keeper
	if k.overdue {
		s.hearKeeper(0)
	}
	if k.unsettled && !k.overdue && s.fileNote(true).send(k.link, nil, nil, unix.MSG_DONTWAIT) == nil {
		k.unsettled, k.overdue = false, true
		s.hearKeeper(keeperPatience)
	}
}

// mustCloseAtOnce reports whether a guest's next call could tell that a descriptor of a file is left. On NFS, a removed file that is open keeps its directory.
func (s *server) mustCloseAtOnce(held *heldFile) bool {
	return held.removed || held.users != foldermsg.UnknownUsers || !s.systems.of(held.found).local
}

// leaveFiles ends a session. The keeper goes on with those that are to stay.
func (s *server) leaveFiles(stays func(*heldFile) bool) {
	for handle, held := range s.handles.open {
		if !stays(held) {
			s.handles.release(handle)
		}
	}
	_ = s.sendChanged() // or else it asks the chip
	s.settleKeeper()
	s.keeper.link.Close()
}
