package folder

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// The job has been told that a change was made which the host then refuses. Its bytes go to the refuge, a new folder in
// $TMPDIR. That has only directories and regular files, so no path in it leads elsewhere.

// A diversion says where the changes of a file go in the place of the folder.
type diversion struct {
	Path  []byte // which need not be UTF-8. It is nil if they go nowhere
	Cause unix.Errno
	Why   string `json:",omitempty"` // for the user
	// Size is the one in which the last change has left the file at Path.
	Size int64 `json:",omitempty"`
	// Overtaken says that the chip has taken the host's version since, which may be incomplete. Its offsets are then not those of that file.
	Overtaken bool `json:",omitempty"`
	// Earlier is the file that was at Path before spare began another. IsCopy says that this began with its bytes.
	Earlier []byte `json:",omitempty"`
	IsCopy  bool   `json:",omitempty"`
	// Scraps is the file, if any, with the bytes that changes have destroyed in that copy, one piece after the other.
	Scraps []byte `json:",omitempty"`
}

// whereabouts tells the user where the job's bytes are.
func (d diversion) whereabouts() string {
	if d.Earlier == nil {
		return "the job's version is " + printable(string(d.Path))
	}
	text := "the job's earlier version is " + printable(string(d.Earlier)) +
		", and its later changes, which may rest on the incomplete file, have made " + printable(string(d.Path))
	if d.Scraps != nil {
		text += ", where they replaced the bytes in " + printable(string(d.Scraps))
	}
	return text
}

// noteOvertaken is for changes of every kind, since those that follow this one do not say so again.
func (a *attempt) noteOvertaken() {
	if d, diverted := a.ledger.diverted[a.File.Handle]; diverted && a.File.Overtaken {
		d.Overtaken = true
		a.ledger.diverted[a.File.Handle] = d
	}
}

// rescue is for a change that has failed and was not awaited. It fails if some of the job's bytes can be kept nowhere.
func (a *attempt) rescue(failure error) error {
	a.diverged, a.File.Path = true, cmp.Or(a.File.Path, a.File.WasAt)
	a.result.File = foldermsg.State{ID: a.expected(a.File).ID}
	a.result.To = foldermsg.State{ID: a.expected(a.To).ID}
	d, diverted := a.ledger.diverted[a.File.Handle]
	ofBytes := a.Op.IsOfBytes()
	if ofBytes {
		if f, _, err := a.find(a.File); err == nil {
			a.result.Cut = a.versionOf(f.status)
			f.close()
		}
		a.result.Refusal = errnoOf(failure)
		if diverted {
			a.result.Refusal = errnoOf(cmp.Or(d.Cause, unix.EIO))
		}
	}
	switch {
	case diverted && d.Path == nil:
		a.problem("%s was left as it was, since the job's version is lost", a.hostPath(cmp.Or(a.To.Path, a.File.Path)))
	case diverted && (ofBytes || a.Op == foldermsg.SetAttributes):
		return a.divert(d)
	case diverted:
		a.problem("%s was left as it was: %s", a.hostPath(cmp.Or(a.To.Path, a.File.Path)), d.whereabouts())
	case ofBytes || a.Op == foldermsg.Create && a.Mode&unix.S_IFMT == unix.S_IFREG:
		kept, err := a.createInRefuge(a.File.Path)
		if err != nil {
			return err
		}
		if ofBytes && !a.emptiesFile() {
			if err := a.copyBase(kept); err != nil {
				a.problem("what %s had before could not be copied (%v), so the job's version may lack that", a.hostPath(a.File.Path), cause(err))
				_ = kept.Truncate(0) // the room is for the bytes that are nowhere else
			}
		}
		kept.Close()
		if err := a.divert(diversion{Path: []byte(kept.Name()), Cause: unix.Errno(errnoOf(failure)), Why: cause(failure).Error()}); err != nil {
			return errors.Join(err, os.Remove(kept.Name()))
		}
		a.result.Resend = ofBytes && !a.emptiesFile()
	case a.Op == foldermsg.Create:
		a.problem("%s could not be made: %v", a.hostPaths(), cause(failure))
	case a.Op == foldermsg.Remove:
		a.problem("%s could not be removed: %v", a.hostPaths(), cause(failure))
	case a.Op == foldermsg.SetAttributes:
		a.problem("the mode, times or attributes of %s could not be set: %v", a.hostPaths(), cause(failure))
		a.result.File = a.expected(a.File) // its bytes are as they were
	case a.Op == foldermsg.Link:
		a.problem("the link from %s could not be made: %v", a.hostPaths(), cause(failure))
		return a.copyToRefuge() // the job may go on to remove the old name
	default:
		a.problem("the move of %s could not be made (%v), so that keeps its old name", a.hostPaths(), cause(failure))
	}
	return nil
}

// copyBase copies the host's bytes that a refused change builds on. The chip cannot send those again if no job has read the file.
func (a *attempt) copyBase(kept *os.File) error {
	r, err := a.readRegular()
	if r == nil {
		return err
	}
	defer r.Close()
	size, err := r.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	if a.Op == foldermsg.Append {
		size = min(size, a.Offset)
	}
	return hostfile.CopyAroundHoles(kept, r, size)
}

// readRegular opens File for reading. It returns nil and no error if the host has no such regular file.
func (a *attempt) readRegular() (*os.File, error) {
	f, _, err := a.find(a.File)
	defer f.close()
	if err != nil || !f.isRegular() {
		return nil, nil
	}
	return reopenAsOwner(f, unix.O_RDONLY)
}

