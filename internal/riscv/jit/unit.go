package jit

import (
	"errors"
	"sync"
	"sync/atomic"
)

// A unit is a source on its way to being an image.
type unit struct {
	scanner
	routines routines
	image    image
	used     atomic.Int64 // of image
}

// pieceSize is how much guest code one worker takes at a time.
const pieceSize = 64 << 10

var errTooBig = errors.New("the translation is too big")

// imageBound is enough room for the image of any but a perverse text of this size.
func imageBound(size int) int { return min(64*size+64<<10, 1<<31-1<<12) }

// translate builds the image of src in room, with an emitter for each worker.
func translate(src *source, room []byte, emitters []emitter) (image, error) {
	size := len(src.text)
	u := &unit{scanner: scanner{src, newOffsetSet(size), newOffsetSet(size)}, image: room}
	if src.entries != nil {
		copy(u.labels, src.entries[:])
	}
	sweeps := pieces(src.sections...)
	inParallel(len(emitters), len(sweeps), func(_, i int) { u.sweep(sweeps[i]) })

	start := assembler{room[:u.image.writeIndex(u.labels)]}
	u.routines = start.routines(src)
	u.used.Store(int64(start.align(cacheLine)))

	spans := pieces(span{0, uint32(size)})
	unlinked := make([][]link, len(spans))
	inParallel(len(emitters), len(spans), func(worker, i int) { unlinked[i] = u.emit(&emitters[worker], spans[i]) })
	used := u.used.Load()
	if used > int64(len(room)) {
		return nil, errTooBig
	}
	inParallel(len(emitters), len(spans), func(_, i int) {
		for _, l := range unlinked[i] {
			u.linkLabel(l)
		}
	})
	u.image.setWord(sizeWord, uint32(used))
	return u.image[:used], nil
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

// emit adds the code for the labels in a span to the image. It returns the jumps to other labels,
// which may not have their code yet.
func (u *unit) emit(e *emitter, in span) (unlinked []link) {
	e.unit = u
	e.code, e.links, e.other.code, e.other.links = e.code[:0], e.links[:0], e.other.code[:0], e.other.links[:0]
	e.defined, e.exits = e.defined[:0], e.exits[:0]
	stubs := e.piece(in)

	size := int64(roundUp(len(e.code)+len(e.other.code), cacheLine))
	end := u.used.Add(size)
	if end > int64(len(u.image)) {
		return nil
	}
	fast := int(end - size)
	slow := fast + copy(u.image[fast:], e.code)
	copy(u.image[slow:], e.other.code)
	for _, d := range e.defined {
		u.image.setWord(u.image.labelWord(uint64(d.label)), uint32(fast)+d.at)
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
			case in.start <= l.to && l.to < in.end:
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

func (u *unit) linkLabel(l link) {
	target := int(u.image.word(u.image.labelWord(uint64(l.to))))
	if l.kind == toFunction {
		target -= functionEntrySize
	}
	patch(u.image, int(l.end), target)
}
