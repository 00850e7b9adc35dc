package job

import (
	"cmp"
	"slices"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// This file gives an export the files that only one job has. message/ownfiles.go has the protocol. It starts no process, so it
// needs no folder's server, and changes nothing.

func init() { codec.Register((*viewReader)(nil)) }

type viewReaders struct{ of map[machine.Peer]*viewReader }

var viewReadersPart = node.NewPart(func(*node.Node) *viewReaders { return &viewReaders{map[machine.Peer]*viewReader{}} })

// A viewReader is counted among its job's serving.
type viewReader struct {
	job     *job
	peer    machine.Peer
	wants   message.ViewPart
	view    *message.View // that has yet to be sent
	placed  bool          // it has its mounts where they are now
	places  fs.MountPlaces
	volumes node.Round // asks which of the job's are still there
	covered []string   // as the view has them
	trees   []ownTree  // that are left
	begun   bool       // the first of those
	sending sending
	recheck fs.Survey
	done    message.Done
	gone    bool
}

type ownTree struct {
	guest string
	top   fs.Ref
}

// receive reports whether a client's message was for a reader.
func (s *viewReaders) receive(n *node.Node, from machine.Peer, m any) bool {
	switch m := m.(type) {
	case message.ReadView:
		s.open(n, from, m)
	case message.Credit:
		if r := s.of[from]; r != nil {
			r.sending.credit += m.Bytes
			r.job.changed.WakeAll()
		}
	default:
		return false
	}
	return true
}

func (s *viewReaders) open(n *node.Node, from machine.Peer, m message.ReadView) {
	j, view := part.Of(n).find(m.Job), message.View{Absent: true}
	switch imported := importsPart.Of(n).find(m.Job); {
	case imported != nil:
		j, view = imported.files, imported.view
	case j == nil:
		n.TellClient(from, unknown(m.Job))
		return
	case j.root != nil && j.outer == nil && j.start.Emulated == nil:
		if view = j.describeView(n); m.Wants != message.WantsView {
			s.begin(n, from, j, m.Wants).view = &view
			return
		}
	}
	if m.Wants == message.WantsView || view.Absent {
		n.TellClient(from, view)
		return
	}
	r := s.begin(n, from, j, m.Wants)
	r.view, r.placed = &view, true
}

// begin sends a client the own files of a job.
func (s *viewReaders) begin(n *node.Node, to machine.Peer, j *job, wants message.ViewPart) *viewReader {
	s.detach(to)
	j.serving++
	s.of[to] = &viewReader{job: j, peer: to, wants: wants, trees: j.ownTrees(), sending: sending{credit: n.Self().UnderWay()}}
	n.Spawn(s.of[to])
	return s.of[to]
}

func (s *viewReaders) detach(client machine.Peer) {
	if r := s.of[client]; r != nil {
		r.gone = true
		delete(s.of, client)
		r.job.changed.WakeAll()
	}
}

// describeView has the mounts where the job asked for them.
func (j *job) describeView(n *node.Node) message.View {
	view := message.View{Image: cmp.Or(j.start.Image, n.Config.Image), Root: j.start.Root, User: j.start.User, SavesImage: j.savesRoot()}
	view.UID, view.GID = j.view.Job.Owner.UID, j.view.Job.Owner.GID
	view.OwnRoot = slices.ContainsFunc(j.ownTrees(), func(tree ownTree) bool { return tree.top != j.view.Top() })
	for _, m := range j.start.Mounts {
		if m.Volume != "" {
			view.Volumes = append(view.Volumes, m)
		} else if m.Dir != "" {
			view.Folders = append(view.Folders, m.Guest)
		}
	}
	if j.start.JobPath != "" {
		view.Folders = append(view.Folders, "/job")
	}
	return view
}

// ownTrees has each before those that are mounted in it.
func (j *job) ownTrees() (trees []ownTree) {
	if j.start.WritableRoot {
		trees = append(trees, ownTree{"/", j.view.Mounts.Root})
	}
	if j.start.JobPath == "" {
		trees = append(trees, ownTree{"/job", j.view.Top()})
	}
	for i, top := range j.mounted {
		if m := j.start.Mounts[i]; m.Dir+m.Volume == "" && !m.ReadOnly {
			trees = append(trees, ownTree{m.Guest, top})
		}
	}
	return trees
}

// Serve implements node.Request.
func (r *viewReader) Serve(t *node.Task) (any, error) {
	n := t.Node
	if r.view != nil {
		if err := r.updateView(t); err != nil {
			return nil, err
		}
		n.TellClient(r.peer, *r.view)
		r.view, r.covered = nil, r.view.Covered()
	}
	for ; len(r.trees) > 0; r.trees = r.trees[1:] {
		if !r.begun && r.wants == message.WantsFiles {
			n.TellClient(r.peer, message.OwnTree{Guest: r.trees[0].guest})
			r.begun, r.sending.heirs = true, map[string]string{}
			for _, dir := range r.covered {
				if relative, within := strings.CutPrefix(dir, strings.TrimSuffix(r.trees[0].guest, "/")+"/"); within {
					r.sending.covered = append(r.sending.covered, relative)
				}
			}
		}
		if r.begun && r.sending.sendTree(t, r.trees[0].top, r.peer, r.gone) != nil {
			return nil, r.job.changed.Wait(t)
		}
		if err := r.stamp(t); err != nil {
			return nil, err
		}
		r.done.Failure, r.done.Partial = cmp.Or(r.done.Failure, r.sending.failure), r.done.Partial || r.sending.tooLong
		r.sending, r.begun = sending{credit: r.sending.credit}, false
	}
	if !r.gone {
		n.TellClient(r.peer, r.done)
		delete(viewReadersPart.Of(n).of, r.peer)
	}
	r.job.serving--
	r.job.changed.WakeAll()
	return nil, nil
}

// updateView finds what has become of the job's mounts. Its only error is ErrWait.
func (r *viewReader) updateView(t *node.Task) error {
	if !r.placed {
		places, err := r.places.Step(t, r.job.view.Mounts)
		if err != nil {
			return err
		}
		r.view.MoveMounts(places, r.job.start.Var)
		r.placed = true
	}
	for _, v := range r.job.volumes[r.volumes.Len():] {
		r.volumes.Ask(t, fs.Registrar(t.Node), fs.CheckVolume{Number: v.volume.Number})
	}
	if err := r.volumes.Wait(); err != nil {
		return err
	}
	for i, v := range r.job.volumes {
		if _, err := r.volumes.Answer(i); err != nil {
			r.view.ForgetVolume(v.name)
		}
	}
	return nil
}

// stamp surveys a tree, and names what is not as it has been sent, since a process may have outlived the job. Its only error is ErrWait.
func (r *viewReader) stamp(t *node.Task) error {
	now, err := r.recheck.Step(t, r.trees[0].top)
	if err == node.ErrWait {
		return err
	}
	const mostNamed = 100
	outdated := r.sending.found.Outdated(now) // after a failure, that is all
	for range mostNamed {
		if c := outdated.Take(t.Node); c != nil && !r.gone {
			t.Node.TellClient(r.peer, message.Unsteady{Path: c.Path})
		}
	}
	if !r.gone {
		t.Node.TellClient(r.peer, message.Stamp{Guest: r.trees[0].guest, Sum: now.Sum()})
	}
	return nil
}
