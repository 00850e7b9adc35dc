package syscalls

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	_ "rookery/internal/kernel/procfs" // mounts /proc and /sys
)

// The calls that look at the file tree.

func init() {
	declare(
		Syscall{Name: "openat", Run: sysOpenat, Changes: true, Gap: "few files of /proc, and none of /sys, can be written; /proc/PID/fd/N gives no more rights than N has"},
		Syscall{Name: "newfstatat", Run: sysNewfstatat, Gap: "reading a file does not change its time of access"},
		Syscall{Name: "statx", Run: sysStatx, Gap: "only the basic fields"},
		Syscall{Name: "faccessat", Run: func(c *Call) (uint64, error) { return access(c, 0) }},
		Syscall{Name: "faccessat2", Run: func(c *Call) (uint64, error) { return access(c, c.Int(3)) }},
		Syscall{Name: "readlinkat", Run: sysReadlinkat},
		Syscall{Name: "getdents64", Run: sysGetdents},
		Syscall{Name: "chdir", Run: func(c *Call) (uint64, error) { return chdir(c, byPath) }},
		Syscall{Name: "fchdir", Run: func(c *Call) (uint64, error) { return chdir(c, byDescriptor) }},
		Syscall{Name: "getcwd", Run: sysGetcwd},
		Syscall{Name: "umask", Run: sysUmask},
		Syscall{Name: "statfs", Run: func(c *Call) (uint64, error) { return statfs(c, byPath) }, Gap: statfsGap},
		Syscall{Name: "fstatfs", Run: func(c *Call) (uint64, error) { return statfs(c, byDescriptor) }, Gap: statfsGap},
	)
}

const statfsGap = "all writable volumes share the chip's memory, and show the same counts"

// Caller says for whom the call's paths are resolved. It may have to wait.
func (c *Call) Caller() (fs.Caller, error) {
	attributes, err := c.Attributes()
	if err != nil {
		return fs.Caller{}, err
	}
	c.noteWalk(&attributes.FS)
	return fs.Caller{Context: attributes.FS, Files: c.Files(), PID: int32(c.Thread.Process.PID), TID: int32(c.Thread.TID), Credentials: c.Thread.Credentials, Guardian: c.Thread, Printer: c.Thread.Process.Job, Seeded: c.Thread.Role != nil}, nil
}

// A pathArgument is read from guest memory once, and is then walked from step to step.
type pathArgument struct {
	fs.Path
	loaded bool
	// real says that it is walked with the real ids, as access does.
	real bool
	// opened says that it names the file of its descriptor.
	opened bool
}

func (p *pathArgument) load(c *Call, dirfd int, addr uint64, flags int) error {
	if p.loaded {
		return nil
	}
	caller, err := c.Caller()
	if err != nil {
		return err
	}
	var path string
	if addr != 0 || flags&abi.AT_EMPTY_PATH == 0 || needsPath(c.Number) {
		if path, err = c.Mem.String(addr, abi.PATH_MAX); err != nil {
			return err
		}
	}
	if p.real {
		caller.Credentials = caller.Credentials.ForAccess()
	}
	if caller.HasHostRoot() {
		caller.SeesSysroot = seesSysroot(c.Number)
		if caller.Context, err = caller.ForCallAt(c.Node, c.Thread.Registers.PC, path); err != nil {
			return err
		}
	}
	p.Path, p.loaded = fs.NewPath(caller, dirfd, path, flags), true
	p.opened = path == "" && flags&abi.AT_EMPTY_PATH != 0 && dirfd != abi.AT_FDCWD
	p.Confine(c.resolve)
	return nil
}

// needsPath reports whether a call that takes an empty path refuses a null one. The kin of stat do not.
func needsPath(number uint64) bool {
	switch abi.SyscallNames[number] {
	case "fchownat", "fchmodat2", "faccessat2", "linkat", "readlinkat", "name_to_handle_at":
		return true
	}
	return false
}

var onePath = stateOf[pathArgument]()

// pathAt is the path of a call whose first two arguments are a directory and a name.
func pathAt(c *Call, flags int) (*pathArgument, error) {
	p := onePath(c)
	return p, p.load(c, c.Int(0), c.Args[1], flags)
}

// A target is how a call's first argument names its file.
type target uint8

const (
	byPath target = iota
	byLink        // a path whose last link is not followed
	byDescriptor
)

