package client

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// A client that is killed while it copies leaves its staging folder behind, and the job's next client removes it.
// Most of what is there the chip has too. But a file of the user's has a hidden name for a moment, while it is displaced
// (displace.go). So a client lists each hidden name in its claim before it uses it, and the next goes through that list.
//
// Anything can have put a claim there, such as an archive. So only the names of its own staging folder are believed of it.

// claimName starts the name of a file in a staging folder. Its client holds a lock on it.
const claimName = "job-"

// A hiddenName is a line of a claim. Of those with one path, the last counts.
type hiddenName struct {
	path string // from the job's folder
	name string // the job's, for the file that may be there
	own  uint64 // the inode of the job's version; or noInode or anyInode
}

const (
	hiddenLine = "%q %q %d\n"

	noInode  = 0              // whatever is there is the user's
	anyInode = math.MaxUint64 // whatever is there is the job's
)

var errSweptAway = errors.New("another client has removed the new staging folder")

// newClaimedStaging starts again if another client takes the new folder for an empty one that was left behind.
func newClaimedStaging(top string, disk *store.Disk, job string) (*staging, error) {
	for {
		st, err := newStaging(top, disk)
		if err == errSweptAway {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := st.claim(job); !errors.Is(err, fs.ErrNotExist) {
			return st, err
		}
		st.discard()
	}
}

// claim marks the folder as one that the named job's next client may remove, if this process dies.
func (st *staging) claim(job string) (err error) {
	if st.claimed, err = os.Create(at(st.folder, claimName+job)); err != nil {
		return withoutPath(err)
	}
	_ = unix.Flock(int(st.claimed.Fd()), unix.LOCK_EX) // where locks fail, so do removeAbandoned and removeEmpty
	_, err = os.Lstat(st.claimed.Name())
	return err
}

// removeEmpty removes the staging folders in which dead clients have left nothing, whatever their jobs were.
func removeEmpty(top string) {
	topDir, err := openFolder(top)
	if err != nil {
		return
	}
	defer topDir.Close()
	for _, name := range ownFoldersIn(topDir, stagingPrefix) {
		if !store.IsMadeByClient(name) {
			continue
		}
		if dir, err := hostfile.OpenBeneath(topDir, name, openDirFlags); err == nil {
			if names, _ := dir.Readdirnames(2); len(names) == 1 && strings.HasPrefix(names[0], claimName) {
				removeBlankClaim(at(dir, names[0]))
			}
			dir.Close()
		}
		_ = unix.Rmdir(at(topDir, name)) // which fails if anything is there
	}
}

// takeClaim returns nil unless there is a claim at path whose client is dead.
func takeClaim(path string) *os.File {
	claim, err := hostfile.OpenRegular(path, os.O_RDWR)
	if err != nil {
		return nil
	}
	if unix.Flock(int(claim.Fd()), unix.LOCK_EX|unix.LOCK_NB) != nil {
		claim.Close()
		return nil
	}
	return claim
}

func removeBlankClaim(path string) {
	if claim := takeClaim(path); claim != nil {
		if info, err := claim.Stat(); err == nil && info.Size() == 0 {
			os.Remove(path)
		}
		claim.Close()
	}
}

func (st *staging) unclaim() {
	if st.claimed != nil {
		os.Remove(st.claimed.Name())
		st.claimed.Close()
		st.claimed = nil
	}
}

// handedOver is in the name of a claim whose folder the user has been told of, and so may work in. A digest of the folder
// follows it. That is in the name because the disk may be full.
const handedOver = ".left-"

// handOver ends this client's claim, and leaves one that holds only while the folder stays as it is.
func (st *staging) handOver() {
	if st.claimed == nil {
		return
	}
	claim := st.claimed.Name()
	if sum, err := digestOf(st.folder, filepath.Base(claim)); err == nil && os.Rename(claim, claim+handedOver+sum) == nil {
		st.claimed.Close()
		st.claimed = nil
	}
	st.unclaim()
}

// takeBack undoes handOver for the named job's claim in dir, unless it reports that the folder has changed.
func takeBack(dir, job string) (taken, changed bool) {
	folder, err := openFolder(dir)
	if err != nil {
		return false, false
	}
	defer folder.Close()
	names, _ := folder.Readdirnames(0)
	for _, name := range names {
		if then, is := strings.CutPrefix(name, claimName+job+handedOver); is {
			if now, err := digestOf(folder, name); err != nil || now != then {
				return false, true
			}
			if claim := takeClaim(at(folder, name)); claim != nil {
				taken = os.Rename(claim.Name(), at(folder, claimName+job)) == nil // a folder that stays is only litter
				claim.Close()
			}
		}
	}
	return taken, false
}

// digestOf changes with any name or file in a staging folder but its claim. A client makes no directories there.
func digestOf(folder *os.File, claim string) (string, error) {
	entries, err := os.ReadDir(at(folder, "."))
	sum := sha256.New()
	for _, e := range entries {
		if st := (unix.Stat_t{}); err == nil && e.Name() != claim {
			err = unix.Lstat(at(folder, e.Name()), &st)
			fmt.Fprintf(sum, "%q %d %d %d\n", e.Name(), st.Size, st.Mtim.Nano(), st.Ctim.Nano())
		}
	}
	return fmt.Sprintf("%x", sum.Sum(nil)[:16]), err
}

// list adds names to the claim. It must be synced before a file of the user's takes a name that would be removed otherwise.
func (st *staging) list(synced bool, names ...hiddenName) error {
	if st.claimed == nil || len(names) == 0 {
		return nil
	}
	var lines []byte
	for _, h := range names {
		lines = fmt.Appendf(lines, hiddenLine, h.path, h.name, h.own)
	}
	if _, err := st.claimed.Write(lines); err != nil || !synced {
		return err
	}
	return st.claimed.Sync()
}

// listStaged lists the staged files that may change places with one that was taken in.
func (st *staging) listStaged(base *image.Tree) error {
	var names []hiddenName
	for i, c := range st.changes {
		if _, known := base.Find(c.Path); known && c.Mode != 0 && c.Mode.Type() != image.Dir {
			names = append(names, hiddenName{filepath.Join(filepath.Base(st.dir), filepath.Base(st.path(i))), c.Path, inodeOf(st.path(i))})
		}
	}
	return st.list(true, names...)
}

func inodeOf(path string) uint64 {
	var st unix.Stat_t
	if unix.Lstat(path, &st) != nil {
		return noInode
	}
	return st.Ino
}

// removeHandedOver is for a client that has all the job's files on the disk. Until then, those that a failed client
// has left may turn out to be the last copy.
func removeHandedOver(top, job string, base *image.Tree, l limits) (notes []string) {
	for _, dir := range stagingFolders(top) {
		if taken, changed := takeBack(dir, job); changed {
			notes = append(notes, fmt.Sprintf("an earlier client has left %s, which has changed since and so is kept: look there and remove it", dir))
		} else if taken {
			notes = append(notes, clearAway(top, dir, job, base, l)...)
		}
	}
	return notes
}

// removeAbandoned removes what dead clients of the named job have left in its folder, and returns what the user has to be told.
func removeAbandoned(top, job string, base *image.Tree, l limits) (notes []string) {
	removeEmpty(top)
	for _, dir := range stagingFolders(top) {
		notes = append(notes, clearAway(top, dir, job, base, l)...)
	}
	return notes
}

// clearAway removes one staging folder and its hidden names, if it can be taken over.
func clearAway(top, dir, job string, base *image.Tree, l limits) (notes []string) {
	st := takeOver(top, dir, job)
	if st == nil {
		return nil
	}
	in, err := newInstaller(st, base, l)
	if err == nil {
		err = in.clearHidden()
		in.sortOutOld()
		in.dirs.close()
		notes = in.notes
	}
	if st.kept = err != nil; st.kept {
		notes = append(notes, fmt.Sprintf("an earlier client has left %s, which may hold a file of yours (%v): look there and remove it", dir, err))
		st.handOver()
	}
	st.discard()
	return notes
}

// takeOver returns the staging folder dir, in top, if a dead client of the named job has left it; and otherwise nil.
func takeOver(top, dir, job string) *staging {
	st, err := &staging{top: top, dir: dir}, error(nil)
	if st.topDir, err = openFolder(top); err != nil {
		return nil
	}
	if st.folder, err = hostfile.OpenBeneath(st.topDir, filepath.Base(dir), openDirFlags); err == nil {
		if st.claimed = takeClaim(at(st.folder, claimName+job)); st.claimed != nil && strings.HasPrefix(filepath.Base(dir), stagingPrefix) {
			return st
		}
	}
	st.claimed.Close()
	st.folder.Close()
	st.topDir.Close()
	return nil
}

// clearHidden frees the names that a dead client's claim lists.
func (in *installer) clearHidden() error {
	var names []hiddenName
	lines := bufio.NewScanner(in.claimed)
	lines.Buffer(nil, math.MaxInt) // a path may be of any length
	for lines.Scan() {
		var h hiddenName
		// A line that is cut short was not acted on.
		if _, err := fmt.Sscanf(lines.Text()+"\n", hiddenLine, &h.path, &h.name, &h.own); err == nil && isLocal(h.path) && isLocal(h.name) {
			names = append(names, h)
		}
	}
	failure := lines.Err()
	for _, h := range slices.Backward(names) {
		if failure == nil {
			failure = in.clear(h)
		}
	}
	return failure
}

// locate returns a path for a hidden name, which is good until another directory is asked for. It fails with ENOENT for
// a name that no client of this staging folder would have used.
func (in *installer) locate(h hiddenName) (string, error) {
	own, name := filepath.Base(in.dir), filepath.Base(h.path)
	switch {
	case parentOf(h.path) == own:
		return at(in.folder, name), nil
	case parentOf(h.path) != parentOf(h.name) || !strings.HasPrefix(name, own+"-"):
		return "", unix.ENOENT
	}
	dir, err := in.dirs.reach(parentOf(h.path), false)
	return hostfile.At(dir, name), err
}

func (in *installer) clear(h hiddenName) error {
	hidden, err := in.locate(h)
	if err != nil {
		return unlessAbsent(err)
	}
	switch info, err := os.Lstat(hidden); {
	case err != nil:
		return unlessAbsent(withoutPath(err))
	case h.own == anyInode || h.own == info.Sys().(*syscall.Stat_t).Ino:
		return os.Remove(hidden)
	}
	writers, unchanged := hostfile.CannotTell, false
	if node, known := in.base.Find(h.name); known {
		writers, unchanged = examine(unix.AT_FDCWD, hidden, in.entry(node))
	}
	if unchanged && writers == hostfile.NoWriter {
		return os.Remove(hidden)
	}
	if unchanged {
		return in.keepOld(h.name, hidden, writers)
	}
	dir, err := in.dirs.reach(parentOf(h.name), false)
	if err != nil {
		return err
	}
	aside, err := firstFree(filepath.Base(h.name)+".old", func(aside string) error { return renameNew(unix.AT_FDCWD, hidden, dir, aside) })
	if err == nil {
		in.notes = append(in.notes, fmt.Sprintf("conflict: %s changed on the host while an earlier client was replacing it, so the host's is kept as %s",
			filepath.Join(in.top, h.name), filepath.Join(in.top, parentOf(h.name), aside)))
	}
	return err
}
