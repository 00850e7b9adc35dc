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

	"rookery/internal/kernel/fs/foldermsg"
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
		m.Guest, err = hostfile.Abs(m.Host)
		if err != nil {
			return m, fmt.Errorf("--mount: %w", err)
		}
	}
	m.Guest = path.Clean(m.Guest)
	m.Host, err = s.resolveFolder(m.Host, !m.ReadOnly)
	switch {
	case errors.Is(err, unix.ENOTDIR):
		return m, fmt.Errorf("--mount: %s is not a folder: mount the one that holds it", m.Host)
	case err != nil:
		return m, fmt.Errorf("--mount: %w", err)
	case m.Guest == "/":
		return m, errors.New("--mount: nothing can be mounted at /: give a root with --image")
	}
	return m, nil
}

// placeFolders adds the job's folders to the mounts of its Start.
func (s *session) placeFolders(root *image.Tree) error {
	mounts, err := s.job.volumeMounts()
	if err != nil {
		return err
	}
	for _, given := range s.job.Mounts {
		m, err := s.resolveMount(given)
		if err != nil {
			return err
		}
		if given.Guest == "" {
			s.claim(m.Guest, m.Guest)
		}
		mounts = append(mounts, message.Mount{Guest: m.Guest, ReadOnly: m.ReadOnly, Dir: m.Host})
	}
	if s.job.Dir != "" {
		dir, err := s.resolveFolder(s.job.Dir, true)
		if err != nil {
			return fmt.Errorf("--dir: %w", err)
		}
		s.start.Dir, s.start.JobPath = dir, path.Join(displacedFolders, s.job.folderNumber, dir)
		if s.job.folderNumber == "" && isFreePath(dir, root, mounts) && !isShutTo(s.job.User, dir) {
			s.start.JobPath = dir
		}
		if s.job.folderNumber == "" { // no other folder has that number
			s.claim(s.start.JobPath, dir)
		}
		s.start.Mounts = append(s.start.Mounts, message.Mount{Guest: s.start.JobPath, Dir: dir})
	}
	for _, m := range mounts {
		given := m.Guest
		m.Guest = s.throughJobLink(m.Guest)
		if m == (message.Mount{Guest: s.start.JobPath, Dir: s.start.Dir}) {
			continue
		}
		if slices.ContainsFunc(s.start.Mounts, func(other message.Mount) bool { return other.Guest == m.Guest && other.Dir+other.Volume != "" }) {
			return fmt.Errorf("%s: two folders cannot both be %s", m.Flag(), given)
		}
		s.start.Mounts = append(s.start.Mounts, m)
	}
	slices.SortStableFunc(s.start.Mounts, func(a, b message.Mount) int { return cmp.Compare(len(a.Guest), len(b.Guest)) })
	if s.job.Dir == "" && s.job.Cwd == "" {
		s.start.Cwd = ownPlaceIn(s.start.Mounts)
	}
	// The kernel takes a relative path from the job's own /job, which a link or a mount may have replaced.
	if len(s.start.Mounts) > 0 && !path.IsAbs(s.start.Cwd) {
		s.start.Cwd = strings.TrimSuffix("/job/"+s.start.Cwd, "/")
	}
	return nil
}

// claim has the job refused while another has another folder at a path of the chip's, which ends in this machine's path for it.
func (s *session) claim(guest, host string) {
	if s.chip.IsTemporary() || slices.ContainsFunc(s.start.Claims, func(c message.PathClaim) bool { return c.Path == guest }) {
		return
	}
	c := message.PathClaim{Path: guest}
	for st := new(unix.Stat_t); unix.Stat(host, st) == nil; host = path.Dir(host) {
		if c.Way = append(c.Way, foldermsg.FileID{Device: st.Dev, Inode: st.Ino}); host == "/" {
			break
		}
	}
	s.start.Claims = append(s.start.Claims, c)
}

// displacedFolders comes before the host's path of a --dir, where that means something else to the job.
const displacedFolders = "/folders"

// isFreePath reports whether a folder can appear at its real path, and hide nothing of the image's, the chip's or another mount's.
func isFreePath(dir string, root *image.Tree, others []message.Mount) bool {
	within := func(outer string) bool { return hostfile.Within(dir, outer) }
	if slices.Contains([]string{"/", "/root", "/tmp", "/var", "/var/tmp", "/dev/shm"}, dir) {
		return false
	}
	if slices.ContainsFunc([]string{"/dev", "/host", "/job", "/proc", "/sys", displacedFolders}, within) && !within("/dev/shm") {
		return false
	}
	for _, m := range others {
		if within(m.Guest) && (m.Guest != m.Dir || m.Guest == dir && m.ReadOnly) {
			return false
		}
	}
	for above := dir; above != "/"; above = path.Dir(above) {
		node, exists := root.Find(above[1:])
		if !exists {
			continue
		}
		if root.Mode(node).Type() != image.Dir {
			return false
		}
		if _, count := root.Children(node); above == dir && count > 0 {
			return false
		}
	}
	return true
}

// isShutTo reports whether a path leads through the chip's /root, which a job of another user cannot enter.
func isShutTo(user, dir string) bool {
	name, _, _ := strings.Cut(user, ":")
	return hostfile.Within(dir, "/root") && !slices.Contains([]string{"", "root", "0"}, name)
}

// atAnotherPath returns the job that has been prepared, for a second try with a path that only its folder has.
func (s *session) atAnotherPath() Job {
	f, _ := s.folderOf(s.start.JobPath)
	job := s.job
	job.Prepared, job.folderNumber = nil, image.Sum(fmt.Append(nil, f.mount.Live)).String()[:12]
	return job
}

// throughJobLink replaces /job, if that is a link, at the start of a clean path.
func (s *session) throughJobLink(guest string) string {
	if s.start.JobPath == "" || !hostfile.Within(guest, "/job") {
		return guest
	}
	return s.start.JobPath + strings.TrimPrefix(guest, "/job")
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
