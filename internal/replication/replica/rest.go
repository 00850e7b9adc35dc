package replica

// A kernel that is about to be stopped is first brought to rest: its log then ends with its checkpoint, so the next start replays nothing,
// and no fault in a replay can keep it from starting. At rest it takes no mail, and its threads stand still. To its peers it is only slow.

// Rest begins or ends that for the kernels that the Node leads now.
func (n *Node) Rest(rests bool) {
	for _, g := range n.groups {
		if g.lead != nil {
			g.lead.rests, g.stepAt = rests, 0
		}
	}
}

// HasRested reports whether each of those is at rest, or cannot be saved just now.
func (n *Node) HasRested() bool {
	for _, g := range n.groups {
		if l := g.lead; l != nil && l.rests && !l.isSaved() && l.canBeSaved() {
			return false
		}
	}
	return true
}

// isSaved reports that a successor would have nothing to run.
func (l *leader) isSaved() bool {
	return l.g.store.Log.Base.Index >= l.windows.last.Index && l.windows.length == 0
}

func (l *leader) canBeSaved() bool {
	return l.engine != nil && l.status().State == Running && (l.saver.saving != nil || l.saver.next || l.saver.fits(&l.progress))
}

// wantsLastWindow is wantsWindow for a kernel that rests.
func (l *leader) wantsLastWindow() bool {
	if l.windows.unproven || l.post.hasClaims() || l.unlogged.awaited {
		return true
	} else if l.isSaved() || l.saver.saving != nil {
		return false
	}
	l.saver.wanted = true
	return l.saveDue()
}
