package client

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// staging collects what a job changed in a folder of its own, inside the job's. Nothing of the user's
// is touched until all of it is there and on the disk: so a failure half-way cannot leave the old name
// of a renamed file removed and the new one missing.
type staging struct {
	// top is the real path of the job's folder, and dir that of this one. They are for the user: files are reached through
	// topDir and folder, which are those two, open.
	top, dir       string
	topDir, folder *os.File
	// topBefore and topAfter are the times of the job's folder just before and after this one was made there.
	topBefore, topAfter int64

	disk       *store.Disk
	changes    []message.Change // a file or link waits under its index here
	indexes    map[string]int   // of files and links, by path
	open       *os.File         // of the last change, while its Data comes
	kept       bool
	lostXattrs []string
	copies     []string          // the names that are not the hard links that they were
	moved      map[string]access // see takeAccess
	// followsLinks is what that function has said of this folder, once triedLink is set.
	triedLink, followsLinks bool
	// lastResort says that the files have nowhere else to go. One that cannot be staged is then dropped, for the sake of the others.
	lastResort bool
	dropping   bool     // the last was, and its Data may still come
	dropped    []error  // why each was
	claimed    *os.File // see abandoned.go
	// refuge, if it is set, makes a folder out of the user's way for old files (retire.go).
	refuge func() (string, error)
	// originals, if it is set, lists the paths at which the folder had each content when it was taken in.
	originals func() map[image.Hash][]string
}

// stagingPrefix starts the name of a staging folder.
const stagingPrefix = store.StagingPrefix

// ownFoldersIn lists the names in an open folder that are clients' directories and begin with a prefix.
func ownFoldersIn(top *os.File, prefix string) (names []string) {
	entries, _ := os.ReadDir(at(top, "."))
	for _, e := range entries {
		if e.IsDir() && strings.HasPrefix(e.Name(), prefix) && store.IsClientsFolder(e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names
}

// stagingFolders lists those of other jobs in a folder, and the old files that they have kept.
func stagingFolders(top string) (paths []string) {
	dir, err := openFolder(top)
	if err != nil {
		return nil
	}
	defer dir.Close()
	for _, name := range append(ownFoldersIn(dir, stagingPrefix), ownFoldersIn(dir, oldPrefix)...) {
		paths = append(paths, filepath.Join(top, name))
	}
	return paths
}

func openFolder(real string) (*os.File, error) { return hostfile.OpenReal(real, openDirFlags) }

// at is a path for a name in an open folder.
func at(dir *os.File, name string) string { return hostfile.At(int(dir.Fd()), name) }

func newStaging(top string, disk *store.Disk) (_ *staging, err error) {
	st := &staging{top: top, disk: disk, indexes: map[string]int{}}
	if st.topDir, err = openFolder(top); err != nil {
		return nil, err
	}
	st.topBefore = st.topTime()
	made, err := store.MakeClientsFolder(at(st.topDir, ""), stagingPrefix)
	st.topAfter = st.topTime()
	st.dir = filepath.Join(top, filepath.Base(made))
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS) {
		// A folder further down may be writable; and if none is, the user is still left the files.
		made, err = os.MkdirTemp("", stagingPrefix[1:])
		st.dir = made
	}
	if err == nil {
		if st.folder, err = os.OpenFile(made, openDirFlags, 0); errors.Is(err, fs.ErrNotExist) {
			err = errSweptAway
		}
	}
	if err != nil {
		st.topDir.Close()
		return nil, withoutPath(err)
	}
	passNothingOn(st.folder)
	return st, nil
}

func (st *staging) topTime() int64 {
	seen, _ := look(int(st.topDir.Fd()), ".", false) // it is open
	return seen.Mtime
}

// topRedated is the time that another than this client has given the job's folder since it was taken in, or nil.
func (st *staging) topRedated(base *image.Tree) *int64 {
	if now := st.topTime(); now != st.topAfter {
		return &now
	} else if top, _ := base.Find(""); st.topBefore != base.Mtime(top) {
		return &st.topBefore
	}
	return nil
}

func (st *staging) path(index int) string { return at(st.folder, strconv.Itoa(index)) }

// withoutPath is for an error whose path would mean nothing to the user.
func withoutPath(err error) error {
	if pathErr, ok := errors.AsType[*fs.PathError](err); ok {
		return pathErr.Err
	} else if linkErr, ok := errors.AsType[*os.LinkError](err); ok {
		return linkErr.Err
	}
	return err
}

// isLocal accepts any bytes in a name, as Linux does, but no way out of the folder.
func isLocal(path string) bool {
	for name := range strings.SplitSeq(path, "/") {
		if name == "" || name == "." || name == ".." {
			return false
		}
	}
	return true
}

func (st *staging) add(c message.Change) error {
	if err := st.closeFile(); err != nil {
		return err
	}
	if !isLocal(c.Path) && (c.Path != "" || c.Mode.Type() != image.Dir) {
		return fmt.Errorf("%q is no name in the job's folder", c.Path)
	}
	first, linked := st.indexes[c.Link]
	if st.dropping = false; c.Link != "" && !linked {
		return nil // its file was withdrawn
	}
	path := st.path(len(st.changes))
	if st.changes = append(st.changes, c); c.Mode.Type() != image.Regular && c.Mode.Type() != image.Symlink {
		return nil
	}
	if st.indexes[c.Path] = len(st.changes) - 1; linked {
		if os.Link(st.path(first), path) == nil {
			return nil
		}
		st.copies = append(st.copies, c.Path) // some file systems have no hard links, and all a limit
	}
	switch {
	case c.Mode.Type() == image.Symlink:
		for key := range c.Xattrs.All() { // a link can have none of a user's
			st.loseXattr(c.Path, key)
		}
		if !st.triedLink {
			follows, err := followsLinks(path)
			if err != nil {
				return st.blame(err)
			}
			st.triedLink, st.followsLinks = true, follows
		}
		return st.blame(cmp.Or(os.Symlink(c.Target, path), st.date(len(st.changes)-1, unix.NsecToTimespec(c.Mtime))))
	case linked:
		return st.blame(cmp.Or(copyFile(st.path(first), path, c.Mode|0o400), setMtime(unix.AT_FDCWD, path, c.Mtime)))
	}
	return st.blame(st.addFile(c, path))
}

func (st *staging) addFile(c message.Change, path string) (err error) {
	if st.open, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600); err != nil || c.Content == (image.Hash{}) {
		return err
	}
	err = st.disk.CopyOut(st.open, c.Content)
	if err != nil && !hostfile.IsFull(err) && st.originals != nil && slices.ContainsFunc(st.originals()[c.Content], func(name string) bool { return st.copyOriginal(name, c.Content) }) {
		return nil
	}
	return err
}