func (how target) path(c *Call) (*pathArgument, error) {
	p := onePath(c)
	return p, how.load(c, p)
}

func (how target) load(c *Call, p *pathArgument) error {
	switch {
	case how == byPath:
		return p.load(c, abi.AT_FDCWD, c.Args[0], 0)
	case how == byLink:
		return p.load(c, abi.AT_FDCWD, c.Args[0], abi.AT_SYMLINK_NOFOLLOW)
	case c.Int(0) < 0:
		return abi.EBADF
	}
	return p.load(c, c.Int(0), 0, abi.AT_EMPTY_PATH)
}

type openState struct {
	path   pathArgument
	ticket caps.Ticket
	// The rest is for an open that may change its file.
	aside   node.Ask
	escort  *caps.Escort // in place of that
	opened  bool
	failure error
}

var opening = stateOf[openState]()

func sysOpenat(c *Call) (uint64, error) {
	s, flags := opening(c), uint32(c.Args[2])
	if err := s.path.load(c, c.Int(0), c.Args[1], 0); err != nil {
		return 0, err
	}
	if flags&(abi.O_CREAT|abi.O_TRUNC) != 0 {
		return s.openToChange(c, flags)
	}
	if s.ticket.Cap == (caps.Cap{}) {
		ticket, err := s.open(c, flags)
		if err != nil {
			return 0, err
		}
		s.ticket = ticket
	}
	return c.InstallOne(&c.Ask, flags, s.ticket)
}

func (s *openState) open(c *Call, flags uint32) (caps.Ticket, error) {
	return s.path.Open(c.Task, flags, uint32(c.Args[3]))
}

// openToChange sets the descriptor aside first, so that an open which fails for want of one has made or emptied nothing.
func (s *openState) openToChange(c *Call, flags uint32) (uint64, error) {
	fd, err := s.setAside(c, flags)
	if err != nil {
		return 0, err
	}
	if !s.opened {
		if s.ticket, err = s.open(c, flags); err == node.ErrWait {
			return 0, err
		}
		s.opened, s.failure = true, err
	}
	if s.escort != nil {
		if fd, err = s.escort.SetAside(c.Task); err != nil {
			return 0, err
		}
	}
	if err := c.Files().Fill(c.Task, &c.Ask, fd, flags&abi.O_CLOEXEC != 0, s.ticket); err != nil {
		return 0, err
	}
	return uint64(fd), s.failure
}

// setAside may leave that to the open, by giving it an escort.
func (s *openState) setAside(c *Call, flags uint32) (int, error) {
	if s.escort != nil {
		return 0, nil
	}
	limit, err := c.descriptorLimit(&s.aside)
	if err != nil {
		return 0, err
	}
	if !s.aside.Begun() && s.path.TakesEscort(flags) {
		if s.escort = c.Files().NewEscort(limit); s.escort != nil {
			s.path.GiveEscort(s.escort)
			return 0, nil
		}
	}
	return c.Files().SetAside(c.Task, &s.aside, limit)
}

const statFlags = abi.AT_SYMLINK_NOFOLLOW | abi.AT_EMPTY_PATH | abi.AT_NO_AUTOMOUNT | abi.AT_STATX_SYNC_TYPE

func statAt(c *Call, flags int) (abi.Stat, error) {
	if flags&^statFlags != 0 {
		return abi.Stat{}, abi.EINVAL
	}
	p, err := pathAt(c, flags)
	if err != nil {
		return abi.Stat{}, err
	}
	if p.opened { // as the C library's fstat asks
		stat, err := applyAny[abi.Stat](c, new(caps.Stat))
		c.Thread.ShowStat(&stat)
		return stat, err
	}
	if w := c.walk; w != nil && w.nameless != nil {
		return *w.nameless, c.checkWalk()
	}
	stat, err := p.Stat(c.Task)
	if err != nil {
		return stat, err
	}
	if c.Thread.ShowStat(&stat); c.walk != nil && stat.Nlink == 0 {
		c.walk.nameless = new(stat)
		return stat, c.checkWalk()
	}
	return stat, nil
}

func sysNewfstatat(c *Call) (uint64, error) {
	stat, err := statAt(c, c.Int(3))
	if err == nil {
		c.Mem.Write(c.Args[2], stat.Bytes())
	}
	return 0, err
}

