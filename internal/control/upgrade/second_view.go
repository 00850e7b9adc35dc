package upgrade

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/control/backup"
	"rookery/internal/control/chipfiles"
	"rookery/internal/control/upgrade/firstwire"
	"rookery/internal/kernel/job/message"
	"rookery/internal/release"
	"rookery/internal/storage/archive"
	"rookery/internal/storage/image"
)

// No command of release.Second tells what a job has mounted. It has the sockets and the encoding of the first, so a kernel is asked, by
// these copies of its messages. Their fields go by position, and must never change.

type (
	secondAttach struct {
		Input struct {
			Some, Regular       bool
			Size, Mtime, Offset int64
			Pipe                struct{ Device, Inode uint64 }
			Typed               bool
		}
		Rest secondAttachRest
	}
	// secondAttachRest and secondPlaces are the same in release.Third. A struct adds nothing to the encoding of its fields.
	secondAttachRest struct {
		Job, Resumes, Nonce, Latest uint64
		Output                      [4]int64
		Sums                        [4]uint32
		Exited                      *struct{}
		InputGone                   int64
		InOrder, Serves, Peek       bool
	}
	secondPlaces struct {
		Name, Owner  string
		In           uint64
		Copies       bool
		Image        image.Hash
		Umask        *uint32
		Cwd          string
		Folder       image.Hash
		Dir, JobPath string
		ClaimsPath   bool
		Root         image.Hash
		Var          string
	}
	// secondAttached and secondStart are only the beginnings of those.
	secondAttached struct{ Start *secondStart }
	secondStart    struct {
		Args, Env    []string
		User         string
		At           secondPlaces
		Mounts       []secondMount
		WritableRoot bool
		SaveImage    string
		IsEmulated   bool // the first byte of a pointer
	}
	secondMount struct {
		Guest    string
		ReadOnly bool
		Live     secondFolder
		Dir      string
		Offered  uint64
		Volume   string
		Folder   image.Hash
	}
	secondFolder struct {
		Account uint64
		Top     secondFileID
		Sparse  bool
	}
	secondFileID struct {
		Device, Inode uint64
		Birth         int64
	}
	secondServe struct {
		Folder              secondFolder
		Privileged, Lingers bool
		Ledgers             secondFileID
	}
)

// askSecond sends one of a kernel's messages, and returns the first payload that comes back.
func (o *oldChip) askSecond(ctx context.Context, kernel uint64, name string, m any) ([]byte, error) {
	a, answer, err := o.openSecond(ctx, kernel, name, m)
	if err == nil {
		a.Close()
	}
	return answer, err
}

// openSecond is askSecond, and leaves the attachment open.
func (o *oldChip) openSecond(ctx context.Context, kernel uint64, name string, m any) (*firstwire.Attachment, []byte, error) {
	a, err := o.attach(ctx, int(kernel%uint64(o.chip.Kernels())))
	if err != nil {
		return nil, nil, err
	}
	a.Send(firstwire.Append(binary.LittleEndian.AppendUint32(nil, firstwire.Tag(name)), m))
	answer, err := firstLink{a}.receiveWhole(ctx)
	if err != nil {
		a.Close()
	}
	return a, answer, err
}

func (o *oldChip) peekAt(id message.JobID) any {
	rest := secondAttachRest{Job: uint64(id), InOrder: true, Peek: true}
	if release.IsThird(o.chip.Build) {
		return thirdAttach{Rest: rest}
	}
	return secondAttach{Rest: rest}
}

// withRoom has every kernel take new jobs for as long as use takes. One refuses them while it has too many finished jobs with
// no client, so enough of those are given one.
func (o *oldChip) withRoom(ctx context.Context, jobs []message.Job, use func() error) error {
	const secondMostFinished = 256
	var clients sync.WaitGroup
	defer clients.Wait()
	ctx, release := context.WithCancel(ctx)
	defer release()
	finished := map[int]int{}
	for _, j := range jobs {
		if j.State != message.Finished || backup.IsImported(o.chip, j.ID) {
			continue
		}
		if finished[j.Kernel]++; finished[j.Kernel] < secondMostFinished {
			continue
		}
		a, _, err := o.openSecond(ctx, uint64(j.ID), firstMessages+"Attach", o.peekAt(j.ID))
		if err != nil {
			return err
		}
		clients.Go(func() {
			defer a.Close()
			for err == nil {
				_, err = a.Receive(ctx)
			}
		})
	}
	return use()
}

var errNoStart = errors.New("its kernel does not say what it has mounted")

