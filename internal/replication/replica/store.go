package replica

import (
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/raft/v3/raftpb"

	"rookery/internal/failpoint"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wire"
)

// store is what one seat has on disk: files named "k3.log.GENERATION" and "k3.chain.ID".
//
// A log file is only appended to. To drop entries, a new generation is written whole and the old one
// is then removed. Terms, votes and members are not stored, because a process that restarts never
// votes on the strength of its disk.
type store struct {
	disk   diskio.Disk
	prefix string
	chip   string // Config.Chip
	standing
	// reach bounds what the seat has acknowledged, while its doubt is doubtZeroed. Labels keep it.
	reach wire.Position
	log   *log
	// old is the log that this seat had before it joined its group. It is kept until log is ahead.
	old *log
	// kept names the files that could not be read whole. They may yet be the best that is left, so they stay for as long as the doubt.
	kept []string
	// unread is set while the doubt is doubtUnreadable.
	unread *unread
	// rotten is a chain that has been found damaged: see scrub.go.
	rotten uint64
	// unwritten counts the entries at the end of log that a leader has put off writing.
	unwritten int
	// On a keeper, the entries after settled are not on the disk until the journal has made more than so many commits.
	settled, commits uint64
	// growing is a chain that no log names yet, but that is being written.
	growing    uint64
	generation uint64
	// mark is copied to slot, which is the seat's part of the Memo, or nil.
	mark     mark
	slot     []byte
	buf      []byte    // scratch
	record   logRecord // scratch
	labelBuf []byte    // scratch
	label    label     // scratch
}

// standing is what a seat must remember besides its entries.
type standing struct {
	// fence is the least epoch whose group this seat may join.
	fence uint64
	// doubt says why the log may lack entries that this seat acknowledged. It is empty if nothing is
	// known to be wrong, and stays until the seat has caught up.
	doubt string
	// boot is Config.Boot, or empty if all has been synced.
	boot string
	// lineage has at least the epochs of the entries that are in the same file.
	lineage lineage
}

// logRecord is one record of a log file. The first is a head.
type logRecord struct {
	kind     recordKind
	standing standing            // recordHead, recordStanding
	chip     string              // recordHead
	base     snapshot.Checkpoint // recordHead
	entries  []*pb.Entry         // recordHead, recordEntries
}

type recordKind uint8

const (
	recordHead recordKind = iota
	recordStanding
	recordEntries
)

func (r *logRecord) Code(c *wire.Coder) {
	wire.Number(c, &r.kind)
	if r.kind != recordEntries {
		c.Uint(&r.standing.fence)
		c.String(&r.standing.doubt)
		c.String(&r.standing.boot)
		r.standing.lineage.Code(c)
	}
	if r.kind == recordHead {
		c.String(&r.chip)
		r.base.Code(c)
	}
	if r.kind != recordStanding {
		wire.CodeEntries(c, &r.entries)
	}
}

func storePrefix(kernel int) string { return fmt.Sprintf("k%d.", kernel) }

func (s *store) chainName(chain uint64) string { return fmt.Sprintf("%schain.%016x", s.prefix, chain) }

func isChain(name string) bool { return strings.Contains(name, ".chain.") }

func (s *store) openChain(chain uint64) diskio.File {
	f, err := s.disk.Open(s.chainName(chain))
	diskio.Must(err)
	return f
}

func (s *store) syncs() bool { return s.boot == "" }

func (s *store) write(l *log, r *logRecord) {
	at := int64(writeStart(int(l.size)))
	data := s.labelled(l, r, int(at))
	_, journalled := l.file.(*journalFile) // the journal has blanks of its own
	if s.syncs() && !journalled && !failpoint.On(failpoint.AppendWithoutBlanks) {
		l.blanks.written = max(l.blanks.written, l.size)
		diskio.Must(l.blanks.overwrite(l.file, data, at))
		l.sum = wire.Checksum(l.sum, blankSector[l.size%sectorSize:][:at-l.size])
	} else {
		data, at = slices.Insert(data, 0, make([]byte, at-l.size)...), l.size
		_, err := l.file.WriteAt(data, at)
		diskio.Must(err)
	}
	l.size, l.sum = at+int64(len(data)), wire.Checksum(l.sum, data)
	if s.syncs() && !(failpoint.On(failpoint.AckUnsynced) && r.kind == recordEntries) {
		diskio.Must(l.file.Sync())
		l.blanks.synced = l.blanks.written
	}
	s.markWrite(r)
}

// append returns when the entries may be acknowledged.
func (s *store) append(entries []*pb.Entry) {
	s.appendLater(entries)
	s.flush()
}

// appendLater adds entries in memory alone. If it replaces any, none may be unwritten.
func (s *store) appendLater(entries []*pb.Entry) {
	s.log.add(entries)
	s.unwritten += len(entries)
}

