package folder

import (
	"cmp"
	"errors"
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
}

// rescue is for a change that has failed and was not awaited. It fails if some of the job's bytes can be kept nowhere.
func (a *attempt) rescue(failure error) error {
	a.diverged = true
	a.result.File = foldermsg.State{ID: a.expected(a.File).ID}
	a.result.To = foldermsg.State{ID: a.expected(a.To).ID}
	d, diverted := a.ledger.diverted[a.File.Handle]
	ofBytes := a.Op.IsOfBytes()
	if ofBytes {
		a.result.Refusal = errnoOf(failure)
		if diverted {
			a.result.Refusal = errnoOf(cmp.Or(d.Cause, unix.EIO))
		}
	}
	switch {
	case diverted && d.Path == nil:
		if a.To.Path != "" {
			a.problem("%s was left as it was, since the job's version is lost", a.hostPath(a.To.Path))
		}
	case diverted && (ofBytes || a.Op == foldermsg.SetAttributes):
		return a.changeInRefuge(string(d.Path))
	case diverted:
		a.problem("%s was left as it was: the job's version is %s", a.hostPath(cmp.Or(a.To.Path, a.File.Path)), printable(string(d.Path)))
	case ofBytes || a.Op == foldermsg.Create && a.Mode&unix.S_IFMT == unix.S_IFREG:
		kept, err := a.createInRefuge(a.File.Path)
		if err != nil {
			return err
		}
		kept.Close()
		if ofBytes {
			if err := a.changeInRefuge(kept.Name()); err != nil {
				return errors.Join(err, os.Remove(kept.Name()))
			}
		}
		a.ledger.diverted[a.File.Handle] = diversion{[]byte(kept.Name()), unix.Errno(errnoOf(failure))}
		a.result.Resend = ofBytes && !a.emptiesFile()
		a.problem("%s could not be written (%v), and may be incomplete: the job's version is %s", a.hostPath(a.File.Path), cause(failure), printable(kept.Name()))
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
		f, err := os.OpenFile(filepath.Join(dir, withSuffix(path.Base(name), numbered("", n))), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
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

func (a *attempt) changeInRefuge(path string) error {
	f, err := a.systems.open(unix.AT_FDCWD, path)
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
		c.Op = foldermsg.Write
	}
	return cause(writeBytes(f, c))
}

// copyToRefuge keeps a copy of File, if that is a regular file, under the path of To.
func (a *attempt) copyToRefuge() error {
	f, _, err := a.find(a.File)
	defer f.close()
	if err != nil || !f.isRegular() {
		return nil
	}
	r, err := reopenAsOwner(f, unix.O_RDONLY)
	if err != nil {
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
