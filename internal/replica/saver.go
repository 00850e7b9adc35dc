package replica

// The leader decides when to take a checkpoint by weighing its debt, the time that a replay would
// take now, against the cost of saving. A kernel whose compiler has just exited has much debt and
// little to save, so that is when most checkpoints are taken.
const (
	// A checkpoint costs about this much, on its three seats together.
	saveFixedCost   = 2 * millisecond
	saveCostPerByte = 4 // nanoseconds

	// It is taken when it costs less than 1/cheapRatio of the work since the last or, once the debt has
	// passed Config.MaxReplay, less than 1/dearRatio.
	cheapRatio = 60
	dearRatio  = 4

	// chainSlack is how much garbage a chain may hold beyond its live size.
	chainSlack = 4 << 20
)

type saver struct {
	chain *chainWriter // nil until this term's first checkpoint, which starts a chain
	// saveNext says that the window in flight is to be saved, and saving is the ledger of the one that
	// the engine is saving.
	saveNext bool
	saving   *ledger
	// saveWanted asks for a checkpoint whatever it costs, and wholeWanted that it start a new chain.
	saveWanted, wholeWanted bool
	// before is the engine's progress at the last checkpoint, and logged the bytes logged or sent since.
	before progress
	logged int64
	// The last checkpoint was ordered at saveOrdered, and took saveTook.
	saveOrdered, saveTook int64
}

func (l *leader) debt() int64 { return l.progress.spent - l.before.spent }

func (l *leader) saveDue() bool {
	if l.saving != nil {
		return false
	}
	cfg, unsaved := &l.n.cfg, l.progress.unsaved
	work, cost := l.progress.worked-l.before.worked, saveFixedCost+unsaved*saveCostPerByte
	overdue := func(times int64) bool {
		return l.debt() > times*int64(cfg.MaxReplay) && work > dearRatio*cost || l.logged > times*(cfg.MaxLog+unsaved/2)
	}
	if !l.saveWanted && work < cheapRatio*cost && !overdue(1) {
		return false
	}
	// Whatever the estimate says, the kernel does not spend most of its time being saved.
	if !l.saveWanted && !l.n.reached(l.saveOrdered+min(l.saveTook, 5*second)*dearRatio) {
		return false
	}
	// A backup that is still copying the last checkpoint would never finish one. It gets some time.
	for _, b := range l.backups {
		if b.checkpoint < l.g.store.log.base.index && !overdue(3) && !l.n.reached(b.pulledAt+silence) {
			return false
		}
	}
	return true
}

// orderSave returns where the engine is to save the window that has just committed, or nil.
func (l *leader) orderSave() *chainWriter {
	if !l.saveNext {
		return nil
	}
	if w := l.chain; w == nil || l.wholeWanted || w.tip.size > 2*w.live+chainSlack {
		l.dropChain()
		s := l.g.store
		s.growing = l.n.cfg.Rand.Uint64() | 1
		l.chain = &chainWriter{
			file: s.openChain(s.growing), syncs: s.syncs(),
			tip: checkpoint{chain: s.growing}, blocks: map[uint64]extent{},
		}
	}
	l.saving, l.saveOrdered = l.ledgerOfInputs(), l.n.now
	l.saveNext, l.saveWanted, l.wholeWanted, l.logged = false, false, false, 0
	return l.chain
}

// finishSave completes the checkpoint that the engine has written, and truncates the log behind it.
func (l *leader) finishSave() {
	l.addOutputs(l.saving)
	l.chain.finish(l.saving)
	must(l.chain.err)
	s := l.g.store
	if s.syncs() && l.chain.tip.chain != s.log.base.chain {
		must(s.disk.Sync())
	}
	s.replace(s.log.rebased(l.chain.tip))
	l.saving, l.before, l.saveTook = nil, l.progress, l.n.now-l.saveOrdered
	for _, b := range l.backups {
		l.release(b)
		l.offer(b)
	}
	l.scheduleChores()
}

// dropChain closes the chain. If the engine is still writing to it, the writes fail unheeded.
func (l *leader) dropChain() {
	if l.chain != nil {
		l.chain.file.Close()
		l.chain = nil
	}
}
