package folder

import (
	"fmt"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// All servers of a process have one budget of descriptors. Each use takes its own before it opens them, and has a ceiling beyond which
// it does without or is refused. So what is dispensable gives way first, and nothing fails halfway with EMFILE.
//
// Invariant: a quarter of the process's limit is never given out but to clients, and an eighth to nobody. So a client can always
// come to collect a job, or be told that there is no room.

// A use is what descriptors are taken for. Its value is its ceiling, in sixteenths of the limit.
type use int64

const (
	forWatches use = 4
	forCaches  use = 8
	// forBatches lets a server work on more than one file at a time.
	forBatches use = 8
	// forOpens and forLocks are for the files of jobs. A folder whose jobs have few of a kind may go on to forFew.
	forOpens   use = 8
	forLocks   use = 9
	forServers use = 11
	forFew     use = 12
	forClients use = 14
)

// mostServers leaves the jobs of each folder as many descriptors as its server takes.
func mostServers() int { return max(1, int(forFew.ceiling())/2/serverCost) }

// forJobs is the use of one more of a kind, of which a folder's jobs have so many.
func (u use) forJobs(have int) use {
	if have < descriptorShare() {
		return forFew
	}
	return u
}

// What each thing takes at most.
const (
	// serverCost has its top, mounts, link, ledger, locker, keepers and watcher, and those with which it works on one file.
	serverCost = 16
	// lockCost has the open file of one kind of lock, and its copy in the locker.
	lockCost = 2
	// readingCost has a file, that file open for reading, and its copy in the store.
	readingCost = 3
	// clientCost has a connection, and what comes over it.
	clientCost = 2
)

var descriptorLimit = sync.OnceValue(func() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it cannot fail
	return int(min(limit.Cur, 1<<30))
})

// descriptorShare is how many descriptors a server may keep for one purpose, other than the files that guests have open.
func descriptorShare() int { return max(4, min(descriptorLimit()/32, 1024)) }

var descriptorsTaken atomic.Int64

// take reports whether there is room for some descriptors. If so, giveBack must follow.
func (u use) take(count int) bool {
	for {
		taken := descriptorsTaken.Load()
		if taken+int64(count) > u.room() {
			return false
		} else if descriptorsTaken.CompareAndSwap(taken, taken+int64(count)) {
			return true
		}
	}
}

func (u use) ceiling() int64 { return int64(descriptorLimit()) * int64(u) / 16 }

// Retained descriptors cannot be closed at will. So they are counted apart, and keep out of what any use up to forLocks may take.
var descriptorsRetained atomic.Int64

// room is the ceiling for descriptorsTaken.
func (u use) room() int64 {
	return min(u.ceiling(), max(u, forServers).ceiling()-descriptorsRetained.Load())
}

func mostRetained() int64 {
	const spare = 128
	return (forServers - forLocks).ceiling() - spare
}

// mayRetainAny is false in a process with a low limit, or whose jobs have many files open.
func mayRetainAny() bool { return mostRetained() > 0 && descriptorsTaken.Load() < forWatches.ceiling() }

// takeRetained is take for one of those.
func takeRetained() bool {
	if descriptorsRetained.Add(1) > mostRetained() || !mayRetainAny() {
		giveBackRetained()
		return false
	}
	return true
}

func giveBackRetained() { descriptorsRetained.Add(-1) }

func giveBack(count int) {
	if descriptorsTaken.Add(-int64(count)) < 0 {
		panic("more descriptors have been given back than taken")
	}
}

// duplicate reports whether it has made another descriptor of a file, which is for closeTaken.
func (u use) duplicate(fd int) (_ int, made bool) {
	if !u.take(1) {
		return 0, false
	}
	fd, err := duplicate(fd)
	if err != nil {
		giveBack(1)
	}
	return fd, err == nil
}

func closeTaken(fd int) {
	unix.Close(fd)
	giveBack(1)
}

// takeBatch returns how many of some files may be read at once, which is at least one.
func takeBatch(wanted int) (size int, end func()) {
	size = max(1, min(wanted, descriptorShare()))
	for size > 1 && !forBatches.take((size-1)*readingCost) {
		size /= 2
	}
	return size, func() { giveBack((size - 1) * readingCost) }
}

// AdmitClient takes room for a client's connection to this process, until leave is called.
func AdmitClient() (leave func(), _ error) {
	if !forClients.take(clientCost) {
		return nil, errNoRoom("command")
	}
	return func() { giveBack(clientCost) }, nil
}

func errNoRoom(what string) error {
	return fmt.Errorf("the folders' server has no room for another %s within its limit of %d open files: "+
		"collect some jobs (see `rookery jobs`), or raise `ulimit -Hn` where it is started", what, descriptorLimit())
}
