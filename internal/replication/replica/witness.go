package replica

// witnesses picks which keeper to ask whether a majority can be heard. No kernel can run without one of them anyway.
//
// A roll call costs a message to half of the chip, so few instances must be witnesses at a time, above
// all when the host is overloaded and nobody answers in time. So all instances try the same list in
// the same order, go down it more and more slowly, and work their way back up.
type witnesses struct {
	n *Node
	// patience is how long a witness has to answer. A roll call takes longer on a larger chip.
	patience int64

	keepers []int // the list
	place   int   // in the list
	misses  int   // witnesses in a row that did not answer
	dead    int   // those in a row that were found dead, since the last answer or rest
	askAt   int64
	// giveUpAt is when the next is tried, if this one has been asked and has not answered.
	giveUpAt int64
	// askedSince is when it began to be asked without an answer, or the next was last asked beside it.
	askedSince int64
	// retry counts the times that one higher up has been asked, and RetryAt is the next.
	retry   int
	retryAt int64
}

func (w *witnesses) init(n *Node) {
	size := n.cfg.Layout.Kernels
	w.n, w.giveUpAt, w.askedSince, w.patience = n, never, never, 150*millisecond*int64(max(128, size))/128
	w.list()
}

// list makes the list. Neighbours in it are mostly on different hosts, and those of ailing hosts come last.
func (w *witnesses) list() {
	l := w.n.cfg.Layout
	w.keepers, w.place = nil, 0
	for _, ailing := range []bool{false, true} {
		for id := l.Kernels; id < l.Instances(); id++ {
			if l.Exists(id) && w.n.ails(id) == ailing {
				w.keepers = append(w.keepers, id)
			}
		}
	}
}

func (w *witnesses) at(place int) int { return w.keepers[place] }

// ask sends a question, unless the last is too recent.
func (w *witnesses) ask() {
	const eager, retryEvery = 3, 2 * second
	n := w.n
	if !n.reached(w.askAt) {
		return
	}
	if n.now >= w.giveUpAt {
		n.detours.doubt(w.at(w.place))
		w.place, w.giveUpAt, w.retryAt = (w.place+1)%len(w.keepers), never, n.now+retryEvery
		w.misses, w.askedSince = w.misses+1, never
	}
	wait := backoff(w.patience, 32*w.patience, max(0, w.misses-eager))
	w.giveUpAt, n.again = min(w.giveUpAt, n.now+n.stretch(wait)), true
	w.askAt = n.now + max(w.patience, min(wait, 4*w.patience), 2*n.lag.ofHost(n.now))
	n.send(w.at(w.place), frameAsk, 0, &roll{echo: n.now})
	if w.askedSince = min(w.askedSince, n.now); n.now-w.askedSince >= n.leaseSlack(w.patience) {
		w.askedSince = n.now
		n.send(w.at((w.place+1)%len(w.keepers)), frameAsk, 0, &roll{echo: n.now})
	}
	if w.place > 0 && n.now >= w.retryAt {
		n.send(w.at(w.retry%w.place), frameAsk, 0, &roll{echo: n.now})
		w.retry, w.retryAt = w.retry+1, n.now+n.stretch(retryEvery)
	}
}

func (w *witnesses) answered(instance int) {
	w.askedSince = never
	for place := 0; place <= w.place; place++ {
		if w.at(place) == instance {
			w.place, w.misses, w.dead, w.giveUpAt = place, 0, 0, never
		}
	}
}

// down moves on at once from a witness that is dead. It cannot be overloaded, so that is no miss.
// But it rests once it has found them all dead: a refusal takes no time, so the instance would do nothing else.
func (w *witnesses) down(instance int) {
	if w.giveUpAt == never || w.at(w.place) != instance {
		return
	}
	w.place, w.giveUpAt = (w.place+1)%len(w.keepers), never
	if w.dead = (w.dead + 1) % len(w.keepers); w.dead > 0 {
		w.askAt = 0
	}
}
