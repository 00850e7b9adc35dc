package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/node"
	"rookery/internal/storage/image"
)

func init() { codec.Register(discardDirectory{}) }

// A jobVolume is what the anchor knows of a running job's volume.
type jobVolume struct {
	moves *coherence.Line
	// directories and inodes are the parts of the base that have been given a shard, and an inode.
	directories, inodes []node.Name
	// holding are the removed directories of the base that keep their last parents alive (removed.go).
	holding []node.Name
	// touched has the nodes of the base that have been changed, and those above them in the base.
	touched map[image.Node]bool
}

func (s *state) job(n *node.Node, v Volume) *jobVolume {
	if v.Kind != Job || v.Anchor != n.ID {
		return nil
	}
	return s.jobs[v.Number]
}

func (s *state) noteTouched(n *node.Node, r Ref) {
	job := s.job(n, r.Volume)
	if job == nil || !r.inBase() || job.touched[r.node()] {
		return
	}
	tree := s.tree(n, r.Volume)
	for name := range tree.AllNames(r.node()) {
		for at := name; !job.touched[at]; at = tree.Parent(at) {
			job.touched[at] = true
		}
	}
}

// MountJob makes a job's volume, anchored on n, that starts as an immutable tree, and returns a context
// whose working directory is its top. It takes the same time however large the tree is.
func MountJob(n *node.Node, base, carried image.Hash, owner cred.Owner) Context {
	v := part.Of(n).newVolume(n, Contents{base, true, owner}, 0)
	return Context{Job: v, Carried: carried, Cwd: v.root(), Umask: 0o022}
}

// Contents are what one of a job's volumes starts with. Base and Owner are as in a Volume.
type Contents struct {
	Base     image.Hash
	Writable bool
	Owner    cred.Owner
}

// NewVolume makes one of a job's volumes, anchored on n, to be mounted at once.
func NewVolume(n *node.Node, c Contents) Volume { return part.Of(n).newVolume(n, c, 0) }

// newVolume makes one of a job's volumes. role is rootNumber, or 0.
func (s *state) newVolume(n *node.Node, c Contents, role uint32) Volume {
	v := Volume{Kind: Image, Anchor: n.ID, Number: s.newVolumeNumber() | role, Base: c.Base, Owner: c.Owner}
	if c.Writable {
		v.Kind = Job
		s.jobs[v.Number] = &jobVolume{moves: new(coherence.Line), touched: map[image.Node]bool{}}
	}
	return v
}

func (s *state) newVolumeNumber() uint32 {
	const volumes = 1 << 29
	s.lastJob = s.lastJob%(volumes-1) + 1
	return s.lastJob << 1
}

// ReleaseJob frees a job's volumes, at its anchor, and does not wait for that. A process that outlives
// the job finds /job and the others removed, and keeps the files that were made there and that it has open.
func ReleaseJob(n *node.Node, ctx Context) {
	s := part.Of(n)
	releaseMounts(n, &ctx)
	s.release(n, ctx.Job)
	if ctx.Mounts != nil {
		s.release(n, ctx.Mounts.Root.Volume)
	}
	for _, m := range ctx.Mounts.all() {
		s.release(n, m.Top.Volume)
	}
}

func (s *state) release(n *node.Node, v Volume) {
	job := s.job(n, v)
	if job == nil {
		return
	}
	delete(s.jobs, v.Number)
	for _, dir := range job.directories {
		n.Post(n.ID, discardDirectory{Ref{v, dir}})
	}
	for _, name := range job.inodes {
		in := s.inodes.Get(name)
		in.kept, in.hidden = false, false
		n.Post(n.ID, &update{File: Ref{v, name}, Edit: dropAllLinks{}})
	}
}

// discard drops a link to a file of a job that has ended. The anchor sees to those of the base.
func discard(n *node.Node, file Node) {
	switch {
	case file.inBase():
	case file.Type == abi.S_IFDIR:
		n.Post(file.Inode.Home, discardDirectory{file.Ref})
	default:
		n.Post(file.Inode.Home, &update{File: file.Ref, Edit: addLinks{Count: -1}})
	}
}