// copyOriginal is for content that the stores have lost. It fills the open file from one of the user's, and reports whether
// that has given the same bytes.
func (st *staging) copyOriginal(name string, want image.Hash) bool {
	dir, err := hostfile.OpenBeneath(st.topDir, parentOf(name), unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return false
	}
	defer dir.Close()
	from, err := hostfile.OpenRegular(at(dir, filepath.Base(name)), os.O_RDONLY)
	if err != nil {
		return false
	}
	defer from.Close()
	if st.open.Truncate(0) != nil {
		return false
	}
	sum := sha256.New()
	_, err = hostfile.CopySparse(st.open, io.TeeReader(from, sum))
	return err == nil && image.Hash(sum.Sum(nil)) == want
}

func pathsByContent(t *image.Tree) map[image.Hash][]string {
	paths := map[image.Hash][]string{}
	for n := range image.Node(t.Len()) {
		if t.Mode(n).Type() == image.Regular {
			paths[t.Content(n)] = append(paths[t.Content(n)], t.Path(n))
		}
	}
	return paths
}

// withdraw forgets the last change.
func (st *staging) withdraw() error {
	switch {
	case st.dropping:
	case st.open == nil:
		return errors.New("the kernel withdrew no file")
	default:
		st.dropLast()
	}
	return nil
}

func (st *staging) dropLast() {
	last := len(st.changes) - 1
	st.open.Close()
	os.Remove(st.path(last)) // if it is there and stays, the next file fails
	delete(st.indexes, st.changes[last].Path)
	st.open, st.changes, st.dropping = nil, st.changes[:last], true
}

func (st *staging) write(d message.Data) error {
	if st.dropping {
		return nil
	} else if st.open == nil {
		return errors.New("the kernel sent data for no file")
	}
	_, err := st.open.WriteAt(d.Bytes, d.Offset)
	return st.blame(err)
}

// blame is for every error in staging the last change. It names the job's file, and not its temporary one.
func (st *staging) blame(err error) error {
	switch path, cause := st.changes[len(st.changes)-1].Path, withoutPath(err); {
	case err == nil:
		return nil
	case hostfile.IsFull(err):
		err = fmt.Errorf("%s: the disk is full (%w): make room and try again", path, cause)
	default:
		err = fmt.Errorf("%s: %w", path, cause)
	}
	if !st.lastResort {
		return err
	}
	st.dropLast()
	st.dropped = append(st.dropped, err)
	return nil
}

