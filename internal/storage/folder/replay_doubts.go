package folder

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A host that shortens, zeroes or restores a file leaves bytes that a loss of power could have left too, and one that overwrites
// bytes and calls fdatasync leaves no time. So unless a file is provably as the job's own changes left it, it is copied before
// they are made again, or at least named. That ends if the replay leaves the same bytes. journal/replay-after-power-loss.md has the argument.

// An author is who may have left a file as a replay finds it.
type author uint8

const (
	byJob author = iota
	// byJobUnlessUndone is for a file in which no byte is overwritten. But the host may have cut off some of the job's.
	byJobUnlessUndone
	byEither
	byHost
)

// A doubt is about a file in which a replay may overwrite something of the host's.
type doubt struct {
	author   author
	original file
	// content names its bytes, and copyPath is in the refuge if it needs a copy. They are set before the file's first change.
	copyPath string
	content  image.Hash
}

// doubtIfUnproven is for a file that has been found. edited says that it may have bytes which no change explains.
func (s *server) doubtIfUnproven(f *replayedFile, edited bool) error {
	if len(f.byteChanges) == 0 {
		return nil
	}
	open, _, err := s.findByPath(f.path)
	by := byJob
	if err == nil && open.isRegular() {
		by, err = s.authorOf(f, open, edited)
	}
	if by == byJob || err != nil {
		open.close()
		return err
	}
	f.doubt = &doubt{author: by, original: open}
	return nil
}

func (s *server) authorOf(f *replayedFile, open file, edited bool) (author, error) {
	mtime, old := open.version.Mtime, f.first.Seen.Version
	isOld := open.version == old
	isGiven := slices.ContainsFunc(f.given, func(given int64) bool { return s.clock.toHost(given) == mtime })
	isLate := !isOld && s.changedAfterJob(f)
	onlyAppends := !slices.ContainsFunc(f.byteChanges, func(c foldermsg.Change) bool { return c.Op != foldermsg.Append && c.Op != foldermsg.Create })
	if onlyAppends && edited {
		if own, err := f.explainsRange(open, f.oldLength(), open.size()); !own || err != nil {
			return byJob, err // the host has appended too, and an append replaces none of its bytes
		}
	}
	if slices.ContainsFunc(f.byteChanges, func(c foldermsg.Change) bool { return c.Rivalled }) { // so no time proves anything
		if overwrites, err := f.overwritesBytes(open, open.size(), false); overwrites || err != nil {
			return byHost, err
		}
	}
	switch {
	case isLate && !isGiven && !(edited && onlyAppends): // appends never conflict
		return byHost, nil
	case edited, isLate, !isOld && (mtime == old.Mtime || !s.hasOnlyJobsTimes(&f.byteHistory, open.status)):
		return byEither, nil
	}
	if unproven, err := f.overwritesBytes(open, f.oldLength(), isOld); unproven || err != nil {
		return byEither, err
	} else if isOld { // so nothing that the job added has been on the disk, nor has any edit of that
		return byJob, nil
	} else if f.leftLast && f.ctime > f.leftCtime { // a loss of power moves no time forward
		return byHost, nil
	}
	if differs, err := f.differsFromWrites(open); differs || err != nil {
		return byEither, err
	}
	return byJobUnlessUndone, nil
}

// differsFromWrites reports whether a file has other bytes, if only zeros, where any of the changes writes.
func (f *replayedFile) differsFromWrites(open file) (bool, error) {
	for _, c := range f.byteChanges {
		if differs, err := differsFromData(open, c, open.size()); differs || err != nil {
			return true, err
		}
	}
	return false, nil
}

// differsFromData compares as much of a change's Data as lies within a length.
func differsFromData(open file, c foldermsg.Change, length int64) (bool, error) {
	if c.Offset >= length || len(c.Data) == 0 {
		return false, nil
	}
	there, err := readAt(open, c.Offset, int(min(int64(len(c.Data)), length-c.Offset)))
	return !bytes.HasPrefix(c.Data, there), err
}

// changedAfterJob reports whether a file's ctime is provably later than all of the replayed changes of it.
// Both clocks must say so, since either may have been set, and an earlier replay may have made the changes again.
func (s *server) changedAfterJob(f *replayedFile) bool {
	return !f.unheard && f.ctime > max(s.clock.toHost(f.lastMade), f.leftCtime)+clockError
}

// overwritesBytes reports whether the changes would replace any bytes within a length, where a write of the host's
// need not have reached the inode. isOld says that the inode is as it was before them, so what they cut off has not been written since.
func (f *replayedFile) overwritesBytes(open file, length int64, isOld bool) (bool, error) {
	for _, c := range f.byteChanges {
		switch {
		case c.Op == foldermsg.Truncate && !isOld:
			if own, err := f.explainsRange(open, c.Size, length); !own || err != nil {
				return true, err
			}
			fallthrough
		case c.Op == foldermsg.Truncate:
			length = min(length, c.Size)
		case c.Offset >= length:
		case c.Op == foldermsg.Punch:
			return true, nil
		default:
			if differs, err := differsFromData(open, c, length); differs || err != nil {
				return true, err
			}
		}
	}
	return false, nil
}

