package wal

import (
	"errors"

	"rookery/internal/failpoint"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wire"
)

// A Policy says when an instance's logs are synced.
//
// With commit.SyncBeforeOutput entries are only written, and a Sync covers them later. So is a log's move to a later checkpoint.
// All else, such as a standing, is synced at once and with all before it, as in commit.SyncBeforeMail.
type Policy struct {
	Mode commit.Mode
	// Boot names this boot of the host. It is not used if entries are saved by syncing them.
	Boot string
	// IsCold reads every file as one of another boot. It is for a rollback, after which it does no harm if an unsynced tail is lost.
	IsCold bool
}

// mayHaveHoles reports whether a file that was written in a boot may have lost what was not synced.
func (p Policy) mayHaveHoles(boot string) bool {
	return p.Mode.Flushes() && (boot != p.Boot || p.IsCold)
}

// inUse is the boot that a standing has while its log is in use.
func (p Policy) inUse() string {
	if p.Mode.SavesBySync() {
		return ""
	}
	return p.Boot
}

// A Sync makes durable what some logs had been given when it began. They may grow meanwhile.
type Sync struct {
	journal *Journal
	files   []fileEnd
	logs    []logEnd
	// names is a folder whose list of files is to be synced too, or nil.
	names diskio.Disk
}

type fileEnd struct {
	*File
	size int64
}

type logEnd struct {
	store   *Store
	end     wire.Position
	changes uint64
}

// BeginSync is given all the stores of an instance, and their journal if they have one. That must not be dirty.
func BeginSync(j *Journal, stores []*Store) *Sync {
	y := &Sync{journal: j}
	if j != nil {
		y.add(j.Last().File, j.Last().Size, &j.Last().blanks)
	}
	for _, s := range stores {
		if y.logs = append(y.logs, logEnd{s, s.Log.Last(), s.changes}); j == nil {
			if y.add(s.Log.File, s.Log.Size, &s.Log.blanks); s.OwesSync() {
				y.names = s.Disk
			}
		}
	}
	return y
}

func (y *Sync) add(f *File, size int64, b *blanks) {
	if f.unsynced() > 0 {
		b.topUp(f, size)
		f.syncs++
		y.files = append(y.files, fileEnd{f, size})
	}
}

// HasWork reports whether Run would do anything.
func (y *Sync) HasWork() bool { return len(y.files) > 0 || y.names != nil }

// Run waits for the disk. It is for another goroutine.
func (y *Sync) Run() (err error) {
	for _, f := range y.files {
		if !failpoint.On(failpoint.SkipLaterSync) {
			err = errors.Join(err, f.Sync())
		}
	}
	if y.names != nil {
		err = errors.Join(err, y.names.Sync())
	}
	return err
}

// Finish follows a Run that has succeeded.
func (y *Sync) Finish() {
	for _, f := range y.files {
		f.synced = max(f.synced, f.size)
		f.endSync()
	}
	if j := y.journal; j != nil && y.HasWork() {
		diskio.Must(j.note(j.Last()))
	}
	for _, l := range y.logs {
		s, log := l.store, l.store.Log
		if l.end.After(log.synced) && (l.end.Index < log.Before.Index || log.Holds(l.end)) {
			log.synced = l.end
		}
		for _, f := range y.files {
			if f.File == log.File && !f.closed {
				s.note(log)
			}
		}
		l.settle()
	}
}

// settle removes the files that were waiting for a sync which has ended.
func (l logEnd) settle() {
	if s := l.store; l.changes > s.settledChanges {
		s.settledChanges = l.changes
		s.sweep(true)
	}
}

// OwesSync reports whether files that nothing needs may be waiting for a Sync.
func (s *Store) OwesSync() bool { return s.changes > s.settledChanges }

// Synced is where the log ended when its last finished Sync began. The disk has a log that ends there or later.
func (s *Store) Synced() wire.Position { return s.Log.synced }

// Unsynced is how many bytes a Sync would have to write for a log that is in no journal.
func (s *Store) Unsynced() int64 { return s.Log.File.unsynced() }

// Unsynced is how many bytes a Sync would have to write.
func (j *Journal) Unsynced() int64 { return j.Last().File.unsynced() }

// NoteStable records that a flush has covered an entry, so that no rollback gives it up in silence (R5). Nothing waits for the record.
func (s *Store) NoteStable(p wire.Position) (isNews bool) {
	if isNews = s.Mode.Flushes() && p.After(s.Log.Stable); isNews {
		s.Log.Stable = p
		s.note(s.Log)
	}
	return isNews
}

// note appends a record that no sync is owed for.
func (s *Store) note(l *Log) { s.write(l, &logRecord{kind: recordNote, stable: l.Stable}) }

// note is as a Store's.
func (j *Journal) note(s *Segment) error { return j.write(s, &journalRecord{}) }
