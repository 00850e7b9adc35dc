package jit

import (
	"math/bits"
	"slices"
)

// Samples see little of a compiler's text, and to translate all the rest again would take every core of the host
// while the compilers want them. So a generation between the first and the last is an overlay: only the traces are new. They are followed by a copy
// of the first generation, in which each label that the overlay defines has been overwritten with a jump to it.
//
// Invariant: at every label the registers are in their usual places and nothing is pending. So either code for a
// label is right, and a jump that is left out costs only speed.

// ownLabels returns the labels that the image is to define.
func (u *unit) ownLabels() offsetSet {
	if u.under == nil {
		return u.labels
	}
	own, old := slices.Clone(u.traced), u.under.labels()
	for i, word := range u.labels {
		for added := word &^ old[i]; added != 0; added &= added - 1 {
			label := uint32(i*bytesPerWord + 2*bits.TrailingZeros32(added))
			own.add(label)
			// The old code runs past a new label, and might never find the trace of a loop.
			if before, found := u.labels.previous(label); found {
				own.add(before)
			}
		}
	}
	return own
}

// A draft is an image that has yet to be put together.
type draft struct {
	front, under image
	detours      []detour // in order
}

// A detour is a jump that is to be written into the image underneath, by offsets from the start of that.
type detour struct{ from, to int }

const detourSize = 5

// draft ends a translation.
func (u *unit) draft() draft {
	d := draft{front: u.image[:u.used], under: u.under}
	if u.under == nil {
		return d
	}
	u.image.setWord(underWord, uint32(u.used))
	old, end := u.under.labels(), uint32(len(u.text))
	for label := u.own.next(0, end); label < end; label = u.own.next(label+2, end) {
		if old.has(int64(label)) && u.hasRoomForDetour(label, old.next(label+2, end)) {
			d.detours = append(d.detours, detour{u.under.code(label), u.image.code(label) - u.used})
		}
	}
	slices.SortFunc(d.detours, func(a, b detour) int { return a.from - b.from })
	return d
}

// hasRoomForDetour reports whether a jump at the old code for a label would spare that for the next. Code that does
// not fall into the next has a jump of its own, and so has room.
func (u *unit) hasRoomForDetour(label, next uint32) bool {
	if int(next) == len(u.text) {
		return true
	}
	room := u.under.code(next) - u.under.code(label)
	if u.functions.has(int64(next)) {
		return room < 0 || room >= detourSize+functionEntrySize
	}
	return room < 0 || room >= detourSize
}

func (d draft) size() int { return len(d.front) + len(d.under) }

// parts yields the bytes of the image. Each part is good until the next: fresh memory for all of a large copy would cost
// more than the copying.
func (d draft) parts(yield func([]byte) bool) {
	if !yield(d.front) {
		return
	}
	part := make([]byte, 0, min(hugePage, len(d.under))+detourSize)
	for start, detours := 0, d.detours; start < len(d.under); start += len(part) {
		part = append(part[:0], d.under[start:min(start+hugePage, len(d.under))]...)
		for ; len(detours) > 0 && detours[0].from < start+len(part); detours = detours[1:] {
			a := assembler{code: part[:detours[0].from-start]}
			end := a.jump(always)
			patch(a.code, end, detours[0].to-start)
			part = a.code[:max(len(part), end)]
		}
		if !yield(part) {
			return
		}
	}
}
