package job

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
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
	whole   bool
	// records and files are jobs that it outlasts. The /job of the first has its archive, and the second has made its own files again.
	// That is nil if the view is Absent.
	records, files *job
	view           message.View
	// images are only named here, so that a census finds them.
	images []image.Hash
	// client is importing it, or else reading it, or is zero.
	client machine.Peer
}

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
		if j, maker := s.takeOver(n, from, m.Of); j != nil {
			j.files, j.view, maker.start.User = maker, m.View, m.User
		}
	case message.EndImport:
		if j, maker := s.takeOver(n, from, m.Records); j != nil {
			j.whole, j.client, j.records, j.images = true, 0, maker, m.Images
			if name := j.listing.Name; name != "" {
				n.Post(hashedHome(n, name), &claimName{Name: name, Job: j.listing.ID})
			}
		}
	case message.ReadRecords:
		s.sendRecords(n, from, m)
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

// takeOver has the files of a job that runs outlast it, for the one that a client is importing. It answers the client, and returns both or nil.
func (s *imports) takeOver(n *node.Node, client machine.Peer, id message.JobID) (*importedJob, *job) {
	j, maker := s.begunBy(client), part.Of(n).find(id)
	if j == nil || maker == nil || maker.root == nil || maker.outer != nil || maker.viewKept {
		refuse(n, client, "the job that was to hold an imported one's files has gone")
		return nil, nil
	}
	maker.viewKept = true
	n.TellClient(client, message.Imported{})
	return j, maker
}

func (s *imports) sendRecords(n *node.Node, to machine.Peer, m message.ReadRecords) {
	j, readers := s.find(m.Job), viewReadersPart.Of(n)
	if j == nil {
		n.TellClient(to, unknown(m.Job))
		return
	}
	if !m.Peek {
		if j.client != 0 {
			refuse(n, j.client, "%s", message.Displacement(m.Job))
			readers.detach(j.client)
		}
		j.client = to
	}
	readers.begin(n, to, j.records, message.WantsFiles)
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
	giveUpName(n, j.listing.Name, j.listing.ID)
	s.jobs = slices.DeleteFunc(s.jobs, func(other *importedJob) bool { return other == j })
	for _, maker := range []*job{j.records, j.files} {
		if maker != nil {
			n.Spawn(releaseFiles{maker})
		}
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
	// Records is the directory that has its archive.
	Records fs.Ref
	// Top is its own /job, if it has one.
	Top *fs.Ref
}

// Imported returns those of such a kernel.
func Imported(n *node.Node) (jobs []StoppedImport) {
	s := importsPart.Of(n)
	for _, d := range s.list(n) {
		j := s.find(d.ID)
		stopped := StoppedImport{Job: d, Records: j.records.view.Top()}
		if j.files != nil && !slices.Contains(j.view.Folders, "/job") {
			stopped.Top = new(j.files.view.Top())
		}
		jobs = append(jobs, stopped)
	}
	return jobs
}
