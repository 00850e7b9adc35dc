package job

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
	"rookery/internal/kernel/shelf"
	"rookery/internal/kernel/vm"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

func init() { codec.Register(releaseFiles{}) }

// imports holds the jobs that came from an archive. They have no process, stream or folder, so they share nothing with other jobs
// but their place in the listing, and their own files. message/imported.go has their protocol.
type imports struct{ jobs []*importedJob }

var importsPart = node.NewPart(func(*node.Node) *imports { return new(imports) })

type importedJob struct {
	listing message.Job
	parts   shelf.Map[uint64, *importedPart]
	size    int64
	whole   bool
	// files is the job that has made its own files again, which it outlasts. It is nil if the view is Absent.
	files *job
	view  message.View
	// images are only named here, so that a census finds them.
	images []image.Hash
	// client is importing it, or else reading it, or is zero.
	client machine.Peer
}

type importedPart struct{ bytes []byte }

// Settled implements shelf.Record.
func (*importedPart) Settled() bool { return true }

// receive reports whether a client's message was about an imported job.
func (s *imports) receive(n *node.Node, from machine.Peer, m any) bool {
	switch m := m.(type) {
	case message.Import:
		if uint64(m.Job.ID) >= n.Config.JobBase || s.find(m.Job.ID) != nil {
			refuse(n, from, "this chip cannot take job %d: that id is in use, or is for a new job", m.Job.ID)
			break
		}
		s.jobs = append(s.jobs, &importedJob{listing: m.Job, client: from, view: message.View{Absent: true}})
	case message.KeepFiles:
		j, maker := s.begunBy(from), part.Of(n).find(m.Of)
		if j == nil || j.files != nil || maker == nil || maker.root == nil || maker.outer != nil || maker.viewKept {
			refuse(n, from, "the job that was to hold an imported one's files has gone")
			break
		}
		j.files, j.view, maker.viewKept, maker.start.User = maker, m.View, true, m.User
		n.TellClient(from, message.Imported{})
	case message.PutPart:
		if j := s.begunBy(from); j != nil {
			j.parts.Set(uint64(j.parts.Len()), &importedPart{m.Bytes})
			j.size += int64(len(m.Bytes))
			vm.Of(n).Keep(int64(len(m.Bytes)))
		}
	case message.EndImport:
		if j := s.begunBy(from); j != nil {
			j.whole, j.client, j.images = true, 0, m.Images
			if name := j.listing.Name; name != "" {
				n.Post(hashedHome(n, name), &claimName{Name: name, Job: j.listing.ID})
			}
			n.TellClient(from, message.Imported{})
		}
	case message.GetPart:
		s.sendPart(n, from, m)
	case message.Kill:
		j := s.find(m.Job)
		if j == nil {
			return false
		}
		if m.Discard {
			s.drop(n, j)
		}
		n.TellClient(from, message.Killed{Already: true})
	default:
		return viewReadersPart.Of(n).receive(n, from, m) || progressPart.Of(n).receive(n, from, m)
	}
	return true
}

func (s *imports) sendPart(n *node.Node, to machine.Peer, m message.GetPart) {
	switch j := s.find(m.Job); {
	case j == nil || m.Index < 0 || m.Index >= j.parts.Len():
		n.TellClient(to, unknown(m.Job))
	case m.Index > 0 && j.client != to && !m.Peek:
		refuse(n, to, "another client has attached to job %d, and gets its results", m.Job)
	default:
		if !m.Peek {
			j.client = to
		}
		n.TellClient(to, message.Part{Bytes: j.parts.Look(uint64(m.Index)).bytes, Count: j.parts.Len()})
	}
}

// detach is for an attachment that has ended.
func (s *imports) detach(n *node.Node, client machine.Peer) {
	viewReadersPart.Of(n).detach(client)
	progressPart.Of(n).detach(n, client)
	if j := s.begunBy(client); j != nil {
		s.drop(n, j)
	}
	for _, j := range s.jobs {
		if j.client == client {
			j.client = 0
		}
	}
}

func (s *imports) find(id message.JobID) *importedJob {
	for _, j := range s.jobs {
		if j.whole && j.listing.ID == id {
			return j
		}
	}
	return nil
}

func (s *imports) begunBy(client machine.Peer) *importedJob {
	for _, j := range s.jobs {
		if !j.whole && j.client == client {
			return j
		}
	}
	return nil
}

func (s *imports) drop(n *node.Node, j *importedJob) {
	vm.Of(n).Keep(-j.size)
	giveUpName(n, j.listing.Name, j.listing.ID)
	s.jobs = slices.DeleteFunc(s.jobs, func(other *importedJob) bool { return other == j })
	if j.files != nil {
		n.Spawn(releaseFiles{j.files})
	}
}

// releaseFiles waits until nobody uses those of an imported job that has been dropped.
type releaseFiles struct{ of *job }

func (r releaseFiles) Serve(t *node.Task) (any, error) {
	if j := r.of; j.stage != over || j.serving > 0 || len(j.visitors) > 0 {
		return nil, j.changed.Wait(t)
	}
	r.of.releaseView(t.Node)
	return nil, nil
}

func (s *imports) list(n *node.Node) (list []message.Job) {
	for _, j := range s.jobs {
		if j.whole {
			d := j.listing
			d.Kernel, d.Attached = int(n.ID), j.client != 0
			d.Args = proc.Abridge(d.Args, machine.MaxPayload/4/len(s.jobs))
			list = append(list, d)
		}
	}
	return list
}

// A StoppedImport is an imported job of a kernel that has stopped.
type StoppedImport struct {
	message.Job
	Parts [][]byte
	// Top is its own /job, if it has one.
	Top *fs.Ref
}

// Imported returns those of such a kernel.
func Imported(n *node.Node) (jobs []StoppedImport) {
	s := importsPart.Of(n)
	for _, d := range s.list(n) {
		j, stopped := s.find(d.ID), StoppedImport{Job: d}
		for index := range uint64(j.parts.Len()) {
			stopped.Parts = append(stopped.Parts, j.parts.Look(index).bytes)
		}
		if j.files != nil && !slices.Contains(j.view.Folders, "/job") {
			stopped.Top = new(j.files.view.Top())
		}
		jobs = append(jobs, stopped)
	}
	return jobs
}
