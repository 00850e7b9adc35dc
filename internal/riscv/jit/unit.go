package jit

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
)

// A unit is a source on its way to being an image.
type unit struct {
	scanner
	traced     offsetSet           // the labels that traces define
	own        offsetSet           // those that the image defines: all, unless it is an overlay
	targets    map[uint32][]uint32 // of indirect jumps, the likeliest first
	convention int
	places     places // by that
	routines   routines
	image      image

	mutex  sync.Mutex
	used   int // of image
	placed int // pieces, which are in the order of their offsets
}

// How much one worker takes at a time.
const (
	pieceSize      = 64 << 10
	tracesPerPiece = 1 << 16
)

var errTooBig = errors.New("the translation is too big")

// maxImage is as far as a jump reaches.
const maxImage = 1<<31 - 1<<12

// imageBound is enough room for the image of any but a perverse text of this size.
func imageBound(size int) int { return min(64*size+64<<10, maxImage) }

func newUnit(src *source, room []byte) *unit {
	size := len(src.text)
	return &unit{scanner: scanner{source: src, labels: newOffsetSet(size), functions: newOffsetSet(size)}, traced: newOffsetSet(size), image: room}
}

// translate builds the image of src in room, with an emitter for each worker.
func translate(src *source, room []byte, emitters []emitter) (draft, error) {
	size := len(src.text)
	u := newUnit(src, room)
	if src.entries != nil {
		copy(u.labels, src.entries[:])
	}
	sweeps := pieces(src.sections...)
	inParallel(len(emitters), len(sweeps), func(worker, i int) { u.sweep(sweeps[i], &emitters[worker].memo) })
	u.chooseConvention()
	traces := u.traces(src.samples)
	u.own = u.ownLabels()
	hot, spans := slices.Collect(slices.Chunk(traces, tracesPerPiece)), pieces(span{0, uint32(size)})
	start := assembler{code: room[:u.image.writeIndex(u.own, len(hot)+len(spans))]}
	u.routines = start.writeRoutines(src, u.convention)
	u.image.setWord(conventionWord, uint32(u.convention))
	u.used = start.align(cacheLine)

	// The traces go first, so that they lie together.
	unlinked := make([][]link, len(hot)+len(spans))
	inParallel(len(emitters), len(hot), func(worker, i int) {
		e := emitters[worker].reset(u)
		e.emitTraces(hot[i])
		unlinked[i] = u.place(e, span{})
	})
	u.image.setWord(untracedWord, uint32(u.used))
	inParallel(len(emitters), len(spans), func(worker, i int) {
		e := emitters[worker].reset(u)
		e.emitUntraced(spans[i])
		unlinked[len(hot)+i] = u.place(e, spans[i])
	})
	if u.used > len(room) || u.used+len(src.under) > maxImage {
		return draft{}, errTooBig
	}
	inParallel(len(emitters), len(unlinked), func(_, i int) {
		for _, l := range unlinked[i] {
			u.linkLabel(l)
		}
	})
	return u.draft(), nil
}

func pieces(spans ...span) (cut []span) {
	for _, s := range spans {
		for start := s.start; start < s.end; start += pieceSize {
			cut = append(cut, span{start, min(start+pieceSize, s.end)})
		}
	}
	return cut
}

func inParallel(workers, jobs int, do func(worker, job int)) {
	var next atomic.Int64
	work := func(worker int) {
		for job := int(next.Add(1)) - 1; job < jobs; job = int(next.Add(1)) - 1 {
			do(worker, job)
		}
	}
	var others sync.WaitGroup
	for worker := 1; worker < min(workers, jobs); worker++ {
		others.Go(func() { work(worker) })
	}
	work(0)
	others.Wait()
}

func (e *emitter) reset(u *unit) *emitter {
	e.guest, e.ports, e.entrances = &u.places, nil, e.entrances[:0]
	e.unit, e.hot, e.stored, e.other.stored = u, false, stored{}, stored{}
	e.code, e.links, e.other.code, e.other.links = e.code[:0], e.links[:0], e.other.code[:0], e.other.links[:0]
	e.defined, e.exits, e.accesses = e.defined[:0], e.exits[:0], e.accesses[:0]
	return e
}

// place adds what e has written to the image. The labels in a span then have their code. It returns the
// jumps to other labels.
func (u *unit) place(e *emitter, in span) (unlinked []link) {
	stubs := e.emitExits()
	codeSize := roundUp(len(e.code)+len(e.other.code), 4)
	piece, fast, ok := u.allot(codeSize + accessSize*len(e.accesses))
	if !ok {
		return nil
	}
	slow := fast + copy(u.image[fast:], e.code)
	copy(u.image[slow:], e.other.code)
	u.image.writeAccesses(piece, fast, fast+codeSize, e.accesses)
	for _, d := range e.defined {
		if d.kind == toLabel {
			u.image.setWord(u.image.labelWord(uint64(d.label)), uint32(fast)+d.at)
		}
	}
	for _, d := range e.entrances {
		u.image.setWord(u.image.labelWord(uint64(d.label)), uint32(slow)+d.at)
	}
	resolve := func(links []link, start int) {
		for _, l := range links {
			l.end += uint32(start)
			switch to := int(l.to); {
			case l.kind == toRoutine:
				patch(u.image, int(l.end), to)
			case l.kind == toFast:
				patch(u.image, int(l.end), fast+to)
			case l.kind == toSlow:
				patch(u.image, int(l.end), slow+to)
			case l.kind == toExit:
				patch(u.image, int(l.end), slow+stubs+to*exitSize)
			case in.start <= l.to && l.to < in.end && u.own.has(int64(l.to)):
				u.linkLabel(l)
			default:
				unlinked = append(unlinked, l)
			}
		}
	}
	resolve(e.links, fast)
	resolve(e.other.links, slow)
	return unlinked
}

func (u *unit) allot(size int) (piece, offset int, ok bool) {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	piece, offset = u.placed, u.used
	u.placed, u.used = piece+1, offset+roundUp(size, cacheLine)
	return piece, offset, u.used <= len(u.image)
}

func (u *unit) linkLabel(l link) {
	var target int
	if u.own.has(int64(l.to)) {
		target = u.image.code(l.to)
	} else {
		target = u.used + u.under.code(l.to)
	}
	if l.kind == toFunction {
		target -= functionEntrySize
	}
	patch(u.image, int(l.end), target)
}
