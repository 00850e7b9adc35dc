package replica

import (
	"strconv"
	"strings"
)

// What can be known to be wrong with a disk. An old copy cannot be told from a good one.
const (
	doubtEmpty    = "empty"
	doubtCorrupt  = "corrupt"
	doubtZeroed   = "partly zeros in its last record"
	doubtRebooted = "unsynced across a reboot"
)

// newStore makes the store of a seat that can have lost nothing.
func newStore(disk Disk, prefix, boot string) *store {
	s := &store{disk: disk, prefix: prefix, standing: standing{fence: firstEpoch, boot: boot}}
	s.log = s.create(emptyLog(checkpoint{}))
	return s
}

// reopenStore takes the best that earlier processes left, and writes it out again without any torn
// or damaged tail.
func reopenStore(disk Disk, prefix, boot string) *store {
	s := &store{disk: disk, prefix: prefix}
	best := s.readBest(boot)
	if j, ok := disk.(*journal); ok && j.damaged {
		s.doubt = doubtCorrupt
	}
	modeChanged := s.boot != boot
	s.boot = boot
	if modeChanged && best.base.chain != 0 {
		f := s.openChain(best.base.chain)
		defer f.Close()
		must(f.Sync())
	}
	s.log = s.create(best)
	if modeChanged {
		s.syncAll() // or a reboot could bring back the mark of a clean stop
	}
	s.sweep()
	if modeChanged {
		must(disk.Sync())
	}
	return s
}

// readBest returns the most advanced log that is whole, and sets the standing from all of them.
func (s *store) readBest(boot string) *log {
	names, err := s.disk.List()
	must(err)
	var best *log
	for _, name := range names {
		digits, isLog := strings.CutPrefix(name, s.prefix+"log.")
		generation, err := strconv.ParseUint(digits, 10, 64)
		if !isLog || err != nil {
			continue
		}
		s.generation = max(s.generation, generation)
		l, st, reach := s.readLog(name)
		if st.boot != "" {
			if s.boot = st.boot; st.boot != boot {
				st.doubt = doubtRebooted
			}
		}
		s.fence, s.doubt = max(s.fence, st.fence), graver(s.doubt, st.doubt)
		s.queued = s.queued || st.queued
		if reach.after(s.reach) {
			s.reach = reach
		}
		if l != nil && (best == nil || l.last().after(best.last())) {
			best = l
		}
	}
	if best == nil {
		if best = emptyLog(checkpoint{}); s.doubt == "" {
			s.doubt = doubtEmpty
		}
	}
	return best
}

// graver returns the doubt to keep of two. Only doubtZeroed has a bound, so it gives way to any other.
func graver(a, b string) string {
	if b == "" || b == doubtZeroed && a != "" {
		return a
	}
	return b
}

// readLog returns as much of a log as can be trusted, or nil if it has no head or no checkpoint.
// reach is that of its last label.
func (s *store) readLog(name string) (l *log, st standing, reach position) {
	data, err := readFile(s.disk, name)
	if err != nil {
		return nil, standing{doubt: doubtCorrupt}, reach
	}
	for offset := 0; offset < len(data); {
		var b label
		var r logRecord
		next, state := readLabelled(data, offset, &b, &r)
		if state == recordTorn {
			break
		}
		if state == recordZeroed {
			st.fence, st.doubt, reach = b.fence, graver(st.doubt, doubtZeroed), b.reach
			break
		}
		if state == recordCorrupt || !r.follows(l) {
			st.doubt = doubtCorrupt
			break
		}
		if r.kind == recordHead {
			l = emptyLog(r.base)
		}
		if r.kind != recordEntries {
			st = r.standing
		}
		if len(r.entries) > 0 {
			l.add(r.entries)
		}
		if st.doubt == doubtZeroed && !b.bounded {
			st.doubt = doubtCorrupt
		}
		offset, reach = next, b.reach
	}
	if l != nil && l.base.chain != 0 {
		f := s.openChain(l.base.chain)
		defer f.Close()
		if l.base.verify(f) != nil {
			l, st.doubt = nil, doubtCorrupt
		}
	}
	return l, st, reach
}

// follows reports whether r can be the next record of l, which is nil before its head.
func (r *logRecord) follows(l *log) bool {
	if r.kind == recordHead {
		if l != nil {
			return false
		}
		l = emptyLog(r.base)
	}
	if l == nil || len(r.entries) == 0 {
		return l != nil
	}
	first := r.entries[0].GetIndex()
	return first > l.before.index && first <= l.lastIndex()+1
}

func readFile(disk Disk, name string) ([]byte, error) {
	f, err := disk.Open(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	return readRange(f, 0, size)
}

func readRange(f File, from, to int64) ([]byte, error) {
	data := make([]byte, to-from)
	return data, readFull(f, data, from)
}

func readFull(f File, data []byte, at int64) error {
	if n, err := f.ReadAt(data, at); n < len(data) {
		return err
	}
	return nil
}
