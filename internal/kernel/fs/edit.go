package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/storage/image"
)

func init() {
	codec.Register(SetMode{}, SetOwner{}, SetTimes{}, Resize{}, (*Allocate)(nil), PunchHole{}, AddSeals{}, addLinks{}, stamp{}, dropAllLinks{}, (*write)(nil))
}

const (
	// MaxSize is the greatest length of a file.
	MaxSize  = 1 << 44
	maxLinks = 65000
)

// An Edit is a change to an inode.
type Edit interface {
	// apply is called at the home when no grant is left. It may wait before it changes anything.
	apply(t *node.Task, in *inode) (answer any, err error)
}

// changed notes a change to the attributes, and written one to the content.
func (in *inode) changed(n *node.Node) { in.Ctime, in.modified = n.ChangeTime(), true }

func (in *inode) written(n *node.Node, by *cred.Credentials) {
	in.changed(n)
	in.Mtime, in.Mode = in.Ctime, by.ModeAfterWrite(in.ownership())
	in.dropCapabilities()
	in.countHoles()
}

// SetMode sets the permissions.
type SetMode struct {
	Mode uint32
	By   *cred.Credentials
}

func (e SetMode) apply(t *node.Task, in *inode) (any, error) {
	if in.Mode&abi.S_IFMT == abi.S_IFLNK {
		return nil, abi.EOPNOTSUPP
	}
	next, err := e.By.Chmod(in.ownership(), e.Mode)
	if err != nil {
		return nil, err
	}
	was := in.isProgram()
	in.Mode, in.WasProgram = next.Mode, was
	if !was && in.isProgram() {
		in.writers.AddAll(in.users)
	}
	in.changed(t.Node)
	return nil, nil
}

// SetOwner sets the owner and the group, each unless it is cred.NoID.
// Its answer is whether watchers are to be told, which they are not if it names no id and clears no set-id bit.
type SetOwner struct {
	cred.Owner
	By *cred.Credentials
}

func (e SetOwner) apply(t *node.Task, in *inode) (any, error) {
	next, err := e.By.Chown(in.ownership(), e.Owner)
	if err != nil {
		return nil, err
	}
	told := e.UID != cred.NoID || e.GID != cred.NoID || next != in.ownership()
	in.setOwnership(next)
	in.dropCapabilities()
	in.changed(t.Node)
	return told, nil
}

// SetTimes sets the times of access and of modification, as utimensat does.
type SetTimes struct {
	Atime, Mtime abi.Timespec
	By           *cred.Credentials
}

// touches reports whether both times are set to now, which anyone who may write the file may do.
func (e SetTimes) touches() bool {
	return e.Atime.Nsec == abi.UTIME_NOW && e.Mtime.Nsec == abi.UTIME_NOW
}

func (e SetTimes) apply(t *node.Task, in *inode) (any, error) {
	if !e.By.Owns(in.ownership()) {
		if !e.touches() {
			return nil, abi.EPERM
		} else if err := e.By.Permit(in.ownership(), abi.W_OK); err != nil {
			return nil, err
		}
	}
	in.changed(t.Node)
	in.Atime, in.Mtime = chooseTime(e.Atime, in.Atime, in.Ctime), chooseTime(e.Mtime, in.Mtime, in.Ctime)
	if in.directory != nil && e.Mtime.Nsec != abi.UTIME_OMIT {
		in.directory.stamped = t.Node.Now()
	}
	return nil, nil
}

func chooseTime(given abi.Timespec, old, now int64) int64 {
	switch given.Nsec {
	case abi.UTIME_OMIT:
		return old
	case abi.UTIME_NOW:
		return now
	}
	nearest, _ := abi.SplitTime(given)
	return nearest
}

// Resize sets the length of a regular file.
type Resize struct {
	Size     int64
	GrowOnly bool
	// ByName says that the caller does not have the file open for writing yet, and Opens that it is about to.
	ByName, Opens bool
	// Reads says that it is about to have it open for reading.
	Reads bool
	Limit caps.SizeLimit
	By    *cred.Credentials
}

func (e Resize) apply(t *node.Task, in *inode) (any, error) {
	if e.Opens && t.From != t.Node.ID {
		in.writers.Add(t.From)
	}
	switch {
	case e.Size > max(in.Size, e.Limit.Bytes()):
		return nil, caps.ErrOverLimit
	case e.Size > MaxSize:
		return nil, abi.EFBIG
	case e.GrowOnly && e.Size <= in.Size:
		return nil, nil
	case e.Size > in.Size && in.Seals&abi.F_SEAL_GROW != 0, e.Size < in.Size && in.Seals&abi.F_SEAL_SHRINK != 0:
		return nil, abi.EPERM
	case e.Size == 0 && in.object == nil:
		in.setContent(image.Hash{}, foldermsg.Pack{})
	case !t.Node.CanRead(in.Content):
		return nil, abi.EIO
	case e.Size != in.Size:
		if err := in.pages(t.Node).Truncate(t, e.Size, nil, nil); err != nil {
			return nil, err
		}
	}
	if e.Size == in.Size && in.object != nil {
		in.object.FreeBeyondEnd(0, MaxSize)
	}
	in.Size = e.Size
	in.written(t.Node, e.By)
	return nil, nil
}

// Allocate reserves memory for a range of a regular file, and makes the file that long unless KeepSize is set.
type Allocate struct {
	Start, End int64
	KeepSize   bool
	Limit      caps.SizeLimit
	By         *cred.Credentials

	progress vm.Allocation
}

