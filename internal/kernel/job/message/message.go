// Package message is what a client and a job's anchor kernel say to each other, through codec.
//
// One attachment carries one job, or one question:
//
//	client                        kernel
//	Start, or Attach         ->
//	                         <-   Refused, which may come at any time and is the end; or else
//	                         <-   Attached
//	Data, End, Signal, ...  <->   Data, Credit, Signalled
//	                         <-   Exited, after the last Data of stdout and stderr
//	Credit                  <->   Change, each followed by the Data of its file
//	                         <-   Done
//	Collected                ->
//
//	List, ListJobs or Kill   ->
//	                         <-   Processes, Jobs or Killed
//
// Channels never push back, so bulk data is sent only against credit. If the attachment of a lasting job
// ends before Collected, another can have all of it again.
package message

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/chaos"
	"rookery/internal/kernel/event"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/ipc/socket/netmsg"
	"rookery/internal/machine"
	"rookery/internal/storage/image"
)

func init() {
	codec.Register(Start{}, Signal{}, Stop{}, Size{}, List{},
		Refused{}, Signalled{}, Exited{}, Change{}, Withdrawn{}, Done{}, Processes{})
}

// Start asks for a job.
type Start struct {
	// Args[0] is looked for along the PATH in Env, unless it has a slash.
	Args, Env []string
	// User is USER or USER:GROUP, each a name in the image or a number. It owns the job's folders. Empty is root.
	User string
	// DefaultHome says that the HOME in Env is root's only because nobody has given another.
	DefaultHome bool
	// Name, unless it is empty, stands for the job's id until it has been collected.
	Name string
	// Owner is the user whose key has started it, or empty for the administrator. The kernel sets it.
	Owner string
	// In, unless it is 0, is a job of the same anchor whose files, environment and user this one has, and with which it ends.
	// Copies says that it only runs Carried to copy files, which it may do until that job is collected.
	In     JobID
	Copies bool
	// Drafts, unless it is empty, begins the name of each file that such a job writes, and of no other.
	Drafts string
	// Chore says that it does the work of a command such as `export`, and leaves no result. Only the administrator has any.
	Chore bool
	// Image, unless it is zero, takes the place of the chip's. It needs Root.
	Image image.Hash
	// Umask is the first process's. If it is nil, that is 022.
	Umask *uint32
	// Cwd is absolute, or relative to /job.
	Cwd string
	// Folder is the tree that /job starts as, if no folder of the host's is there.
	Folder image.Hash
	// Dir is the host's path of the folder that was given with --dir, for people.
	Dir string
	// JobPath is the Guest of the mount that /job is a link to, if it is one.
	JobPath string
	// Claims have the job refused while another has another folder at one of those paths.
	Claims []PathClaim
	// Root, if it is set, is the image with a directory at every mount point. The next four need it.
	// Its "job" may be a symbolic link to one of them.
	Root image.Hash
	// Var is the path in Root of the directory that /var is or leads to, with no slash at either end, if Root has that.
	Var string
	// Mounts are more folders, each after any that it is in.
	Mounts []Mount
	// WritableRoot gives the job a layer of its own over Root. SaveImage, unless it is empty, has the changes in that
	// sent back if the job's status is 0, for the client to keep under that name.
	WritableRoot bool
	SaveImage    string
	// Emulated is nil for an ordinary job.
	Emulated *Emulated
	// Network is nil for a job that reaches nothing outside the chip.
	Network *netmsg.Rules
	// Nonce is random, and tells this client from any other that the chip has given the same numbers.
	Nonce uint64
	// PID is the client's on its machine, and Machine names that.
	PID     int
	Machine Machine
	// Lasting makes the job outlive its client. Otherwise it is killed and forgotten when that detaches.
	Lasting bool
	// TemporaryChip says that the chip, and all that it keeps, ends with the client.
	TemporaryChip bool
	// Sweep kills the processes that are left when the job ends.
	Sweep bool
	// Detached says that the client wants nothing after Attached.
	Detached bool
	// NoInput says that the client will send only the end of stdin, as of /dev/null.
	NoInput bool
	// Timeout, if positive, is after how many nanoseconds the kernel acts as on Stop.
	Timeout int64
	// Memory and PIDs, unless they are 0, bound the memory and the threads of all its processes together.
	Memory uint64
	PIDs   int
	// Priority puts the job before those with a lower one, in the queues for cores and memory.
	Priority int
	// Carried is a tree that holds one program from the host, or zero. That program runs if Args[0]
	// has a slash and leads into none of the job's folders, or has none and is not on the PATH.
	Carried image.Hash
	// Terminal, if set, makes stdin and stdout a terminal of this size, and stderr too unless it is
	// to be kept apart.
	Terminal    *Size
	StderrApart bool
	// TerminalModes, unless it is nil, are those of the user's terminal.
	TerminalModes *abi.Termios
	// Input is what the first client has for stdin, for a client that attaches later.
	Input Source
	// InputFile says more of that, if it is a regular file.
	InputFile InputFile
	// InputWaits is how many bytes were in that when the job was started, if it is a pipe, a socket or a device.
	InputWaits int
	// OutputFiles describes those of stdout and stderr that are regular files.
	OutputFiles [Streams]*OutputFile
	// OneOutput makes stderr the same pipe as stdout, if there is no Terminal.
	OneOutput bool
	// OpenedTwice says that the two OutputFiles are one file, with an offset for each.
	OpenedTwice bool
	// Closed says which of descriptors 0, 1 and 2 the first process begins without.
	Closed [3]bool
	// Unkept asks for a note if it leaves files in a /job that is not the host's.
	Unkept bool
	// Count asks for the job's counters.
	Count bool
	// Observe asks for an event.Batch now and then. All have come before Done, if Count is set too.
	Observe bool
	// Profile asks for samples in those batches.
	Profile bool
	// Lockstep has all the threads of an observed job get on at one pace, whatever the host gives them.
	Lockstep bool
	// Detail is for a job that has both of those.
	Detail event.Detail
	// Jostle has threads that share memory take short turns, so that their races show.
	Jostle bool
	// Chaos, unless it is nil, has the job run as a seed chooses. It rules out Profile and Lockstep.
	Chaos *chaos.Options
	// Debug starts the first process halted, for a debugger: see package debug.
	Debug bool
	// Crashes asks for a debug.Crash when any of its processes has one.
	Crashes bool
}

