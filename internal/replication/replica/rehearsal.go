package replica

// A kernel that has been loaded must do all that one does which has run on. Otherwise the next take-over halts it, and so does every
// start after that. A fault shows this only by chance, so tests have each stretch of a log replayed before it is dropped (Config.Rehearse).

// rehearse replays the committed log from its checkpoint, in a machine of its own, and says how that has failed, if so. The Node waits meanwhile.
func (l *leader) rehearse() (failure string) {
	cfg := l.n.cfg
	if cfg.Rehearse == 0 || l.halted != "" {
		return ""
	}
	cfg.Room, cfg.Memory, cfg.Observer, cfg.Breakpoint = nil, nil, nil, nil
	replayer, err := replayStore(cfg, l.g.kernel, l.g.store, replayEnd{window: l.saver.chain.Tip.Index})
	if replayer == nil {
		return ""
	}
	defer replayer.engine.release()
	if err == nil || isOfDisk(err) {
		l.g.logf("rehearsed up to entry %d", replayer.progress.begun)
		return ""
	}
	return "in a rehearsal: " + err.Error()
}

// owesRehearsal reports that there has been no checkpoint for as long as a rehearsal is to take.
func (v *saver) owesRehearsal() bool {
	return v.n.cfg.Rehearse != 0 && v.entered > 0 && v.n.reached(v.orderedAt+int64(v.n.cfg.Rehearse))
}
