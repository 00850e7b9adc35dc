package wire

import (
	"bytes"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Raft term has the epoch in its high bits, so that Raft's own order on (term, index) is the order on (epoch, term, index).
const (
	epochShift = 32
	FirstEpoch = 1
)

// EpochOf is the epoch that a term belongs to.
func EpochOf(term uint64) uint64 { return term >> epochShift }

// FoundingTerm is the term of an epoch's first leader, who is appointed and not elected.
func FoundingTerm(epoch uint64) uint64 { return epoch<<epochShift | 1 }

// Position names an entry of a log.
type Position struct{ Term, Index uint64 }

// After reports whether a log that ends at p is more up to date than one that ends at q.
func (p Position) After(q Position) bool {
	return p.Term > q.Term || p.Term == q.Term && p.Index > q.Index
}

func (p *Position) Code(c *Coder) {
	c.Uint(&p.Term)
	c.Uint(&p.Index)
}

// NewEntry makes an entry with one allocation.
func NewEntry(term, index uint64, kind pb.EntryType, data []byte) *pb.Entry {
	e := &struct {
		pb.Entry
		term, index uint64
		kind        pb.EntryType
	}{term: term, index: index, kind: kind}
	e.Term, e.Index, e.Type, e.Data = &e.term, &e.index, &e.kind, data
	return &e.Entry
}

// CodeEntries codes entries of a log. Those that it reads have their own copy of the data.
func CodeEntries(c *Coder, entries *[]*pb.Entry) {
	if !c.Reading && len(*entries) > 1 {
		size := 0
		for _, e := range *entries {
			size += len(e.Data)
		}
		c.Expect(size + size/64)
	}
	List(c, entries, func(e **pb.Entry) {
		term, index, kind, data := (*e).GetTerm(), (*e).GetIndex(), (*e).GetType(), (*e).GetData()
		c.Uint(&term)
		c.Uint(&index)
		Number(c, &kind)
		c.Bytes(&data)
		if c.Reading {
			*e = NewEntry(term, index, kind, bytes.Clone(data))
		}
	})
}