// SharesInput reports whether the client takes DescriptorCalls for stdin, in place of sending it.
func (s *Start) SharesInput() bool { return s.Emulated != nil && !s.Lasting && s.Input.Regular }

// Trees lists those that kernels read. Some may be zero.
func (s *Start) Trees() []image.Hash {
	trees := []image.Hash{s.Folder, s.Carried, s.Root, s.Image}
	for _, m := range s.Mounts {
		trees = append(trees, m.Folder)
	}
	return trees
}

// A PathClaim is of the Guest of a live Mount.
type PathClaim struct {
	Path string
	// Way has the directory that the client finds for the path, and then those for each shorter one.
	Way []foldermsg.FileID
}

// A Mount is a folder that appears at Guest, which is clean and absolute.
type Mount struct {
	Guest    string
	ReadOnly bool
	// Live, unless it is zero, is the host's folder that appears there, and Dir its path. Its server must attach (package foldermsg).
	Live  foldermsg.Folder
	Dir   string
	Terms foldermsg.Terms
	// Offered is the Account of Live as a user has named it. The kernel sets it, and gives Live one that is only that user's.
	Offered foldermsg.Account
	// Volume, unless it is empty, is the name of the chip's volume that appears there.
	Volume string
	// Existing refuses the job unless some earlier one has had that volume.
	Existing bool
	// Folder is the tree that any other starts as. Its changes go nowhere.
	Folder image.Hash
}

// Signal is for the job's first process, or its whole process group. Number 0 does nothing to them.
type Signal struct {
	Number int
	Group  bool
	// Insistent puts Signalled off while the job waits for a kernel, and so cannot take the signal.
	Insistent bool
	// Ignored says that the job began with it ignored, as under nohup. So it is no wish to have the job over.
	Ignored bool
}

// Signalled says that a Signal has been delivered.
type Signalled struct{}

// Stop says that the time is up, and ends all processes of the job: by SIGTERM, so that make removes what is half made, and
// soon afterwards by SIGKILL.
type Stop struct{}

// Size is that of a terminal. On its own it says that the size has changed.
type Size struct{ Rows, Columns uint16 }

