package folder

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// An attempt is a Change that is being made.
type attempt struct {
	*server
	foldermsg.Change
	result foldermsg.Result
	intent intent
	// conflict is the last that it has reported.
	conflict conflict
	// earlier is the intent of a server that began this change and was lost, or nil.
	earlier *intent
	// blind says that an earlier server may have made the change, and has left no record.
	blind bool
	// unmade says that this server has seen the name as it was before the change, so no earlier one has changed it.
	unmade bool
	// shut are the directories whose modes its call must get past. widens says that no deputy can: see override.go.
	shut   []file
	widens bool
	// made is the open file by which a Create has made one that is read-only, or nil: see writing.go.
	made *os.File
	// doomed is the file that it has taken a last name from, or zero. Linux frees that when it is closed, which can follow the answer.
	doomed file

	// These are for a change of bytes. shared says that a program on the host writes the file too.
	view   *view // or nil
	shared bool
	// parts are all of a Write's Data that is to be written, if merged is set.
	parts  []span
	merged bool
}

func (a *attempt) inDoubt() bool { return a.earlier != nil || a.blind }

// change makes a Change once, however often it comes, and answers it.
func (s *server) change(ctx context.Context, c foldermsg.Change) error {
	result, done := s.ledger.results[c.Number]
	if done && result.Errno == 0 {
		s.syncAgain(c)
		s.recall(c)
	} else {
		if err := s.ledger.lock(ctx); err != nil {
			return err
		}
		a := &attempt{server: s, Change: c, earlier: s.ledger.begun(c.Number), blind: c.Number <= s.ledger.BlindThrough}
		defer func() { a.doomed.close() }()
		a.Awaited = a.Awaited && !a.mayBeMade()
		err := a.carryOut()
		if s.ledger.unlock(); err == nil {
			err = s.tellKeeper(ctx)
		}
		if err != nil {
			return err
		}
		result = a.result
	}
	s.applied, result.Mirrored = c.Number, c.Awaited && (s.revealsFolding(c) || s.isMirrored(c))
	if s.sendLater(result); !c.Awaited && result.Problem == "" && !result.Rivalled {
		return nil
	}
	return s.sendKept(ctx)
}

// recall is for a change that an earlier server has made. The chip is about to learn its Result, after which the host may have
// changed the same names again. So it must be told of those anew.
func (s *server) recall(c foldermsg.Change) {
	for _, t := range []foldermsg.Target{c.File, c.To} {
		if d := s.dirs[cmp.Or(t.Dir, s.folder.Top)]; d != nil && t.Path != "" && t.Path != "." {
			s.remember(d, path.Base(t.Path), summary{})
			s.watcher.suspect(event{d.id, path.Base(t.Path)})
		}
	}
}

// carryOut fails only if the server cannot go on.
func (a *attempt) carryOut() error {
	a.result.Number, a.intent.Number = a.Number, a.Number
	if a.earlier != nil {
		a.result.Problem, a.result.Resend = a.earlier.Problem, a.earlier.Resend
		a.recallUsers()
	}
	a.alignViews()
	if err := a.copyDoubted(); err != nil {
		return err
	}
	err := a.make()
	switch {
	case a.ledger.failure != nil:
		return a.ledger.failure
	case err != nil && a.Awaited:
		a.result = foldermsg.Result{Number: a.Number, Errno: errnoOf(err)}
		if why, refused := errors.AsType[refusal](err); refused {
			a.result.Note = fmt.Sprintf("the job may not change %s: it %s", a.hostPaths(), why)
		} else if a.shut != nil && errors.Is(err, unix.EACCES) {
			a.result.Note = fmt.Sprintf("the job cannot change %s: %v", a.hostPaths(), errBound)
		} else if a.OfDraft && a.Op == foldermsg.Remove && err != unix.ESTALE {
			a.result.Note = fmt.Sprintf("%s is left of a link that has failed, and cannot be removed: %v", a.hostPaths(), cause(err))
		}
	case err != nil:
		if lost := a.rescue(err); lost != nil {
			lost = fmt.Errorf("%s cannot be changed (%w), and the job's version cannot be kept elsewhere (%w)", a.hostPaths(), cause(err), lost)
			if a.config.Ledgers != nil { // the chip keeps it for another try
				return DiskError{lost}
			}
			// Nothing can save this file, but the job's others may fit.
			a.problem("%v, so it is lost", lost)
			a.ledger.diverted[a.File.Handle] = diversion{Cause: unix.Errno(errnoOf(err))}
		}
	}
	a.followCopy(a.File, &a.result.File)
	a.followCopy(a.To, &a.result.To)
	a.noteCrossings()
	a.judgeDoubted()
	if a.Number == a.ledger.BlindThrough {
		a.judgeSuspects()
	}
	a.result.Term = cmp.Or(a.ledger.results[a.Number].Term, a.ledger.term)
	return a.ledger.finish(a.Change, a.result, a.viewRecords())
}

