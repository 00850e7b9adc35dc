package jit

// A trace is not cut for a way in that is seldom taken. But the untraced code that would serve that way is
// three misses of the host's cache away: the stub that counts, the code itself, and the entrance back. So where the
// samples saw a way in, the trace's tail is duplicated from there to its next port, as a trace of its own.

// duplicateTails follows addLabels. It returns the new blocks.
func (t *tracer) duplicateTails(blocks []*block) (tails []*block) {
	sideEntries := map[*block]int64{}
	for _, b := range blocks {
		next, weights := t.successors(b)
		for i, to := range next {
			if to != nil && to != b.next {
				sideEntries[to] += weights[i]
			}
		}
	}
	for _, head := range blocks {
		if head.previous {
			continue
		}
		var before *block
		for b := head; b != nil; b = b.next {
			entries := sideEntries[b]
			if b.defines || before == nil && entries <= 0 {
				before = nil
				continue
			}
			twin := &block{start: b.start, last: b.last, runs: b.runs, taken: b.taken, zone: b.zone, heat: entries, defines: entries > 0}
			if before != nil {
				before.next, twin.previous = twin, true
				twin.heat += before.heat
			}
			tails, before = append(tails, twin), twin
		}
	}
	for _, b := range tails {
		t.addLabels(b)
	}
	return tails
}