// discardDirectory removes a directory with all that is in it.
type discardDirectory struct{ Dir Ref }

func (r discardDirectory) Serve(t *node.Task) (any, error) {
	n := t.Node
	sh := part.Of(n).shards.Get(r.Dir.Inode)
	if sh == nil {
		return nil, nil
	}
	if sh.phase == moving || sh.phase == sealed {
		return nil, sh.waits.Wait(t)
	}
	for _, home := range shardHomes(n, r.Dir, sh.spread) {
		if home != n.ID {
			n.Post(home, &removeShard{Dir: r.Dir})
		}
	}
	remove := &removeShard{Dir: r.Dir}
	remove.end(n) // at once, lest it begin to spread
	n.Post(n.ID, remove)
	n.Post(n.ID, &update{File: r.Dir, Edit: dropAllLinks{}})
	return nil, nil
}

// Chdir resolves a job's first working directory. Its zero value is ready.
type Chdir struct{ path *Path }

// Step returns ctx with path as its working directory.
func (c *Chdir) Step(t *node.Task, ctx Context, by *cred.Credentials, path string) (Context, error) {
	if c.path == nil {
		p := NewPath(Caller{Context: ctx, Credentials: by}, abi.AT_FDCWD, path, abi.AT_EMPTY_PATH)
		c.path = &p
	}
	dir, err := c.path.Directory(t)
	if err == nil {
		ctx.Cwd = dir
	}
	return ctx, err
}

// FolderSearch tells whether a path leads to something in one of a job's folders. Its zero value is ready.
type FolderSearch struct {
	path    *Path
	follows bool // the last name is outside them, but may be a link into one
}

// Step returns no error but ErrWait.
func (s *FolderSearch) Step(t *node.Task, ctx Context, by *cred.Credentials, path string) (bool, error) {
	for {
		if s.path == nil {
			flags := abi.AT_SYMLINK_NOFOLLOW
			if s.follows {
				flags = 0
			}
			s.path = new(NewPath(Caller{Context: ctx, PID: Unborn, TID: Unborn, Credentials: by}, abi.AT_FDCWD, path, flags))
		}
		err := s.path.find(t, wantName)
		switch found := s.path.found; {
		case err == node.ErrWait:
			return false, err
		case s.path.stale(err):
		case err != nil:
			return false, nil
		case found.Type == abi.S_IFLNK && !found.Volume.IsFolder() && !s.follows:
			s.path, s.follows = nil, true
		default:
			return found.Volume.IsFolder() && found.Ref != found.Volume.root(), nil
		}
	}
}

// Read reads a file that a Survey found. Its zero value is ready, and so it is after each answer.
type Read struct{ ask node.Ask }

// Step returns size bytes, or fewer at the end of the file. They are good only in this step.
// size is at most caps.MaxTransfer.
func (r *Read) Step(t *node.Task, file Ref, offset int64, size int) ([]byte, error) {
	g, err := part.Of(t.Node).askGrant(t, &r.ask, &fetchAttributes{File: file, Offset: offset, Size: min(size, caps.MaxTransfer)})
	if err != nil {
		return nil, err
	}
	return g.Data, nil
}

// Seek finds the data in a file that a Survey found. Its zero value is ready, and so it is after each answer.
type Seek struct{ ask node.Ask }

// Begun reports whether it waits for an answer.
func (s *Seek) Begun() bool { return s.ask.Begun() }

// Step is lseek with SEEK_DATA.
func (s *Seek) Step(t *node.Task, file Ref, offset int64) (int64, error) {
	data, err := node.Do[int64](t, &s.ask, file.Inode.Home, seekHole{File: file, Offset: offset})
	if err != node.ErrWait {
		s.ask = node.Ask{}
	}
	return data, err
}