// keepLaterAttributes returns those of a replayed change that are to be set. The disk has the change if the inode there is later, so
// another mode or other extended attributes are then the host's.
func (a *attempt) keepLaterAttributes(f file) foldermsg.Attributes {
	const kept = foldermsg.SetsMode | foldermsg.SetsXattrs
	if a.replay == nil || a.Sets&kept == 0 || f.isDir() {
		return a.Sets
	}
	found := a.replay.files[a.File.Handle]
	if found == nil || found.path == "" || !a.changedAfterJob(found) {
		return a.Sets
	}
	had, err := userXattrs(pathOf(f.fd), unix.Listxattr, unix.Getxattr)
	if a.Sets&foldermsg.SetsMode != 0 && a.Mode&^(unix.S_IFMT|setID) != f.perm()&^setID || a.Sets&foldermsg.SetsXattrs != 0 && (err != nil || image.MakeXattrs(had) != a.Xattrs) {
		a.note("%s keeps its mode and attributes, since it was changed after the job had set others", a.hostPaths())
	}
	return a.Sets &^ kept
}

// copyDoubted comes before a replayed change. It fails if a file that the change may overwrite cannot be copied.
func (a *attempt) copyDoubted() error {
	for _, f := range a.replayedFiles() {
		if f.doubt == nil || f.doubt.content != (image.Hash{}) {
			continue
		}
		err := a.copyFound(f.doubt, f.path)
		if err == errUnreadable {
			f.endDoubt()
		} else if err != nil {
			return fmt.Errorf("%s cannot be copied to %s before the job's changes are made again: %w", a.hostPath(f.path), os.TempDir(), cause(err))
		}
	}
	return nil
}

func (a *attempt) replayedFiles() []*replayedFile {
	if a.replay == nil {
		return nil
	}
	files := []*replayedFile{a.replay.files[a.File.Handle], a.replay.files[a.To.Handle]}
	return slices.DeleteFunc(files, func(f *replayedFile) bool { return f == nil })
}

// errUnreadable is for a file of which the server could not fetch a version either.
var errUnreadable = errors.New("it cannot be read")

func (s *server) copyFound(d *doubt, name string) (err error) {
	d.content, err = d.original.sum()
	if isOutOfReach(err) {
		return errUnreadable
	} else if err != nil || d.author == byJobUnlessUndone {
		return err
	}
	r, err := d.original.reopen(unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer r.Close()
	kept, err := s.createInRefuge(name)
	if err != nil {
		return err
	}
	_, err = hostfile.CopySparse(kept, r)
	if err := errors.Join(err, kept.Sync(), kept.Close()); err != nil {
		s.dropFromRefuge(kept.Name())
		return err
	}
	d.copyPath = kept.Name()
	return nil
}

// judgeDoubted comes after a replayed change. For a file that has had its last, it drops the copy or tells the user of it.
func (a *attempt) judgeDoubted() {
	for _, f := range a.replayedFiles() {
		found := f.doubt
		if found == nil || f.last != a.Number {
			continue
		}
		name := f.path
		if i := slices.IndexFunc(f.names, func(n nameSpan) bool { return n.until == never }); i >= 0 {
			name = f.names[i].path
		}
		switch {
		case found.author == byJobUnlessUndone:
			if !a.hasLostNothing(f) {
				a.note("%s lacked some of the job's last bytes, which have been written again. If the host had cut them off, that is undone", a.hostPath(name))
			}
		case a.hasLostNothing(f), found.author == byHost && a.keepBeside(name, found) == nil:
			a.dropFromRefuge(found.copyPath)
		case found.author == byHost:
			a.problem(conflictText, a.hostPath(name), printable(found.copyPath))
		default:
			a.note("%s was written again, since the job's last changes may not have reached the disk. If the host had edited it too, that version is %s",
				a.hostPath(name), printable(found.copyPath))
		}
		f.endDoubt()
	}
}

// hasLostNothing reports whether a file still has the bytes that it was found with, or was removed by a change that had seen them.
func (s *server) hasLostNothing(f *replayedFile) bool {
	now, err := s.systems.stat(f.doubt.original.fd, "")
	if err != nil {
		return false
	} else if now.links == 0 {
		return f.doubt.original.size() == 0 || !f.unheard && !s.changedAfterJob(f)
	}
	content, err := f.doubt.original.sum()
	return err == nil && content == f.doubt.content
}

func (a *attempt) keepBeside(name string, found *doubt) error {
	p, err := a.locate(name)
	if err != nil {
		return err
	}
	defer p.close()
	r, err := os.Open(found.copyPath)
	if err != nil {
		return err
	}
	defer r.Close()
	return a.copyBeside(p, r)
}

// close is for a replay that has ended, perhaps half way. Any copies that are left stay in the refuge.
func (r *replay) close() {
	for _, f := range r.files {
		f.endDoubt()
	}
}

func (f *replayedFile) endDoubt() {
	if f.doubt != nil {
		f.doubt.original.close()
		f.doubt = nil
	}
}
