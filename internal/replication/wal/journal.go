package wal

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strconv"
	"strings"

	"rookery/internal/failpoint"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// Journal is the Disk of a keeper. It keeps all the log files in one, so that one write and one sync serve
// every group that has had an entry meanwhile: group commit. Other files pass through to the real disk.
//
// Invariant: a frame that speaks for this disk leaves the Node only when the commit that was due is done. So to the outside,
// a write to a log is in the file as soon as it returns, and any sync that it asked for has been made.
//
// The journal is a row of files named "journal.N", of which only the last grows. Each commit is one record.
// A gap in the row is damage, unless a later record says that the journal itself has removed all before it: see leftOver.
type Journal struct {
	diskio.Disk
	policy      Policy
	chip        uint32 // its nameSum
	SegmentSize int64
	// SyncsBeside says that its owner calls BeginCommit whenever WantsCommit.
	SyncsBeside bool
	// row is what the next record says of it.
	row row

	files    map[string]*journalFile
	Segments []*Segment // oldest first
	// Damaged says that some of what earlier processes wrote is wrong, and Unread that some could not be read. It may have been any group's.
	// Their segments stay, and count against the disk at each start, until no seat has a doubt.
	Damaged bool
	Unread  *Unread

	pending    journalRecord
	data       []byte // of the pending writes
	syncWanted bool
	// begun and done count the commits.
	begun, done uint64
	rebased     []*Store // that wait for a Commit (beside.go)
	unmarked    []*Store // whose marks wait for the commit
	renamed     bool     // files of the real disk may have come or gone since its last Sync
	buf         []byte
}

// A Segment is one file of a journal.
type Segment struct {
	number uint64
	File   *File // nil if an earlier process wrote it
	Size   int64
	Sum    uint32 // of so much, if this process wrote it
	blanks blanks
	// row is that of its last record, or zero if it has none.
	row    row
	whole  bool   // as an earlier process left it
	read   int    // how many of its bytes were whole records
	ending ending // that the last of those tells of
}

// An ending is what a record says must come after it.
type ending uint8

const (
	anyEnding ending = iota
	// guardedEnding is a guard: see blank.go.
	guardedEnding
	// continuedEnding is that, and the next segment with a whole record. Otherwise that could be cut to nothing, and pass for one that was just begun.
	continuedEnding
)

// A row tells where the journal began when a record was written.
type row struct {
	// first is a segment before which all had been removed.
	first uint64
	// opened is when the process that wrote it started, by its host's clock.
	opened int64
}

// journalFile is a log file. It can only be appended to.
type journalFile struct {
	journal *Journal
	name    string
	size    int64
	first   uint64 // the segment that has its start
	old     []byte // what earlier processes wrote, which is all that is ever read
}

type journalRecord struct {
	writes []journalWrite
	row    row
	mark   watermark
	// boot is in the first record of a segment whose entries are synced later.
	boot    string
	ending  ending
	padding []byte
}

// journalWrite with no data removes the file.
type journalWrite struct {
	name string
	at   int64
	data []byte
}

func (r *journalRecord) Code(c *wire.Coder) {
	wire.List(c, &r.writes, func(w *journalWrite) {
		c.String(&w.name)
		wire.Number(c, &w.at)
		c.Bytes(&w.data)
	})
	c.Uint(&r.row.first)
	wire.Number(c, &r.row.opened)
	r.mark.Code(c)
	c.String(&r.boot)
	wire.Number(c, &r.ending)
	c.Rest(&r.padding)
}

const segmentPrefix = "journal."

func (s *Segment) Name() string { return fmt.Sprint(segmentPrefix, s.number) }

func inJournal(name string) bool {
	return strings.HasPrefix(name, "k") && strings.Contains(name, ".log.")
}

