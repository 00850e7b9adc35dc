package codec

import (
	"sync/atomic"
	"unsafe"
)

// A cache is a hash table that is read without a lock, and in which a search touches two cache lines, where a Go map
// would touch five. Its keys are one of the runtime's descriptors, and a tag. Of two additions that race one may be
// lost, and is then made again at the next miss.
type cache[V any] struct {
	buckets [1 << cacheBits]atomic.Pointer[cached[V]]
}

const cacheBits = 10

// A cached never changes.
type cached[V any] struct {
	descriptor unsafe.Pointer
	tag        tag
	next       *cached[V]
	value      V
}

func (c *cache[V]) bucket(descriptor unsafe.Pointer, tag tag) *atomic.Pointer[cached[V]] {
	return &c.buckets[(uint64(uintptr(descriptor))+uint64(tag))*goldenRatio>>(64-cacheBits)]
}

// find returns nil if there is no such key.
func (c *cache[V]) find(descriptor unsafe.Pointer, tag tag) *V {
	for e := c.bucket(descriptor, tag).Load(); e != nil; e = e.next {
		if e.descriptor == descriptor && e.tag == tag {
			return &e.value
		}
	}
	return nil
}

func (c *cache[V]) add(descriptor unsafe.Pointer, tag tag, value V) *V {
	bucket := c.bucket(descriptor, tag)
	e := &cached[V]{descriptor, tag, bucket.Load(), value}
	bucket.Store(e)
	return &e.value
}

// goldenRatio is the multiplier of Fibonacci hashing.
const goldenRatio = 0x9e3779b97f4a7c15
