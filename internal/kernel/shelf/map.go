// Package shelf keeps records of which a kernel may have a million, so that a checkpoint costs what has changed.
//
// A Map notes which records have been fetched to be changed. A checkpoint packs the records that are at rest
// into boxes, each a block of its own, and from then on only names a box until one of its records changes.
// Boxes are a cache: no kernel can tell how its records are packed.
package shelf

import "iter"

// A Record is a pointer to what a Map holds.
type Record interface {
	comparable
	// Settled reports that no saved pointer leads into the record but the Map's, and none out of it. Only such a
	// record can be saved by itself. Whatever unsettles a record must have had it from Get.
	Settled() bool
}

// A Tied record has one pointer that leads out of it, which its owner restores after a load.
type Tied interface {
	// Untie clears the pointer, until retie is called.
	Untie() (retie func())
}

// A Map is a map of records. Its zero value is empty.
//
// Invariant: a record in a box that is not stale is as the box has it. So it may be changed only in a step that
// has had it from Get or Set, or while it is not Settled.
type Map[K comparable, R Record] struct {
	byKey map[K]place[K, R]
	loose []*entry[K, R] // in no box, in no order
	boxes []*box[K, R]
	// last is what byKey has for lastKey. One call looks for the same record several times, and a window on a file for each page.
	lastKey K
	last    place[K, R]
}

// place has the record too, which saves Look a load.
type place[K comparable, R Record] struct {
	record R
	entry  *entry[K, R]
}

type entry[K comparable, R Record] struct {
	Key    K
	Record R // zero once it has been deleted

	box *box[K, R] `codec:"-"`
	at  int        `codec:"-"` // in loose
}

// Len is the number of records.
func (m *Map[K, R]) Len() int { return len(m.byKey) }

// Look returns a record that will only be read, or nil.
func (m *Map[K, R]) Look(key K) R { return m.find(key).record }

func (m *Map[K, R]) find(key K) place[K, R] {
	if key != m.lastKey {
		m.lastKey, m.last = key, m.byKey[key]
	}
	return m.last
}

// Get returns a record that this step may change, or nil.
func (m *Map[K, R]) Get(key K) R {
	p := m.find(key)
	if p.entry != nil {
		p.entry.touch()
	}
	return p.record
}

func (e *entry[K, R]) touch() {
	if e.box != nil {
		e.box.stale = true
	}
}

// Set adds a record, in place of any that has the same key.
func (m *Map[K, R]) Set(key K, record R) {
	m.Delete(key)
	e := &entry[K, R]{Key: key, Record: record}
	m.index(e)
	m.loosen(e)
}

func (m *Map[K, R]) index(e *entry[K, R]) {
	if m.byKey == nil {
		m.byKey = map[K]place[K, R]{}
	}
	m.lastKey, m.last = e.Key, place[K, R]{e.Record, e}
	m.byKey[e.Key] = m.last
}

func (m *Map[K, R]) loosen(e *entry[K, R]) {
	e.box, e.at = nil, len(m.loose)
	m.loose = append(m.loose, e)
}

// Delete removes a record, if it is there.
func (m *Map[K, R]) Delete(key K) {
	e := m.find(key).entry
	if e == nil {
		return
	}
	delete(m.byKey, key)
	m.last = place[K, R]{}
	if e.touch(); e.box == nil {
		last := len(m.loose) - 1
		m.loose[e.at], m.loose[last].at = m.loose[last], e.at
		m.loose[last], m.loose = nil, m.loose[:last]
	}
	var none R
	e.Record = none
}

// Unordered visits the records, as Look gives them. Nothing that a kernel does may depend on the order,
// so test/rules_test.go lists the functions that may call it.
func (m *Map[K, R]) Unordered() iter.Seq2[K, R] {
	return func(yield func(K, R) bool) {
		visit := func(entries []*entry[K, R]) bool {
			var none R
			for _, e := range entries {
				if e.Record != none && !yield(e.Key, e.Record) {
					return false
				}
			}
			return true
		}
		for _, b := range m.boxes {
			if !visit(b.entries) {
				return
			}
		}
		visit(m.loose)
	}
}
