package fs

import (
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/shelf"
	"rookery/internal/kernel/vm"
)

// What jobs append to a file that the chip has not fetched is in no inode. So that a copy has it if the folder is lost, it stays when
// its change leaves the journal, until the folder is idle or has too many.

// mostAppendedKept bounds their cost in one folder.
const mostAppendedKept = 16 << 20

// syncedAppends are numbered from after dropped up to last.
type syncedAppends struct {
	all           shelf.Map[uint64, *syncedAppend]
	dropped, last uint64
	cost          int64
}

type syncedAppend struct {
	file node.Name
	data []byte
}

func (*syncedAppend) Settled() bool { return true }

func (a *syncedAppend) cost() int64 {
	const overhead = 64
	return overhead + int64(len(a.data))
}

// add is for each change that has been synced.
func (s *syncedAppends) add(n *node.Node, c *change) {
	if !c.mayBeUnread || c.message.Op != foldermsg.Append {
		return
	}
	a := &syncedAppend{c.files[0], c.message.Unpacked().Data}
	s.last, s.cost = s.last+1, s.cost+a.cost()
	s.all.Set(s.last, a)
	vm.Of(n).Keep(a.cost())
	s.trim(n, mostAppendedKept)
}

// trim drops the oldest.
func (s *syncedAppends) trim(n *node.Node, most int64) {
	for s.cost > most {
		s.dropped++
		cost := s.all.Look(s.dropped).cost()
		s.all.Delete(s.dropped)
		s.cost -= cost
		vm.Of(n).Keep(-cost)
	}
}

// appendedTo returns what the gateway has of the appends to a file, from an offset among those on.
func (g *gateway) appendedTo(file node.Name, offset int64, size int) (data []byte) {
	take := func(part []byte) {
		data = append(data, window(part, offset, size-len(data))...)
		offset = max(0, offset-int64(len(part)))
	}
	for _, f := range g.folders {
		j := &f.journal
		for number := j.appends.dropped + 1; number <= j.appends.last && len(data) < size; number++ {
			if a := j.appends.all.Look(number); a.file == file {
				take(a.data)
			}
		}
		j.eachAppend(file, j.synced, take)
	}
	return data
}

// unansweredAppends returns those that the file's host may lack.
func (g *gateway) unansweredAppends(file node.Name) (data []byte) {
	for _, f := range g.folders {
		f.journal.eachAppend(file, f.journal.answered, func(part []byte) { data = append(data, part...) })
	}
	return data
}

func (j *journal) eachAppend(file node.Name, after uint64, take func([]byte)) {
	for number := after + 1; number <= j.last; number++ {
		if c := j.changes.Look(number); c.files[0] == file && c.message.Op == foldermsg.Append {
			take(c.message.Unpacked().Data)
		}
	}
}
