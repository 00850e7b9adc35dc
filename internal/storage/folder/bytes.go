package folder

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
)

// errLeft refuses a change of a file that only a search could find.
var errLeft = errors.New("the host moved or removed the job's file while no server had it open")

// changeBytes makes a Write, Append, Truncate or Punch.
func (a *attempt) changeBytes() error {
	p, err := a.locate(a.File.Path)
	defer p.close()
	fd, held := a.handles.get(a.File.Handle)
	if a.Op == foldermsg.Append && a.earlier != nil && a.earlier.Appended == len(a.Data) && !held && a.earlier.Found.ID != a.chipID(p.found) {
		a.result.File.ID = a.earlier.Found.ID // the host has taken the file away, with the job's bytes
		a.syncAgain(a.Change)
		return nil
	}
	var f file
	if held && a.isExpected(a.File, p.found) { // its name may go at any moment
		if err = a.guard.checkChange(p.dir, p.name, p.found); err == nil {
			f, err = a.open(p)
		}
	}
	switch {
	case f.exists():
	case held && (err == unix.ESTALE || err == unix.EACCES || err == nil && !a.isExpected(a.File, p.found)):
		// The host has moved or removed a file that the job has open.
		p = place{}
		f, err = a.systems.duplicate(fd)
	case a.File.Path == "" && a.Dispensable:
		return nil
	case a.File.Path == "":
		err = errLeft
	case err != nil:
	case a.File.Held && !a.isExpected(a.File, p.found) && !a.blind && a.replay == nil && a.top.id == a.folder.Top:
		err = errLeft
	case p.found.exists():
		err = a.guard.checkChange(p.dir, p.name, p.found)
		if err == nil {
			f, err = a.open(p)
		}
	}
	if err != nil {
		return err
	}
	defer func() { f.close() }()
	f.writer = a.handles.writerOf(a.File.Handle, f)
	known, harmful := false, true
	if !a.isExpected(a.File, f.status) {
		a.view = nil
	}
	if f.isRegular() {
		a.shared = a.isExpected(a.File, f.status) && a.isShared(f)
		a.result.Rivalled = a.shared
		known, harmful, err = a.assess(f)
		if err != nil {
			return err
		}
	}
	if harmful && p.path == "" && f.links > 0 {
		return errors.New("the host has moved it and changed it too")
	} else if harmful && p.path != "" && a.shared && a.Op != foldermsg.Append {
		if err := a.copyHostVersion(p, f); err != nil {
			return err
		}
		known = a.emptiesFile()
	} else if harmful && p.path != "" {
		fresh, err := a.replace(p, f)
		if err != nil {
			return err
		}
		f.close()
		f, known = fresh, a.Op != foldermsg.Append || a.Offset == 0
		a.earlier, a.blind, a.view, a.merged = nil, false, nil, false
	}
	err = a.write(p, f, known)
	if err == unix.ETXTBSY && known && a.emptiesFile() && p.path != "" {
		return a.replaceProgram(p, f)
	}
	return err
}

// replaceProgram empties a file that the host has begun to run since its Probe, or while there was no server. A failed open would
// have been followed by what `cp -f` and `install` do, which is to remove the file and make it anew. So this does the same.
func (a *attempt) replaceProgram(p place, old file) error {
	if err := retry(func() error { return unix.Unlinkat(p.dir.fd, p.name, 0) }); err != nil {
		return err
	}
	f, err := a.replace(p, file{})
	if err != nil {
		return err
	}
	defer f.close()
	_ = copyAccess(old, f) // or else it is private
	return a.write(p, f, true)
}