// ReadJournal writes nothing. The journal can only be read until it is started.
func ReadJournal(disk diskio.Disk, chip string, p Policy) *Journal {
	j := &Journal{Disk: disk, policy: p, chip: nameSum(chip)}
	names, err := disk.List()
	diskio.Must(err)
	var numbers []uint64
	for _, name := range names {
		digits, isSegment := strings.CutPrefix(name, segmentPrefix)
		if number, err := strconv.ParseUint(digits, 10, 64); isSegment && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	for _, number := range numbers {
		j.Segments = append(j.Segments, &Segment{number: number})
	}
	j.replayAll(j.Segments, names)
	if count := j.leftOver(); count > 0 {
		j.replayAll(j.Segments[count:], names)
		j.row.first = j.Segments[count].number
	}
	return j
}

// Start begins this process's first segment.
func (j *Journal) Start(segmentSize, now int64) {
	j.SegmentSize, j.row.opened = segmentSize, now
	if j.syncs() {
		j.syncInherited()
	}
	j.StartSegment()
}

func (j *Journal) syncs() bool { return j.policy.Mode.Durable() }

// replayAll makes the files what some segments say.
func (j *Journal) replayAll(segments []*Segment, names []string) {
	j.files, j.Damaged, j.Unread = map[string]*journalFile{}, false, nil
	// The start of a file that has been removed may be gone with its segment.
	incomplete := map[string]bool{}
	for i, s := range segments {
		if s.whole = j.replay(s, incomplete) && !isCutShort(s.Name(), s.read, names); !s.whole || i > 0 && s.number != segments[i-1].number+1 {
			j.Damaged = true
		}
	}
	for i, s := range segments {
		j.Damaged = j.Damaged || s.ending == continuedEnding && (i+1 == len(segments) || segments[i+1].read == 0)
	}
	j.Damaged = j.Damaged || len(incomplete) > 0
}

// leftOver counts the oldest segments that the journal had removed, and that are there all the same, as when a backup was copied over an earlier one.
//
// Numbers begin again on a disk that is emptied or put back, so the greatest may be what is left over. Then the segments that it disowns
// are later than it, and none is passed over. The clock is only a second witness, so a wrong one alone can do no worse than have a disk doubted.
func (j *Journal) leftOver() int {
	var last row
	for _, s := range j.Segments {
		last = cmp.Or(s.row, last)
	}
	count := slices.IndexFunc(j.Segments, func(s *Segment) bool { return s.number == last.first })
	mayBeLater := func(s *Segment) bool { return s.row.opened > last.opened || s.row == (row{}) && !s.whole }
	if count < 0 || slices.ContainsFunc(j.Segments[:count], mayBeLater) {
		return 0
	}
	return count
}

// syncInherited makes durable what an earlier process left between a write and its sync. This one acts on all that it has read: if a loss of
// power took some of that back, the row could have a gap, or a log that was removed could return without its chain.
func (j *Journal) syncInherited() {
	for _, s := range j.Segments {
		if s.Size > 0 { // and so it could be read
			f, err := j.Disk.Open(s.Name())
			diskio.Must(err)
			diskio.Must(errors.Join(f.Sync(), f.Close()))
		}
	}
	diskio.Must(j.Disk.Sync())
}

// replay reads a segment, and reports whether it is whole but for a torn end.
func (j *Journal) replay(s *Segment, incomplete map[string]bool) bool {
	data, err := diskio.ReadFile(j.Disk, s.Name())
	if err != nil {
		j.Unread = &Unread{s.Name(), err}
		return false
	}
	s.Size = int64(len(data))
	return j.replayRecords(s, data, incomplete) && (s.ending == anyEnding || hasGuard(data, s.read))
}

func (j *Journal) replayRecords(s *Segment, data []byte, incomplete map[string]bool) bool {
	file, boot := data, ""
	for !unused(data, 0, len(data)) {
		var r journalRecord
		rest, state := wire.ReadRecord(data, &r)
		if state == wire.RecordCorrupt && j.policy.Mode.Flushes() {
			at := len(file) - len(data)
			if _, state := wire.ReadRecord(TrimBlanks(data, int64(at)), &r); state == wire.RecordTorn { // no record ends as a blank does
				return true
			}
			return j.policy.mayHaveHoles(boot) && !wasSynced(file, at, j.chip, &r, &r.mark)
		} else if state != wire.RecordWhole {
			return state == wire.RecordTorn || partlyBlank(data)
		}
		s.row, s.ending, boot = r.row, r.ending, cmp.Or(r.boot, boot)
		for _, w := range r.writes {
			switch f := j.fileFrom(w.name, s); {
			case len(w.data) == 0:
				delete(j.files, w.name)
				delete(incomplete, w.name)
			case w.at == 0: // the name may be used again
				f.old, f.size, f.first = slices.Clone(w.data), int64(len(w.data)), s.number
			case w.at == f.size:
				f.old, f.size = append(f.old, w.data...), f.size+int64(len(w.data))
			default:
				incomplete[w.name] = true
			}
		}
		data, s.read = rest, len(file)-len(rest)
	}
	return true
}

// Spoilt reports whether any segment of an earlier process is damaged or unread.
func (j *Journal) Spoilt() bool { return j != nil && (j.Damaged || j.Unread != nil) }

// Last is the segment that grows.
func (j *Journal) Last() *Segment { return j.Segments[len(j.Segments)-1] }

// StartSegment begins the next segment.
func (j *Journal) StartSegment() {
	j.awaitSyncs()
	s := &Segment{number: 1}
	if len(j.Segments) > 0 {
		s.number = j.Last().number + 1
	}
	if len(j.Segments) > 0 && j.Last().File != nil {
		diskio.Must(j.Last().File.closeSpares())
	}
	later := j.policy.Mode.Flushes()
	if later {
		diskio.Must(j.syncSegments()) // so that only the last can have a hole
	}
	s.File = openFile(j.Disk, s.Name())
	if j.SyncsBeside {
		s.File.openSpares(j.Disk, MostSyncs)
	}
	j.Segments, j.renamed = append(j.Segments, s), true
	if later {
		diskio.Must(j.write(s, &journalRecord{boot: j.policy.Boot}))
		diskio.Must(j.syncSegments())
	}
	if j.syncs() {
		diskio.Must(j.SyncNames())
	}
	if count := len(j.Segments); j.policy.Mode.SavesBySync() && count > 1 && j.Segments[count-2].File != nil {
		j.link(j.Segments[count-2], s)
	}
}

// link has a segment say that another follows it, once that is sure to be found.
func (j *Journal) link(s, next *Segment) {
	put := func(to *Segment, e ending) {
		diskio.Must(j.write(to, &journalRecord{ending: e}))
		diskio.Must(to.File.Sync())
		to.File.synced, to.blanks.synced = to.Size, to.blanks.written
	}
	put(next, guardedEnding)
	put(s, continuedEnding)
}

// fileFrom returns a file, which starts in s if it is new.
func (j *Journal) fileFrom(name string, s *Segment) *journalFile {
	f := j.files[name]
	if f == nil {
		f = &journalFile{journal: j, name: name, first: s.number}
		j.files[name] = f
	}
	return f
}

// Dirty reports whether anything waits for Commit.
func (j *Journal) Dirty() bool { return len(j.pending.writes) > 0 || j.syncWanted }

// Commit writes what is pending, and syncs it if any log has asked for that, now or in a commit that is not done.
func (j *Journal) Commit() error {
	syncs := j.syncWanted || !j.HasDone(j.begun)
	if err := j.startCommit(); err != nil {
		return err
	}
	if syncs {
		if err := j.syncSegments(); err != nil {
			return err
		}
	}
	j.syncWanted, j.done = false, j.begun
	j.publishMarks()
	return nil
}

func (j *Journal) startCommit() error {
	if len(j.pending.writes) > 0 {
		if err := j.writePending(); err != nil {
			return err
		}
	}
	j.begun++
	return nil
}

func (j *Journal) publishMarks() {
	for _, s := range j.unmarked {
		s.PublishMark()
	}
	j.unmarked = slices.Delete(j.unmarked, 0, len(j.unmarked))
}

func (j *Journal) syncSegments() error {
	for _, s := range j.Segments {
		if s.File == nil || s.File.unsynced() == 0 {
			continue
		}
		if err := s.File.Sync(); err != nil {
			return err
		}
		s.File.synced, s.blanks.synced = s.Size, s.blanks.written
		if j.policy.Mode.Flushes() {
			if err := j.note(s); err != nil {
				return err
			}
		}
	}
	return nil
}

func (j *Journal) writePending() error {
	if err := j.write(j.Last(), &j.pending); err != nil {
		return err
	}
	clear(j.pending.writes)
	j.pending.writes, j.data = j.pending.writes[:0], wire.Reuse(j.data)
	return nil
}

func (j *Journal) write(s *Segment, r *journalRecord) (err error) {
	j.row.first = max(j.row.first, j.Segments[0].number)
	if r.row = j.row; j.policy.Mode.Flushes() {
		r.mark = s.File.watermark(j.chip, s.Size)
	}
	if j.policy.Mode.SavesBySync() {
		r.ending = max(r.ending, guardedEnding)
	}
	j.buf = slices.Grow(j.buf[:0], len(j.data)+len(j.data)/64+sectorSize)
	j.buf = wire.Encode(j.buf[:wire.RecordHeader], r)
	if j.policy.Mode.SavesBySync() {
		j.buf = padRecord(j.buf)
		err = s.blanks.overwrite(s.File, j.buf, s.Size)
	} else {
		wire.SealRecord(j.buf)
		_, err = s.File.WriteAt(j.buf, s.Size)
	}
	if err != nil {
		return err
	}
	if j.policy.Mode.Flushes() {
		s.File.keep(j.buf)
	}
	s.Size, s.Sum, j.buf = s.Size+int64(len(j.buf)), wire.Checksum(s.Sum, j.buf), wire.Reuse(j.buf)
	if len(r.writes) > 0 || r.boot != "" {
		s.File.owed = s.Size
	}
	return nil
}

// Tidy starts a new segment if it is time, and removes those that no file needs. The journal must not be dirty.
// If there is much garbage, it names a file that holds on to the oldest segment, and should be written anew.
// Less is much where the disk is tight.
func (j *Journal) Tidy(tight bool) (oldFile string) {
	if j.Last().Size >= j.SegmentSize {
		j.StartSegment()
	}
	if len(j.Segments) == 1 || j.Spoilt() {
		return ""
	}
	var total int64
	var oldest *journalFile
	for _, f := range j.files {
		if oldest == nil || f.first < oldest.first || f.first == oldest.first && f.name < oldest.name {
			oldest = f
		}
	}
	if oldest == nil { // every seat has moved away
		oldest = &journalFile{first: j.Last().number}
	}
	for len(j.Segments) > 1 && j.Segments[0].number < oldest.first {
		j.removeOldest()
	}
	for _, s := range j.Segments {
		total += s.Size
	}
	// Logs that are each begun anew in turn leave as much garbage as they hold, and that goes by itself.
	most := 3*j.Live() + 2*j.SegmentSize
	if tight {
		most /= 2
	}
	if total > most && oldest.first < j.Last().number {
		return oldest.name
	}
	return ""
}

// Pending is how many bytes the next commit will write. j may be nil.
func (j *Journal) Pending() int64 {
	if j == nil {
		return 0
	}
	return int64(len(j.data))
}

// Live is the size of the logs. j may be nil.
func (j *Journal) Live() (bytes int64) {
	if j != nil {
		for _, f := range j.files {
			bytes += f.size
		}
	}
	return bytes
}

// removeOldest leaves no gap in the row, whenever the power fails.
func (j *Journal) removeOldest() {
	j.awaitSyncs()
	s := j.Segments[0]
	j.syncWanted = j.syncWanted || j.policy.Mode.Flushes()          // what replaces it must be on the disk first (C8)
	if err := j.Remove(s.Name()); !errors.Is(err, fs.ErrNotExist) { // which may be why it is not needed
		diskio.Must(err)
	}
	if j.syncs() {
		diskio.Must(j.SyncNames())
	}
	if s.File != nil {
		diskio.Must(s.File.Close())
	}
	j.Segments = j.Segments[1:]
}

func (j *Journal) Close() {
	if j.row.first < j.Segments[0].number {
		_ = j.writePending() // only a backup that is copied over an earlier one needs to know of the last removals
	}
	for _, s := range j.Segments {
		if s.File != nil {
			diskio.Must(s.File.Close())
		}
	}
}

// SyncNames makes the real disk's list of files durable.
func (j *Journal) SyncNames() error {
	if !j.renamed {
		return nil
	}
	j.renamed = false
	return j.Disk.Sync()
}

// List is part of Disk, as are Open, Remove and Sync.
func (j *Journal) List() ([]string, error) {
	names, err := j.Disk.List()
	return append(names, slices.Sorted(maps.Keys(j.files))...), err
}

func (j *Journal) Open(name string) (diskio.File, error) {
	if inJournal(name) {
		if f := j.files[name]; f != nil {
			return f, nil
		}
		return j.fileFrom(name, j.Last()), nil
	}
	j.renamed = true
	return j.Disk.Open(name)
}

func (j *Journal) Remove(name string) error {
	if inJournal(name) {
		delete(j.files, name)
		j.pending.writes = append(j.pending.writes, journalWrite{name: name})
		return nil
	}
	// A log that names the file may have been removed only in what is pending.
	if err := j.Commit(); err != nil {
		return err
	}
	j.renamed = true
	return j.Disk.Remove(name)
}

func (j *Journal) Sync() error {
	j.syncWanted = true
	if err := j.Commit(); err != nil {
		return err
	}
	return j.SyncNames()
}

// WriteAt is part of File, as are the methods below.
func (f *journalFile) WriteAt(data []byte, at int64) (int, error) {
	j, start := f.journal, len(f.journal.data)
	j.data = append(j.data, data...)
	j.pending.writes = append(j.pending.writes, journalWrite{f.name, at, j.data[start:]})
	f.size = at + int64(len(data))
	return len(data), nil
}

func (f *journalFile) ReadAt(data []byte, at int64) (int, error) {
	if n := copy(data, f.old[min(at, int64(len(f.old))):]); n < len(data) {
		return n, io.EOF
	}
	return len(data), nil
}

// ReadStored fails, since only the segments are on the disk.
func (f *journalFile) ReadStored([]byte, int64) (int, error) { return 0, errors.ErrUnsupported }

func (f *journalFile) Sync() error {
	if !failpoint.On(failpoint.SkipJournalSync) {
		f.journal.syncWanted = true
	}
	return nil
}

func (f *journalFile) Size() (int64, error) { return f.size, nil }
func (f *journalFile) Close() error         { return nil }
