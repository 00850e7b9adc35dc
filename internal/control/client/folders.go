package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"slices"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/parallel"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
)

// A hostFolder is a folder of this machine's that the job has mounted.
type hostFolder struct {
	mount *message.Mount // in the job's Start
	guest string         // its real path in the job
	// top is nil if a client that attaches cannot find it, and missing says why. The chip may still have it.
	top     *os.File
	missing error
	// way is nil, unless top is on a read-only mount, and the job may write the same directory through another.
	way     *hostFolder
	unshare func(finished bool) // or nil
	mounts  int                 // as in chip.SharedFolder
}

// resolveFolder returns the real path of a folder that the user gave.
func (s *session) resolveFolder(dir string, writable bool) (string, error) {
	s.given = append(s.given, dir)
	real, _, err := hostfile.Resolve(dir)
	if err != nil {
		return dir, err
	}
	top, err := s.openFolder(real, writable)
	top.Close()
	return real, err
}

// openFolder fails unless a real path still is one, and is that of a folder which a job may have. It follows no link, since a job may have made that.
func (s *session) openFolder(real string, writable bool) (*os.File, error) {
	top, err := hostfile.OpenReal(real, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil || !writable {
		return top, err
	}
	if err := s.chip.CheckNotOwn(real); err != nil {
		top.Close()
		return nil, err
	}
	return top, nil
}

// openFolders opens those of the job's Start, as far as it can.
func (s *session) openFolders() {
	for i, m := range s.start.Mounts {
		if m.Dir == "" || s.stranger && m.Live == (foldermsg.Folder{}) {
			continue
		}
		f := &hostFolder{mount: &s.start.Mounts[i], guest: cmp.Or(s.realPath(m.Guest), m.Guest)}
		f.top, f.missing = s.openFolder(m.Dir, s.stranger && !m.ReadOnly) // a new job's have just been checked
		if s.stranger && !s.redirected[m.Guest] && !s.isOwnFolder(f) {
			f.top.Close()
			f.top, f.missing = nil, errElsewhere
		}
		s.folders = append(s.folders, f)
	}
}

// errElsewhere is why a client that attaches does not offer what it finds at the path of a job's folder.
var errElsewhere = errors.New("it is on another machine, or has been replaced")

// isOwnFolder is false if f may be any other directory than the one that the job was given.
func (s *session) isOwnFolder(f *hostFolder) bool {
	return s.start.Machine.Is(thisMachine()) && (f.top == nil || folder.IsTop(f.top, f.mount.Live.Top))
}

var thisMachine = sync.OnceValue(func() message.Machine {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // any of these may be missing
	id, _ := os.ReadFile("/etc/machine-id")
	name, _ := os.Hostname()
	return message.Machine{Boot: crc32.ChecksumIEEE(boot), Name: crc32.ChecksumIEEE(append(id, name...))}
})

// shareFolders returns when all the job's folders have a server, and names them in its Start.
func (s *session) shareFolders(ctx context.Context) error {
	const atOnce = 8
	if len(s.folders) == 0 {
		return nil
	}
	if !s.stranger && s.start.Emulated == nil && !s.chip.IsTemporary() {
		choice, err := s.nameFolders(ctx)
		if err != nil {
			return err
		}
		defer choice.Close()
	}
	if err := s.watchMounts(); err != nil {
		return fmt.Errorf("following the folders' mounts: %w", err)
	}
	limits := s.limits()
	return parallel.Each(len(s.folders), atOnce, func(i int) error {
		f := s.folders[i]
		way := cmp.Or(f.way, f)
		offer := folder.Offer{Folder: f.mount.Live, Limits: limits}
		if !s.stranger {
			offer.View = way.mount.Terms.View
		}
		if s.start.Emulated != nil {
			offer.Sparse, offer.Program = s.chip.RootAccount(), s.emulatedProgram()
		}
		shared, err := s.chip.ShareFolder(ctx, way.top, offer, s.reports.Add)
		if err == folder.ErrNotServed && f.missing == errElsewhere {
			if s.job.Say != nil {
				s.job.Say(s.missingError(f).Error() + ", or attach on its machine. Until then the job waits for it whenever it is out of reach")
			}
			return nil
		} else if err == folder.ErrNotServed {
			return s.missingError(f)
		} else if err != nil {
			return fmt.Errorf("serving %s: %w", f.mount.Dir, err)
		}
		f.mount.Live, f.unshare, f.mounts = shared.Folder, shared.Close, shared.Mounts
		if !s.chip.IsTemporary() {
			f.mount.Terms.Limits = shared.Limits.Packed()
		}
		return nil
	})
}

// A mountWatch is what folder.WatchMounts returns, or nil.
type mountWatch func() map[*os.File]bool

func (w mountWatch) end() map[*os.File]bool {
	if w == nil {
		return nil
	}
	return w()
}

func (s *session) watchMounts() (err error) {
	views := map[*os.File]foldermsg.View{}
	for _, f := range s.folders {
		if f.top != nil && f.mount.Terms.View.Mount != 0 {
			views[f.top] = f.mount.Terms.View
		}
	}
	if s.remounted.end(); len(views) > 0 {
		s.remounted, err = folder.WatchMounts(views)
	}
	return err
}

// missedMounts returns the problems of a job that has ended. borrowed is as in message.Done.
func (s *session) missedMounts(borrowed []foldermsg.FileID) (problems []string) {
	for _, f := range s.folders {
		if slices.Contains(borrowed, f.mount.Live.Top) && s.remounted.end()[f.top] {
			problems = append(problems, fmt.Sprintf("the mounts of %q have changed for this command, and the folder has been served through other mounts, "+
				"so the job may have read or written other files: run it again", f.mount.Dir))
		}
	}
	return problems
}

// nameFolders is chip.NameFolders for those of a new job.
func (s *session) nameFolders(ctx context.Context) (_ folder.Link, err error) {
	dirs := make([]folder.Identity, len(s.folders))
	for i, f := range s.folders {
		if f.top == nil {
			return nil, f.missing
		} else if dirs[i], err = folder.Identify(f.top, foldermsg.FileID{}); err != nil {
			return nil, fmt.Errorf("serving %s: %w", f.mount.Dir, err)
		}
		f.mount.Terms.View = dirs[i].View
		f.mount.Terms.View.ReadOnly = dirs[i].View.ReadOnly || f.mount.ReadOnly
	}
	for i, f := range s.folders {
		for j, other := range s.folders {
			if dirs[i].Way[0] == dirs[j].Way[0] && dirs[i].View.ReadOnly && !other.mount.Terms.View.ReadOnly {
				f.way, dirs[i] = other, dirs[j]
			}
		}
	}
	names, choice, err := s.chip.NameFolders(ctx, dirs)
	if err != nil {
		return nil, s.refusedFolder(err)
	}
	for i, f := range s.folders {
		f.mount.Live = names[i]
	}
	return choice, nil
}

// checkCopies is chip.CheckCopies for the folders of a job that this client has attached to.
func (s *session) checkCopies(ctx context.Context) (err error) {
	names, dirs := make([]foldermsg.Folder, len(s.folders)), make([]folder.Identity, len(s.folders))
	for i, f := range s.folders {
		if names[i] = f.mount.Live; f.top == nil {
			dirs[i].Way = []foldermsg.FileID{names[i].Top}
		} else if dirs[i], err = folder.Identify(f.top, names[i].Top); err != nil {
			return fmt.Errorf("serving %s: %w", f.mount.Dir, err)
		}
	}
	if err := s.chip.CheckCopies(ctx, names, dirs); err != nil {
		return s.refusedFolder(err)
	}
	return nil
}

func (s *session) refusedFolder(err error) error {
	refused, _ := errors.AsType[chip.FolderError](err)
	return fmt.Errorf("serving %s: %w", s.folders[refused.Index].mount.Dir, err)
}

// isGatewayCrowded reports whether the folders' gateway anchors enough jobs. The shells and makes of all that it anchors share its one
// core, which keeps up with one host but not with many. See journal/waves.md.
func (s *session) isGatewayCrowded() bool {
	const mostOthers = 1 // such as a shell that was left open
	return len(s.chip.Hosts) > 1 && slices.ContainsFunc(s.folders, func(f *hostFolder) bool { return f.mounts > len(s.folders)+mostOthers })
}

func (s *session) missingError(f *hostFolder) error {
	switch {
	case !s.stranger:
		return f.missing
	case f.mount.Guest == s.start.JobPath:
		return fmt.Errorf("the job's folder cannot be found (%w): say where it is with --dir", f.missing)
	}
	return fmt.Errorf("the job's folder %s cannot be found (%w): say where it is with --mount HOST:%[1]s", f.mount.Guest, f.missing)
}

func (s *session) closeFolders() {
	s.remounted.end()
	for _, f := range s.folders {
		if f.unshare != nil {
			f.unshare(s.complete)
		}
		f.top.Close()
	}
	s.folders = nil
}

// takeReport fails if one of the job's folders has lost its server for good.
func (s *session) takeReport(r folder.Report) error {
	const mostNotes = 20
	if r.Failure != "" {
		return errors.New(r.Failure)
	}
	if r.Urgent && s.job.Say != nil {
		s.job.Say(r.Note)
	} else if !slices.Contains(s.result.Notes, r.Note) && len(s.result.Notes) < mostNotes {
		s.note("%s", r.Note)
	}
	return nil
}

// adoptFolders has the folders served of a job that another client has started, unless that has been done.
func (s *session) adoptFolders(ctx context.Context, start message.Start) error {
	if s.folders != nil {
		return nil
	}
	s.start = start
	if s.chip.User() != "" {
		for i, m := range s.start.Mounts {
			s.start.Mounts[i].Live.Account = m.Offered
		}
	}
	if err := s.redirectFolders(); err != nil {
		return err
	}
	s.openFolders()
	defer s.job.Waiting("taking the job's folders up")()
	if err := s.checkCopies(ctx); err != nil {
		return err
	}
	return s.shareFolders(ctx)
}

// redirectFolders is for a client that attaches, and may have been told where the job's folders are now.
func (s *session) redirectFolders() error {
	s.redirected = map[string]bool{}
	redirect := func(guest, dir string) bool {
		i := slices.IndexFunc(s.start.Mounts, func(had message.Mount) bool { return had.Guest == guest && had.Dir != "" })
		if i >= 0 {
			s.start.Mounts[i].Dir, s.redirected[guest] = dir, true
		}
		return i >= 0
	}
	if s.job.Dir != "" {
		dir, err := s.resolveFolder(s.job.Dir, true)
		if err != nil {
			return fmt.Errorf("--dir: %w", err)
		}
		if !redirect(s.start.JobPath, dir) {
			return errors.New("the job was given no --dir")
		}
	}
	for _, m := range s.job.Mounts {
		m, err := s.resolveMount(m)
		if err != nil {
			return err
		}
		if !redirect(s.throughJobLink(m.Guest), m.Host) {
			return fmt.Errorf("the job has no folder at %s", m.Guest)
		}
	}
	return nil
}
