package folder

import (
	"cmp"
	"math"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// A byteHistory is what the replayed changes say of a file's lengths and times. By it, a file that a loss of power has left
// half written is told from one that the host has edited.
type byteHistory struct {
	// first is the file's first Target, and began is the time of that change by the chip's clock.
	first foldermsg.Target
	began int64
	// byteChanges are those that make it or change its bytes.
	byteChanges []foldermsg.Change
	// given are the mtimes that the changes give it, by the chip's clock. seen are those that the chip saw it have on the host.
	given, seen []int64
	// lastCleared is when the job made the last change of bytes that met nothing of the host's, by the chip's clock.
	lastCleared int64
	// last is its last change of any kind, and lastMade the latest MadeAt. unheard says that one of its changes has none.
	last     uint64
	lastMade int64
	unheard  bool
	// leftCtime is the latest LeftCtime. leftLast says that no change can have left a later one.
	leftCtime int64
	leftLast  bool
}

// clockError bounds the difference between a time by the chip's clock and one that the host gave at the same moment.
const clockError = int64(250 * time.Millisecond)

func (h *byteHistory) noteTarget(t foldermsg.Target, c foldermsg.Change) {
	h.last, h.lastMade, h.unheard = c.Number, max(h.lastMade, c.MadeAt), h.unheard || c.MadeAt == 0
	h.leftLast = false
	if h.first.Handle == 0 {
		h.first, h.began = t, cmp.Or(c.Mtime, c.MadeAt)
	}
	if !t.Follows && t.Seen.Version != (foldermsg.Version{}) {
		h.seen = append(h.seen, t.Seen.Version.Mtime)
	}
}

func (h *byteHistory) noteChange(c foldermsg.Change) {
	h.noteTarget(c.File, c)
	h.leftCtime, h.leftLast = max(h.leftCtime, c.LeftCtime), c.LeftCtime != 0
	h.given = append(h.given, c.Mtime)
	switch c.Op {
	case foldermsg.Create, foldermsg.Write, foldermsg.Append, foldermsg.Truncate, foldermsg.Punch:
		h.byteChanges = append(h.byteChanges, c)
		h.lastCleared = max(h.lastCleared, min(c.Mtime, c.MadeAt))
	}
}

// oldLength bounds the length that the file had before the changes.
func (h *byteHistory) oldLength() int64 {
	switch {
	case len(h.byteChanges) > 0 && h.byteChanges[0].Op == foldermsg.Create:
		return 0
	case len(h.byteChanges) > 0 && h.byteChanges[0].Op == foldermsg.Append:
		return h.byteChanges[0].Offset
	case h.first.Follows || h.first.Seen.Version == (foldermsg.Version{}):
		return math.MaxInt64
	}
	return h.first.Seen.Version.Size
}

// hasOnlyJobsTimes reports whether a file's mtime, and each that the chip saw on the way, is its old one or is from a change.
func (s *server) hasOnlyJobsTimes(h *byteHistory, now status) bool {
	own := map[int64]bool{h.first.Seen.Version.Mtime: true}
	for _, mtime := range h.given {
		own[s.clock.toHost(mtime)] = true
	}
	isForeign := func(mtime int64) bool {
		// A synced change whose Result had yet to come has left a time of which only the bounds are known.
		isSynced := h.first.Follows && h.first.Seen.Version.Mtime <= mtime && mtime <= s.clock.momentToHost(h.began)
		return !own[mtime] && !isSynced
	}
	// The disk may have kept a write without the time that was set after it. Had that been the host's, a later change would have met it.
	clearedLater := now.version.Ctime+clockError < s.clock.momentToHost(h.lastCleared) || now.version.Ctime < h.leftCtime
	return (clearedLater || !isForeign(now.version.Mtime)) && !slices.ContainsFunc(h.seen, isForeign)
}

// mayBeEdited reports whether a file has bytes that the host may have written since the first of its replayed changes.
// Zeros, the changes' bytes and its old bytes are not such. Where the chip does not have the old ones, the mtimes decide.
func (s *server) mayBeEdited(f *replayedFile) (bool, error) {
	open, _, err := s.findByPath(f.path)
	defer open.close()
	if err != nil || !open.isRegular() {
		return false, err
	}
	oldLength, old := f.oldLength(), s.oldBytes(f.first)
	start := int64(0)
	if old == nil && s.hasOnlyJobsTimes(&f.byteHistory, open.status) {
		start = oldLength
	}
	for ; start < open.size(); start += foldermsg.MostData {
		there, err := readAt(open, start, foldermsg.MostData)
		if err == unix.EACCES {
			return !s.hasOnlyJobsTimes(&f.byteHistory, open.status), nil
		} else if err != nil {
			return false, err
		}
		was := make([]byte, len(there))
		if old != nil && old.read(s.config.Contents, was, start) != nil {
			return true, nil
		}
		for i := range there {
			if there[i] == was[i] {
				there[i] = 0
			}
		}
		if !f.explains(there, start) {
			return true, nil
		}
	}
	return false, nil
}

// oldBytes returns the bytes that a Target had, or nil if they are not to be had.
func (s *server) oldBytes(t foldermsg.Target) *view {
	if t.Follows || t.Content == (image.Hash{}) {
		return nil
	}
	old := &view{base: baseOf(t)}
	if old.read(s.config.Contents, make([]byte, 1), 0) != nil {
		return nil
	}
	return old
}