func sysStatx(c *Call) (uint64, error) {
	if c.Int(2)&abi.AT_STATX_SYNC_TYPE == abi.AT_STATX_SYNC_TYPE || c.Int(3) < 0 {
		return 0, abi.EINVAL
	}
	stat, err := statAt(c, c.Int(2))
	if err == nil {
		c.Mem.Write(c.Args[4], stat.Statx())
	}
	return 0, err
}

func access(c *Call, flags int) (uint64, error) {
	mode := c.Int(2)
	if mode&^(abi.R_OK|abi.W_OK|abi.X_OK) != 0 || flags&^(abi.AT_EACCESS|abi.AT_SYMLINK_NOFOLLOW|abi.AT_EMPTY_PATH) != 0 {
		return 0, abi.EINVAL
	}
	onePath(c).real = flags&abi.AT_EACCESS == 0
	p, err := pathAt(c, flags)
	if err != nil {
		return 0, err
	}
	return 0, p.Access(c.Task, uint32(mode))
}

func sysReadlinkat(c *Call) (uint64, error) {
	if c.Int(3) <= 0 {
		return 0, abi.EINVAL
	}
	p, err := pathAt(c, abi.AT_SYMLINK_NOFOLLOW|abi.AT_EMPTY_PATH)
	if err != nil {
		return 0, err
	}
	text, err := p.Readlink(c.Task)
	if err != nil {
		return 0, err
	}
	if p.IsInProc() {
		text = c.Thread.Process.ShowLink(text)
	}
	text = text[:min(len(text), c.Int(3))]
	c.Mem.Write(c.Args[2], []byte(text))
	return uint64(len(text)), nil
}

type getdentsState struct {
	taking
	hold bool
	undo fs.Unlist
}

var getdentsOf = stateOf[getdentsState]()

func sysGetdents(c *Call) (uint64, error) {
	size, s := min(uint32(c.Args[2]), caps.MaxTransfer), getdentsOf(c)
	if !s.begun {
		if err := s.prepare(c, c.Args[1], uint64(size)); err != nil {
			return 0, err
		}
		hold, err := buffers{{c.Args[1], uint64(s.room)}}.needsHold(c, s.room)
		if err != nil {
			return 0, err
		}
		s.hold = s.hold || hold
		records, err := caps.DoCap[[]byte](c.Task, &c.Ask, s.cap, &fs.List{Size: s.room, Hold: s.hold})
		if err == abi.EINVAL && s.room < int(size) {
			err = abi.EFAULT
		}
		if len(records) == 0 {
			return 0, err
		}
		c.Mem.Write(c.Args[1], c.Thread.Process.ShowRecords(records))
		s.begin(len(records), s.hold)
		s.undo = fs.Undo(records)
	}
	if err := s.finish(c, s.cap); err != nil || !s.failed() {
		return uint64(s.size), err
	}
	if err := s.giveBack(c, s.cap, s.undo); err == node.ErrWait {
		return 0, err
	}
	return 0, abi.EFAULT
}

func sysUmask(c *Call) (uint64, error) {
	p := c.Thread.Process
	return node.Do[uint64](c.Task, &c.Ask, p.Home, &proc.SetUmask{PID: p.PID, Mask: uint32(c.Args[0] & 0o777)})
}

func chdir(c *Call, how target) (uint64, error) {
	p, err := how.path(c)
	if err != nil {
		return 0, err
	}
	dir, err := p.Enter(c.Task)
	if err != nil {
		return 0, err
	}
	return 0, c.Thread.Process.ChangeDirectory(c.Task, &c.Ask, dir, false)
}

var naming = stateOf[fs.Namer]()

func sysGetcwd(c *Call) (uint64, error) {
	caller, err := c.Caller()
	if err != nil {
		return 0, err
	}
	namer := naming(c)
	path, err := namer.Cwd(c.Task, &caller.Context)
	if err != nil {
		return 0, err
	} else if namer.Unreachable() {
		path = "(unreachable)" + path
	}
	if uint64(len(path)) >= c.Args[1] {
		return 0, abi.ERANGE
	}
	c.Mem.Write(c.Args[0], append([]byte(path), 0))
	return uint64(len(path) + 1), nil
}

func statfs(c *Call, how target) (uint64, error) {
	p, err := how.path(c)
	if err != nil {
		return 0, err
	}
	st, err := p.Statfs(c.Task)
	if err == nil {
		c.Thread.Process.ShowRoom(&st, p.SharesRoom(c.Task))
		c.Store(c.Args[1], &st)
	}
	return 0, err
}
