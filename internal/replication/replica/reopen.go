package replica

import (
	"cmp"
	"errors"
	"strconv"
	"strings"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
)

// What can be known to be wrong with a disk. An old copy cannot be told from a good one.
const (
	doubtEmpty    = "empty"
	doubtCorrupt  = "corrupt"
	doubtZeroed   = "partly zeros in its last record"
	doubtRebooted = "unsynced across a reboot"
	doubtForeign  = "another chip's"
	// doubtUnreadable is the one doubt that a later process may lift: see reread.go.
	doubtUnreadable = "unreadable"
)

// newStore makes the store of a seat that can have lost nothing.
func newStore(cfg *Config, prefix string) *store {
	s := &store{disk: cfg.Disk, prefix: prefix, chip: cfg.Chip, standing: standing{fence: wire.FirstEpoch, boot: cfg.Boot}}
	s.log = s.create(emptyLog(snapshot.Checkpoint{}))
	return s
}

// reopenStore takes the best that earlier processes left, and writes it out again without any torn
// or damaged tail.
func reopenStore(cfg *Config, prefix string) *store {
	s := &store{disk: cfg.Disk, prefix: prefix, chip: cfg.Chip}
	j, _ := s.disk.(*journal)
	if j != nil && j.spoilt() {
		// What could not be read must not be replaced by a new file of the same name.
		s.generation, s.unread = j.last().number<<32, j.unread
	}
	best := s.readBest(cfg.Boot)
	if j != nil && j.damaged && s.unread == nil {
		s.doubt = doubtCorrupt
	}
	modeChanged := s.boot != cfg.Boot
	s.boot = cfg.Boot
	if modeChanged || s.syncs() { // the folder may be a copy that nobody has synced
		s.syncCheckpoint(best)
	}
	s.log = s.create(best)
	if modeChanged {
		s.syncAll() // or a reboot could bring back the mark of a clean stop
	}
	s.sweep()
	return s
}

// A reading is what has been made of one log file.
type reading struct {
	name string
	// log is as much as can be trusted, or nil if it has no head or no checkpoint.
	log *log
	standing
	reach  wire.Position // of its last label
	spoilt bool          // there may be more in it than that
}

// readBest returns the most advanced log that is whole, and sets the standing from all of them.
func (s *store) readBest(boot string) *log {
	names, err := s.disk.List()
	diskio.Must(err)
	var readings []reading
	var chains []string
	for _, name := range names {
		digits, isLog := strings.CutPrefix(name, s.prefix+"log.")
		if generation, err := strconv.ParseUint(digits, 10, 64); isLog && err == nil {
			s.generation = max(s.generation, generation)
			readings = append(readings, s.readLog(name))
		} else if strings.HasPrefix(name, s.prefix+"chain.") {
			chains = append(chains, name)
		}
	}
	var best *log
	vouched := false // by a log from before any failed read
	for _, r := range readings {
		interim := r.doubt == doubtUnreadable
		if interim {
			r.doubt = ""
		}
		vouched = vouched || !interim && r.log != nil
		if r.boot != "" {
			if s.boot = r.boot; r.boot != boot {
				r.doubt, interim = doubtRebooted, false
			}
		}
		if r.spoilt || s.unread != nil && !interim {
			s.kept = append(s.kept, r.name)
		}
		s.fence, s.doubt = max(s.fence, r.fence), graver(s.doubt, r.doubt)
		if r.reach.After(s.reach) {
			s.reach = r.reach
		}
		if r.log != nil && (best == nil || r.log.last().After(best.last())) {
			best, s.lineage = r.log, r.lineage
		}
	}
	if s.unread != nil {
		s.doubt = doubtUnreadable // any other is in the files that are kept
	} else if !vouched && s.doubt == "" {
		s.doubt = doubtEmpty
	}
	if s.unread != nil || len(s.kept) > 0 {
		s.kept = append(s.kept, chains...)
	}
	return cmp.Or(best, emptyLog(snapshot.Checkpoint{}))
}

// graver returns the doubt to keep of two. Only doubtZeroed has a bound, so it gives way to any other.
func graver(a, b string) string {
	if b == "" || b == doubtZeroed && a != "" {
		return a
	}
	return b
}

// readLog reads a log file, and checks its checkpoint.
func (s *store) readLog(name string) reading {
	data, err := diskio.ReadFile(s.disk, name)
	if err != nil {
		s.unread = &unread{name, err}
		return reading{name: name, spoilt: true}
	}
	r := parseLog(data, s.chip)
	if r.name = name; r.log == nil || r.log.base.Chain == 0 {
		return r
	}
	chain := s.chainName(r.log.base.Chain)
	f, err := s.disk.Open(chain)
	if err == nil {
		err = r.log.base.Verify(f)
		f.Close()
	}
	if errors.Is(err, diskio.ErrDamaged) {
		r.log, r.doubt, r.spoilt = nil, doubtCorrupt, true
	} else if err != nil {
		r.log, r.spoilt, s.unread = nil, true, &unread{chain, err}
	}
	return r
}

func parseLog(data []byte, chip string) (got reading) {
	for offset := 0; offset < len(data); {
		var b label
		var r logRecord
		next, state := readLabelled(data, offset, &b, &r)
		switch {
		case state == wire.RecordTorn:
			return got
		case state == wire.RecordZeroed && got.log != nil:
			got.fence, got.doubt, got.reach, got.spoilt = b.fence, graver(got.doubt, doubtZeroed), b.reach, true
			return got
		case state != wire.RecordWhole || !r.follows(got.log):
			got.doubt, got.spoilt = doubtCorrupt, true
			return got
		case r.kind == recordHead && r.chip != chip:
			return reading{standing: standing{doubt: doubtForeign}, spoilt: true} // its epochs mean nothing here
		case r.kind == recordHead:
			got.log = emptyLog(r.base)
		}
		if r.kind != recordEntries {
			got.standing = r.standing
		}
		if len(r.entries) > 0 {
			got.log.add(r.entries)
		}
		if got.doubt == doubtZeroed && !b.bounded {
			got.doubt = doubtCorrupt
		}
		offset, got.reach = next, b.reach
	}
	return got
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
	return first > l.before.Index && first <= l.lastIndex()+1
}
