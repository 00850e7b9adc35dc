package syscalls

import (
	"cmp"

	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/tuning"
)

// The calls that change a file's attributes or length, and those that have nothing to do because a
// write is saved when it returns.

func init() {
	const notOfTree = "EPERM on a file of no kind such as an eventfd"
	declare(
		Syscall{Name: "fchmod", Run: func(c *Call) (uint64, error) { return editOpen(c, newMode(c, 1)) }, Changes: true, Gap: notOfTree},
		Syscall{Name: "fchmodat", Run: func(c *Call) (uint64, error) { return editAt(c, 0, newMode(c, 2)) }, Changes: true},
		Syscall{Name: "fchmodat2", Run: func(c *Call) (uint64, error) { return editAt(c, c.Int(3), newMode(c, 2)) }, Changes: true},
		Syscall{Name: "fchown", Run: changeOwner(1, editOpen), Changes: true, Gap: notOfTree},
		Syscall{Name: "fchownat", Run: changeOwner(2, func(c *Call, e fs.Edit) (uint64, error) { return editAt(c, c.Int(4), e) }), Changes: true},
		Syscall{Name: "utimensat", Run: sysUtimensat, Changes: true, Gap: notOfTree},
		Syscall{Name: "truncate", Run: sysTruncate, Changes: true},
		Syscall{Name: "ftruncate", Run: sysFtruncate, Changes: true},
		Syscall{Name: "fallocate", Run: descriptorFirst(sysFallocate), Changes: true, Gap: "no FALLOC_FL_ZERO_RANGE and no shifting, as on tmpfs"},
		Syscall{Name: "fsync", Run: syncFile(canSync)},
		Syscall{Name: "fdatasync", Run: syncFile(canSync)},
		Syscall{Name: "sync_file_range", Run: checkFile(canSyncRange)},
		Syscall{Name: "syncfs", Run: syncFile(func(*Call, fs.Inspected) error { return nil })},
		Syscall{Name: "sync", Run: sysSync},
		Syscall{Name: "readahead", Run: checkFile(canReadAhead), Gap: "advice is ignored"},
		Syscall{Name: "fadvise64", Run: checkFile(canAdvise), Gap: "advice is ignored"},
		Syscall{Name: "memfd_create", Run: sysMemfdCreate, Changes: true, Gap: "no huge pages"},
	)
	declareFcntl(descriptorFirst(fcntlAddSeals), abi.F_ADD_SEALS)
	declareFcntl(func(c *Call) (uint64, error) {
		seals, err := apply[uint8](c, new(fs.GetSeals))
		return uint64(seals), err
	}, abi.F_GET_SEALS)
}

func newMode(c *Call, i int) fs.Edit {
	return fs.SetMode{Mode: uint32(c.Args[i]), By: c.Thread.Credentials}
}

// changeOwner is a call whose argument i is the user, and the next the group.
func changeOwner(i int, edit func(*Call, fs.Edit) (uint64, error)) handler {
	return func(c *Call) (uint64, error) {
		owner, err := c.users().TakeOwner(cred.Owner{UID: uint32(c.Args[i]), GID: uint32(c.Args[i+1])})
		if err != nil {
			return 0, err
		}
		return edit(c, fs.SetOwner{Owner: owner, By: c.Thread.Credentials})
	}
}

// requireOwner is for what only the owner of the file in argument 0 may do, or a thread with a capability.
func (c *Call) requireOwner(ask *node.Ask, capability int) error {
	if c.Thread.Capable(capability) {
		return nil
	}
	stat, err := caps.Do[abi.Stat](c.Task, ask, c.Files(), c.Int(0), new(caps.Stat))
	if err == nil && stat.UID != c.Thread.Credentials.Owner().UID {
		return abi.EPERM
	}
	return err
}

func editOpen(c *Call, e fs.Edit) (uint64, error) {
	_, err := apply[any](c, &fs.EditOpen{Edit: e})
	return 0, err
}

func editAt(c *Call, flags int, e fs.Edit) (uint64, error) { return editPath(c, onePath(c), flags, e) }

func editPath(c *Call, p *pathArgument, flags int, e fs.Edit) (uint64, error) {
	if flags&^(abi.AT_SYMLINK_NOFOLLOW|abi.AT_EMPTY_PATH) != 0 {
		return 0, abi.EINVAL
	}
	if err := p.load(c, c.Int(0), c.Args[1], flags); err != nil {
		return 0, err
	}
	return 0, p.Edit(c.Task, e)
}

