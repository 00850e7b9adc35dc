package vm

import "rookery/internal/kernel/node"

// Threads that all come to a first use together form a convoy: each takes a lock's page from the one that is making progress. So a
// kernel that keeps losing a page before it has got anywhere waits before it reads it again, for a random time that doubles, as on Ethernet.

const (
	// A page is lost too soon within shortTenure ticks. After freeLosses of those in a row, the wait grows from leastBackOff to mostBackOff.
	shortTenure, freeLosses   = 300 << 10, 4
	leastBackOff, mostBackOff = 500 * node.Microsecond, 64 * node.Millisecond
)

// backOffs has the last few pages that were fetched again.
type backOffs struct {
	recent [16]backOff
	oldest int
}

type backOff struct {
	page pageKey
	// cameAt is the tick at which the page came, until its loss has been counted. A kernel that came to write may hold a lock.
	cameAt    uint64
	wrote     bool
	losses    int
	notBefore int64
}

func (b *backOffs) of(key pageKey) *backOff {
	for i := range b.recent {
		if b.recent[i].page == key {
			return &b.recent[i]
		}
	}
	b.oldest = (b.oldest + 1) % len(b.recent)
	b.recent[b.oldest] = backOff{page: key}
	return &b.recent[b.oldest]
}

// wait returns ErrWait while t is not to ask for the page.
func (b *backOff) wait(t *node.Task, write bool) error {
	n := t.Node
	switch {
	case b.cameAt == 0:
	case n.Ticks-b.cameAt > shortTenure:
		b.losses /= 4
	default:
		b.losses++
		if b.losses > freeLosses && !b.wrote {
			b.notBefore = n.Now() + int64(n.Random()%uint64(min(leastBackOff<<min(b.losses-freeLosses, 10), mostBackOff)))
		}
	}
	b.cameAt = 0
	if !write && n.Now() < b.notBefore {
		return t.WakeAt(b.notBefore)
	}
	return nil
}