// assess tells whether the chip knows all the bytes of a file, and whether the change would destroy any that it does not.
func (a *attempt) assess(f file) (known, harmful bool, _ error) {
	if a.isHalfMade(f) {
		return true, false, nil
	}
	if a.replay != nil && a.replay.files[a.File.Handle] != nil {
		a.replay.files[a.File.Handle].meet(f.version)
		asLeft := a.isAsLeft(a.File, f)
		own, err := a.overwritesOnlyItsOwn(f)
		own = own || asLeft
		if own && a.Op == foldermsg.Append && a.Offset != f.size() {
			if differs, _ := differsFromData(f, a.Change, f.size()); !differs { // a file that cannot be read is named too
				a.checkPresumed()
			}
			a.Op = foldermsg.Write
		} else if !own && err == nil && a.Op == foldermsg.Append {
			if a.MadeAt != 0 && a.Offset < f.size() && a.isExpected(a.File, f.status) { // the host has written over it
				return false, true, nil
			}
			err = a.noteZeros(f)
		}
		if own || err != nil {
			return asLeft || a.Op == foldermsg.Truncate || f.size() <= max(a.Offset+int64(len(a.Data)), a.expected(a.File).Version.Size), false, err
		}
	}
	if a.Op == foldermsg.Append { // which harms nothing, so the file is not worth reading
		return a.isUnwritten(a.File, f.status), false, nil
	}
	unseen, err := a.hasUnseenBytes(a.File, f)
	inDoubt := a.shared || a.copies[f.id].mayDiffer()
	if err == nil && a.Op == foldermsg.Write && a.view != nil && (unseen || inDoubt) {
		harmful, err = a.mergeWrite(f)
		if a.merged || err != nil {
			return !unseen, harmful, err
		}
	} else if err == nil && a.view != nil && !unseen && inDoubt {
		unseen, err = a.destroysStores(f)
	}
	if err != nil || !unseen {
		return true, false, err
	}
	switch {
	case !a.isExpected(a.File, f.status) && !a.emptiesFile() && !a.inDoubt() && a.top.id == a.folder.Top: // it would be a mixture of two files
		return false, true, nil
	case a.Op == foldermsg.Truncate:
		return a.Size == 0 && f.size() == 0, a.Size < f.size(), nil
	case a.Offset >= f.size():
		return false, false, nil
	case a.Op == foldermsg.Punch:
		return false, true, nil
	}
	there, err := readAt(f, a.Offset, len(a.Data))
	return false, !bytes.HasPrefix(a.Data, there), err
}