type utimeState struct {
	times  [2]abi.Timespec
	loaded bool
	path   pathArgument
}

var touching = stateOf[utimeState]()

func sysUtimensat(c *Call) (uint64, error) {
	s := touching(c)
	if !s.loaded {
		s.times = [2]abi.Timespec{{Nsec: abi.UTIME_NOW}, {Nsec: abi.UTIME_NOW}}
		if c.Args[2] != 0 {
			if err := c.Load(c.Args[2], &s.times); err != nil {
				return 0, err
			}
		}
		s.loaded, s.times = true, [2]abi.Timespec{c.Thread.TakeFileTime(s.times[0]), c.Thread.TakeFileTime(s.times[1])}
	}
	for _, time := range s.times {
		if uint64(time.Nsec) >= 1e9 && time.Nsec != abi.UTIME_NOW && time.Nsec != abi.UTIME_OMIT {
			return 0, s.refuse(c)
		}
	}
	e := fs.SetTimes{Atime: s.times[0], Mtime: s.times[1], By: c.Thread.Credentials}
	switch {
	case e.Atime.Nsec == abi.UTIME_OMIT && e.Mtime.Nsec == abi.UTIME_OMIT:
		return 0, nil
	case c.Args[1] != 0 || c.Int(0) == abi.AT_FDCWD:
		return editPath(c, &s.path, c.Int(3), e)
	case c.Int(3) != 0:
		return 0, abi.EINVAL
	default:
		return editOpen(c, e)
	}
}

// refuse is for times that make no sense, which Linux notices once it has found the file.
func (s *utimeState) refuse(c *Call) error {
	if c.Args[1] == 0 && c.Int(0) != abi.AT_FDCWD {
		return c.refuseOpen(abi.EINVAL)
	}
	err := s.path.load(c, c.Int(0), c.Args[1], c.Int(3)&(abi.AT_SYMLINK_NOFOLLOW|abi.AT_EMPTY_PATH))
	if err == nil {
		_, err = s.path.Stat(c.Task)
	}
	return cmp.Or[error](err, abi.EINVAL)
}

type truncateState struct {
	path  pathArgument
	limit caps.SizeLimit
}

var truncating = stateOf[truncateState]()

func sysTruncate(c *Call) (uint64, error) {
	if int64(c.Args[1]) < 0 {
		return 0, abi.EINVAL
	}
	s := truncating(c)
	if !s.path.loaded {
		var err error
		if s.limit, err = c.sizeLimit(); err != nil {
			return 0, err
		}
	}
	if err := s.path.load(c, abi.AT_FDCWD, c.Args[0], 0); err != nil {
		return 0, err
	}
	return 0, c.heedSizeLimit(0, s.path.Edit(c.Task, fs.Resize{Size: int64(c.Args[1]), ByName: true, Limit: s.limit, By: c.Thread.Credentials}))
}

func resizeOpen(c *Call, within func(caps.SizeLimit) fs.Edit) (_ uint64, err error) {
	var limit caps.SizeLimit
	if !c.Ask.Begun() {
		if limit, err = c.sizeLimit(); err != nil {
			return 0, err
		}
	}
	_, err = editOpen(c, within(limit))
	return 0, c.heedSizeLimit(0, err)
}

func sysFtruncate(c *Call) (uint64, error) {
	if int64(c.Args[1]) < 0 {
		return 0, abi.EINVAL
	}
	return resizeOpen(c, func(limit caps.SizeLimit) fs.Edit {
		return fs.Resize{Size: int64(c.Args[1]), Limit: limit, By: c.Thread.Credentials}
	})
}

func sysFallocate(c *Call) (uint64, error) {
	const punch = abi.FALLOC_FL_PUNCH_HOLE | abi.FALLOC_FL_KEEP_SIZE
	mode, offset, length := c.Int(1), int64(c.Args[2]), int64(c.Args[3])
	switch {
	case offset < 0 || length <= 0:
		return 0, abi.EINVAL
	case mode&^abi.FALLOC_FL_KEEP_SIZE != 0 && mode != punch:
		return 0, c.refuseOpen(abi.EOPNOTSUPP)
	case offset > fs.MaxSize-length:
		return 0, abi.EFBIG
	case mode == punch:
		return editOpen(c, fs.PunchHole{Start: offset, End: offset + length, By: c.Thread.Credentials})
	}
	e := &fs.Allocate{Start: offset, End: offset + length, KeepSize: mode != 0, By: c.Thread.Credentials}
	return resizeOpen(c, func(limit caps.SizeLimit) fs.Edit {
		e.Limit = limit
		return e
	})
}