// askStart decodes the beginning of what a job's kernel says to one who peeks.
func (o *oldChip) askStart(ctx context.Context, id message.JobID, attached any) error {
	answer, err := o.askSecond(ctx, uint64(id), firstMessages+"Attach", o.peekAt(id))
	if err == nil && (!hasTag(answer, firstMessages+"Attached") || firstwire.DecodeStart(answer[4:], attached) != nil) {
		return errNoStart
	}
	return err
}

// desert serves a folder and leaves it. A job that enters another waits for the servers of its folders, unless the last has left for good.
func (o *oldChip) desert(ctx context.Context, folder secondFolder) error {
	var serve any = secondServe{Folder: folder}
	if release.IsThird(o.chip.Build) {
		serve = thirdServe{Folder: folder, Top: folder.Top}
	}
	_, err := o.askSecond(ctx, folder.Account, "rookery/internal/kernel/fs/foldermsg.Serve", serve)
	return err
}

// readView is backup.Source's ReadView. A job that cannot be entered or listed is named, and has no view.
func (a *amender) readView(id message.JobID, succeeded bool) error {
	ctx, o := a.ctx, a.copy
	var attached secondAttached
	if err := o.askStart(ctx, id, &attached); err != nil {
		return err
	} else if attached.Start == nil {
		return errNoStart
	}
	start := attached.Start
	if start.At.In != 0 || start.IsEmulated {
		return nil
	}
	view, tops, bases := start.describe(o.chip.Image)
	view.SavesImage = start.SaveImage != "" && succeeded
	if len(tops) == 0 && !slices.ContainsFunc(view.Volumes, func(m message.Mount) bool { return slices.Contains(a.used, m.Volume) }) {
		_, err := backup.BeginView(a.to, view, a.used)
		return err
	}
	for _, m := range start.Mounts {
		if m.Dir != "" {
			if err := o.desert(ctx, m.Live); err != nil {
				return err
			}
		}
	}
	var own *backup.ViewSink
	read := func(p *chipfiles.Proxy) (err error) {
		if len(view.Volumes) > 0 {
			devices, err := p.MountedDevices()
			if err != nil {
				return err
			} else if devices == nil {
				a.say(volumesUnknown(id, errNoMountTable))
			}
			dropRemoved(&view, func(volume string) bool { return isRemoved(volume, a.tops, devices) })
		}
		trees, points := make([]*chipfiles.OwnTree, len(tops)), map[string]chipfiles.FileID{}
		for i, top := range tops {
			if trees[i], err = p.ListOwn(top); err != nil {
				return err
			}
			maps.Copy(points, trees[i].Mounts)
		}
		view.MoveMounts(start.findMounts(points, a.tops), start.At.Var)
		own, err = backup.BeginView(a.to, view, a.used)
		for i := 0; i < len(trees) && err == nil; i++ {
			var base *image.Tree
			if base, err = o.chip.Files().Disk().OpenTree(bases[i]); err != nil {
				return err
			}
			_, hasHost := trees[i].Mounts["/host"]
			if _, hadHost := base.Find("host"); hasHost && !hadHost {
				o.incomplete = true
				own.Notes = append(own.Notes, "its own /host is left out, since the old release's `cp` cannot see that")
			}
			err = p.ReadOwn(trees[i], base, own)
		}
		return err
	}
	err := o.withRoom(ctx, a.jobs, func() error { return o.enterFinished(ctx, id, read) })
	switch {
	case own != nil:
		for _, note := range own.Notes {
			a.say(fmt.Sprintf("job %d: %s", id, note))
		}
	case ctx.Err() == nil:
		o.incomplete = true
		a.say(fmt.Sprintf("job %d: its own files are left out, and only the old chip has them: %v", id, err))
		return nil
	}
	return err
}

var errNoMountTable = errors.New("it has hidden its table of mounts")

func volumesUnknown(id message.JobID, why error) string {
	return fmt.Sprintf("job %d: `rookery cp` does not find its volumes, but a new job can have those: %v", id, why)
}

// isRemoved reports whether a job that has some devices mounted had another volume than the one that now has a name, if any.
func isRemoved(volume string, tops map[string]chipfiles.FileID, devices []uint64) bool {
	top, exists := tops[archive.VolumesDir+volume]
	return !exists || !slices.Contains(devices, top.Device)
}

// dropRemoved takes removed volumes out of a view, with all that was mounted in them. So they hide nothing that the job has made
// where they were first, if it has moved them.
func dropRemoved(view *message.View, isRemoved func(volume string) bool) {
	removed := slices.DeleteFunc(slices.Clone(view.Volumes), func(m message.Mount) bool { return !isRemoved(m.Volume) })
	isLost := func(point string) bool { return backup.IsCovered(message.View{Volumes: removed}, point) }
	view.Volumes = slices.DeleteFunc(view.Volumes, func(m message.Mount) bool { return isLost(m.Guest) })
	view.Folders = slices.DeleteFunc(view.Folders, isLost)
}

