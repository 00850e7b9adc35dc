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

// Holes is at most the number of a file's pages that are neither written nor of its base. All must be at its home.
func (o *Object) Holes() int64 {
	return max(0, int64(RoundUp(uint64(o.size))>>pageShift)-int64(o.basePages)-int64(o.frames))
}
