package client

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A Mount shows the job a folder of the host.
type Mount struct {
	Host string
	// Guest is an absolute path. If it is empty it is Host's own.
	Guest    string
	ReadOnly bool
}

// ParseMount reads HOST[:GUEST][:ro].
func ParseMount(text string) (m Mount, _ error) {
	rest, writable := strings.CutSuffix(text, ":rw")
	if !writable {
		rest, m.ReadOnly = strings.CutSuffix(rest, ":ro")
	}
	m.Host = rest
	if colon := strings.LastIndex(rest, ":/"); colon >= 0 {
		m.Host, m.Guest = rest[:colon], rest[colon+1:]
	} else if _, err := os.Stat(rest); err != nil && strings.Contains(rest, ":") {
		return m, errors.New("write HOST[:GUEST][:ro], where GUEST begins with a slash")
	}
	if m.Host == "" {
		return m, errors.New("write HOST[:GUEST][:ro], where HOST is a folder")
	}
	return m, nil
}

// resolveMount returns m with a real path for Host, and a clean and absolute one for Guest.
func (s *session) resolveMount(m Mount) (_ Mount, err error) {
	if m.Guest == "" { // it is what the user calls the folder, links and all
		if m.Guest, err = hostfile.Abs(m.Host); err != nil {
			return m, fmt.Errorf("--mount: %w", err)
		}
	}
	m.Guest = path.Clean(m.Guest)
	if m.Host, err = s.resolveFolder(m.Host, !m.ReadOnly); errors.Is(err, unix.ENOTDIR) {
		return m, fmt.Errorf("--mount: %s is not a folder: mount the one that holds it", m.Host)
	}
	switch {
	case err != nil:
		return m, fmt.Errorf("--mount: %w", err)
	case m.Guest == "/":
		return m, errors.New("--mount: nothing can be mounted at /: give a root with --image")
	case m.Guest == "/job":
		return m, errors.New("--mount: give the folder for /job with --dir")
	}
	return m, nil
}

// resolveFolder returns the real path of a folder that the user gave.
func (s *session) resolveFolder(dir string, writable bool) (string, error) {
	real, err := s.resolve(dir)
	if err != nil {
		return dir, err
	}
	return real, s.checkFolder(real, writable)
}

