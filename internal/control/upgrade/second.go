package upgrade

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"google.golang.org/protobuf/proto"

	"rookery/internal/control/backup"
	"rookery/internal/control/chipfiles"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// The export of release.Second leaves out the jobs' own files, a /root that the chip's image hides, and how far clients have got with
// carried changes. It also gives unused volumes to root. So its archive is written anew, with what else the copy can be made to tell.
// Nothing here could be done to a chip that is to be used again.

// noOwner is the first user of the copy's unused volumes.
const noOwner = 4_294_967_290

// An amender is the Sink that writes the new archive.
type amender struct {
	ctx     context.Context
	copy    *oldChip
	say     func(string)
	to      archive.Sink
	tops    map[string]chipfiles.FileID
	used    []string // the volumes
	jobs    []message.Job
	inFiles bool
	// hasFiles says that the chip's own have been written already.
	hasFiles bool
	job      archive.Sink
}

// exportSecond is export for that release. It keeps what it needs meanwhile beside the archive.
func (o *oldChip) exportSecond(ctx context.Context, path string, endJobs bool, say func(string)) error {
	tops, err := o.visitVolumes(ctx, filepath.Dir(path))
	if err != nil {
		return err
	}
	given := path + ".old"
	if err := o.runExport(ctx, given, endJobs, say); err != nil {
		return err
	}
	defer os.Remove(given)
	return hostfile.WriteWith(path, 0o600, func(f *os.File) error {
		out := bufio.NewWriterSize(f, 1<<20)
		return errors.Join((&amender{ctx: ctx, copy: o, say: say, tops: tops, inFiles: true}).amend(given, out), out.Flush())
	})
}

// visitVolumes gives the unused ones to noOwner. It returns the ids of their tops, and of /var/tmp, by their paths in an archive.
func (o *oldChip) visitVolumes(ctx context.Context, scratch string) (map[string]chipfiles.FileID, error) {
	o.bareImage = filepath.Join(scratch, "no-image")
	var volumes []message.Volume
	if err := errors.Join(os.MkdirAll(o.bareImage, 0o700), os.Chmod(o.bareImage, 0o755), o.run(ctx, &volumes, "volume list", "--json")); err != nil {
		return nil, err
	}
	jobs, err := o.Jobs(ctx)
	if err != nil {
		return nil, err
	}
	flags, tops := []string{"--image", o.bareImage, "--user", strconv.Itoa(noOwner)}, map[string]chipfiles.FileID{"/var/tmp": {}}
	for _, v := range volumes {
		flags, tops[archive.VolumesDir+v.Name] = append(flags, "--volume", v.Name+":"+archive.VolumesDir+v.Name), chipfiles.FileID{}
	}
	return tops, o.withRoom(ctx, jobs, func() error {
		return o.withProxy(ctx, flags, func(p *chipfiles.Proxy) (err error) {
			for top := range tops {
				tops[top], err = p.Identify(top) // which keeps the first failure
			}
			return err
		})
	})
}

func (o *oldChip) withProxy(ctx context.Context, flags []string, use func(*chipfiles.Proxy) error) error {
	return backup.RunProxy(o.chip, nil, use, func(program string, stdin io.Reader, stdout io.Writer) error {
		return o.exec(ctx, flags, program, stdin, stdout)
	})
}

func (a *amender) amend(given string, out io.Writer) error {
	ctx, o, tops := a.ctx, a.copy, topsSink{}
	header, err := readArchive(given, tops)
	if err == nil {
		a.jobs, err = o.Jobs(ctx)
	}
	if err != nil {
		return err
	}
	for _, v := range header.Volumes {
		if tops[archive.VolumesDir+v.Name] {
			a.used = append(a.used, v.Name)
		}
	}
	header.RequiredFeatures = append(header.RequiredFeatures, archive.FeatureViews)
	w, err := archive.NewWriter(out, header)
	if err != nil {
		return err
	}
	if a.to, a.hasFiles = w, !tops["/root"]; a.hasFiles { // all are read again, since a file there may have other names elsewhere
		err := o.withRoom(ctx, a.jobs, func() error {
			_, err := (&backup.Exporter{Source: o}).ReadFiles(ctx, a.jobs, a.used, w)
			return err
		})
		if err != nil {
			return err
		}
	}
	if _, err := readArchive(given, a); err != nil {
		return err
	}
	return w.Close()
}

func readArchive(path string, sink archive.Sink) (*archive.Header, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	r, err := archive.NewReader(f)
	if err != nil {
		return nil, err
	}
	return r.Header, r.CopyTo(sink)
}

// A topsSink notes the top directories that an archive has, unless they have noOwner.
type topsSink map[string]bool

func (s topsSink) Put(record proto.Message) error {
	if e, isEntry := record.(*archive.Entry); isEntry && archive.IsTop(string(e.Path)) && !isUnused(e) {
		s[string(e.Path)] = true
	}
	return nil
}

func isUnused(e *archive.Entry) bool { return e.Uid == noOwner && archive.IsTop(string(e.Path)) }

func (a *amender) Put(record proto.Message) error {
	j, isJob := record.(*archive.Job)
	switch e, isEntry := record.(*archive.Entry); {
	case isJob:
		a.inFiles, a.job = false, &backup.ProgressSink{Sink: a.to, Job: j.Id, Find: a.copy.findProgress}
	case !a.inFiles:
		return a.job.Put(record)
	case a.hasFiles || isEntry && isUnused(e):
		return nil
	default:
		return a.to.Put(record)
	}
	err := a.to.Put(j)
	id := message.JobID(j.Id)
	if err == nil && !backup.IsImported(a.copy.chip, id) && slices.ContainsFunc(a.jobs, func(j message.Job) bool { return j.ID == id }) {
		err = a.readView(id, j.Status == 0)
	}
	if err != nil {
		return fmt.Errorf("reading the files of job %d: %w", id, err)
	}
	return nil
}

// secondProgress is a file of that release's folder "collected".
type secondProgress struct {
	Journal, Term, Sent, Synced uint64
	Problems                    []string
	Partial                     map[uint64]struct {
		Path  []byte
		State struct {
			ID      secondFileID
			Version struct{ Size, Mtime, Ctime int64 }
		}
	}
}

// findProgress finds that of clients which used this state folder, and found the job's folder where it had been.
func (o *oldChip) findProgress(key message.ProgressKey, f *archive.Folder) (*archive.Progress, error) {
	text, err := os.ReadFile(filepath.Join(o.chip.State, "collected", image.Sum(fmt.Appendf(nil, "%s in %s", key.Name, f.HostPath)).String()))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	var old secondProgress
	if err == nil {
		err = hostfile.UnmarshalSummed(text, &old)
	}
	p := &archive.Progress{Ledger: old.Journal, Term: old.Term, MaybeDone: old.Sent, Done: old.Synced, Problems: backup.AsBytes(old.Problems)}
	for _, handle := range slices.Sorted(maps.Keys(old.Partial)) {
		file := old.Partial[handle]
		id, v := file.State.ID, file.State.Version
		p.Partial = append(p.Partial, &archive.Target{Path: file.Path, Handle: handle, Seen: &archive.Version{
			Id: &archive.FileId{Device: id.Device, Inode: id.Inode, Birth: id.Birth}, Size: v.Size, Mtime: v.Mtime, Ctime: v.Ctime,
		}})
	}
	return p, err
}
