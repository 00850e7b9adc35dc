package backup

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"rookery/internal/abi"
	"rookery/internal/control/chip"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/client"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// What `cp` could get from a job before an export, it can get afterwards. So an archive has the job's view, and the files that only
// it had. On the new chip a job with the same image and volumes makes those again, and leaves them to the imported one.
// The host's folders are no part of that: `attach` brings those up to date.

// ReadView implements Source.
func (s *thisRelease) ReadView(ctx context.Context, id message.JobID, volumes []string, sink archive.Sink) error {
	l, view, err := askView(ctx, s.chip, message.ReadView{Job: id, Files: true})
	if err != nil {
		return err
	}
	defer l.Close()
	if view.Absent {
		return nil
	}
	if err := sink.Put(ArchivedView(view, volumes)); err != nil {
		return err
	}
	r, top := JobRecorder{Sink: sink, disk: s.chip.Files().Disk()}, ""
	hasJobFolder, hidden := IsCovered(view, "/job"), false
	for {
		m, err := l.receive(ctx)
		switch m := m.(type) {
		case message.OwnTree:
			top = m.Guest
		case message.Change:
			l.send(ctx, message.Credit{Stream: message.Files, Bytes: m.Cost()})
			file := path.Join(top, m.Path)
			if hidden = IsCovered(view, file); !hidden {
				hasJobFolder = hasJobFolder || file == "/job"
				err = r.putOwn(top, m)
			}
		case message.Data:
			if l.send(ctx, message.Credit{Stream: message.Files, Bytes: m.Cost()}); !hidden {
				err = r.Data(m.Offset, m.Bytes)
			}
		case message.Withdrawn:
			err = ErrWithdrawn
		case message.Done:
			switch {
			case m.Failure != "":
				return errors.New(m.Failure)
			case m.Partial:
				return errors.New("some of its files have paths that are too long for an archive: first collect it with `rookery attach`")
			case !hasJobFolder:
				return sink.Put(&archive.Entry{Path: []byte("job"), Mode: abi.S_IFDIR | 0o755, Uid: view.UID, Gid: view.GID})
			}
			return nil
		}
		if err != nil {
			return err
		}
	}
}

func askView(ctx context.Context, c *chip.Chip, request message.ReadView) (link, message.View, error) {
	l, err := dial(ctx, c, request.Job.Anchor(c.Kernels()))
	if err != nil {
		return l, message.View{}, err
	}
	l.send(ctx, request)
	view, err := expect[message.View](ctx, l)
	if err != nil {
		l.Close()
	}
	return l, view, err
}

// IsCovered reports whether a clean path of a job's is in a named volume or a folder of the host's.
func IsCovered(view message.View, file string) bool {
	return slices.ContainsFunc(view.Folders, func(top string) bool { return hostfile.Within(file, top) }) ||
		slices.ContainsFunc(view.Volumes, func(m message.Mount) bool { return hostfile.Within(file, m.Guest) })
}

// ArchivedView leaves out all but some volumes, since one may have been removed after the job's end.
func ArchivedView(view message.View, volumes []string) *archive.View {
	v := &archive.View{User: []byte(view.User), OwnRoot: view.OwnRoot, Folders: AsBytes(view.Folders), SavesImage: view.SavesImage}
	if view.Image != (image.Hash{}) {
		v.ImageHash = view.Image[:]
	}
	for _, m := range view.Volumes {
		if slices.Contains(volumes, m.Volume) {
			v.Volumes = append(v.Volumes, &archive.VolumeMount{Name: m.Volume, GuestPath: []byte(m.Guest), ReadOnly: m.ReadOnly})
		}
	}
	return v
}

// putOwn takes a change to the tree that a job has at top.
func (r *JobRecorder) putOwn(top string, c message.Change) error {
	e := &archive.Entry{
		Path: []byte(path.Join(top, c.Path)[1:]), Mode: uint32(c.Mode), Uid: c.UID, Gid: c.GID, Atime: c.Mtime, Mtime: c.Mtime,
		Xattrs: archivedXattrs(c.Xattrs), Target: []byte(c.Target),
	}
	if c.Link != "" {
		e.Link = []byte(path.Join(top, c.Link)[1:])
	}
	if c.Mode.Type() == image.Regular {
		e.Size = c.Size
	}
	if err := r.Sink.Put(e); err != nil || c.Link != "" || c.Content == (image.Hash{}) {
		return err
	}
	return r.putStored(c.Content, c.Size)
}