// Exit statuses that are not the guest's own.
const (
	TimedOut      = 124
	Failure       = 125
	CannotExecute = 126
	NotFound      = 127
)

// Refused says that the job did not start, or that it is not this client's to have.
type Refused struct {
	Status int
	Reason string
	// Absent says that the program itself is what is missing.
	Absent bool
	// NeverRan tells the client that asked for a job, and has heard nothing, that it may ask again.
	NeverRan bool
	// PathTaken says that it may ask again with another JobPath.
	PathTaken bool
	// Full says that it may ask another kernel.
	Full bool
}

// Exited tells how the job's first process ended.
type Exited struct {
	Code     int
	Signal   int
	TimedOut bool
	// Input is how many bytes of stdin the job's processes have read. In a regular file it is the Own of a last MoveOffset.
	Input int64
}

// Status is the exit status of the command that ran the job.
func (e Exited) Status() int {
	switch {
	case e.TimedOut:
		return TimedOut
	case e.Signal != 0:
		return 128 + e.Signal
	}
	return e.Code
}

// Change says what is now at a path in a root that is to be saved. A directory comes before anything in it, and what is
// not mentioned is as in Root. No path is mentioned twice.
type Change struct {
	Path string // "" is its top
	// Mode is zero if the path, and all that was below it, is gone.
	Mode     image.Mode
	Mtime    int64
	Size     int64
	UID, GID uint32
	Xattrs   image.Xattrs
	// Target is where a symbolic link points.
	Target string
	// Content, if not zero, names the bytes of a file, and Link, if not empty, is an earlier Change
	// of the same file. With neither, Data follows.
	Content image.Hash
	Link    string
}

// Cost is the credit that a Change takes.
func (c Change) Cost() int {
	return 64 + len(c.Path) + len(c.Target) + len(c.Link) + len(c.Xattrs)
}

// Withdrawn takes back the last Change, whose file could not be read whole.
type Withdrawn struct{}

// Done is the last word of a job.
type Done struct {
	Counters machine.Counters
	// CPUTime is the nanoseconds that a parent of its first process would have been told of.
	CPUTime int64
	// Notes are for the user: things that the kernels did to the job, or could not do for it.
	Notes []string
	// Problems name the files of its folders that were in conflict, or could not be changed. If there are any, the status is Failure.
	Problems []string
	// Borrowed has the tops of its folders whose servers have not followed its client's mounts.
	Borrowed []foldermsg.FileID
	// Failure, if not empty, says why the Changes are not all there.
	Failure string
	// Partial says that some files, which Notes name, could not be sent. They may hold what is gone from other paths.
	Partial bool
}

// List asks for the chip's processes.
type List struct {
	// Sample asks for Processes.Sample too.
	Sample bool
	// Partial does without kernels that are silent for longer than a take-over takes.
	Partial bool
}

// Processes answers List.
type Processes struct {
	List   []Process
	Sample Sample
	// Silent are the kernels whose processes are missing. Unreached are the pids of others that wait for those kernels.
	Silent, Unreached []int
}

// A Sample is a glance at what threads are doing.
type Sample struct {
	Waits []Wait
	Moves []Move
	// Files has, for some of the processes that wait for pages, the files that they map from the beginning.
	Files []MappedFile
}

// A Wait is so many threads of a process that were found waiting for the page with an address, or else
// so many of any that were in the call with a number.
type Wait struct {
	PID     int
	Fault   bool
	What    uint64
	Threads int
}

// A Move is a recent migration.
type Move struct {
	TID  int   `json:"tid"`
	From int   `json:"from"`
	To   int   `json:"to"`
	Time int64 `json:"time"`
}

// A MappedFile has Content if it is in the store.
type MappedFile struct {
	PID         int
	Path        string
	Content     image.Hash
	Start, Size uint64
}

// Process is one line of `rookery ps`.
type Process struct {
	PID     int      `json:"pid"`
	Parent  int      `json:"ppid"`
	Kernel  int      `json:"kernel"`
	State   string   `json:"state"`
	Threads int      `json:"threads"`
	CPU     float64  `json:"cpu_seconds"`
	Memory  uint64   `json:"memory_bytes"`
	Name    string   `json:"name"`
	Args    []string `json:"args"`
	Family  Family   `json:"-"`
	// Others are the kernels besides its home that its threads have run on.
	Others []int `json:"-"`
}
