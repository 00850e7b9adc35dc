package replica

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/parallel"
	"rookery/internal/replication/diskio"
	"rookery/internal/replication/wal"
)

// Salvage brings back what it can of a chip that cannot start, in one process and with no quorum. Nothing is promised of the result:
// each kernel comes from the furthest log that can be read, which may lack what was confirmed, and they need not agree.

// A Copy is a copy of an instance's disk, which Salvage may write to.
type Copy struct {
	Instance int
	Disk     diskio.Disk
	// Aside says that its host has stopped using it, for fear that the chip was being put back to a backup.
	Aside bool
}

// Remnant is what has become of one kernel.
type Remnant struct {
	// Machine is nil if nothing is left.
	Machine machine.Machine
	// Entries is how long its log had grown.
	Entries uint64
	// Trouble says why it is lost, or is known to be behind.
	Trouble error
}

var (
	errNoLog      = errors.New("no copy of its log can be read")
	errDamagedLog = errors.New("the furthest copy of it is damaged, so what came later may be missing")
)

// A leftLog is what a copy has of one kernel.
type leftLog struct {
	*wal.Store
	// trouble is errDamagedLog if it is known that there may have been more.
	trouble error
	from    Copy
}

// A History is what has become of each kernel, by disks of which none has parted ways with another (wal/lineage.go).
type History struct {
	Remnants []Remnant
	// Outvoted says that most seats of some kernel use logs of the first history, and so would refuse this one.
	Outvoted bool
}

// Salvage yields one History, unless the chip has gone on from a backup and disks are left of what it gave up. Nothing says which that is,
// and it may have the later terms. So each is replayed by itself, and first that with the most logs in use.
//
// It uses cfg's Layout, Chip, Factory and Host.Now, and replays so many kernels at once. What cannot be read counts as missing.
func Salvage(cfg Config, copies []Copy, atOnce int) iter.Seq[History] {
	return func(yield func(History) bool) {
		var disks []leftLogs
		for _, c := range copies {
			logs := make(leftLogs, cfg.Layout.Kernels)
			_ = readCopy(&cfg, c, logs)
			disks = append(disks, logs)
		}
		all := historiesOf(familiesOf(disks))
		if len(all) == 0 {
			all = append(all, make(leftLogs, cfg.Layout.Kernels))
		}
		for _, logs := range all {
			if !yield(History{reviveAll(cfg, logs, atOnce), all[0].outvote(logs, cfg.Layout)}) {
				return
			}
		}
	}
}

// shareChunks lets each of a kernel's logs read the chunks of all. It lists their disks, which other kernels' logs are on too.
func shareChunks(stores []leftLog) {
	defer diskio.Catch(new(error)) // a replay will meet that again
	for _, s := range stores {
		s.Chunks().Spares = nil
		for _, other := range stores {
			s.Chunks().Spares = append(s.Chunks().Spares, other.Chunks())
		}
	}
}

func reviveAll(cfg Config, logs leftLogs, atOnce int) []Remnant {
	for _, stores := range logs {
		shareChunks(stores)
	}
	leaders, remnants := make([]*leader, len(logs)), make([]Remnant, len(logs))
	_ = parallel.Each(len(logs), atOnce, func(kernel int) error {
		leaders[kernel], remnants[kernel].Trouble = revive(cfg, kernel, logs[kernel])
		if l := leaders[kernel]; l != nil {
			remnants[kernel].Machine, remnants[kernel].Entries = l.engine.machine, l.g.store.Log.LastIndex()
		}
		return nil
	})
	deliverRest(leaders)
	return remnants
}