// importView makes the own files of the job that l has begun to import. It returns the first record after them.
func (f *File) importView(ctx context.Context, c *chip.Chip, l link, id message.JobID, v *archive.View, r *archive.Reader) (next proto.Message, _ error) {
	view := message.View{User: string(v.User), OwnRoot: v.OwnRoot, Folders: asStrings(v.Folders), SavesImage: v.SavesImage}
	copy(view.Image[:], v.ImageHash)
	job := client.Job{Image: view.Image, WritableRoot: v.OwnRoot}
	for _, m := range v.Volumes {
		if guest := string(m.GuestPath); f.hasMountPoint(view, guest) {
			view.Volumes = append(view.Volumes, message.Mount{Guest: guest, ReadOnly: m.ReadOnly, Volume: m.Name})
			job.Volumes = append(job.Volumes, client.VolumeMount{Name: m.Name, Guest: guest, ReadOnly: m.ReadOnly, Existing: true})
		}
	}
	user, err := view.User, error(nil)
	if len(v.ImageHash) == 0 || c.Files().BringImage(ctx, view.Image) != nil {
		if len(v.ImageHash) > 0 && !v.SavesImage && !slices.Equal(v.ImageHash, f.header.ImageHash) {
			f.Say(fmt.Sprintf("the store lacks the image of job %d, so `rookery cp` finds only the files that the job has made", id))
		}
		user = "" // whom only that image may know
		if job.Image, err = bareImage(c); err != nil {
			return nil, err
		}
	}
	base := image.Empty()
	if v.OwnRoot {
		if base, err = c.Files().Disk().OpenTree(job.Image); err != nil {
			return nil, err
		}
	}
	err = withMaker(ctx, c, id, job, func(p *chipfiles.Proxy, maker message.JobID) (err error) {
		w := chipfiles.NewViewWriter(p, c.Kernels(), base)
		for next, err = r.Next(); isOfFile(next); next, err = r.Next() {
			if err := w.Put(next); err != nil {
				return err
			}
		}
		if err := errors.Join(err, w.Close()); err != nil {
			return err
		}
		l.send(ctx, message.KeepFiles{Of: maker, User: user, View: view})
		_, err = expect[message.Imported](ctx, l)
		return err
	})
	return next, err
}

func isOfFile(record proto.Message) bool {
	switch record.(type) {
	case *archive.Entry, *archive.Data:
		return true
	}
	return false
}

// hasMountPoint reports whether another volume can be mounted in a view, with no change to any file that other jobs see.
func (f *File) hasMountPoint(view message.View, guest string) bool {
	for _, m := range slices.Backward(view.Volumes) {
		if hostfile.Within(guest, m.Guest) {
			return f.inventory.HasDir(archive.VolumesDir + m.Volume + strings.TrimPrefix(guest, m.Guest))
		}
	}
	isShared := func(top string) bool { return hostfile.Within(guest, top) && (top != "/root" || !view.OwnRoot) }
	return !IsCovered(view, guest) && (!slices.ContainsFunc(archive.Tops, isShared) || f.inventory.HasDir(guest))
}

// CheckCopy fails if `cp` out of a path of a job that IsImported, or into one, would not do what it did on the job's own chip.
func CheckCopy(ctx context.Context, c *chip.Chip, id message.JobID, file string, into bool) error {
	if !IsImported(c, id) {
		return nil
	}
	if err := c.CheckUsable(); err != nil {
		return err
	}
	l, view, err := askView(ctx, c, message.ReadView{Job: id})
	if err != nil {
		return err
	}
	l.Close()
	file = path.Clean(file)
	within := func(top string) bool { return hostfile.Within(file, top) }
	for _, top := range view.Folders {
		if within(top) || !into && hostfile.Within(top, file) {
			return fmt.Errorf("job %d came from an archive, and %s is a folder of the host's: use that there, once `rookery attach` has brought it up to date", id, top)
		}
	}
	if into && view.SavesImage && !IsCovered(view, file) && !slices.ContainsFunc([]string{"/job", "/tmp", "/var/tmp", "/dev/shm"}, within) {
		return fmt.Errorf("job %d came from an archive, so the image that it saves cannot be changed: collect it, and build on that", id)
	}
	return nil
}
