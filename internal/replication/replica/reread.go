package replica

import (
	"fmt"
	"slices"

	"rookery/internal/replication/diskio"
	"rookery/internal/replication/snapshot"
)

// A read that fails says nothing of what is in the file. One that fails in mid-run stops the Node, as a failed write does. A seat that
// cannot read its files as it opens them leaves them all as they are, and counts as a bad disk for the time being: so a sector that is
// gone for good does not keep it out. If it catches up from the others first, the files go. If they can be read first, the Node stops,
// and the next process finds a good disk.

const (
	rereadEvery = second
	// rereadPatience is how long such a seat takes no part in a recovery, which would be safer with its log.
	rereadPatience = 20 * second
)

type rereading struct {
	since int64 // when the Node began
	due   int64
	tries int
}

// reread tries one of those files again, from time to time.
func (n *Node) reread() {
	r := &n.rereading
	if !n.fire(&r.due) {
		return
	}
	waiting := slices.DeleteFunc(slices.Clone(n.groups), func(g *group) bool { return g.store.Unread == nil })
	if len(waiting) == 0 {
		return
	}
	s := waiting[r.tries%len(waiting)].store
	r.tries++
	done := func(err error) {
		if r.due = n.cfg.Host.Now() + rereadEvery; err == nil && s.Unread != nil && n.groups != nil {
			defer n.catch()
			diskio.Must(fmt.Errorf("%w (but it can be read now)", s.Unread.Err))
		}
	}
	f, err := n.realDisk().Open(s.Unread.Name)
	if err != nil {
		done(err)
		return
	}
	n.cfg.Host.Background(func() error {
		defer f.Close()
		size, err := f.Size()
		if err == nil {
			_, err = snapshot.SumOf(f, size)
		}
		return err
	}, done)
}

// realDisk is the one beneath a keeper's journal. Two goroutines may use it.
func (n *Node) realDisk() diskio.Disk {
	if n.journal != nil {
		return n.journal.Disk
	}
	return n.cfg.Disk
}