// findMounts tells which of the job's mounts is at each of some points, for View.MoveMounts. tops are as visitVolumes gives them.
func (s *secondStart) findMounts(points, tops map[string]chipfiles.FileID) map[string]string {
	// A folder is known only by its device, so it takes the first point that has that.
	wanted, places := map[string]chipfiles.FileID{"/var/tmp": tops["/var/tmp"]}, map[string]string{}
	for _, m := range s.Mounts {
		if top, exists := tops[archive.VolumesDir+m.Volume]; exists {
			wanted[m.Guest] = top
		} else if m.Dir != "" {
			major, minor := abi.SplitDevice(m.Live.Top.Device)
			wanted[m.Guest] = chipfiles.FileID{Device: abi.Device(major|1<<11, minor)}
		}
	}
	for _, point := range slices.Sorted(maps.Keys(points)) {
		isAt := func(given, point string) bool {
			want, isGiven := wanted[given]
			got, isPoint := points[point]
			return isGiven && isPoint && want.Device == got.Device && cmp.Or(want.Inode, got.Inode) == got.Inode
		}
		if isAt(point, point) {
			places[point] = point
			continue
		}
		for _, given := range slices.Sorted(maps.Keys(wanted)) {
			if places[given] == "" && !isAt(given, given) && isAt(given, point) {
				places[given] = point
				break
			}
		}
	}
	return places
}

// describe also lists where the job has file systems of its own, and the trees that those began as.
func (s *secondStart) describe(chips image.Hash) (view message.View, tops []string, bases []image.Hash) {
	view = message.View{Image: cmp.Or(s.At.Image, chips), User: s.User}
	if s.At.JobPath != "" {
		view.Folders = append(view.Folders, "/job")
	}
	for _, m := range s.Mounts {
		if m.Dir != "" {
			view.Folders = append(view.Folders, m.Guest)
		} else if m.Volume != "" {
			view.Volumes = append(view.Volumes, message.Mount{Guest: m.Guest, ReadOnly: m.ReadOnly, Volume: m.Volume})
		}
	}
	add := func(top string, base image.Hash) {
		if !backup.IsCovered(view, top) {
			tops, bases, view.OwnRoot = append(tops, top), append(bases, base), view.OwnRoot || top != "/job"
		}
	}
	if s.WritableRoot {
		add("/", s.At.Root)
	}
	add("/job", s.At.Folder)
	for _, m := range s.Mounts {
		add(m.Guest, m.Folder)
	}
	return view, tops, bases
}

// enterFinished runs the proxy as root among the files of a finished job. Only `cp` may enter one, but `exec --in` may enter a `cp`.
// So one is begun, which waits for ever to write to a FIFO. It copies its own program, the one file that no job can have taken away.
func (o *oldChip) enterFinished(ctx context.Context, id message.JobID, use func(*chipfiles.Proxy) error) error {
	fifo, job := filepath.Join(filepath.Dir(o.bareImage), "unread"), strconv.FormatUint(uint64(id), 10)
	if err := unix.Mkfifo(fifo, 0o600); err != nil {
		return &os.PathError{Op: "mkfifo", Path: fifo, Err: err}
	}
	defer os.Remove(fifo)
	copying, stop := context.WithCancelCause(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		cmd := o.command(copying, "cp", job+":"+backup.ProxyPath, fifo)
		cmd.Cancel = func() error { return cmd.Process.Kill() }
		stop(cmp.Or(explained(copying, cmd), errors.New("the old release's `cp` has not waited")))
	}()
	defer func() {
		stop(nil)
		<-ended
	}()
	// The job of the `cp` is listed before it has started, and is then refused.
	for started := false; ; {
		jobs, err := o.Jobs(copying)
		if i := slices.IndexFunc(jobs, func(j message.Job) bool { return j.In == id && j.State != message.Finished }); i >= 0 {
			flags := []string{"--in", strconv.FormatUint(uint64(jobs[i].ID), 10), "--user", "0"}
			err = o.withProxy(copying, flags, func(p *chipfiles.Proxy) error {
				if err := p.AwaitStart(); err != nil {
					return err
				}
				started = true
				return use(p)
			})
			if started || !isNotStartedYet(err) {
				return err
			}
		} else if err != nil {
			return err
		}
	}
}

func isNotStartedYet(err error) bool { return strings.Contains(err.Error(), "has not started yet") }
