package message

import (
	"fmt"
	"hash/crc32"

	"rookery/internal/codec"
	"rookery/internal/machine"
)

func init() {
	codec.Register(Attach{}, Launching{}, Attached{}, Collected{}, Kill{}, Killed{}, ListJobs{}, Jobs{}, AwaitsMemory(false), Lingers{}, AwaitsHolders{})
	codec.Register(AwaitsFolders(false))
}

// What a kernel keeps for clients that are not there. At a bound the writer waits, or the new job is refused.
const (
	// MostOutput is how much of stdout and stderr together is kept for one job.
	MostOutput = 64 << 20
	// MostFinished is how many jobs may wait on one kernel to be collected.
	MostFinished = 256
)

// A JobID names a job for ever, and says which kernel anchors it.
type JobID uint64

// JobOf is the job that an attachment starts, counted from the chip's JobBase. So a client knows its job even if it never hears an answer.
func JobOf(client machine.Peer, kernel, kernels int) JobID {
	return JobID(client.Number())*JobID(kernels) + JobID(kernel)
}

// Anchor is the kernel to ask about the job.
func (id JobID) Anchor(kernels int) int { return int(id % JobID(kernels)) }

// Attach asks to be a job's client, in place of any that it has.
type Attach struct {
	// Input is what the client has for stdin. It counts only if Resumes is 0.
	Input Source
	Left  OffsetLeft // likewise
	Job   JobID
	// Resumes, if not zero, is the first attachment of a client that had the job until its attachment expired.
	// That is refused if another client has come since.
	Resumes machine.Peer
	// Nonce is as in Start, and Latest is the last attachment on which that client was answered. With Resumes, they
	// show whether the chip has since been put back to a backup, after which it gives out the same numbers again.
	Nonce  uint64
	Latest machine.Peer
	PID    int // as in Start
	// Output is how much of each stream the client has already.
	Output [Streams]int64
	// A backup may also have the very attachment, and the job as it was earlier. That shows in the Sum of each stream up to Output, in
	// the end that the client has been told of, if any, or in that the job lacks some of the input that the client can no longer send again.
	Sums      [Streams]Sum
	Exited    *Exited
	InputGone int64
	// InOrder has stdout and stderr sent in the order in which they were written, so each may hold up the other.
	InOrder bool
	// Serves says that the client is going to have the job's folders served, once it knows them.
	Serves bool
	// Peek is for a client that only copies a finished job, and serves none of its folders. It is not kept waiting for a server.
	Peek bool
}

// An OffsetLeft is what a client has noted on its host of a stdin that is a regular file. It counts only if the Nonce is that of the job's last client.
type OffsetLeft struct {
	Nonce uint64
	// Offset is where that client has last left the file's, and Others is as in OffsetMoved.
	Offset, Others int64
	// Conflict says that another program has read bytes which the job had read ahead of the host.
	Conflict bool
}

// A Sum is the checksum of a stream from its start.
type Sum uint32

// With is the Sum after more bytes.
func (s Sum) With(data []byte) Sum { return Sum(crc32.Update(uint32(s), crc32.IEEETable, data)) }

// Launching goes before Attached, to a client that Serves, if the program has yet to start. That may be waiting for its folders.
type Launching struct{ Start Start }

// Attached answers Start, once the program has started, and Attach.
type Attached struct {
	// Start is how the job was asked for. It is sent only to a client that cannot know.
	Start *Start
	// Output is where each stream goes on. What lies between that and what was asked for has been written out
	// by another client, and is no longer kept. Sums go up to there.
	Output [Streams]int64
	Sums   [Streams]Sum
	// Input and Signals count the bytes of stdin and the signals that have come from this client.
	Input   int64
	Signals int
	// EarlierInput counts the bytes of stdin that came from the clients before it.
	EarlierInput int64
	// ForeignInput says that some of those were not from the first client's Source.
	ForeignInput bool
	// Had is what they have sent of this client's Source, if that is a regular file which one of them had too.
	Had *Extent
	// InputFailure is that with which one of them has ended it.
	InputFailure string
	Lookahead    Lookahead
	// Displaced are the job's earlier clients, which may be stopped with its messages yet to be handled. It is sent with Start.
	Displaced []Client
}

