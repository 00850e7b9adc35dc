package kernel

import (
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A process is killed only for what its job takes beyond its promise. No fault and no change of hosts makes a promise smaller.
//
// A job with a limit is promised that, wherever it runs, or its anchor's pool if that is less. The other jobs of a cohort (node/promise.go) are
// together promised a pool. Files, and the cohort's jobs whose limits were set aside in this pool, may take all but an eighth of that from them.
// Nothing else counts against them: no margin, no other cohort, and no job that another pool has set memory aside for.
//
// spec/promises is the model.

// A judgement says what a dry pool does about a kernel that wants more.
type judgement struct {
	// beyond has the jobs that are beyond their promises. The Bytes of each are those that no limit covers.
	beyond proc.Holdings
	// promised is what the pool may come to hold, for all who are there now.
	promised uint64
}

// A cohort is what its jobs hold in a pool, within their limits and otherwise.
type cohort struct {
	node.Promise
	covered, uncovered uint64
}

// judge is given what the processes of this kernel's pool hold, and all that the pool is charged with or that a call waits for. It changes nothing.
func judge(n *node.Node, held *proc.Holdings, charged uint64) (j judgement) {
	j.beyond.Freeing = held.Freeing
	unowned := charged - min(charged, held.Bytes()) // files, mostly
	promiseTo, cohorts := promisesOf(n), map[int]*cohort{}
	limitOf := func(job *proc.Holding) uint64 { return min(job.Limit, promiseTo(job.Cohort, job.Job.Home).Alone) }
	for _, job := range held.Jobs {
		promise := promiseTo(job.Cohort, n.ID)
		if cohorts[promise.Since] == nil {
			cohorts[promise.Since] = &cohort{Promise: promise}
			j.promised += promise.Together
		}
		c, covered := cohorts[promise.Since], min(job.Bytes, limitOf(&job))
		if c.uncovered += job.Bytes - covered; n.PoolOf(job.Job.Home) == n.PoolOf(n.ID) {
			c.covered += covered
		} else {
			j.promised += covered
		}
	}
	j.promised = max(j.promised, n.PoolSize())
	runaway := unowned > n.PoolSize() && unowned > everPromised(n)
	for _, job := range held.Jobs {
		c, limit := cohorts[promiseTo(job.Cohort, n.ID).Since], limitOf(&job)
		overfull := (c.uncovered > c.Together/8 || runaway) && c.uncovered+c.covered+unowned > c.Together
		known := job.Cohort <= n.Pools.Version // or else its pools have yet to get here
		if known && job.Bytes > limit && (overfull || job.LargestPart() > max(c.Alone, limit)) {
			job.Bytes -= limit
			j.beyond.Jobs = append(j.beyond.Jobs, job)
		}
	}
	return j
}

// everPromised is the sum for all cohorts that there have been. Files are never let have more. So more than that, in no process's hands, has
// been taken without asking, and the eighth that is left to processes could let them go on taking it.
func everPromised(n *node.Node) (bytes uint64) {
	for version := range n.Pools.Version + 1 {
		if promise := n.PromiseTo(version, n.ID); promise.Since == version {
			bytes += promise.Together
		}
	}
	return bytes
}

// promisesOf returns n.PromiseTo, which it asks once for each cohort and pool.
func promisesOf(n *node.Node) func(cohort int, kernel node.ID) node.Promise {
	known := map[[2]int]node.Promise{}
	return func(cohort int, kernel node.ID) node.Promise {
		key := [2]int{cohort, n.PoolOf(kernel)}
		if _, found := known[key]; !found {
			known[key] = n.PromiseTo(cohort, kernel)
		}
		return known[key]
	}
}

// admitsFiles reports whether they may take the pool into debt, so that they and the pool have so many bytes. They may have an eighth of it whatever
// processes hold. Once they are most of what is there, they must leave the quarter that lenders keep from them.
func (j *judgement) admitsFiles(n *node.Node, files, charged uint64, toBlame bool) bool {
	if toBlame {
		charged += n.PoolSize() / 4
	}
	return charged <= j.promised || files <= leastForFiles(n)
}

// leastForFiles is the part of a pool for which a process may be killed. A call that wants more for them is refused.
func leastForFiles(n *node.Node) uint64 { return n.PoolSize() / 8 }
