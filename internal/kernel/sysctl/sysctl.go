// Package sysctl holds what root may set about the machine: its name, and the files of /proc/sys that can be written.
//
// Each job has values of its own, as a container does, so no job can change what another sees. They are read far more
// often than set, and most jobs set none. So a kernel that knows nothing of a job uses the defaults, and a change is
// ordered at the job's anchor, which tells every kernel before it answers.
package sysctl

import (
	"cmp"
	"math"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/coherence"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*change)(nil), announce{}) }

// A Text is a setting that is a string, and a Number one that is not.
type (
	Text   uint8
	Number uint8
)

// The settings.
const (
	Hostname Text = iota
	Domainname
	CorePattern
	// Release is set only as a job is launched.
	Release
	texts
)

// Those of System V IPC bind the job's calls, and count the objects of the whole chip.
const (
	MsgMax Number = iota
	MsgMnb
	MsgMni
	SemMni
	ShmMax
	ShmMni
	// These are the identifier for the next new object, or NoNextID.
	MsgNextID
	SemNextID
	ShmNextID
	MqueueMsgMax
	MqueueMsgsizeMax
	PipeMaxSize
	numbers
)

// NoNextID is -1.
const NoNextID = math.MaxUint64

// Values are one job's. They are never changed in place.
type Values struct {
	Texts   [texts]string
	Numbers [numbers]uint64
}

var defaults = Values{
	Texts: [...]string{Hostname: abi.Hostname, Domainname: abi.DomainName, CorePattern: "core", Release: abi.KernelRelease},
	Numbers: [...]uint64{
		MsgMax: abi.MSGMAX, MsgMnb: abi.MSGMNB, MsgMni: abi.MSGMNI, SemMni: abi.SEMMNI, ShmMax: abi.SHMMAX, ShmMni: abi.SHMMNI,
		MsgNextID: NoNextID, SemNextID: NoNextID, ShmNextID: NoNextID,
		MqueueMsgMax: 10, MqueueMsgsizeMax: 8192, PipeMaxSize: 1 << 20,
	},
}

type state struct {
	// changed has the jobs whose values are not the defaults, and running those that are anchored here.
	changed map[node.Name]*Values
	running map[node.Name]*coherence.Line
}

var part = node.NewPart(func(*node.Node) *state {
	return &state{map[node.Name]*Values{}, map[node.Name]*coherence.Line{}}
})

// Of returns a job's values. The job's name has its anchor for a home.
func Of(n *node.Node, job node.Name) *Values {
	if v := part.Of(n).changed[job]; v != nil {
		return v
	}
	return &defaults
}

// Unchanged returns the values of every job, or nil if some job has set one.
func Unchanged(n *node.Node) *Values {
	if len(part.Of(n).changed) > 0 {
		return nil
	}
	return &defaults
}

// Begin is called at a new job's anchor.
func Begin(n *node.Node, job node.Name) { part.Of(n).running[job] = new(coherence.Line) }

// End forgets a job's values. A process that outlives it has the defaults, and cannot change them.
func End(n *node.Node, job node.Name) {
	s := part.Of(n)
	s.running[job].Abandon()
	delete(s.running, job)
	if s.changed[job] != nil {
		for _, id := range n.Everyone() {
			n.Post(id, announce{Job: job})
		}
	}
}

// Set gives the setting a value, on every kernel. It may return ErrWait.
func (which Text) Set(t *node.Task, ask *node.Ask, job node.Name, value string) error {
	return ask.Do(t, job.Home, &change{Job: job, Text: &which, String: value})
}

// Set is the same for a number.
func (which Number) Set(t *node.Task, ask *node.Ask, job node.Name, value uint64) error {
	return ask.Do(t, job.Home, &change{Job: job, Number: which, Value: value})
}

type change struct {
	Job    node.Name
	Text   *Text // or else Number counts
	String string
	Number Number
	Value  uint64

	telling node.Round
}

func (c *change) Serve(t *node.Task) (any, error) {
	line := part.Of(t.Node).running[c.Job]
	if line == nil {
		return nil, cmp.Or[error](c.telling.Wait(), abi.EPERM)
	}
	if err := line.Lock(t); err != nil {
		return nil, err
	}
	next := *Of(t.Node, c.Job)
	if c.Text != nil {
		next.Texts[*c.Text] = c.String
	} else {
		next.Numbers[c.Number] = c.Value
	}
	part.Of(t.Node).changed[c.Job] = &next // at once, for End to see
	if err := c.telling.AskAll(t, t.Node.Everyone(), announce{c.Job, &next}); err != nil {
		return nil, err
	}
	line.Unlock(t)
	return nil, nil
}

// announce has no Values for a job that has ended.
type announce struct {
	Job    node.Name
	Values *Values
}

func (a announce) Serve(t *node.Task) (any, error) {
	if a.Values == nil {
		delete(part.Of(t.Node).changed, a.Job)
	} else {
		part.Of(t.Node).changed[a.Job] = a.Values
	}
	return nil, nil
}

// Leftovers is zero once every job has ended.
func Leftovers(n *node.Node) int { return len(part.Of(n).changed) + len(part.Of(n).running) }