// flush writes what appendLater has not, and reports whether there was any.
func (s *store) flush() bool {
	if s.unwritten == 0 {
		return false
	}
	s.record = logRecord{kind: recordEntries, entries: s.log.entries[len(s.log.entries)-s.unwritten:]}
	s.write(s.log, &s.record)
	s.wrote()
	return true
}

// wrote notes that the whole log has been given to the disk.
func (s *store) wrote() {
	if j, ok := s.disk.(*journal); ok {
		s.settled, s.commits = s.written(), j.commits
	}
	s.unwritten = 0
}

// written is the index up to which the log is on the disk.
func (s *store) written() uint64 {
	index := s.log.lastIndex() - uint64(s.unwritten)
	if j, ok := s.disk.(*journal); ok && j.commits == s.commits {
		return min(index, s.settled)
	}
	return index
}

func (s *store) writeStanding() {
	s.write(s.log, &logRecord{kind: recordStanding, standing: s.standing})
}

// create gives l a file. Its checkpoint must be on disk already.
func (s *store) create(l *log) *log {
	s.generation++
	name, done := fmt.Sprintf("%slog.%d", s.prefix, s.generation), false
	defer func() {
		if _, journalled := s.disk.(*journal); !done && !journalled {
			_ = s.disk.Remove(name) // nobody has heard of it, and it may have taken the last of the room
		}
	}()
	l.size, l.sum, l.blanks = 0, 0, blanks{}
	var err error
	l.file, err = s.disk.Open(name)
	diskio.Must(err)
	s.write(l, &logRecord{kind: recordHead, standing: s.standing, chip: s.chip, base: l.base, entries: l.since(l.base.Index)})
	if s.syncs() {
		diskio.Must(s.disk.Sync())
	}
	l.name, done = name, true
	return l
}

// replace makes l the log.
func (s *store) replace(l *log) {
	previous := s.log
	s.log = s.create(l)
	s.wrote()
	diskio.Must(previous.file.Close())
	s.checkLength()
	s.sweep()
}

// rewrite gives the logs new files with the same entries, so that the old ones can go.
func (s *store) rewrite() {
	for _, l := range []*log{s.old, s.log} {
		if l != nil {
			diskio.Must(l.file.Close())
			s.create(l)
		}
	}
	s.wrote()
	s.sweep()
}

// branch starts a new log from the checkpoint alone, and keeps the present one as the old.
func (s *store) branch() { s.old, s.log = s.log, s.create(emptyLog(s.log.base)) }

// merge keeps whichever of the two logs is ahead.
func (s *store) merge() {
	if s.old == nil {
		return
	}
	if s.old.last().After(s.log.last()) {
		s.log, s.old = s.old, s.log
	}
	s.writeStanding()
	diskio.Must(s.old.file.Close())
	s.old = nil
	s.sweep()
}

// shed is the last use of a store. It removes all that the next process would have no use for, which that could do only once it had
// found room to write its log again. A learner has acknowledged nothing that counts, so what it has beside a further log goes too.
func (s *store) shed(learner bool) (err error) {
	defer diskio.Catch(&err)
	if learner && s.old != nil && !s.log.last().After(s.old.last()) {
		s.log, s.old = s.old, nil
	}
	s.growing = 0
	s.sweep()
	return nil
}

// trust notes that the log is known to have all that the seat has acknowledged. The standing is yet to be written.
func (s *store) trust() { s.doubt, s.kept, s.unread = "", nil, nil }

// sweep removes the files that nothing needs.
func (s *store) sweep() {
	needed := append([]string{s.log.name, s.chainName(s.log.base.Chain), s.chainName(s.growing)}, s.kept...)
	if s.old != nil {
		needed = append(needed, s.old.name, s.chainName(s.old.base.Chain))
	}
	names, err := s.disk.List()
	diskio.Must(err)
	// Logs go first, and for good: one that came back without its chain would look corrupt.
	for _, kind := range []string{"log.", "chain."} {
		removed := false
		for _, name := range names {
			if strings.HasPrefix(name, s.prefix+kind) && !slices.Contains(needed, name) {
				diskio.Must(s.disk.Remove(name))
				removed = true
			}
		}
		if removed && kind == "log." && s.syncs() {
			diskio.Must(s.disk.Sync())
		}
	}
}

// syncAll makes the log and its checkpoint durable, whatever the mode.
func (s *store) syncAll() {
	s.syncCheckpoint(s.log)
	diskio.Must(s.log.file.Sync())
	diskio.Must(s.disk.Sync())
}

func (s *store) syncCheckpoint(l *log) {
	if l.base.Chain != 0 {
		f := s.openChain(l.base.Chain)
		defer f.Close()
		diskio.Must(f.Sync())
	}
}

// close marks the log as one that a reboot does not age.
func (s *store) close() {
	s.merge()
	if !s.syncs() {
		s.syncAll()
		s.boot = ""
		s.writeStanding()
	}
	diskio.Must(s.log.file.Close())
}
