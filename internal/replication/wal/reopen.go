package wal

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
	DoubtEmpty    = "empty"
	DoubtCorrupt  = "corrupt"
	DoubtZeroed   = "partly zeros in its last record"
	DoubtRebooted = "unsynced across a reboot"
	DoubtForeign  = "another chip's"
	// DoubtUnreadable is the one doubt that a later process may lift: see replica/reread.go.
	DoubtUnreadable = "unreadable"
)

// NewStore makes the store of a seat that can have lost nothing. The names of its files begin with prefix. chip names the
// chip. boot names the host's boot, or is empty if every write is to be synced.
func NewStore(disk diskio.Disk, prefix, chip, boot string) *Store {
	s := &Store{Disk: disk, Prefix: prefix, Chip: chip, Standing: Standing{Fence: wire.FirstEpoch, boot: boot}}
	s.Log = s.create(EmptyLog(snapshot.Checkpoint{}))
	return s
}

// ReopenStore takes the best that earlier processes left, and writes it out again without any torn
// or damaged tail.
func ReopenStore(disk diskio.Disk, prefix, chip, boot string) *Store {
	s := &Store{Disk: disk, Prefix: prefix, Chip: chip}
	j, _ := s.Disk.(*Journal)
	if j != nil && j.Spoilt() {
		// What could not be read must not be replaced by a new file of the same name.
		s.generation, s.Unread = j.Last().number<<32, j.Unread
	}
	best := s.ReadBest(boot)
	if j != nil && j.Damaged && s.Unread == nil {
		s.Doubt = DoubtCorrupt
	}
	modeChanged := s.boot != boot
	s.boot = boot
	if modeChanged || s.Syncs() { // the folder may be a copy that nobody has synced
		s.syncCheckpoint(best)
	}
	s.Log = s.create(best)
	if modeChanged {
		s.syncAll() // or a reboot could bring back the mark of a clean stop
	}
	s.Sweep()
	return s
}

// A reading is what has been made of one log file.
type reading struct {
	name string
	// log is as much as can be trusted, or nil if it has no head or no checkpoint.
	log *Log
	Standing
	reach  wire.Position // of its last label
	spoilt bool          // there may be more in it than that
}

// ReadBest returns the most advanced log that is whole, and sets the standing from all of them.
func (s *Store) ReadBest(boot string) *Log {
	names, err := s.Disk.List()
	diskio.Must(err)
	var readings []reading
	var chains []string
	for _, name := range names {
		digits, isLog := strings.CutPrefix(name, s.Prefix+"log.")
		if generation, err := strconv.ParseUint(digits, 10, 64); isLog && err == nil {
			s.generation = max(s.generation, generation)
			readings = append(readings, s.readLog(name))
		} else if strings.HasPrefix(name, s.Prefix+"chain.") {
			chains = append(chains, name)
		}
	}
	var best *Log
	vouched := false // by a log from before any failed read
	for _, r := range readings {
		interim := r.Doubt == DoubtUnreadable
		if interim {
			r.Doubt = ""
		}
		vouched = vouched || !interim && r.log != nil
		if r.boot != "" {
			if s.boot = r.boot; r.boot != boot {
				r.Doubt, interim = DoubtRebooted, false
			}
		}
		if r.spoilt || s.Unread != nil && !interim {
			s.Kept = append(s.Kept, r.name)
		}
		s.Fence, s.Doubt = max(s.Fence, r.Fence), graver(s.Doubt, r.Doubt)
		if r.reach.After(s.Reach) {
			s.Reach = r.reach
		}
		if r.log != nil && (best == nil || r.log.Last().After(best.Last())) {
			best, s.Lineage = r.log, r.Lineage
		}
	}
	if s.Unread != nil {
		s.Doubt = DoubtUnreadable // any other is in the files that are kept
	} else if !vouched && s.Doubt == "" {
		s.Doubt = DoubtEmpty
	}
	if s.Unread != nil || len(s.Kept) > 0 {
		s.Kept = append(s.Kept, chains...)
	}
	return cmp.Or(best, EmptyLog(snapshot.Checkpoint{}))
}

// graver returns the doubt to keep of two. Only DoubtZeroed has a bound, so it gives way to any other.
func graver(a, b string) string {
	if b == "" || b == DoubtZeroed && a != "" {
		return a
	}
	return b
}

// readLog reads a log file, and checks its checkpoint.
func (s *Store) readLog(name string) reading {
	data, err := diskio.ReadFile(s.Disk, name)
	if err != nil {
		s.Unread = &Unread{name, err}
		return reading{name: name, spoilt: true}
	}
	r := parseLog(data, s.Chip)
	if r.name = name; r.log == nil || r.log.Base.Chain == 0 {
		return r
	}
	chain := s.ChainName(r.log.Base.Chain)
	f, err := s.Disk.Open(chain)
	if err == nil {
		err = r.log.Base.Verify(f)
		f.Close()
	}
	if errors.Is(err, diskio.ErrDamaged) {
		r.log, r.Doubt, r.spoilt = nil, DoubtCorrupt, true
	} else if err != nil {
		r.log, r.spoilt, s.Unread = nil, true, &Unread{chain, err}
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
			got.Fence, got.Doubt, got.reach, got.spoilt = b.fence, graver(got.Doubt, DoubtZeroed), b.reach, true
			return got
		case state != wire.RecordWhole || !r.follows(got.log):
			got.Doubt, got.spoilt = DoubtCorrupt, true
			return got
		case r.kind == recordHead && r.chip != chip:
			return reading{Standing: Standing{Doubt: DoubtForeign}, spoilt: true} // its epochs mean nothing here
		case r.kind == recordHead:
			got.log = EmptyLog(r.base)
		}
		if r.kind != recordEntries {
			got.Standing = r.Standing
		}
		if len(r.entries) > 0 {
			got.log.add(r.entries)
		}
		if got.Doubt == DoubtZeroed && !b.bounded {
			got.Doubt = DoubtCorrupt
		}
		offset, got.reach = next, b.reach
	}
	return got
}

// follows reports whether r can be the next record of l, which is nil before its head.
func (r *logRecord) follows(l *Log) bool {
	if r.kind == recordHead {
		if l != nil {
			return false
		}
		l = EmptyLog(r.base)
	}
	if l == nil || len(r.entries) == 0 {
		return l != nil
	}
	first := r.entries[0].GetIndex()
	return first > l.Before.Index && first <= l.LastIndex()+1
}