func (e *Allocate) apply(t *node.Task, in *inode) (any, error) {
	switch {
	case !e.KeepSize && e.End > max(in.Size, e.Limit.Bytes()):
		return nil, caps.ErrOverLimit
	case e.End > in.Size && in.Seals&abi.F_SEAL_GROW != 0:
		return nil, abi.EPERM
	case !t.Node.CanRead(in.Content):
		return nil, abi.EIO
	}
	if err := e.progress.Step(t, in.pages(t.Node), uint64(e.Start), uint64(e.End)); err != nil {
		return nil, err
	}
	if e.KeepSize || e.End <= in.Size {
		in.written(t.Node, e.By)
		return nil, nil
	}
	return Resize{Size: e.End, Limit: e.Limit, By: e.By}.apply(t, in)
}

// PunchHole turns a range of a regular file into zeros, and leaves the length alone.
type PunchHole struct {
	Start, End int64
	By         *cred.Credentials
}

func (e PunchHole) apply(t *node.Task, in *inode) (any, error) {
	if in.Seals&writeSeals != 0 {
		return nil, abi.EPERM
	}
	if e.Start < in.Size {
		if !t.Node.CanRead(in.Content) {
			return nil, abi.EIO
		}
		// A hole that covers the whole of the last page frees it, however little of it the file uses.
		if err := in.pages(t.Node).Zero(t, uint64(e.Start), min(uint64(e.End), vm.RoundUp(uint64(in.Size)))); err != nil {
			return nil, err
		}
	}
	if in.object != nil {
		in.object.FreeBeyondEnd(uint64(e.Start), uint64(e.End))
	}
	in.written(t.Node, e.By)
	return nil, nil
}

// writeSeals forbid writing.
const writeSeals = abi.F_SEAL_WRITE | abi.F_SEAL_FUTURE_WRITE

// AddSeals seals a file that memfd_create made.
type AddSeals struct{ Seals uint8 }

func (in *inode) sealable() bool { return in.Seals&abi.F_SEAL_SEAL == 0 && !in.kept }

func (e AddSeals) apply(_ *node.Task, in *inode) (any, error) {
	if !in.sealable() {
		return nil, abi.EPERM
	}
	in.Seals |= e.Seals
	return nil, nil
}

// write answers with the offset at which Data went. It leaves out what lies beyond Limit.
type write struct {
	Offset int64
	Append bool
	Data   []byte
	Limit  caps.SizeLimit
	Series caps.Series
	By     *cred.Credentials
}

func (e *write) apply(t *node.Task, in *inode) (any, error) {
	if e.Append {
		e.Offset = in.Size
	}
	data := e.Data[:allowed(len(e.Data), e.Offset, e.Limit)]
	switch end := e.Offset + int64(len(data)); {
	case len(data) == 0:
		return nil, caps.ErrOverLimit
	case end > MaxSize:
		return nil, abi.EFBIG
	case in.Seals&writeSeals != 0, end > in.Size && in.Seals&abi.F_SEAL_GROW != 0:
		in.written(t.Node, e.By) // Linux looks at the seals only after that
		return nil, abi.EPERM
	case !t.Node.CanRead(in.Content):
		return nil, abi.EIO
	}
	if err := in.pages(t.Node).WriteAt(t, data, e.Offset); err != nil {
		return nil, err
	}
	in.Size = in.object.Size()
	in.written(t.Node, e.By)
	return e.Offset, nil
}

// allowed is how many bytes of a write lie within a limit.
func allowed(size int, offset int64, limit caps.SizeLimit) int {
	return int(max(0, min(int64(size), limit.Bytes()-offset)))
}

// addLinks counts a name that is about to be made, or one that has been removed. It answers with the count.
type addLinks struct {
	Count int32
	// Unmade says that the name which is taken off the count never came to be.
	Unmade bool
	// Lost is the name that has been removed, unless that is at the end of a job. File is then the inode's own.
	Lost Location
	File node.Name
}

func (e addLinks) apply(t *node.Task, in *inode) (any, error) {
	if in.isCountedAtGateway() {
		defer func(links uint32) { in.Links = links }(in.Links)
		in.Links += uint32(count(e.Lost != Location{})) // the gateway has counted that already
	}
	switch {
	case in.Links == 0 && (e.Count < 0 || !in.linkable):
		return nil, abi.ENOENT
	case e.Count > 0 && in.Links >= maxLinks:
		return nil, abi.EMLINK
	}
	if err := in.awaitRecords(t, in.Links+uint32(e.Count), in.xattrs.size()); err != nil {
		return nil, err
	}
	in.Ctime = t.Node.ChangeTime()
	if e.Lost != (Location{}) {
		in.noteTrail(t.Node, e.Lost, Location{})
		if dir := e.Lost.Dir; in.isOpen() && !dir.isTop() && dir.Volume.Kind != Live {
			noteLastPlace(t.Node, lastPlace{e.File, dir})
		}
	}
	in.Links += uint32(e.Count)
	in.lostName = in.lostName || e.Count < 0 && !e.Unmade
	in.linkable = in.linkable && (e.Count > 0 || e.Unmade)
	return in.Links, nil
}

// stamp moves the ctime of a file that has been renamed, and notes its new name.
type stamp struct{ From, To Location }

func (e stamp) apply(t *node.Task, in *inode) (any, error) {
	in.noteRename(t.Node, e)
	return nil, nil
}

func (in *inode) noteRename(n *node.Node, e stamp) {
	in.Ctime = n.ChangeTime()
	in.noteTrail(n, e.From, e.To)
}

// dropAllLinks is for a directory that has been removed, and for the end of a job.
type dropAllLinks struct{}

func (dropAllLinks) apply(_ *node.Task, in *inode) (any, error) {
	in.Links = 0
	return nil, nil
}