// readCopy adds the logs of a disk to those of their kernels, but for any that has been emptied.
func readCopy(cfg *Config, c Copy, stores leftLogs) (err error) {
	defer diskio.Catch(&err)
	var j *wal.Journal
	if cfg.Layout.IsKeeper(c.Instance) {
		j = wal.ReadJournal(c.Disk, cfg.Chip, cfg.policy())
		c.Disk = j
	}
	names, err := c.Disk.List()
	diskio.Must(err)
	var prefixes []string // of any tenure: a host that was removed may have the only copy
	for _, name := range names {
		prefixes = append(prefixes, prefixOf(name))
	}
	slices.Sort(prefixes)
	for _, prefix := range slices.Compact(prefixes) {
		var kernel uint
		if _, err := fmt.Sscanf(prefix, "k%d", &kernel); err != nil || kernel >= uint(len(stores)) {
			continue
		}
		s := &wal.Store{Disk: c.Disk, Prefix: prefix, Chip: cfg.Chip, Policy: cfg.policy()}
		s.Log = s.ReadBest()
		left, doubt := leftLog{Store: s, from: c}, s.Doubt
		if doubt == wal.DoubtCorrupt || j.Spoilt() {
			left.trouble = errDamagedLog
		}
		// The empty log of a new kernel has no doubt, unlike one that has taken the place of a lost one.
		if s.Log.Last().Index > 0 || prefix == wal.StorePrefix(int(kernel)) && doubt == "" {
			stores[kernel] = append(stores[kernel], left)
		}
	}
	return nil
}

// revive replays the furthest of a kernel's logs. If that fails, it does so again as far as went well. Failing that too it
// settles for the checkpoint, and then for the next log.
func revive(cfg Config, kernel int, stores []leftLog) (_ *leader, trouble error) {
	slices.SortStableFunc(stores, func(a, b leftLog) int {
		p, q := a.Log.Last(), b.Log.Last()
		return cmp.Or(cmp.Compare(q.Term, p.Term), cmp.Compare(q.Index, p.Index))
	})
	for _, s := range stores {
		vouches := func(other leftLog) bool { return other.trouble == nil && other.Log.Last() == s.Log.Last() }
		ends := []replayEnd{wholeLog, {}, {window: s.Log.Base.Index}}
		for i := range ends {
			l, err := replayStore(cfg, kernel, s.Store, ends[i])
			if err == nil {
				if !slices.ContainsFunc(stores, vouches) {
					trouble = cmp.Or(trouble, s.trouble)
				}
				return l, trouble
			}
			if trouble = cmp.Or(trouble, err); l == nil {
				break
			}
			if l.engine.release(); i == 0 {
				ends[1] = replayEnd{l.progress.begun, l.progress.ran}
			}
		}
	}
	return nil, cmp.Or(trouble, errNoLog)
}

// deliverRest applies the messages that were on their way, and those that they cause, since a page or a name may be in one.
// No thread runs. Two kernels that disagree about what has been sent hear no more from each other.
func deliverRest(leaders []*leader) {
	const mostRounds = 64
	agree := func(from, to *leader) bool {
		out, in := from.post.link(machine.Peer(to.g.kernel)), to.post.link(machine.Peer(from.g.kernel))
		return out.Acked <= in.Taken && in.Taken <= out.Sent
	}
	var pairs [][2]*leader
	for _, from := range leaders {
		for _, to := range leaders {
			if from != nil && to != nil && from != to && agree(from, to) && agree(to, from) {
				pairs = append(pairs, [2]*leader{from, to})
			}
		}
	}
	for round, moved := 0, true; moved && round < mostRounds; round++ {
		moved = false
		for _, pair := range pairs {
			moved = pair[1].takeRest(pair[0]) || moved
		}
	}
}

// takeRest applies what another kernel has sent this one, and reports whether there was any.
func (l *leader) takeRest(from *leader) (moved bool) {
	peer := machine.Peer(from.g.kernel)
	out, in := from.post.link(machine.Peer(l.g.kernel)), l.post.link(peer)
	if in.Taken == out.Sent || l.halted != "" {
		return false
	}
	defer func() {
		if recover() != nil { // a third kernel is behind. What this one holds can still be read
			l.halted = "it cannot follow the others"
		}
	}()
	var inputs []machine.Input
	for _, payload := range out.Queue[in.Taken-out.Acked:] {
		inputs = append(inputs, machine.Input{From: peer, Payload: payload})
	}
	in.Taken = out.Sent
	e := l.engine
	e.machine.Apply(0, 0, 0, inputs) // no time passes, so no timer fires
	l.enqueueAll(e.outputs)
	e.outputs = nil
	return true
}

// enqueueAll queues the messages for other kernels.
func (l *leader) enqueueAll(outputs []output) {
	for _, out := range outputs {
		if out.verdict == nil && !out.to.IsClient() {
			l.post.enqueue(out)
		}
	}
}
