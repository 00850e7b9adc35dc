package folder

import (
	"bytes"
	"cmp"
	"context"
	"math"
	"slices"

	"rookery/internal/kernel/fs/foldermsg"
)

// After a reboot the ledger cannot say which of the unsynced changes are on the disk. A journalling file system has kept the changes of
// names up to some point, and any mixture of bytes: a file may have its last name and length, and zeros for some of its data.
// So the server first looks at all those changes together. It finds each file by its id, skips the changes of names that are there
// already, and writes the bytes again into the right file, whatever that is called by now.

// A replay is the plan for changes of which there is no record.
type replay struct {
	files map[foldermsg.Handle]*replayedFile
	// generations are those of the files that the changes have made.
	generations map[foldermsg.Generation]bool
	// reached is the change after which the names are most as they have been found.
	reached uint64
	// lastMade is the latest MadeAt, and lastHeard the last change that has one.
	lastHeard uint64
	lastMade  int64
	// damaged has the files of which the user has been told.
	damaged []foldermsg.FileID
}

type replayedFile struct {
	id         foldermsg.FileID // or zero if the chip never heard it
	generation foldermsg.Generation
	names      []nameSpan
	// path is where it has been found, or "". inStep says that it has that name after the changes that have been reached.
	path   string
	inStep bool
	ctime  int64 // as it was found
	// lostAll says that an earlier server has seen its last link go.
	lostAll bool
	// met is its version when the replay came to the first change of its bytes, or nil. A copy of the folder has that too.
	met *foldermsg.Version
	// presumed says that the user has been told of an append that is only presumed to have been made.
	presumed bool
	// untouched says that neither its ctime nor its bytes show a change of the host's.
	untouched bool
	// cleared says that a change of it has been made before, and met nothing of the host's.
	cleared bool
	writes  []foldermsg.Change
	// doubt is nil if it is provably as the job's own changes left it.
	doubt *doubt
	byteHistory
}

// A nameSpan is a name that a file gets by one change, or has from the start if that is 0, and loses by another.
type nameSpan struct {
	path        string
	from, until uint64
	found       bool
}

const never = math.MaxUint64

func (n nameSpan) holdsAfter(number uint64) bool { return n.from <= number && number < n.until }

// isUnrecorded reports whether a message is a change that an earlier server may have made with no record.
func (s *server) isUnrecorded(message any) bool {
	c, is := message.(foldermsg.Change)
	return is && s.serving && c.Number <= s.ledger.BlindThrough
}

// replayAll gathers such changes, and makes them. It returns any other message that has ended the gathering.
// A plan for only some of them would bring back names that later ones take away. So it waits for all, which a gateway sends with nothing between them.
func (s *server) replayAll(ctx context.Context, next arrival, arrivals <-chan arrival) (arrival, error) {
	var changes []foldermsg.Change
	var dates []foldermsg.Date
	for {
		if date, is := next.message.(foldermsg.Date); is {
			dates = append(dates, date)
		} else if s.isUnrecorded(next.message) {
			changes = append(changes, next.message.(foldermsg.Change))
		} else {
			break
		}
		next = arrival{}
		if changes[len(changes)-1].Number < min(s.ledger.BlindThrough, s.sentBefore) {
			select {
			case next = <-arrivals:
			case <-ctx.Done():
				next.err = ctx.Err()
			}
		}
	}
	if next.err != nil {
		return next, next.err
	}
	if err := s.endRest(); err != nil {
		return next, err
	}
	plan, err := s.planReplay(ctx, changes)
	if err != nil {
		return next, err
	}
	s.replay = plan
	defer func() {
		plan.close()
		s.replay = nil
	}()
	for i := 0; i < len(changes) && err == nil; i++ {
		err = s.serve(ctx, changes[i])
	}
	if err == nil {
		s.noteReplayed()
		s.startSync() // at once, since files that have been made anew are hard to know after another reboot
	}
	for i := 0; i < len(dates) && err == nil; i++ {
		err = s.takeDate(ctx, dates[i])
	}
	return next, err
}

// noteReplayed notes the states in which the replay has left the files that only the chip has changed, for the changes that follow.
func (s *server) noteReplayed() {
	for handle, f := range s.replay.files {
		i := slices.IndexFunc(f.names, func(n nameSpan) bool { return n.until == never })
		if i < 0 || !f.untouched || !f.cleared {
			continue
		}
		p, _ := s.locate(f.names[i].path)
		if left := s.ledger.left[handle]; p.found.exists() && left.ID == s.chipID(p.found) {
			s.ledger.left[handle] = s.stateOf(p.found)
		}
		p.close()
	}
}

// followReplay fits a change to what has been found. It reports whether there is nothing left to do.
func (a *attempt) followReplay() (done bool) {
	r := a.replay
	f := r.files[a.File.Handle]
	if f == nil {
		return false
	}
	for _, t := range []*foldermsg.Target{&a.File, &a.To} {
		if known := r.files[t.Handle]; known != nil && known.path != "" {
			a.ledger.left[t.Handle] = foldermsg.State{ID: known.id, Version: a.expected(*t).Version}
		}
	}
	f.cleared = a.MadeAt != 0 || a.Op == foldermsg.Create || f.cleared && a.Number > r.lastHeard
	switch {
	case a.Number > r.reached:
	case f.path == "":
		done = f.id != (foldermsg.FileID{}) && !slices.ContainsFunc(f.names, func(n nameSpan) bool { return n.until > r.reached })
	case a.Op == foldermsg.Create, a.Op == foldermsg.Link:
		done = true
	case a.Op == foldermsg.Remove, a.Op == foldermsg.Rename, a.Op == foldermsg.Exchange:
		done = f.inStep || f.path != a.File.Path
	default:
		a.File.Path = f.path
	}
	if done {
		a.result.File = foldermsg.State{ID: f.id, Version: a.expected(a.File).Version}
		a.result.To = a.expected(a.To)
		a.dirty.addSystem(a.top)
	} else if a.Op == foldermsg.Rename && f.path != "" {
		f.path = a.To.Path
	} else if a.Op == foldermsg.Create {
		f.path, f.untouched = "", true
	}
	return done
}