// createInRefuge makes a new file under the same path, or else under a name like its last.
func (s *server) createInRefuge(name string) (_ *os.File, err error) {
	if s.refuge == "" {
		s.refuge, err = os.MkdirTemp("", "rookery-results-")
		if err != nil {
			return nil, err
		}
	}
	dir := filepath.Join(s.refuge, path.Dir(path.Clean("/"+name)))
	if len(dir) > unix.PathMax-2*unix.NAME_MAX || os.MkdirAll(dir, 0o700) != nil {
		dir = s.refuge
	}
	top, err := s.systems.open(unix.AT_FDCWD, s.refuge)
	if err != nil {
		return nil, err
	}
	s.dirty.addSystem(top)
	top.close()
	for n := 1; ; n++ {
		f, err := os.OpenFile(filepath.Join(dir, withSuffix(path.Base(cmp.Or(name, "nameless")), numbered("", n))), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if !errors.Is(err, fs.ErrExist) {
			return f, err
		}
	}
}

// dropFromRefuge removes a file, and the directories that are empty then. What cannot be removed does no harm.
func (s *server) dropFromRefuge(name string) {
	for os.Remove(name) == nil {
		if name == s.refuge {
			s.refuge = ""
			return
		}
		name = filepath.Dir(name)
	}
}

// divert makes the change in the refuge, and has the file's later ones go there too. Each gives the Problem, since each may be another job's.
func (a *attempt) divert(d diversion) error {
	if a.Op != foldermsg.Create {
		if err := a.spare(&d); err != nil {
			return cause(err)
		}
		if err := a.changeInRefuge(&d); err != nil {
			return err
		}
		d.Overtaken = d.Overtaken && !a.emptiesFile()
	}
	a.ledger.diverted[a.File.Handle] = d
	a.problem("%s could not be written (%s), and may be incomplete: %s", a.hostPath(a.File.Path), cmp.Or(d.Why, d.Cause.Error()), d.whereabouts())
	return nil
}

// spare keeps the rescued bytes that the change is about to destroy.
//
// Invariant: a change that may rest on the host's incomplete file destroys no byte's last copy. It is made in a new file, and the old
// one stays as it is. A database would have that done for each transaction, so of a copy only the pieces are kept, if they are small.
func (a *attempt) spare(d *diversion) error {
	var start, end int64
	switch a.Op {
	case foldermsg.Write:
		start, end = a.Offset, min(d.Size, a.Offset+int64(len(a.Data)))
	case foldermsg.Punch:
		start, end = a.Offset, a.Offset+min(a.Size, d.Size-a.Offset)
	case foldermsg.Truncate:
		start, end = a.Size, d.Size
	}
	if !d.Overtaken || start >= end {
		return nil
	}
	old, err := a.systems.open(unix.AT_FDCWD, string(d.Path))
	if err != nil {
		return err
	}
	defer old.close()
	r, err := reopenAsOwner(old, unix.O_RDONLY)
	if err != nil {
		return err
	}
	defer r.Close()
	if d.IsCopy && !a.emptiesFile() && end-start <= foldermsg.MostData {
		return a.keepScrap(d, io.NewSectionReader(r, start, end-start))
	}
	next, err := a.createInRefuge(a.File.Path)
	if err != nil {
		return err
	}
	size := min(d.Size, sizeAfter(a.Change, d.Size))
	if err := cmp.Or(hostfile.CopyAroundHoles(next, r, size), next.Chmod(fs.FileMode(old.mode).Perm()), next.Close()); err != nil {
		return errors.Join(err, os.Remove(next.Name()))
	}
	d.Earlier, d.Path, d.IsCopy, d.Scraps = d.Path, []byte(next.Name()), size > 0, nil
	return nil
}

func (a *attempt) keepScrap(d *diversion, scrap io.Reader) error {
	if d.Scraps == nil {
		made, err := a.createInRefuge(a.File.Path)
		if err != nil {
			return err
		}
		made.Close()
		d.Scraps = []byte(made.Name())
	}
	w, err := os.OpenFile(string(d.Scraps), os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		return err
	}
	_, err = io.Copy(w, scrap)
	return cmp.Or(err, w.Sync(), w.Close())
}

func (a *attempt) changeInRefuge(d *diversion) error {
	f, err := a.systems.open(unix.AT_FDCWD, string(d.Path))
	if err != nil {
		return err
	}
	defer f.close()
	if err := a.dirty.addWritten(f); err != nil {
		return cause(err)
	}
	if a.Op == foldermsg.SetAttributes {
		_ = a.setAttributes(f, a.Sets) // the bytes are what matters
		return nil
	}
	c := a.Change
	if c.Op == foldermsg.Append { // nobody else writes here, and what comes before may have yet to be sent
		if c.Op = foldermsg.Write; d.Overtaken {
			c.Offset = max(c.Offset, d.Size)
		}
	}
	if err := writeBytes(f, c); err != nil {
		return cause(err)
	}
	now, err := a.systems.stat(f.fd, "")
	d.Size = now.size()
	return err
}

// copyToRefuge keeps a copy of File, if that is a regular file, under the path of To.
func (a *attempt) copyToRefuge() error {
	r, err := a.readRegular()
	if r == nil {
		return err
	}
	defer r.Close()
	kept, err := a.createInRefuge(a.To.Path)
	if err != nil {
		return err
	}
	a.problem("there is a copy in %s", printable(kept.Name()))
	_, err = hostfile.CopySparse(kept, r)
	return cmp.Or(err, kept.Sync(), kept.Close())
}