// checkFolder fails unless a real path still is one, and is that of a folder which a job may have.
func (s *session) checkFolder(real string, writable bool) error {
	dir, err := hostfile.OpenReal(real, unix.O_PATH|unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	if dir.Close(); !writable {
		return nil
	}
	return checkNotOwn(s.chip, real)
}

// findAgain returns the real path of a folder that an earlier client took in at was, and that the user may say is now elsewhere.
// A link on the old path is not followed, since a job may have made it.
func (s *session) findAgain(was, now string) (string, error) {
	if now != "" {
		return s.resolveFolder(now, true)
	}
	return was, s.checkFolder(was, true)
}

// A folder is a volume of the job's whose changes come back.
type folder struct {
	dir     string // its real path on the host
	guest   string
	taken   image.Hash
	base    *image.Tree // as it was taken in
	staging *staging    // nil until there is a change
}

// takeIn returns the tree of one of the job's folders.
func (s *session) takeIn(dir string) (image.Hash, error) {
	removeEmpty(dir)
	tree, hidden, err := s.chip.ForFolders().TakeInForJob(dir, ownFolders(s.chip)...)
	for _, name := range hidden {
		s.note("the job does not see %s, since Rookery gives such names to its own files", filepath.Join(dir, name))
	}
	s.noteLateWrites(dir)
	return tree, err
}

// takeInFolders fills in the folders of the job's Start.
func (s *session) takeInFolders() (err error) {
	if s.job.Dir != "" {
		if s.start.Dir, err = s.resolveFolder(s.job.Dir, true); err != nil {
			return fmt.Errorf("--dir: %w", err)
		}
	}
	for _, m := range s.job.Mounts {
		m, err := s.resolveMount(m)
		if err != nil {
			return err
		}
		if slices.ContainsFunc(s.start.Mounts, func(other message.Mount) bool { return other.Guest == m.Guest && other.Dir != "" }) {
			return fmt.Errorf("--mount: two folders cannot both be %s", m.Guest)
		}
		tree, err := s.takeIn(m.Host)
		if err != nil {
			return err
		}
		s.start.Mounts = append(s.start.Mounts, message.Mount{Guest: m.Guest, ReadOnly: m.ReadOnly, Dir: m.Host, Folder: tree})
	}
	if s.job.Dir != "" {
		if s.start.Folder, err = s.takeIn(s.start.Dir); err != nil {
			return err
		}
	}
	slices.SortStableFunc(s.start.Mounts, func(a, b message.Mount) int { return cmp.Compare(len(a.Guest), len(b.Guest)) })
	if s.job.Dir == "" && s.job.Cwd == "" && len(s.start.Mounts) > 0 {
		s.start.Cwd = ownPlaceIn(s.start.Mounts)
	}
	return s.openFolders()
}

// ownPlaceIn returns the job's path for this process's working directory, or "" if no mount has that.
func ownPlaceIn(mounts []message.Mount) (place string) {
	here, err := filepath.EvalSymlinks("/proc/self/cwd")
	if err != nil {
		return ""
	}
	nearest := ""
	for _, m := range mounts {
		if rest, _ := filepath.Rel(m.Dir, here); m.Dir != "" && filepath.IsLocal(rest) && len(m.Dir) > len(nearest) {
			nearest, place = m.Dir, path.Join(m.Guest, rest)
		}
	}
	return place
}

// redirectMounts is for a client that attaches, and may have been told where the job's folders are now.
func (s *session) redirectMounts() error {
	for _, m := range s.job.Mounts {
		m, err := s.resolveMount(m)
		if err != nil {
			return err
		}
		i := slices.IndexFunc(s.start.Mounts, func(had message.Mount) bool { return had.Guest == m.Guest && had.CopiesBack() })
		if i < 0 {
			return fmt.Errorf("the job has no folder at %s to copy back", m.Guest)
		}
		s.start.Mounts[i].Dir = m.Host
	}
	for _, m := range s.start.Mounts {
		if !m.CopiesBack() {
			continue
		}
		if err := s.checkFolder(m.Dir, true); err != nil {
			return fmt.Errorf("the job's files in %s have nowhere to go (%w): say where that folder is with --mount HOST:%[1]s", m.Guest, err)
		}
	}
	return nil
}

// openFolders makes a folder for each of the job's volumes.
func (s *session) openFolders() (err error) {
	s.spareOwnWays()
	scratch, _, err := hostfile.Resolve(s.chip.Store.Scratch())
	if err != nil {
		return err
	}
	s.folders = []*folder{
		message.JobFolder: {dir: s.start.Dir, guest: "/job", taken: s.start.Folder},
		message.RootLayer: {dir: scratch, guest: "/"},
	}
	for _, m := range s.start.Mounts {
		s.folders = append(s.folders, &folder{dir: m.Dir, guest: m.Guest, taken: m.Folder})
	}
	for _, f := range s.folders {
		if f.base, err = s.disk.OpenTree(f.taken); err != nil {
			return err
		}
	}
	return nil
}

// inFolder returns the folder that has a path of the guest's, and the rest of the path. The root layer has all that no other does.
func (s *session) inFolder(name string) (in *folder, rest string) {
	name = path.Clean(s.absolute(name))
	in, rest = s.folders[message.RootLayer], name
	for _, f := range s.folders {
		if below, is := strings.CutPrefix(name, f.guest+"/"); is && len(f.guest) > len(in.guest) {
			in, rest = f, below
		}
	}
	return in, rest
}

// wasTakenIn reports whether a path of the guest's names something that came with one of its folders.
func (s *session) wasTakenIn(name string) bool {
	trees := s.mounted()
	dir, last := path.Split(s.absolute(name))
	at, node, found := trees.find(path.Join(trees.follow(dir), last))
	return found && at != "/" && node != image.Root
}

func (s *session) mounted() mounted {
	trees := mounted{"/": s.folders[message.RootLayer].base}
	if root, err := s.disk.OpenTree(s.chip.Image); err == nil { // or else the job does not start
		trees["/"] = root
	}
	for _, f := range s.folders { // a mount comes after those that it is in
		if f.guest != "/" {
			trees[trees.follow(f.guest)] = f.base
		}
	}
	return trees
}

// mounted has the image and a job's folders, by the real paths at which the job sees them. A link may lead from any of
// them into another, so no one tree can resolve it.
type mounted map[string]*image.Tree

// find is for a real path. at is where its tree is mounted.
func (m mounted) find(name string) (at string, _ image.Node, found bool) {
	for at = name; m[at] == nil; {
		at = path.Dir(at)
	}
	node, found := m[at].Find(strings.TrimPrefix(name[len(at):], "/"))
	return at, node, found
}

// follow returns the real path of an absolute one. In a loop of links it stops following them.
func (m mounted) follow(name string) string {
	const mostLinks = 40
	real := "/"
	for links := 0; name != ""; {
		first, rest, _ := strings.Cut(name, "/")
		next := path.Join(real, first)
		if at, node, found := m.find(next); found && m[at].Mode(node).Type() == image.Symlink && links < mostLinks {
			if links, name = links+1, m[at].Target(node)+"/"+rest; path.IsAbs(name) {
				real = "/"
			}
		} else {
			real, name = next, rest
		}
	}
	return real
}

// absolute does not clean the path, since ".." may follow a link.
func (s *session) absolute(name string) string {
	for _, dir := range []string{s.start.Cwd, "/job"} {
		if dir != "" && !path.IsAbs(name) {
			name = dir + "/" + name
		}
	}
	return name
}