var syncOf = stateOf[folderSync]()

type folderSync struct {
	folders []fs.Volume
	round   node.Round
}

// syncFolders has the hosts sync the caller's live folders. Any other write is saved when it returns.
func syncFolders(c *Call, s *folderSync) error {
	if s.folders == nil {
		a, err := c.Attributes()
		if err != nil {
			return err
		}
		s.folders = a.FS.WritableFolders()
	}
	return fs.SyncForGuest(c.Task, &s.round, s.folders)
}

// sysSync tells of no failure, as on Linux.
func sysSync(c *Call) (uint64, error) {
	if err := syncFolders(c, syncOf(c)); err == node.ErrWait || err == abi.ERESTARTNOINTR {
		return 0, err
	}
	return 0, nil
}

func checkFile(check func(c *Call, file fs.Inspected) error) handler {
	return inspectFile(func() caps.Operation { return fs.Inspect{} }, check)
}

func syncFile(check func(c *Call, file fs.Inspected) error) handler {
	return inspectFile(func() caps.Operation { return new(fs.SyncFile) }, check)
}

func inspectFile(operation func() caps.Operation, check func(c *Call, file fs.Inspected) error) handler {
	return func(c *Call) (uint64, error) {
		file, err := apply[fs.Inspected](c, operation())
		if err != nil {
			return 0, err
		}
		return 0, check(c, file)
	}
}

func canSync(_ *Call, file fs.Inspected) error {
	if !file.Stored {
		return abi.EINVAL
	}
	return nil
}

func canSyncRange(c *Call, file fs.Inspected) error {
	const knownFlags = 7
	switch offset, length := int64(c.Args[1]), int64(c.Args[2]); {
	case c.Int(3)&^knownFlags != 0 || offset < 0 || offset+length < offset:
		return abi.EINVAL
	case file.Type != abi.S_IFREG && file.Type != abi.S_IFDIR:
		return abi.ESPIPE
	}
	return nil
}

func canReadAhead(_ *Call, file fs.Inspected) error {
	switch {
	case !file.Readable:
		return abi.EBADF
	case file.Type != abi.S_IFREG:
		return abi.EINVAL
	}
	return nil
}

func canAdvise(c *Call, file fs.Inspected) error {
	const lastAdvice = 5 // POSIX_FADV_NOREUSE
	switch {
	case file.Type == abi.S_IFIFO:
		return abi.ESPIPE
	case int64(c.Args[2]) < 0 || uint32(c.Args[3]) > lastAdvice:
		return abi.EINVAL
	}
	return nil
}

func sysMemfdCreate(c *Call) (uint64, error) {
	const longestName = abi.NAME_MAX - len("memfd:")
	flags := uint32(c.Args[1])
	if flags&^(abi.MFD_CLOEXEC|abi.MFD_ALLOW_SEALING) != 0 {
		return 0, abi.EINVAL
	}
	return installNew(c, flags&abi.MFD_CLOEXEC*abi.O_CLOEXEC, func() (caps.Ticket, error) {
		name, err := c.Mem.String(c.Args[0], longestName+1)
		if err == abi.ENAMETOOLONG {
			err = abi.EINVAL
		}
		if err != nil {
			return caps.Ticket{}, err
		}
		ticket, err := fs.NewMemoryFile(c.Task, name, flags&abi.MFD_ALLOW_SEALING != 0, c.Thread.Credentials.Owner())
		if err == nil && !c.Thread.Process.Solitary() && c.Node.Switches.Use(tuning.RoamingMemfds) { // a solitary one's moves with its process
			caps.Roam(c.Node, &ticket)
		}
		return ticket, err
	})
}

func fcntlAddSeals(c *Call) (uint64, error) {
	if uint32(c.Args[2]) >= 2*abi.F_SEAL_FUTURE_WRITE {
		return 0, abi.EINVAL
	}
	return editOpen(c, fs.AddSeals{Seals: uint8(c.Args[2])})
}
