package job

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

// newView gives a job /job and its root. Its other folders are mounted as it is launched, since that may have to wait.
func newView(n *node.Node, start *message.Start, owner cred.Owner) fs.Context {
	view := fs.MountJob(n, start.Folder, start.Carried, owner)
	if start.Root != (image.Hash{}) {
		view = fs.MountRoot(n, view, start.Root, start.Var, start.WritableRoot)
	}
	if start.Umask != nil {
		view.Umask = *start.Umask & 0o777
	}
	return view
}

// mountFolders returns nil once all of the job's other folders are in its view.
func (l *launch) mountFolders(t *node.Task, j *job, owner cred.Owner) error {
	for len(j.mounted) < len(j.start.Mounts) {
		m := j.start.Mounts[len(j.mounted)]
		contents := fs.Contents{Base: m.Folder, Writable: !m.ReadOnly}
		volume := func() fs.Volume { return fs.NewVolume(t.Node, contents) }
		if m.Live != (foldermsg.Folder{}) {
			live, err := l.openFolder(t, j, m, owner)
			if err != nil {
				return err
			}
			if e := j.start.Emulated; e != nil {
				j.view = fs.MountHostRoot(t.Node, j.view, live, e.Sysroot, e.OwnTools)
				j.mounted = append(j.mounted, *j.view.Root)
				continue
			}
			volume = func() fs.Volume { return live }
		} else if m.Volume != "" {
			named, err := l.openVolume(t, j, m, owner)
			if err != nil {
				return err
			}
			volume = func() fs.Volume { return named }
		}
		switch err := l.mounting.Step(t, j.view, m.Guest, volume); err {
		case nil:
			j.mounted, l.folder = append(j.mounted, j.view.Mounts.List[0].Top), node.Round{}
		case node.ErrWait:
			return err
		case abi.EROFS:
			return fmt.Errorf("%s: there is no folder %s to mount on, and it is in one that is read-only: make it there first", m.Flag(), m.Guest)
		case abi.ENOTDIR:
			return fmt.Errorf("%s: nothing can be mounted at %s, since that or something above it is not a directory", m.Flag(), m.Guest)
		default:
			return fmt.Errorf("%s: nothing can be mounted at %s (%w): give another place", m.Flag(), m.Guest, err)
		}
	}
	if len(j.folders) > 0 {
		j.streams.transcript.gate = &outputGate{job: j}
	}
	return nil
}

// openFolder returns the volume of a live folder. That waits for its server, unless the job is stopped meanwhile.
func (l *launch) openFolder(t *node.Task, j *job, m message.Mount, owner cred.Owner) (fs.Volume, error) {
	var program string
	if e := j.start.Emulated; e != nil && path.IsAbs(e.Program) {
		program = path.Clean(e.Program)
	} else if e != nil {
		program = path.Join("/", j.start.Cwd, e.Program)
	}
	v, err := fs.MountFolder(t, &l.folder, m.Live, m.Terms, m.Dir, program, m.ReadOnly, owner)
	l.awaited = nil
	switch err {
	case nil:
		if !slices.Contains(j.folders, v) {
			j.folders = append(j.folders, v)
			fs.JoinFolders(t.Node, j.folders)
		}
	case node.ErrWait:
		if l.awaited = new(m.Live); j.stopping != nil {
			l.folder.Interrupt(t)
		}
	case abi.EXDEV:
		err = fmt.Errorf("the folder %s cannot be used: %w", m.Dir, foldermsg.ErrOtherMounts)
	case abi.ERESTARTNOINTR:
		err = fmt.Errorf("the job was stopped while it waited for the server of %s", m.Dir)
	default:
		err = fmt.Errorf("the folder %s cannot be used: %w", m.Dir, err)
	}
	return v, err
}

// savesRoot reports whether a job that has exited is to send the changes of its root to its client.
func (j *job) savesRoot() bool { return j.start.SaveImage != "" && j.exited.Status() == 0 }

// keptVolumes names those whose files outlast the job.
func (j *job) keptVolumes() (names []node.Name) {
	for _, v := range j.view.WritableFolders() {
		names = append(names, v.Name())
	}
	if j.savesRoot() {
		names = append(names, j.view.Mounts.Root.Volume.Name())
	}
	return names
}

// noteUnkept tells the user of files that the job has left in a /job which goes nowhere.
func (s *sending) noteUnkept(t *node.Task, j *job) error {
	if !j.start.Unkept {
		return nil
	}
	names, err := s.survey.Names(t, j.view.Top())
	if err == node.ErrWait {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool {
		return slices.ContainsFunc(j.start.Mounts, func(m message.Mount) bool { return strings.HasPrefix(m.Guest+"/", "/job/"+name+"/") })
	})
	if len(names) > 0 {
		s.notes.add("what the job left in /job, such as %q, is not kept: give it a folder with --dir", names[0])
	}
	return nil
}
