package syscalls

import (
	"encoding/binary"
	"math"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
	"rookery/internal/riscv"
)

// A span is a struct iovec.
type span struct{ addr, size uint64 }

// buffers is what is left of the guest memory that a call reads or fills. No span is empty.
type buffers []span

// oneBuffer is the buffer of read or write.
func oneBuffer(addr, size uint64) (buffers, error) {
	switch {
	case size > math.MaxInt64 || addr+size < addr || size == 0 && addr > vm.Top:
		return nil, abi.EFAULT
	case size == 0:
		return nil, nil
	}
	return buffers{{addr, min(size, abi.MAX_RW_COUNT)}}, nil
}

// loadBuffers reads an array of struct iovec.
func (c *Call) loadBuffers(addr, count uint64) (buffers, error) {
	if count > abi.IOV_MAX {
		return nil, abi.EINVAL
	}
	raw := make([]byte, 16*count)
	if err := c.Mem.Read(addr, raw); err != nil {
		return nil, err
	}
	b, room := make(buffers, 0, count), uint64(abi.MAX_RW_COUNT)
	for entry := range slices.Chunk(raw, 16) {
		s := span{binary.LittleEndian.Uint64(entry), binary.LittleEndian.Uint64(entry[8:])}
		if s.size > math.MaxInt64 {
			return nil, abi.EINVAL
		}
		if s.size = min(s.size, room); s.size > 0 {
			b, room = append(b, s), room-s.size
		}
	}
	return b, nil
}

// size is how many bytes are left, or most if that is less.
func (b buffers) size(most int) int {
	var total uint64
	for _, s := range b {
		total += s.size
	}
	return int(min(total, uint64(most)))
}

// skip uses up bytes of the first span.
func (b *buffers) skip(count int) {
	first := &(*b)[0]
	first.addr += uint64(count)
	if first.size -= uint64(count); first.size == 0 {
		*b = (*b)[1:]
	}
}

// pass uses up the front of the buffers, and leaves it as it is.
func (b *buffers) pass(size int) {
	for size > 0 {
		count := int(min(uint64(size), (*b)[0].size))
		b.skip(count)
		size -= count
	}
}

// scatter fills the front of the buffers.
func (b *buffers) scatter(c *Call, data []byte) {
	for len(data) > 0 {
		count := int(min(uint64(len(data)), (*b)[0].size))
		c.Mem.Write((*b)[0].addr, data[:count])
		b.skip(count)
		data = data[count:]
	}
}

// gather moves the front of the buffers to the end of data, until that has most bytes. After ErrWait,
// call it again. If it fails otherwise, data has what came before the bad address.
func (b *buffers) gather(c *Call, data *[]byte, most int) error {
	*data = slices.Grow(*data, b.size(most-len(*data)))
	for len(*b) > 0 && len(*data) < most {
		have := len(*data)
		want := int(min(uint64(most-have), (*b)[0].size))
		count, err := c.Mem.ReadSome((*b)[0].addr, (*data)[have:have+want])
		if err != nil {
			return err
		}
		*data = (*data)[:have+count]
		b.skip(count)
	}
	return nil
}

// probe counts in good how many bytes at the front of the buffers can be written, up to most. After
// ErrWait, call it again. It fails otherwise only if not one can.
func (b buffers) probe(c *Call, good *int, most int) error {
	passed := uint64(*good)
	for _, s := range b {
		for passed < s.size && *good < most {
			addr := s.addr + passed
			count := min(s.size-passed, uint64(most-*good))
			err := c.Mem.Writable(addr, count)
			if err == abi.EFAULT { // find the edge page by page
				count = min(count, riscv.PageSize-addr%riscv.PageSize)
				err = c.Mem.Writable(addr, count)
			}
			if err == node.ErrWait || err != nil && *good == 0 {
				return err
			} else if err != nil {
				return nil
			}
			*good += int(count)
			passed += count
		}
		passed -= min(passed, s.size)
	}
	return nil
}

// measure counts in room how many bytes at addr can be written, up to size. A call that takes something for the guest asks
// first, and takes no more. It returns nil, or ErrWait to be called again.
func (c *Call) measure(addr, size uint64, room *int) error {
	if err := (buffers{{addr, size}}).probe(c, room, int(size)); err == node.ErrWait {
		return err
	}
	return nil
}

// roomState is that count, for a call with no other state.
var roomState = stateOf[int]()