// isAsLeft reports whether a change has met nothing of the host's in a file once before, and the host has not touched that since.
func (a *attempt) isAsLeft(t foldermsg.Target, f file) bool {
	if a.replay == nil || !a.isExpected(t, f.status) {
		return false
	}
	known := a.replay.files[t.Handle]
	// A change whose Result was lost has no verdict of its own. It goes by that of the one before it.
	return known.untouched && (a.MadeAt != 0 || known.cleared && a.Number > a.replay.lastHeard)
}

// holdsOnlyReplayed reports whether a regular file has nothing in it but the replayed changes' own work.
func (a *attempt) holdsOnlyReplayed(t foldermsg.Target, f file) (bool, error) {
	if a.replay == nil || a.replay.files[t.Handle] == nil || !f.isRegular() {
		return false, nil
	}
	return a.replay.files[t.Handle].explainsRange(f, 0, f.size())
}

// explains reports whether each of some bytes at an offset is zero, or is what one of the replayed changes puts there.
func (f *replayedFile) explains(there []byte, offset int64) bool {
	there = slices.Clone(there)
	for _, c := range f.writes {
		for at := max(offset, c.Offset); at < min(offset+int64(len(there)), c.Offset+int64(len(c.Data))); at++ {
			if there[at-offset] == c.Data[at-c.Offset] {
				there[at-offset] = 0
			}
		}
	}
	return !slices.ContainsFunc(there, func(b byte) bool { return b != 0 })
}

// overwritesOnlyItsOwn reports whether a change of bytes meets nothing but the replayed changes' own work.
func (a *attempt) overwritesOnlyItsOwn(f file) (bool, error) {
	start, end := a.Offset, a.Offset+int64(len(a.Data))
	switch {
	case a.Op == foldermsg.Truncate:
		start, end = a.Size, f.size()
	case a.Op == foldermsg.Punch:
		end = start + a.Size
	case a.Op == foldermsg.Append && (start > f.size() || start < f.size() && a.isAddedByReplay(start)):
		return false, nil
	}
	return a.replay.files[a.File.Handle].explainsRange(f, start, end)
}

func (f *replayedFile) explainsRange(open file, start, end int64) (bool, error) {
	for ; start < min(end, open.size()); start += foldermsg.MostData {
		there, err := readAt(open, start, int(min(end-start, foldermsg.MostData)))
		if err != nil || !f.explains(there, start) {
			return false, err
		}
	}
	return true, nil
}

// meet comes before each change of a file's bytes.
func (f *replayedFile) meet(now foldermsg.Version) { f.met = cmp.Or(f.met, &now) }

// metFile returns the change's file if a replay has met it, or else nil.
func (a *attempt) metFile() *replayedFile {
	if a.replay != nil {
		if f := a.replay.files[a.File.Handle]; f != nil && f.met != nil {
			return f
		}
	}
	return nil
}

// isAddedByReplay reports whether the bytes at an offset were not there before this replay, so that no earlier server has written them.
func (a *attempt) isAddedByReplay(offset int64) bool {
	f := a.metFile()
	return f != nil && offset >= f.met.Size
}

// checkPresumed is for an Append whose bytes have been found, and are not added again. The host may have appended the same,
// so that is a problem unless something shows that they are the job's.
func (a *attempt) checkPresumed() {
	f := a.metFile()
	if f == nil || f.presumed {
		return
	}
	hasJobsTime := slices.ContainsFunc(f.given, func(given int64) bool { return given >= a.Mtime && a.clock.toHost(given) == f.met.Mtime })
	wasMade := a.Number <= max(a.replay.lastHeard, a.replay.reached, a.ledger.OnceMade)
	if f.presumed = !hasJobsTime && (!wasMade || a.wasRefilled(f)); f.presumed {
		a.problem("%s already had the bytes that the job last appended, so they were not added again. If a program on the host had appended the same, the job's are missing",
			a.hostPath(a.File.Path))
	}
}

// wasRefilled reports whether the host has written a file since the job did, and yet it ends with the job's last append.
// Those bytes may then have gone with the power, and come again from the host.
func (s *server) wasRefilled(f *replayedFile) bool {
	last := f.writes[len(f.writes)-1]
	return s.top.id.Inode == s.folder.Top.Inode && s.changedAfterJob(f) && f.met.Mtime > s.clock.toHost(f.lastMade)+clockError &&
		f.met.Size == last.Offset+int64(len(last.Data))
}

// noteZeros tells the user if a file in which an append cannot be placed has zeros that may stand for lost bytes.
func (a *attempt) noteZeros(f file) error {
	tail, err := readAt(f, a.Offset, 4*foldermsg.MostData)
	if bytes.IndexByte(tail, 0) >= 0 && bytes.IndexByte(a.Data, 0) < 0 && !slices.Contains(a.replay.damaged, f.id) {
		a.replay.damaged = append(a.replay.damaged, f.id)
		a.problem("%s has zeros where its machine lost what had been appended: the job's bytes follow them", a.hostPath(a.File.Path))
	}
	return err
}
