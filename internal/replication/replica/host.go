package replica

import (
	"math/rand/v2"
	"time"

	"rookery/internal/machine"
	"rookery/internal/replication/commit"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
	"rookery/internal/replication/wire"
	"rookery/internal/tuning"
)

// Times are nanoseconds on the host's clock.
const (
	never       = machine.Never
	microsecond = int64(time.Microsecond)
	millisecond = int64(time.Millisecond)
	second      = int64(time.Second)
)

// Config describes one instance to its Node.
type Config struct {
	Layout Layout
	ID     int
	// Chip tells this chip from any other. Every log has it, and one with another is not believed.
	Chip string
	// First says that no process has been this instance before, so that it may vote at once.
	First bool
	// Unborn says that no process has got as far as to speak for this instance, so that its disk lacks nothing even if it is empty.
	Unborn bool
	// Arrived, unless zero, is a version of the Layout since which no other process has been this instance on this host.
	Arrived int
	// Memo, if set, lets a majority recover without the other seats: see memo.go.
	Memo Memo
	// Mode says what waits for a sync.
	Mode commit.Mode
	// Boot names this boot of the host, unless the Mode saves by syncing. A log that was left unsealed in another boot counts as
	// old, if no rollback has seen to it.
	Boot string
	// FarApart says that frames cross a network. Those that can wait then do.
	FarApart bool
	Factory  machine.Factory
	Host     Host
	Disk     diskio.Disk
	Rand     *rand.Rand
	// MaxReplay is the execution time, and MaxLog the bytes of log, after which a checkpoint is due
	// even if it is dear.
	MaxReplay time.Duration
	MaxLog    int64
	// Rehearse, if it is not 0, has a busy kernel saved so often, and its log replayed each time: see rehearsal.go.
	Rehearse time.Duration
	// LogRoom, if it is not 0, is how much more of the host's memory a log may take, where that saves checkpoints.
	LogRoom int64
	// AbsentAfter, if it is not 0, is how long a recovery waits for a seat that it can do without. Only speed depends on it.
	AbsentAfter time.Duration
	// KernelsPerCore is about how many of the host's kernels share each of its cores. Only speed depends on it.
	KernelsPerCore int
	// Switches has the rules for cores.
	Switches *tuning.Board
	// Crowd, if set, says how many threads want each of the host's cores now.
	Crowd func() int
	// Busy, if set, says for what part of the time since it was last called the host's cores were in use.
	Busy func() float64
	// Date, if set, says how far the date is ahead of Host.Now, unless that is not known yet: see date.go.
	// set is how much of that comes of setting clocks.
	Date func() (ahead, set int64, known bool)
	// Outrun, if set, is told how far a machine's monotonic clock is ahead of the host's, which is the date less its setting.
	Outrun func(by int64)
	// Touched, if set, reports whether another program seems to have changed the first size bytes of a file since this was last asked: see scrub.go.
	Touched func(name string, size int64) bool
	// ChunkScrub, if it is not 0, is how many bytes of chunks a scrub reads back in turn: see chunkscrub.go.
	ChunkScrub int64
	// Room, if set, keeps the machines from filling the disk, of which LogSpace is kept free for the host's logs: see room.go.
	Room     Room
	LogSpace int64
	// Memory, if set, keeps stand-ins from filling the host: see memory.go.
	Memory Memory
	// MaxPeak, if set, is how much more memory a replay may need than its machine does now.
	MaxPeak int64
	// Failed, if set, is told when the disk has failed. Another process should take this one's place once that may have passed.
	// It will write its logs again. If they are in a journal, which has garbage too, they take so many bytes. Otherwise that is 0.
	Failed func(err error, journalled int64)
	// SyncLogs is for a Mode with flushes, and for a keeper that saves by syncing. It is as Host.Background, but may do the work and call done before it returns.
	SyncLogs func(work func() error, done func(error))
	// Rescue is for a Mode with flushes. It has a Rescuer do an order, and then calls done as Host.Background does.
	Rescue func(o commit.RescueOrder, done func(*commit.RescueReport))
	// Spares is what RescueFolders.Spares gave as the process began.
	Spares []string
	// Stable, if set, is told of each entry that a flush has covered, and keeps that apart from the disks: see Rollback.CheckStable.
	Stable func(kernel int, p wire.Position)
	// SyncStable, if set, makes that durable. It is called in the background, before a client sees the entry.
	SyncStable func() error
	// Observer, if set, is told all that kernels do here.
	Observer   Observer
	Breakpoint Breakpoint
}

func (cfg *Config) policy() wal.Policy { return wal.Policy{Mode: cfg.Mode, Boot: cfg.Boot} }

// Lane picks one of the connections to an instance.
type Lane int

const (
	// Urgent carries Raft, and all else that is small and must be seen at once.
	Urgent Lane = iota
	// Mail carries the channels. It need not be read while the Node does not want it: see Appetite.
	Mail
	// Bulk carries checkpoints, so that they delay no commit.
	Bulk
	// Lanes is their number.
	Lanes

	// AtLeisure is added to the lane of a frame that may wait a few milliseconds for others to the same host, since a packet
	// costs more than what is in it. A frame without it takes those along. It is only for instances that are FarApart.
	AtLeisure Lane = 4
)

// Host is the world outside a Node. Frames may be lost, repeated or reordered, but not altered.
// They are valid only during the call.
type Host interface {
	// Now is the time in Unix nanoseconds. It never goes back. Engines call it too.
	Now() int64
	Send(instance int, lane Lane, frame []byte)
	// SendClient sends to the client that last gave this token to ReceiveClient.
	SendClient(token uint64, frame []byte)
	// Flush says that the Node is about to wait for its disk, so frames should leave now.
	Flush()
	// Background does work that waits for the disk, perhaps on another goroutine. Then it calls done on the Node's own, before a Step.
	Background(work func() error, done func(error))
	// Logf tells people of something rare.
	Logf(format string, args ...any)
}

// Disk and File are what a Config is given to keep logs and checkpoints in.
type (
	Disk = diskio.Disk
	File = diskio.File
)

// Observer lets a test check that there is one history. It sees replays too.
type Observer interface {
	// Applied is called by an engine, just after it gave m the inputs of w. Its result is called once w is known to be committed, if ever.
	Applied(kernel int, w *Window, inputs []machine.Input, m machine.Machine) (committed func())
	// Sent gives a kernel's message, and its number on its channel.
	Sent(kernel int, to machine.Peer, number uint64, payload []byte)
	// Relayed is Sent at a relay, which may not have seen the messages before it.
	Relayed(kernel int, to machine.Peer, number uint64, payload []byte)
}
