package wal

import (
	"cmp"
	"errors"
	"slices"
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

// NewStore makes the store of a seat that can have lost nothing. The names of its files begin with prefix. chip names the chip.
func NewStore(disk diskio.Disk, prefix, chip string, p Policy) *Store {
	s := &Store{Disk: disk, Prefix: prefix, Chip: chip, Policy: p, Standing: Standing{Fence: wire.FirstEpoch, boot: p.inUse()}}
	s.Log = s.create(EmptyLog(snapshot.Checkpoint{}))
	return s
}

// ReopenStore takes the best that earlier processes left, and writes it out again without any torn
// or damaged tail.
func ReopenStore(disk diskio.Disk, prefix, chip string, p Policy) *Store {
	s := ReadStore(disk, prefix, chip, p)
	if j, _ := disk.(*Journal); s.Rebooted && s.Unread == nil && !j.Spoilt() {
		s.Doubt = DoubtRebooted
	}
	s.Adopt(s.Log)
	return s
}

// ReadStore writes nothing. The store's log has no file until it is adopted, and a reboot is not among its doubts.
func ReadStore(disk diskio.Disk, prefix, chip string, p Policy) *Store {
	return readStore(disk, prefix, chip, p, true)
}

func readStore(disk diskio.Disk, prefix, chip string, p Policy, verify bool) *Store {
	s := &Store{Disk: disk, Prefix: prefix, Chip: chip, Policy: p}
	j, _ := s.Disk.(*Journal)
	if j.Spoilt() {
		// What could not be read must not be replaced by a new file of the same name.
		s.generation, s.Unread = (j.Last().number+1)<<32, j.Unread
	}
	s.Log = s.readBest(verify)
	if j != nil && j.Damaged && s.Unread == nil {
		s.Doubt = DoubtCorrupt
	}
	return s
}

// Adopt writes a log in this boot, in one record with the standing, and then removes the files that were read.
func (s *Store) Adopt(l *Log) {
	unsealed := s.boot != s.Policy.inUse()
	s.boot = s.Policy.inUse()
	if unsealed || s.Syncs() { // the folder may be a copy that nobody has synced
		s.syncInherited(l)
	}
	s.Log = s.create(l)
	if unsealed && !s.Syncs() {
		s.syncLog() // or a reboot could bring back the mark of a clean stop
	}
	s.Sweep()
}

// A reading is what has been made of one log file.
type reading struct {
	name string
	// log is as much as can be trusted, or nil if it has no head or no checkpoint.
	log *Log
	Standing
	reach   wire.Position // of its last label
	whole   int           // bytes
	spoilt  bool          // there may be more in it than that
	guarded bool          // as its last label says
}

// ReadBest returns the most advanced log that is whole, and sets the standing from all of them.
func (s *Store) ReadBest() *Log { return s.readBest(true) }

// readBest takes the checkpoints on trust, unless it is to verify them.
func (s *Store) readBest(verify bool) *Log {
	names, err := s.Disk.List()
	diskio.Must(err)
	var readings []reading
	var chains []string
	for _, name := range names {
		digits, isLog := strings.CutPrefix(name, s.Prefix+"log.")
		if generation, err := strconv.ParseUint(digits, 10, 64); isLog && err == nil {
			s.generation = max(s.generation, generation)
			readings = append(readings, s.readLog(name, names, verify))
		} else if strings.HasPrefix(name, s.Prefix+"chain.") {
			chains = append(chains, name)
		}
	}
	var best *Log
	var bestFence uint64
	vouched := false // by a log from before any failed read
	for _, r := range readings {
		interim := r.Doubt == DoubtUnreadable
		if interim {
			r.Doubt = ""
		}
		vouched = vouched || !interim && r.log != nil
		if r.boot != "" {
			if s.boot = r.boot; r.boot != s.Policy.inUse() {
				s.Rebooted, interim = true, false
			}
		}
		if r.spoilt || s.Unread != nil && !interim {
			s.Kept = append(s.Kept, r.name)
		}
		s.Fence, s.Doubt = max(s.Fence, r.Fence), graver(s.Doubt, r.Doubt)
		if r.reach.After(s.Reach) {
			s.Reach = r.reach
		}
		// Of two that end alike, the later fence has the later lineage. A rollback must not overlook the name that an earlier try has left.
		if r.log != nil && (best == nil || r.log.Last().After(best.Last()) || r.log.Last() == best.Last() && r.Fence > bestFence) {
			best, bestFence, s.Lineage = r.log, r.Fence, r.Lineage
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
func (s *Store) readLog(name string, names []string, verify bool) reading {
	data, err := diskio.ReadFile(s.Disk, name)
	if err != nil {
		s.Unread = &Unread{name, err}
		return reading{name: name, spoilt: true}
	}
	r := parseLog(data, s.Chip, s.Policy)
	if r.log != nil && !r.spoilt && (isCutShort(name, r.whole, names) || r.guarded && !hasGuard(data, writeStart(r.whole))) {
		r.Doubt, r.spoilt = DoubtCorrupt, true
	}
	if r.name = name; r.log == nil || r.log.Base.Chain == 0 || !verify {
		return r
	}
	chain := s.ChainName(r.log.Base.Chain)
	if !slices.Contains(names, chain) { // to open it would make it
		err = diskio.ErrDamaged
	} else if f, failure := s.Disk.Open(chain); failure != nil {
		err = failure
	} else {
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

func parseLog(data []byte, chip string, p Policy) (got reading) {
	for offset := 0; offset < len(data); {
		var b label
		var r logRecord
		next, state := readLabelled(data, offset, &b, &r)
		switch {
		case state != wire.RecordWhole && p.Mode.Flushes() && isVouchedFor(data, offset, chip):
			got.Doubt, got.spoilt = DoubtCorrupt, true
			return got
		case state == wire.RecordTorn, state != wire.RecordWhole && p.mayHaveHoles(got.boot):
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
		if r.kind.hasStanding() {
			got.Standing = r.Standing
		}
		if r.stable.After(got.log.Stable) {
			got.log.Stable = r.stable
		}
		if len(r.entries) > 0 {
			got.log.add(r.entries)
		}
		if got.Doubt == DoubtZeroed && !b.bounded {
			got.Doubt = DoubtCorrupt
		}
		offset, got.whole, got.reach, got.guarded = next, next, b.reach, b.guarded
	}
	return got
}

// isVouchedFor reports whether a later label says that the write at an offset had been synced.
func isVouchedFor(file []byte, offset int, chip string) bool {
	var b label
	return wasSynced(file, offset, nameSum(chip), &b, &b.mark)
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
