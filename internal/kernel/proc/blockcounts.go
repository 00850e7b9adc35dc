package proc

import (
	"bytes"
	"math/bits"

	"rookery/internal/kernel/event"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// blockCounts adds up the blocks that a job's threads have executed on this kernel. It keeps a copy of each block's code,
// which may be rewritten or unmapped before the counts are sent.
//
// Invariant: blocks are in the order of their first runs. So the state does not depend on where the core has stopped.
type blockCounts struct {
	places []event.Place
	blocks []countedBlock
	code   []byte

	placeIndex map[event.Place]uint32 `codec:"-"`
	// slots is a hash table with linear probing, at most half full. Each has an index of blocks plus one, or zero. It finds
	// the last block of each key. A map took a third of a compiler's time.
	slots []uint32 `codec:"-"`
}

type blockKey struct {
	offset              uint64
	place, instructions uint32
}

type countedBlock struct {
	blockKey
	times              uint64
	codeStart, codeEnd uint32
	polls              bool // it is a pollingLoop
}

// count adds the instructions to polled too, if they are such.
func (b *countedBlock) count(times uint64, polled *uint64) {
	if b.times += times; b.polls {
		*polled += times * uint64(b.instructions)
	}
}

const (
	// Counts are sent when they reach one of these bounds. A compiler's hot code fits within them.
	mostBlocks, mostPlaces, mostCodeBytes = 1 << 17, 256, 4 << 20
	// countsInBatch keeps a batch well within one message.
	countsInBatch = 8192
)

func (c *blockCounts) isFull() bool {
	return len(c.blocks) >= mostBlocks || len(c.places) >= mostPlaces || len(c.code) >= mostCodeBytes
}

// number returns the index of a place.
func (c *blockCounts) number(place event.Place) uint32 {
	if c.placeIndex == nil {
		c.placeIndex = map[event.Place]uint32{}
		for i, known := range c.places {
			c.placeIndex[known] = uint32(i)
		}
	}
	index, known := c.placeIndex[place]
	if !known {
		index = uint32(len(c.places))
		c.places, c.placeIndex[place] = append(c.places, place), index
	}
	return index
}

// slot returns the one that has a key, or else the empty one where that belongs.
func (c *blockCounts) slot(key blockKey) *uint32 {
	const scatter = 0x9e3779b97f4a7c15
	hash := (key.offset ^ uint64(key.place)<<40 + uint64(key.instructions)<<27) * scatter
	for i := hash >> (bits.LeadingZeros64(uint64(len(c.slots))) + 1); ; i++ {
		slot := &c.slots[i&uint64(len(c.slots)-1)]
		if *slot == 0 || c.blocks[*slot-1].blockKey == key {
			return slot
		}
	}
}

// growSlots builds the table anew, with room for more blocks.
func (c *blockCounts) growSlots() {
	c.slots = make([]uint32, 2<<bits.Len(uint(len(c.blocks)+128)))
	for i, b := range c.blocks {
		*c.slot(b.blockKey) = uint32(i + 1)
	}
}

// add counts the part of a block that lies in the region where it begins, and returns the rest.
func (c *blockCounts) add(space *vm.Space, region *codeRegion, b riscv.Block, polled *uint64) (rest riscv.Block) {
	key := blockKey{region.Offset + b.Start - region.Start, region.place, uint32(b.Instructions)}
	if 2*len(c.blocks) >= len(c.slots) {
		c.growSlots()
	}
	if found := *c.slot(key); found != 0 {
		old := &c.blocks[found-1]
		code := c.code[old.codeStart:old.codeEnd]
		if b.Start+uint64(len(code)) <= region.End && (region.Immutable || holdsCode(space, b.Start, code)) {
			old.count(b.Times, polled)
			return riscv.Block{}
		}
	}
	start, page := len(c.code), []byte(nil)
	copyHalfword := func() {
		if len(page) == 0 {
			page = codeFrom(space, b.Start)
		}
		c.code, page, b.Start = append(c.code, page[0], page[1]), page[2:], b.Start+2
	}
	for ; b.Instructions > 0 && b.Start < region.End; b.Instructions-- {
		copyHalfword()
		if riscv.Length(uint32(c.code[len(c.code)-2])) == 4 {
			copyHalfword()
		}
	}
	key.instructions -= uint32(b.Instructions)
	*c.slot(key) = uint32(len(c.blocks) + 1)
	block := countedBlock{blockKey: key, codeStart: uint32(start), codeEnd: uint32(len(c.code))}
	if code := c.code[start:]; len(code) <= longestPoll {
		loop, found := pollingLoopIn(code)
		block.polls = found && loop.size == len(code)
	}
	block.count(b.Times, polled)
	c.blocks = append(c.blocks, block)
	return b
}

// codeFrom returns the rest of the page at addr, or two zeros if that cannot be executed.
func codeFrom(space *vm.Space, addr uint64) []byte {
	page, found := space.Resolve(addr, riscv.Execute)
	if !found {
		return []byte{0, 0}
	}
	return page.Bytes[addr%riscv.PageSize:]
}

func holdsCode(space *vm.Space, addr uint64, code []byte) bool {
	for len(code) > 0 {
		page := codeFrom(space, addr)
		size := min(len(page), len(code))
		if !bytes.Equal(page[:size], code[:size]) {
			return false
		}
		addr, code = addr+uint64(size), code[size:]
	}
	return true
}

// decode returns the counts and their mix, as the client takes them.
func (c *blockCounts) decode() (counts []event.Count, mix event.Mix) {
	var memo riscv.DecodeMemo
	var executed [riscv.LastOp + 1][2]uint64 // by operation, and by whether it has four bytes
	for _, b := range c.blocks {
		count := event.Count{Place: int(b.place), Offset: b.offset, Times: b.times}
		for offset, code := b.offset, c.code[b.codeStart:b.codeEnd]; len(code) > 0; {
			word := uint32(le.Uint16(code))
			length := riscv.Length(word)
			if length == 4 {
				word = le.Uint32(code)
			}
			executed[memo.Decode(word).Op][length/4] += b.times
			count.Starts |= 1 << ((offset - count.Offset) / 2)
			offset, code = offset+uint64(length), code[length:]
			if len(code) == 0 || (offset-count.Offset)/2 >= 64 {
				counts = append(counts, count)
				count.Offset, count.Starts = offset, 0
			}
		}
	}
	mix = event.Mix{}
	for op, byLength := range executed {
		for wide, times := range byLength {
			if times > 0 {
				mix[event.Instruction{Op: riscv.Op(op), Length: uint8(2 + 2*wide)}] = times
			}
		}
	}
	return counts, mix
}
