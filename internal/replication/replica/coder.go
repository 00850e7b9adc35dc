package replica

import (
	"encoding/binary"
	"hash/crc32"
	"sync"
)

// coder reads or writes fields, so that one method of a type describes both directions.
// After a bad read it gives zeros. Byte slices that it reads point into its buffer.
type coder struct {
	buf     []byte
	reading bool
	bad     bool
}

// coded is anything that goes on the wire or on disk.
type coded interface{ code(*coder) }

// coders spares every frame an allocation: a coder is passed through an interface, so it escapes.
var coders = sync.Pool{New: func() any { return new(coder) }}

// use runs a coder over v, and returns it as that leaves it.
func (c coder) use(v coded) coder {
	p := coders.Get().(*coder)
	*p = c
	v.code(p)
	c, *p = *p, coder{}
	coders.Put(p)
	return c
}

func encode(buf []byte, v coded) []byte { return coder{buf: buf}.use(v).buf }

// decode reports whether data is exactly one v.
func decode(data []byte, v coded) bool {
	c := coder{buf: data, reading: true}.use(v)
	return !c.bad && len(c.buf) == 0
}

func (c *coder) fail() { c.buf, c.bad = nil, true }

func (c *coder) uint(v *uint64) {
	if !c.reading {
		c.buf = binary.AppendUvarint(c.buf, *v)
		return
	}
	x, n := binary.Uvarint(c.buf)
	if *v = x; n <= 0 {
		c.fail()
		return
	}
	c.buf = c.buf[n:]
}

// number codes any other integer. Writing leaves *v untouched, since an engine may be reading it.
func number[T ~int | ~int32 | ~int64 | ~uint8 | ~uint32 | ~uint64](c *coder, v *T) {
	x := uint64(*v)
	if c.uint(&x); c.reading {
		*v = T(x)
	}
}

func (c *coder) bool(v *bool) {
	var x uint64
	if *v {
		x = 1
	}
	if c.uint(&x); c.reading {
		*v = x != 0
	}
}

// bools codes a few in one number.
func (c *coder) bools(vs ...*bool) {
	var x uint64
	for i, v := range vs {
		if *v {
			x |= 1 << i
		}
	}
	if c.uint(&x); c.reading {
		for i, v := range vs {
			*v = x>>i&1 != 0
		}
	}
}

// count codes the length of something whose elements take at least a byte each.
func (c *coder) count(n int) int {
	x := uint64(n)
	if c.uint(&x); c.reading && x > uint64(len(c.buf)) {
		c.fail()
		return 0
	}
	return int(x)
}

func (c *coder) bytes(v *[]byte) {
	n := c.count(len(*v))
	if c.reading {
		*v, c.buf = c.buf[:n:n], c.buf[n:]
	} else {
		c.buf = append(c.buf, *v...)
	}
}

// rest codes the bytes up to the end.
func (c *coder) rest(v *[]byte) {
	if c.reading {
		*v, c.buf = c.buf, nil
	} else {
		c.buf = append(c.buf, *v...)
	}
}

func (c *coder) string(v *string) {
	b := []byte(*v)
	if c.bytes(&b); c.reading {
		*v = string(b)
	}
}

func list[T any](c *coder, v *[]T, each func(*T)) {
	if n := c.count(len(*v)); c.reading {
		*v = make([]T, n)
	}
	for i := range *v {
		each(&(*v)[i])
	}
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func checksum(sum uint32, data []byte) uint32 { return crc32.Update(sum, castagnoli, data) }

// A record on disk is a length, the checksum of the body, the checksum of those two, and the body.
// The header has a checksum of its own so that a damaged length does not pass for a torn write.
// The length has 64 bits, since one record may hold all the logs of a keeper.
const recordHeader = 16

func appendRecord(buf []byte, v coded) []byte {
	start := len(buf)
	buf = encode(append(buf, make([]byte, recordHeader)...), v)
	sealRecord(buf[start:])
	return buf
}

// sealRecord fills in the header.
func sealRecord(record []byte) {
	header, body := record[:recordHeader], record[recordHeader:]
	binary.LittleEndian.PutUint64(header, uint64(len(body)))
	binary.LittleEndian.PutUint32(header[8:], checksum(0, body))
	binary.LittleEndian.PutUint32(header[12:], checksum(0, header[:12]))
}

type recordState int

const (
	recordWhole recordState = iota
	recordTorn              // the data ends inside it, as after a crash
	recordCorrupt
	recordZeroed // a log's last, with zeros in place of some of it (label.go)
)

// recordEnd reads a header.
func recordEnd(data []byte) (end int, sound bool) {
	end = recordHeader + int(binary.LittleEndian.Uint64(data))
	return end, end >= recordHeader && checksum(0, data[:12]) == binary.LittleEndian.Uint32(data[12:])
}

func readRecord(data []byte, v coded) (rest []byte, state recordState) {
	if len(data) < recordHeader {
		return nil, recordTorn
	}
	end, sound := recordEnd(data)
	if !sound {
		return nil, recordCorrupt
	}
	if end > len(data) {
		return nil, recordTorn
	}
	body := data[recordHeader:end]
	if checksum(0, body) != binary.LittleEndian.Uint32(data[8:]) || !decode(body, v) {
		return nil, recordCorrupt
	}
	return data[end:], recordWhole
}
