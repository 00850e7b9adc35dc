package job

import (
	"fmt"

	"rookery/internal/codec"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// A job claims its name at a home that the name's hash gives. A release may be on its way there, so before the home
// refuses a claim it asks the holder's anchor.
//
// Invariant: no two jobs that have started, and have not been discarded, have one name.

func init() { codec.Register((*claimName)(nil), releaseName{}, findName{}, hasJob{}, (*naming)(nil)) }

type names struct{ holders map[string]message.JobID }

var namesPart = node.NewPart(func(*node.Node) *names { return &names{map[string]message.JobID{}} })

// claimName is answered with the job that has the name from then on.
type claimName struct {
	Name string
	Job  message.JobID

	asked message.JobID
	ask   node.Ask
}

func (r *claimName) Serve(t *node.Task) (any, error) {
	for holders := namesPart.Of(t.Node).holders; ; r.ask = (node.Ask{}) {
		if !r.ask.Begun() {
			holder, held := holders[r.Name]
			if r.asked = holder; !held {
				holders[r.Name] = r.Job
				return r.Job, nil
			}
		}
		exists, err := node.Do[bool](t, &r.ask, node.ID(r.asked.Anchor(t.Node.Kernels())), hasJob{r.asked})
		if exists || err != nil {
			return r.asked, err
		}
		_, _ = releaseName{r.Name, r.asked}.Serve(t)
	}
}

type hasJob struct{ Job message.JobID }

func (r hasJob) Serve(t *node.Task) (any, error) {
	return part.Of(t.Node).find(r.Job) != nil || importsPart.Of(t.Node).find(r.Job) != nil, nil
}

type releaseName struct {
	Name string
	Job  message.JobID
}

func (r releaseName) Serve(t *node.Task) (any, error) {
	if holders := namesPart.Of(t.Node).holders; holders[r.Name] == r.Job {
		delete(holders, r.Name)
	}
	return nil, nil
}

func giveUpName(n *node.Node, name string, job message.JobID) {
	if name != "" {
		n.Post(hashedHome(n, name), releaseName{name, job})
	}
}

// claimName returns nil once the job has its name, if it wants one.
func (l *launch) claimName(t *node.Task, j *job) error {
	name := j.start.Name
	if name == "" {
		return nil
	}
	holder, err := node.Do[message.JobID](t, &l.name, hashedHome(t.Node, name), &claimName{Name: name, Job: j.id})
	if err == nil && holder != j.id {
		return fmt.Errorf("--name: job %d is called %s: choose another name, or first use `rookery attach` or `rookery kill --discard`", holder, name)
	}
	return err
}

// findName is answered with a message.JobID, which is 0 if there is none.
type findName struct{ Name string }

func (r findName) Serve(t *node.Task) (any, error) { return namesPart.Of(t.Node).holders[r.Name], nil }

// naming answers a FindJob.
type naming struct {
	client machine.Peer
	name   string
	ask    node.Ask
}

func (r *naming) Serve(t *node.Task) (any, error) {
	switch id, err := node.Do[message.JobID](t, &r.ask, hashedHome(t.Node, r.name), findName{r.name}); {
	case err != nil:
		return nil, err
	case id == 0:
		refuse(t.Node, r.client, "%q is not the id or the name of a job: see `rookery jobs`", r.name)
	default:
		t.Node.TellClient(r.client, id)
	}
	return nil, nil
}
