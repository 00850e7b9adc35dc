package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rookery/internal/image"
	"rookery/internal/image/store"
	"rookery/internal/kernel/job/message"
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

// resolved returns m with both its paths clean and absolute.
func (m Mount) resolved() (_ Mount, err error) {
	if m.Host, err = filepath.Abs(m.Host); err != nil {
		return m, err
	}
	m.Guest = path.Clean(cmp.Or(m.Guest, m.Host))
	switch info, err := os.Stat(m.Host); {
	case err != nil:
		return m, fmt.Errorf("--mount: %w", err)
	case !info.IsDir():
		return m, fmt.Errorf("--mount: %s is not a folder: mount the one that holds it", m.Host)
	case m.Guest == "/":
		return m, errors.New("--mount: nothing can be mounted at /: give a root with --image")
	case m.Guest == "/job":
		return m, errors.New("--mount: give the folder for /job with --dir")
	}
	return m, nil
}

// A folder is a volume of the job's whose changes come back.
type folder struct {
	dir          string // on the host
	guest        string
	taken, shown image.Hash
	base         *image.Tree // as it was taken in
	staging      *staging    // nil until there is a change
	outputs      []store.Output
}

// takeIn returns the trees of a folder.
func (s *session) takeIn(ctx context.Context, dir string) (shown, taken image.Hash, _ error) {
	removeEmpty(dir)
	date := func() (time.Time, error) { return s.chip.Date(ctx) }
	f, err := s.chip.Store.TakeInForJob(dir, date, append(stagingFolders(dir), s.chip.State)...)
	s.start.Newest = max(s.start.Newest, f.Newest)
	s.noteSuspectTimes(f)
	s.noteLateWrites(dir)
	return f.Shown, f.Taken, err
}

// takeInFolders fills in the folders of the job's Start.
func (s *session) takeInFolders(ctx context.Context) (err error) {
	s.start.TakenAt = time.Now().UnixNano()
	if s.job.Dir != "" {
		if s.start.Dir, err = filepath.Abs(s.job.Dir); err != nil {
			return err
		}
		if s.start.Folder, s.start.Taken, err = s.takeIn(ctx, s.job.Dir); err != nil {
			return err
		}
	}
	for _, m := range s.job.Mounts {
		m, err := m.resolved()
		if err != nil {
			return err
		}
		if slices.ContainsFunc(s.start.Mounts, func(other message.Mount) bool { return other.Guest == m.Guest && other.Dir != "" }) {
			return fmt.Errorf("--mount: two folders cannot both be %s", m.Guest)
		}
		shown, taken, err := s.takeIn(ctx, m.Host)
		if err != nil {
			return err
		}
		s.start.Mounts = append(s.start.Mounts, message.Mount{Guest: m.Guest, ReadOnly: m.ReadOnly, Folder: shown, Taken: taken, Dir: m.Host})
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
		dir, err := filepath.EvalSymlinks(m.Dir)
		if rest, _ := filepath.Rel(dir, here); m.Dir != "" && err == nil && filepath.IsLocal(rest) && len(dir) > len(nearest) {
			nearest, place = dir, path.Join(m.Guest, rest)
		}
	}
	return place
}

// redirectMounts is for a client that attaches, and may have been told where the job's folders are now.
func (s *session) redirectMounts() error {
	for _, m := range s.job.Mounts {
		m, err := m.resolved()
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
		if _, err := os.Stat(m.Dir + "/"); err != nil && m.CopiesBack() {
			return fmt.Errorf("the job's files in %s have nowhere to go (%w): say where that folder is with --mount HOST:%[1]s", m.Guest, err)
		}
	}
	return nil
}

// openFolders makes a folder for each of the job's volumes.
func (s *session) openFolders() (err error) {
	s.folders = []*folder{
		message.JobFolder: {dir: s.job.Dir, guest: "/job", taken: s.start.Taken, shown: s.start.Folder},
		message.RootLayer: {dir: s.chip.Store.Scratch(), guest: "/"},
	}
	for _, m := range s.start.Mounts {
		s.folders = append(s.folders, &folder{dir: m.Dir, guest: m.Guest, taken: m.Taken, shown: m.Folder})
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
	for _, dir := range []string{s.start.Cwd, "/job"} {
		if !path.IsAbs(name) {
			name = path.Join(dir, name)
		}
	}
	in, rest = s.folders[message.RootLayer], path.Clean(name)
	for _, f := range s.folders {
		if below, is := strings.CutPrefix(path.Clean(name), f.guest+"/"); is && len(f.guest) > len(in.guest) {
			in, rest = f, below
		}
	}
	return in, rest
}

// wasTakenIn reports whether a path of the guest's names something that came with one of its folders.
func (s *session) wasTakenIn(name string) bool {
	f, rest := s.inFolder(name)
	node, found := f.base.Find(rest)
	return found && node != image.Root
}
