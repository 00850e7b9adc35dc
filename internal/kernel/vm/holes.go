package vm

// NextData returns the first offset, from this one on, that is in a page which some kernel has or which shows the base. It
// is for a file at its home, and returns the size if there is none.
func (o *Object) NextData(offset int64) int64 {
	first := uint64(offset) >> pageShift
	if first < o.basePages {
		return offset
	}
	for index, p := range o.pages.each(span{first, everything.End}) {
		if p.frame != nil || p.line != nil {
			return min(max(int64(index<<pageShift), offset), o.size)
		}
	}
	return o.size
}

// NextHole is NextData for a page that is neither.
func (o *Object) NextHole(offset int64) int64 {
	next := max(uint64(offset)>>pageShift, o.basePages)
	for index, p := range o.pages.each(span{next, everything.End}) {
		if index != next || p.frame == nil && p.line == nil {
			break
		}
		next++
	}
	return min(max(int64(next<<pageShift), offset), o.size)
}

// filled reports, at the home, that a page has a frame, or an owner elsewhere that may have given it one.
func (p *page) filled() bool { return p.frame != nil || p.line != nil && p.mode == absent }

// Holes is at most the number of a file's pages that are neither filled nor of its base, less those that are filled beyond
// its end. It is for the home, and takes time for every page if the file is mapped for writing and Shared.
func (o *Object) Holes(mapped bool) int64 {
	filled := o.frames
	if mapped && o.Shared() {
		filled = 0
		for _, p := range o.pages.each(everything) {
			if p.filled() {
				filled++
			}
		}
	}
	holes := int64(RoundUp(uint64(o.size))>>pageShift) - int64(o.basePages) - int64(filled)
	if o.basePages > 0 { // which may have been counted twice
		return max(0, holes)
	}
	return holes
}