func (a *attempt) make() error {
	if a.Op == foldermsg.Skip {
		if a.Writing == foldermsg.BeginsWriting {
			a.beginWriting(a.Program)
		} else if a.Writing == foldermsg.EndsWriting {
			a.endWriting(a.Program)
		}
		return nil
	}
	if a.Afresh {
		delete(a.ledger.diverted, a.File.Handle)
	}
	a.noteOvertaken()
	if a.replay != nil && a.followReplay() {
		return a.unmarkReplayed()
	}
	if d, diverted := a.ledger.diverted[a.File.Handle]; diverted && a.Op != foldermsg.Remove {
		// A file that lacks some of its bytes must not be renamed over a good one.
		if d.Cause == unix.ESTALE { // which would have the chip try again
			return unix.ENOENT
		}
		return d.Cause
	}
	if err := a.guardMode(); err != nil {
		return err
	}
	switch a.Op {
	case foldermsg.Create, foldermsg.Remove, foldermsg.Link, foldermsg.Rename, foldermsg.Exchange:
		return a.changeNames()
	case foldermsg.Write, foldermsg.Append, foldermsg.Truncate, foldermsg.Punch:
		return a.changeBytes()
	case foldermsg.SetAttributes:
		if a.Sets == 0 {
			return a.syncFile()
		}
		return a.changeAttributes()
	}
	return unix.ENOSYS
}

// record notes in the ledger that the host is about to be changed.
func (a *attempt) record() error {
	a.intent.Problem, a.intent.Resend, a.intent.Time = a.result.Problem, a.result.Resend, time.Now().UnixNano()
	return a.ledger.begin(a.intent)
}

func (a *attempt) problem(format string, args ...any) {
	if a.result.Problem != "" {
		a.result.Problem += "; "
	}
	a.result.Problem += fmt.Sprintf(format, args...)
}

func (a *attempt) note(format string, args ...any) {
	if a.result.Note != "" {
		a.result.Note += "; "
	}
	a.result.Note += fmt.Sprintf(format, args...)
}

// hostPaths names the change's targets for the user.
func (a *attempt) hostPaths() string {
	if a.To.Path == "" {
		return a.hostPath(a.File.Path)
	}
	return a.hostPath(a.File.Path) + " to " + a.hostPath(a.To.Path)
}

// cause drops the path of an error, which is one in /proc and would mean nothing to the user.
func cause(err error) error {
	if why, refused := errors.AsType[refusal](err); refused {
		return fmt.Errorf("it %w", why)
	} else if err == unix.ESTALE {
		return errors.New("it or its directory has gone")
	} else if errno, ok := errors.AsType[unix.Errno](err); ok {
		return errno
	}
	return err
}

// leave gives the Result of a change that has left a file in a state. known says that the chip knows all its bytes, and
// told that it knows its attributes too.
func (a *attempt) leave(at event, now status, known, told bool) {
	a.result.File = foldermsg.State{ID: a.chipID(now)}
	if known {
		a.result.File = a.stateOf(now)
	}
	if known && a.isDatedElsewhere(now) { // so that the chip takes the times from the Listing that follows
		a.result.File.Version = unlistedVersion(now)
		told = false
	}
	a.noteOwn(at, now, known && told)
}

// isTold reports whether the chip knows a file as it is now.
func (s *server) isTold(at event, st status) bool {
	d := s.dirs[at.dir]
	return d != nil && d.told[at.name] == s.summarize(st)
}

// noteOwn keeps a change that the chip has made from being reported back to it. Unless the chip knows all that the file has
// now, it is reported all the same.
func (s *server) noteOwn(at event, now status, known bool) {
	d := s.dirs[at.dir]
	if d == nil || at.name == "." {
		return
	}
	s.remember(d, at.name, s.summarize(now))
	if !known {
		s.doubt(d, at.name)
		s.watcher.suspect(at)
	}
}

func (s *server) nameOf(p place) event { return event{s.chipID(p.dir.status), p.name} }