// Displacement is what a client tells its user when another has attached.
func Displacement(id JobID) string {
	return fmt.Sprintf("another client has attached to job %d, and gets its results", id)
}

// A Client names the process that has had a job, as in Start.
type Client struct {
	Nonce uint64
	PID   int
}

// A Machine has hashes of what tells a client's machine from others. Name outlasts a boot.
type Machine struct{ Boot, Name uint32 }

// Is takes a clone that has kept its name for the original.
func (m Machine) Is(other Machine) bool {
	return m.Boot != 0 && m.Boot == other.Boot || m.Name == other.Name
}

// Collected says that the job's output has been written and its files are in place, so that it can be forgotten.
type Collected struct{}

// Kill ends all processes of a job, as Stop does. Its results are kept, unless Discard is set.
type Kill struct {
	Job     JobID
	Discard bool
	// IfThere has a job that has been forgotten count as one that had ended before.
	IfThere bool
	// Nonce, if not zero, spares a job whose latest client has another.
	Nonce uint64
}

// Killed answers Kill, when the job has no process left.
type Killed struct {
	// Already says that it had ended before.
	Already bool
}

// ListJobs asks for the chip's jobs. Each kernel answers with Jobs, so one that is out of reach hides only its own.
type ListJobs struct {
	// Partial is as in List.
	Partial bool
}

// Jobs are those that one kernel anchors.
type Jobs struct {
	Kernel int
	List   []Job
	// Waiters are the jobs, of any anchor, that it keeps waiting.
	Waiters []Waiter
	// Silent says that it did not answer.
	Silent bool
}

// A Waiter is a job in a queue. The first has Place 1.
type Waiter struct {
	Job   JobID
	For   string
	Place int
}

// AwaitsMemory tells a client whether its job is now queued for that.
type AwaitsMemory bool

// Lingers tells a client that its job has waited for some seconds for the processes that the first has left.
type Lingers struct{}

// AwaitsFolders tells a client that wants its job over whether that waits for the servers of the job's folders.
type AwaitsFolders bool

// AwaitsHolders tells a client, once, that its job has waited long for the processes that hold its output, and goes on waiting.
type AwaitsHolders struct {
	First []Holder
	More  int
	// OnlyFiles says that none holds the output. They are then all that it has left, of which some can write its files.
	OnlyFiles bool
}

// A Holder is one of those.
type Holder struct {
	PID  int
	Name string
}

// What a job may wait for.
const (
	ForCores  = "cores"
	ForMemory = "memory"
	// These are for one that is Blocked.
	ForFolder = "folder"
	ForClient = "client"
)

// The states of a Job.
const (
	Queued  = "queued"
	Running = "running"
	// Blocked is running, but waits for a client or for the server of a folder.
	Blocked  = "blocked"
	Finished = "finished"
)

// Job is one line of `rookery jobs`.
type Job struct {
	ID    JobID  `json:"id"`
	Name  string `json:"name,omitempty"`
	Owner string `json:"owner,omitempty"`
	// In is the job whose files it has.
	In    JobID  `json:"in,omitempty"`
	State string `json:"state"`
	// Status is what `attach` will exit with, once the job has finished.
	Status   *int `json:"status"`
	Attached bool `json:"attached"`
	Kernel   int  `json:"kernel"`
	// Seconds is how long it has run.
	Seconds  float64  `json:"seconds"`
	Output   int64    `json:"output_bytes"`
	Dir      string   `json:"dir"`
	Args     []string `json:"args"`
	Priority int      `json:"priority,omitempty"`
	// WaitsFor and Place are those of its Waiter, if it is Queued. One that is Blocked has WaitsFor too.
	WaitsFor string `json:"waits_for,omitempty"`
	Place    int    `json:"place,omitempty"`
	// Unsettled says that its processes have ended, and that its folders have yet to confirm its changes. It has no Status until then.
	Unsettled bool `json:"unsettled,omitempty"`
	// Exit goes with that, and is its Status unless a folder reports a problem.
	Exit int `json:"-"`
	// Family is that of its processes.
	Family Family `json:"-"`
}

// HasEnded reports whether the job needs no more of the chip than that it keeps its results and its changes.
func (j Job) HasEnded() bool { return j.State == Finished || j.Unsettled }

// A Family is the kernels' own name for a job.
type Family struct {
	Home   int
	Serial uint64
}