// destroysStores reports whether a Truncate or a Punch would take away bytes that differ from the view's, though no time shows that.
func (a *attempt) destroysStores(f file) (bool, error) {
	start, end := a.Size, f.size()
	if a.Op == foldermsg.Punch {
		start, end = a.Offset, min(a.Offset+a.Size, end)
	}
	if start >= end {
		return false, nil
	}
	r, err := f.reopen(unix.O_RDONLY)
	if err == unix.EACCES { // so it is judged by its version alone
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer r.Close()
	same, err := a.view.matches(a.config.Contents, r, start, end)
	return !same, err
}

// mergeWrite chooses the parts of a Write, unless the file or the chip's view of it cannot be read.
func (a *attempt) mergeWrite(f file) (clash bool, _ error) {
	base := make([]byte, len(a.Data))
	if a.view.read(a.config.Contents, base, a.Offset) != nil {
		return false, nil
	}
	host, err := readAt(f, a.Offset, len(a.Data))
	if err == unix.EACCES {
		return false, nil
	} else if err != nil {
		return false, err
	}
	// A page in which the host has changed nothing can be written whole, unless the host may be writing just now.
	onlyChanged := a.Stored && (a.shared || !bytes.HasPrefix(base, host))
	a.parts, clash = merge(a.Data, base, host, onlyChanged)
	if a.merged = true; a.view.inherited && a.earlier != nil { // the lost server may have made it, and the host undone it
		clash = clash || slices.ContainsFunc(a.parts, func(p span) bool {
			return !bytes.HasPrefix(a.Data[p.start:p.end], host[min(p.start, len(host)):min(p.end, len(host))])
		})
	}
	return clash, nil
}

// isHalfMade reports whether a file is as an earlier server found it, but for all or a part of this change.
func (a *attempt) isHalfMade(f file) bool {
	const longestCall = int64(time.Second)
	e := a.earlier
	if e == nil || !e.Known || e.Found.ID != a.chipID(f.status) || f.version.Ctime > e.Time+longestCall {
		return false
	}
	before, after := e.Found.Version.Size, sizeAfter(a.Change, e.Found.Version.Size)
	return min(before, after) <= f.size() && f.size() <= max(before, after)
}

func sizeAfter(c foldermsg.Change, before int64) int64 {
	switch c.Op {
	case foldermsg.Write:
		return max(before, c.Offset+int64(len(c.Data)))
	case foldermsg.Append:
		return before + int64(len(c.Data))
	case foldermsg.Truncate:
		return c.Size
	}
	return before
}

// replace puts a new, empty file at a place, and keeps what was there. old is that, if there is anything.
func (a *attempt) replace(p place, old file) (file, error) {
	if err := a.guard.checkNew(p.dir, p.name); err != nil {
		return file{}, err
	}
	lacksStart := a.replay != nil && old.exists() && a.Offset > 0
	a.result.Resend = lacksStart || a.Op != foldermsg.Append && !a.emptiesFile()
	if old.exists() {
		if err := a.keepHostVersion(p); err != nil {
			return file{}, err
		}
	} else if a.result.Resend { // or else it is as after >> or >, which would have made the file again
		a.problem("%s was removed on the host while the job changed it: the job's version is there now", a.hostPath(p.path))
	}
	if err := makeNode(plainCall, p.dir.fd, p.name, unix.S_IFREG|0o600, ""); err != nil {
		return file{}, err
	}
	f, err := a.systems.open(p.dir.fd, p.name)
	if err != nil {
		return file{}, err
	}
	if old.isRegular() {
		_ = copyAccess(old, f) // or else it stays private
	} else if a.Mode != 0 {
		_ = f.chmod(a.Mode & 0o777) // likewise
	}
	a.dirty.add(p.dir)
	return f, nil
}

func (a *attempt) emptiesFile() bool { return a.Op == foldermsg.Truncate && a.Size == 0 }

// write changes a file. p is its place, if it has one, and known says that the chip knows all its bytes.
func (a *attempt) write(p place, f file, known bool) error {
	a.intent.Found, a.intent.Known = a.stateOf(f.status), known
	if a.earlier != nil && a.earlier.Found.ID == a.intent.Found.ID {
		a.intent.Found = a.earlier.Found
	}
	wasTold := p.path != "" && a.isTold(a.nameOf(p), f.status)
	if err := a.dirty.addWritten(f); err != nil {
		return err
	}
	c := a.Change
	if c.Op == foldermsg.Append && a.inDoubt() {
		from := a.Offset
		if a.earlier != nil {
			from = a.intent.Found.Version.Size
		}
		done, err := a.resumeAppend(f, from)
		if err != nil {
			return err
		}
		a.intent.Appended = done
		a.intent.Found.Version.Size = min(from, f.size())
	}
	if err := a.recordCall(); err != nil {
		return err
	}
	if f.mode&setID != 0 && self().privileged { // Linux does this for any other user
		if err := f.chmod(f.perm() &^ setID); err != nil {
			return err
		}
		a.result.Note, wasTold = fmt.Sprintf("%s has lost its set-id bits, since the job wrote to it", a.hostPath(a.File.Path)), false
	}
	if !a.merged {
		a.parts = []span{{0, len(c.Data)}}
	}
	if err := writeParts(f, c, a.parts, a.appendRest); err != nil {
		return err
	}
	if p.path != "" && a.guard.own.IsTrustedName(p.name) && a.guard.own.ForgedByFile(p.name, hostfile.At(p.dir.fd, p.name)) {
		return errors.Join(errForged, writeBytes(f, foldermsg.Change{Op: foldermsg.Truncate}), unix.Unlinkat(p.dir.fd, p.name, 0))
	}
	now, err := a.systems.stat(f.fd, "")
	if err != nil {
		return err
	}
	size := sizeAfter(a.Change, a.intent.Found.Version.Size)
	if known && now.size() == size && !a.isDatedElsewhere(now) {
		_ = a.setTimes(f, foldermsg.SetsMtime) // a file of another user's keeps the time of the write itself
		now, err = a.systems.stat(f.fd, "")
		if err != nil {
			return err
		}
	} else if a.Op == foldermsg.Append && a.ledger.log != nil {
		a.dirty.evidence = a.ledger.stem + ".log"
	}
	known = known && now.size() == size
	a.noteWritten(f.status, now, known)
	if a.shared && p.path != "" {
		a.watcher.noteWriter(a.nameOf(p))
	}
	a.keepView(f)
	a.leave(a.nameOf(p), now, known, wasTold && now.mode == f.mode)
	a.noteUse(a.nameOf(p))
	a.handles.keep(a.File.Handle, f)
	return nil
}

func writeBytes(f file, c foldermsg.Change) error {
	return writeParts(f, c, []span{{0, len(c.Data)}}, func(w *os.File) error { return failureOf(w.Write(c.Data)) })
}

// appendRest follows recordCall.
func (a *attempt) appendRest(w *os.File) error {
	for rest := a.Data[a.intent.Appended:]; len(rest) > 0; rest = a.Data[a.intent.Appended:] {
		size, err := a.call(unix.SYS_WRITE, int(w.Fd()), rest, len(rest))
		if err != nil {
			return err
		} else if size == len(rest) {
			a.checkUnbroken(w)
			return nil
		} else if size == 0 {
			return io.ErrShortWrite
		}
		a.intent.Appended += size
		if err := a.recordCall(); err != nil {
			return err
		}
	}
	return nil
}

// checkUnbroken follows the last write of an Append. Only one call keeps other appenders out, and a huge write comes in several.
func (a *attempt) checkUnbroken(w *os.File) {
	isLong := len(a.Data) >= foldermsg.MostAppended
	if !a.Continues && !isLong {
		return
	}
	end, _ := w.Seek(0, io.SeekCurrent) // which cannot fail
	start := end - int64(len(a.Data))
	if a.Continues && start != cmp.Or(a.longAppends[a.File.Handle], a.Offset) {
		a.problem("%s may have another program's bytes inside one write of the job's, which had over %d MiB", a.hostPath(a.File.Path), foldermsg.MostAppended>>20)
	}
	if delete(a.longAppends, a.File.Handle); isLong {
		a.longAppends[a.File.Handle] = end
	}
}

// writeParts makes a change, but of a Write only some parts. It keeps the file open only for that, since a program that is
// open for writing could not be run on the host.
func writeParts(f file, c foldermsg.Change, parts []span, appendTo func(*os.File) error) error {
	flags := unix.O_WRONLY
	if c.Op == foldermsg.Append {
		flags |= unix.O_APPEND
	}
	w, err := reopenAsOwner(f, flags)
	if err != nil {
		return err
	}
	switch c.Op {
	case foldermsg.Write:
		for i := 0; i < len(parts) && err == nil; i++ {
			_, err = w.WriteAt(c.Data[parts[i].start:parts[i].end], c.Offset+int64(parts[i].start))
		}
	case foldermsg.Append:
		err = appendTo(w)
	case foldermsg.Truncate:
		err = w.Truncate(c.Size)
	case foldermsg.Punch:
		err = punch(w, c.Offset, min(c.Size, f.size()-c.Offset))
	}
	return cmp.Or(err, w.Close()) // NFS reports a full disk only now
}

func punch(w *os.File, offset, size int64) error {
	if size <= 0 {
		return nil
	}
	err := retry(func() error {
		return unix.Fallocate(int(w.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
	})
	if err != unix.EOPNOTSUPP {
		return err
	}
	zeros := make([]byte, min(size, foldermsg.MostData))
	for end := offset + size; offset < end; offset += int64(len(zeros)) {
		if _, err := w.WriteAt(zeros[:min(int64(len(zeros)), end-offset)], offset); err != nil {
			return err
		}
	}
	return nil
}

// readAt returns fewer bytes where the file ends.
func readAt(f file, offset int64, size int) ([]byte, error) {
	r, err := reopenAsOwner(f, unix.O_RDONLY)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	return io.ReadAll(io.NewSectionReader(r, offset, int64(size)))
}

// resumeAppend returns how much of an Append an earlier server has made, to a file that was at least so long before.
func (a *attempt) resumeAppend(f file, from int64) (int, error) {
	if e := a.earlier; e != nil && e.Winner != eitherWon && !a.blind && e.Found.ID == a.chipID(f.status) {
		return e.Appended, nil
	}
	at, done, err := findAppended(f, from, a.Data)
	if done == 0 || err != nil || a.isAddedByReplay(at) {
		return 0, err
	}
	isWhole := done == len(a.Data) || a.Data[done-1] == '\n' // as a program would have written it
	if a.earlier != nil && !a.blind && isWhole && f.version.Mtime != a.clock.toHost(a.Mtime) {
		a.reportUndecided(a.File.Path, "appended to")
	} else {
		a.checkPresumed()
	}
	if a.blind { // they may be only in Linux's cache, which does not write again what the disk has refused
		err = writeBytes(f, foldermsg.Change{Op: foldermsg.Write, Offset: at, Data: a.Data[:done]})
	}
	return done, err
}

// findAppended looks for some data, or for its start at the end of the file. The host's own appends may come before it, and after it.
func findAppended(f file, from int64, data []byte) (at int64, size int, _ error) {
	const step = 4 * foldermsg.MostData
	for offset := from; offset < f.size(); offset += step {
		there, err := readAt(f, offset, step+len(data))
		switch i := bytes.Index(there, data); {
		case err != nil:
			return 0, 0, err
		case i >= 0:
			return offset + int64(i), len(data), nil
		case offset == from && bytes.HasPrefix(data, there): // SIGKILL can cut a long write short
			return offset, len(there), nil
		}
	}
	return 0, 0, nil
}
