package salvage

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/control/backup"
	"rookery/internal/control/chip"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/store"
)

// ArchiveName is that of the archive with the chip's own files: those of /tmp, /root and the like, and of its volumes.
const ArchiveName = "chip.archive"

// An archiver finds those files, and writes them as an export would have.
type archiver struct {
	writer
	found map[string]fs.Node
	// spool has each file before any of it goes to the archive, since a part may turn out to be lost.
	spool *os.File
}

// archiveChip follows copyJobs.
func (r *Result) archiveChip(ctx context.Context, c *chip.Chip, h chip.History, disk *store.Disk, into string) error {
	a := archiver{writer: writer{remains: h.Kernels, disk: disk, seen: map[fs.Ref]bool{}, linked: map[fs.Ref]string{}}, found: map[string]fs.Node{}}
	volumes := a.findAll()
	// A job's id counts its kernel's attachments, and a lost kernel cannot be asked for those. They are fewer than all logs' entries.
	r.LastJobID = c.JobBase + uint64(c.Kernels())*(h.Entries+1)
	for _, j := range r.Jobs {
		r.LastJobID = max(r.LastJobID, uint64(j.ID))
	}
	var users message.Users
	for _, n := range h.Kernels {
		if n != nil && job.Users(n).Version > users.Version {
			users = job.Users(n)
		}
	}
	header, err := backup.NewHeader(c, volumes, users.List, r.LastJobID)
	if err != nil {
		return err
	}
	if a.spool, err = os.CreateTemp(into, ".spool"); err != nil {
		return err
	}
	defer os.Remove(a.spool.Name())
	defer a.spool.Close()
	path := filepath.Join(into, ArchiveName)
	if err := hostfile.WriteWith(path, 0o600, func(f *os.File) error { return a.writeAll(ctx, header, f) }); err != nil {
		return err
	}
	slices.Sort(a.Lost)
	r.Archive, r.Files, r.Lost = path, a.Files, a.Lost
	return nil
}

func (a *archiver) findAll() (volumes []*archive.Volume) {
	for path, top := range a.remains.Tops() {
		a.find(path, top)
	}
	left, known := a.remains.Volumes()
	if !known {
		a.lose("the named volumes, if there were any", "their names were on a kernel that is lost")
		return a.findStrays()
	}
	for _, v := range left {
		if volumes = append(volumes, &archive.Volume{Name: v.Name, Quota: v.Quota}); v.Top != nil {
			a.find(archive.VolumesDir+v.Name, *v.Top)
		}
	}
	return volumes
}

// findStrays makes up a name and a top for each volume of which some directory is left.
func (a *archiver) findStrays() (volumes []*archive.Volume) {
	for i, dirs := range a.remains.Strays() {
		v := &archive.Volume{Name: fmt.Sprint("lost-", i+1)}
		top := archive.VolumesDir + v.Name
		a.lose(top+"/", "this volume has lost its name and its quota, and of its top directory all but some directories")
		for _, name := range slices.Sorted(maps.Keys(dirs)) {
			dir := dirs[name]
			a.found[top] = fs.TopOf(dir)
			a.find(top+"/"+name, dir)
		}
		volumes = append(volumes, v)
	}
	slices.SortFunc(volumes, func(a, b *archive.Volume) int { return cmp.Compare(a.Name, b.Name) })
	return volumes
}

func (a *archiver) find(path string, f fs.Node) {
	if a.seen[f.Ref] {
		a.lose(path, "it was being moved, and its files are under its other name")
		return
	}
	if a.found[path] = f; f.Type != abi.S_IFDIR {
		return
	}
	a.seen[f.Ref] = true
	names, files, whole := a.remains.List(f)
	if !whole {
		a.lose(path+"/", "some of its names were on a kernel that is lost or behind")
	}
	for i, name := range names {
		a.find(path+"/"+name, files[i])
	}
}

func (a *archiver) writeAll(ctx context.Context, header *archive.Header, to *os.File) error {
	out := bufio.NewWriterSize(to, 1<<20)
	sink, err := archive.NewWriter(out, header)
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(a.found)) {
		if err := cmp.Or(ctx.Err(), a.put(sink, path, a.found[path])); err != nil {
			return err
		}
	}
	return errors.Join(sink.Close(), out.Flush())
}

// put names a file as lost if it cannot be had whole. It fails only if this machine cannot write.
func (a *archiver) put(sink archive.Sink, path string, f fs.Node) error {
	attributes, known := a.remains.Attributes(f)
	switch {
	case known:
	case f.Type == abi.S_IFDIR: // what is in it must not be lost, nor shown to other users
		attributes.Mode = abi.S_IFDIR | 0o700
		a.lose(path, fmt.Sprintf("its owner, mode and times were on kernel %d", f.Inode.Home))
	case f.Type == abi.S_IFLNK:
		attributes.Mode = abi.S_IFLNK | 0o777
	default:
		a.lose(path, fmt.Sprintf("it was on kernel %d", f.Inode.Home))
		return nil
	}
	entry := a.entryOf(path, f, attributes)
	hasData := entry.Size > 0 && len(entry.Link) == 0
	if hasData {
		if err := a.fillSpool(attributes); hostfile.IsFull(err) {
			return err
		} else if err != nil {
			a.lose(path, err)
			return nil
		}
	}
	if f.Type != abi.S_IFDIR {
		if a.Files++; attributes.Links > 1 && len(entry.Link) == 0 {
			a.linked[f.Ref] = path
		}
	}
	if err := sink.Put(entry); err != nil || !hasData {
		return err
	}
	return a.putSpool(sink, entry.Size)
}

func (a *archiver) entryOf(path string, f fs.Node, has fs.Attributes) *archive.Entry {
	entry := &archive.Entry{
		Path: []byte(path), Mode: has.Mode, Uid: has.UID, Gid: has.GID, Atime: has.Atime, Mtime: has.Mtime,
		Target: []byte(f.Target), Link: []byte(a.linked[f.Ref]), Device: has.Device,
	}
	if f.Type == abi.S_IFREG {
		entry.Size = has.Size
	}
	if has.Extended {
		for _, x := range slices.SortedFunc(slices.Values(a.remains.Xattrs(f)), func(x, y fs.Xattr) int { return cmp.Compare(x.Name, y.Name) }) {
			entry.Xattrs = append(entry.Xattrs, &archive.Xattr{Name: []byte(x.Name), Value: x.Value})
		}
	}
	return entry
}

func (a *archiver) fillSpool(attributes fs.Attributes) (err error) {
	defer func() {
		if p := recover(); p != nil { // which is how a kernel's disk says that the store lacks a file
			err = fmt.Errorf("%v", p)
		}
	}()
	_, err = a.spool.Seek(0, unix.SEEK_SET)
	if err := cmp.Or(err, a.spool.Truncate(0)); err != nil {
		return err
	}
	return a.fill(a.spool, attributes)
}

// putSpool leaves out the holes.
func (a *archiver) putSpool(sink archive.Sink, size int64) error {
	part := make([]byte, min(size, 256<<10))
	for at := int64(0); at < size; {
		from, err := a.spool.Seek(at, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		}
		to, errHole := a.spool.Seek(from, unix.SEEK_HOLE)
		if err := cmp.Or(err, errHole); err != nil {
			return err
		}
		for at = from; at < min(to, size); {
			data := part[:min(int64(len(part)), min(to, size)-at)]
			if _, err := a.spool.ReadAt(data, at); err != nil {
				return err
			}
			if err := sink.Put(&archive.Data{Offset: at, Bytes: data}); err != nil {
				return err
			}
			at += int64(len(data))
		}
	}
	return nil
}
