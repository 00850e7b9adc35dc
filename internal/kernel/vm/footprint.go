package vm

import "rookery/internal/footprint"

// Trace lists what the thread is likely to need of its address space: the records of where it maps memory, and
// the bytes at some addresses with the records that lead to them.
func (x *Accessor) Trace(f *footprint.Footprint, addrs ...uint64) {
	const mostTraced = 8 // mappings, beyond which a search touches too few of them
	s := x.Space
	footprint.Add(f, x)
	footprint.Add(f, s)
	footprint.Add(f, s.view)
	for _, addr := range addrs {
		if a := s.arenaAt(addr); a != nil {
			a.pages.Trace(f, addr)
		}
	}
	a := s.firstOwn
	if a == nil {
		return
	}
	footprint.Add(f, a)
	footprint.Add(f, a.pages)
	if len(a.mappings) <= mostTraced {
		footprint.AddSlice(f, a.mappings)
		for _, m := range a.mappings {
			footprint.Add(f, m)
		}
	}
	footprint.AddSlice(f, a.pages.pages.chunks)
	next := a.gap(PageSize) >> pageShift
	if i, found := a.pages.pages.search(next / chunkPages); found {
		if r := a.pages.pages.chunks[i].rows[next%chunkPages/rowPages]; r != nil {
			footprint.AddSlice(f, r[next%rowPages-min(next%rowPages, smallRange-1):next%rowPages+1])
		}
	}
}

// Trace lists the bytes around an offset, and the records of their page.
func (o *Object) Trace(f *footprint.Footprint, offset uint64) {
	const around = 128
	p, at := o.pages.find(offset>>pageShift), offset%PageSize
	if p == nil {
		return
	}
	if footprint.Add(f, p); p.frame != nil {
		footprint.Add(f, p.frame)
		if bytes := p.frame.core.Bytes; bytes != nil {
			footprint.AddSlice(f, bytes[at-min(at, around):min(at+around, PageSize)])
		}
	}
	if o.space == nil {
		footprint.Add(f, o)
		footprint.Add(f, &o.pages.chunks[o.pages.last])
	}
}
