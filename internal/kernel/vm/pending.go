package vm

import (
	"slices"

	"rookery/internal/kernel/node"
)

// When a page that all threads read is recalled, each thread of a kernel faults on it in turn. If each asked, the later requests would
// queue behind the next writer, and recall the page from that one too. So one asks, and the others wait for it.
//
// It is only a hint. A thread that has waited in vain asks for itself.

// pendingAsks are the requests that threads have made for pages which this kernel has had before.
type pendingAsks struct {
	list     []pendingAsk
	answered node.Queue
}

type pendingAsk struct {
	page  pageKey
	mode  mode
	by    *node.Task
	until int64
}

// longestShared bounds the wait, since the thread that has asked may never come back for the page.
const longestShared = 50 * node.Millisecond

// share returns ErrWait while another thread's request for a page will do for t. Otherwise t must ask.
func (a *pendingAsks) share(t *node.Task, key pageKey, need mode) error {
	now := t.Node.Now()
	a.list = slices.DeleteFunc(a.list, func(ask pendingAsk) bool { return ask.by == t || ask.until <= now })
	for _, ask := range a.list {
		if ask.page == key && ask.mode >= need {
			a.answered.Wait(t)
			return t.WakeAt(ask.until)
		}
	}
	a.list = append(a.list, pendingAsk{key, need, t, now + longestShared})
	return nil
}

// end follows t's first use of the page that it has waited for.
func (a *pendingAsks) end(t *node.Task) {
	if i := slices.IndexFunc(a.list, func(ask pendingAsk) bool { return ask.by == t }); i >= 0 {
		a.list = slices.Delete(a.list, i, i+1)
		a.answered.WakeAll()
	}
}
