package vm

import (
	"encoding/binary"
	"slices"
	"strings"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
)

func init() { codec.Register((*relayedRecall)(nil), remoteAccess{}) }

// experiment lists the alternatives that are switched on, for the journal's comparisons. Set it with
//
//	go build -ldflags '-X rookery/internal/kernel/vm.experiment=no-holds,no-gathering' ./cmd/rookery
var experiment string

// Trying reports whether an alternative is switched on: everyone, tree, no-holds, no-gathering, to-home,
// no-surrender, lazy or no-read-ahead.
func Trying(name string) bool {
	return experiment != "" && slices.Contains(strings.Split(experiment, ","), name)
}

const branches = 8

// relayedRecall goes to the first few holders, each of which passes it on to its share of the rest.
// It is not safe: a relayed recall can overtake a grant that went straight from the home.
type relayedRecall struct {
	Recall  recallRange
	Holders node.Set
	round   node.Round
}

func (r *relayedRecall) Serve(t *node.Task) (any, error) {
	if r.round.Len() == 0 {
		for i := slices.Index(r.Holders, t.Node.ID) + branches; i < len(r.Holders); i += branches {
			r.round.Ask(t, r.Holders[i], &r.Recall)
		}
		if _, err := r.Recall.Serve(t); err != nil {
			panic("a recall of mappings waited")
		}
	}
	return nil, r.round.Wait()
}

// A Shipment makes one access at the home of a hot page, and leaves the page there. It knows the
// instructions that the hotpage workload uses: amoadd.d, amoswap.d, ld and c.ld.
type Shipment struct {
	ask      node.Ask
	rd, size uint32
}

// Step reports whether the instruction that faulted at addr has been done at the home.
func (s *Shipment) Step(x *Accessor, r *riscv.Registers, addr uint64) (bool, error) {
	var access remoteAccess
	if !s.ask.Begun() {
		a := x.Space.arenaAt(addr)
		if !Trying("to-home") || a == nil || a.pages.atHome() || a.find(addr) == nil || a.find(addr).Prot&riscv.Write == 0 {
			return false, nil
		}
		access = remoteAccess{Page: pageKey{a.pages.id, addr >> pageShift}, Offset: addr % PageSize}
		m := x.Space.memory
		if !m.holds.isHot(access.Page) || m.has(access.Page, shared) || addr%8 != 0 || !s.decode(x, r, &access) {
			return false, nil
		}
	}
	old, err := node.Do[uint64](x.task, &s.ask, access.Page.Object.home, access)
	if err == nil {
		r.X[s.rd], r.PC = old, r.PC+uint64(s.size)
		r.X[0] = 0
	}
	return true, err
}

func (s *Shipment) decode(x *Accessor, r *riscv.Registers, access *remoteAccess) bool {
	text, ok := x.Space.Resolve(r.PC, riscv.Execute)
	if !ok || r.PC%PageSize > PageSize-4 {
		return false
	}
	word := binary.LittleEndian.Uint32(text.Bytes[r.PC%PageSize:])
	s.rd, s.size = word>>7&31, 4
	switch {
	case word&0xe003 == 0x6000:
		s.rd, s.size = word>>2&7+8, 2
	case word&0xf000707f == 0x302f:
		access.Operand, access.Swap = r.X[word>>20&31], word>>27&1 != 0
	case word&0x707f != 0x3003:
		return false
	}
	return true
}

// remoteAccess adds to a word, or swaps it, and answers with what it was.
type remoteAccess struct {
	Page            pageKey
	Offset, Operand uint64
	Swap            bool
}

func (r remoteAccess) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	if !m.has(r.Page, owned) {
		return nil, t.Fetch(t.Node.ID, acquire{Page: r.Page, Write: true})
	}
	word := m.modify(m.object(r.Page.Object).own(r.Page.Index, nil))[r.Offset:]
	old := binary.LittleEndian.Uint64(word)
	if !r.Swap {
		r.Operand += old
	}
	binary.LittleEndian.PutUint64(word, r.Operand)
	return old, nil
}