// copyNotes tells of the hard links that could not be made.
func (st *staging) copyNotes() []string {
	if len(st.copies) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the host refused a hard link, so %s is a copy (names that are: %d)", filepath.Join(st.top, st.copies[0]), len(st.copies))}
}

func (st *staging) closeFile() error {
	f := st.open
	if f == nil {
		return nil
	}
	st.open = nil
	c := st.changes[len(st.changes)-1]
	st.setXattrs(int(f.Fd()), c.Path, "", c.Xattrs)
	// It stays readable for now, to be synced and compared.
	return st.blame(cmp.Or(f.Truncate(c.Size), unix.Fchmod(int(f.Fd()), hostPerm(c.Mode)|0o400), f.Close(),
		setMtime(unix.AT_FDCWD, f.Name(), c.Mtime)))
}

// hostPerm keeps a guest from making a program that runs as the host's user.
func hostPerm(m image.Mode) uint32 {
	if m.Type() == image.Regular {
		m &^= unix.S_ISUID | unix.S_ISGID
	}
	return uint32(m.Perm())
}

func setMtime(dir int, name string, mtime int64) error {
	return hostfile.SetMtime(dir, name, unix.NsecToTimespec(mtime))
}

// followsLinks reports whether the file system of a free path gives a link's time to what the link leads to, as sshfs does.
// No link may be dated or given an owner there, since that could be any file of the user's.
func followsLinks(free string) (bool, error) {
	if err := os.Symlink(filepath.Base(free)+"-nothing", free); err != nil {
		return false, err
	}
	err := setMtime(unix.AT_FDCWD, free, time.Now().UnixNano())
	if err == unix.ENOENT {
		return true, os.Remove(free)
	}
	return false, cmp.Or(err, os.Remove(free)) // any other failure leaves it unknown
}

// isFollowed reports whether what is done to a staged link would be done to what it leads to.
func (st *staging) isFollowed(index int) bool {
	return st.followsLinks && st.changes[index].Mode.Type() == image.Symlink
}

// date gives a staged file or link its time.
func (st *staging) date(index int, mtime unix.Timespec) error {
	if st.isFollowed(index) {
		return nil
	}
	return hostfile.SetMtime(unix.AT_FDCWD, st.path(index), mtime)
}

// sync returns when all the files are on the disk.
func (st *staging) sync() error {
	if err := st.closeFile(); err != nil {
		return err
	}
	var files []string
	for i, c := range st.changes {
		if c.Mode.Type() == image.Regular {
			files = append(files, st.path(i))
		}
	}
	return hostfile.SyncAll(len(files), func(i int) (*os.File, error) { return os.Open(files[i]) })
}

// keep leaves the folder for the user, with a list of what is what, and returns its name. If the chip has it all too,
// the job's next client may clear away after this one, unless the user has changed the folder.
func (st *staging) keep(onChip bool) string {
	if st.kept = true; !onChip {
		st.unclaim()
	}
	_ = st.writeNames() // if the files have no other copy, a list was written before they began to leave
	st.handOver()
	return st.dir
}

// writeNames lists the staged files with their paths. If it fails, an earlier list stays.
func (st *staging) writeNames() error {
	var list []byte
	for i, c := range st.changes {
		if _, err := os.Lstat(st.path(i)); err == nil {
			list = fmt.Appendf(list, "%d\t%s\n", i, c.Path)
		}
	}
	draft := at(st.folder, "names.new")
	err := os.WriteFile(draft, list, 0o600)
	if err == nil {
		err = os.Rename(draft, at(st.folder, "names"))
	}
	if err != nil {
		os.Remove(draft)
	}
	return withoutPath(err)
}

// discard removes the folder, unless it is kept. It may be called again.
func (st *staging) discard() {
	if st == nil || st.folder == nil {
		return
	}
	st.open.Close()
	if !st.kept {
		entries, _ := os.ReadDir(at(st.folder, "."))
		for _, entry := range entries { // the claim goes last, in case this client is killed first
			if !strings.HasPrefix(entry.Name(), claimName) {
				os.RemoveAll(at(st.folder, entry.Name()))
			}
		}
		st.unclaim()
		_ = unix.Rmdir(at(st.folder, "../"+filepath.Base(st.dir))) // one that stays is only litter
	}
	st.folder.Close()
	st.topDir.Close()
	st.folder = nil
}
