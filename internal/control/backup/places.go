package backup

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/control/client"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
)

// isJobFolder reports whether a folder is the one that --dir gave. The job saw that at /job, or at a path that ends in the host's.
func (c *collector) isJobFolder(f *archive.Folder) bool {
	guest, host := string(f.GuestPath), string(f.HostPath)
	return host != "" && host == string(c.listing.Dir) && (guest == "/job" || strings.HasSuffix(guest, host))
}

// names reports whether a --mount of the client's stands for one of the job's folders.
func (c *collector) names(m client.Mount, f *archive.Folder) bool {
	guest := path.Clean(m.Guest)
	if m.Guest == "" {
		guest, _ = hostfile.Abs(m.Host) // or else it names none
	}
	if i := slices.IndexFunc(c.folders, c.isJobFolder); i >= 0 && hostfile.Within(guest, "/job") {
		guest = string(c.folders[i].GuestPath) + strings.TrimPrefix(guest, "/job")
	}
	return guest == string(f.GuestPath)
}

// checkPlaces fails for a --dir or a --mount that stands for none of the job's folders. Its files would go where the user does not expect.
func (c *collector) checkPlaces() error {
	if c.job.Dir != "" && len(c.listing.Dir) == 0 {
		return errors.New("the job was given no --dir")
	}
	for _, m := range c.job.Mounts {
		if !slices.ContainsFunc(c.folders, func(f *archive.Folder) bool { return c.names(m, f) }) {
			return fmt.Errorf("--mount %s:%s: the job has no such folder", m.Host, m.Guest)
		}
	}
	return nil
}

// givenFor is empty unless the user has said where a folder is now.
func (c *collector) givenFor(f *archive.Folder) (given string) {
	if c.isJobFolder(f) {
		given = c.job.Dir
	}
	for _, m := range c.job.Mounts {
		if c.names(m, f) {
			given = m.Host
		}
	}
	return given
}

// placeOf returns the real path at which a folder is now. A link on its old path is not followed, since a job may have made that.
func (c *collector) placeOf(f *archive.Folder) (real, given string, err error) {
	if given = c.givenFor(f); given == "" {
		return string(f.HostPath), string(f.HostPath), nil
	}
	real, _, err = hostfile.Resolve(given)
	return real, given, err
}

// openTop opens the job's latest Folder, and returns what placeOf does too.
func (c *collector) openTop() (top *os.File, real, given string, err error) {
	f := c.folders[len(c.folders)-1]
	real, given, err = c.placeOf(f)
	if err := errors.Join(err, c.checkPlaces()); err != nil {
		return nil, "", "", err
	}
	top, err = hostfile.OpenReal(real, unix.O_PATH|unix.O_DIRECTORY)
	if err == nil && c.givenFor(f) == "" && f.Journal.GetTop() != nil && !folder.IsTop(top, liveID(f.Journal.Top)) {
		top.Close()
		top, err = nil, fmt.Errorf("%s is another directory than the one that the job was given", real)
	}
	switch {
	case err != nil && c.isJobFolder(f):
		err = fmt.Errorf("the job's folder cannot be found (%w): say where it is with --dir", err)
	case err != nil:
		err = fmt.Errorf("the job's folder %s cannot be found (%w): say where it is with --mount HOST:%[1]s", f.GuestPath, err)
	}
	return top, real, given, err
}

// openFolder begins to make the changes of the job's latest Folder, or else to complete the files that those have left partial.
func (c *collector) openFolder(completes bool) (*folderWriter, error) {
	f := c.folders[len(c.folders)-1]
	top, real, given, err := c.openTop()
	if err != nil {
		return nil, err
	}
	defer top.Close()
	if err := c.chip.CheckNotOwn(real); err != nil {
		return nil, err
	}
	limits := c.chip.FolderLimits()
	limits.Fix(given)
	limits.Fix("/proc/self/exe")

	// No directory has the id of the second.
	journal, carried := cmp.Or(f.Journal, &archive.Journal{Top: &archive.FileId{Birth: -1}}), f.Progress
	if completes {
		journal, carried = &archive.Journal{Top: journal.Top}, f.ProgressOfWholes
	}
	name := ReplayName(c.listing.Id, len(c.folders), f, completes)
	r, err := beginReplay(c.ctx, c.chip, limits, top, journal, name, carried)
	if err != nil {
		return nil, err
	}
	return &folderWriter{replay: r, completes: completes, key: name.Name, handles: map[string]foldermsg.Handle{}}, nil
}
