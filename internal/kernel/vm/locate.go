package vm

import (
	"rookery/internal/abi"
	"rookery/internal/kernel/node"
	"rookery/internal/riscv"
	"rookery/internal/riscv/rvwmo"
)

// Why an access fails, apart from ErrWait.
const (
	// ErrUnmapped is for an address with no mapping.
	ErrUnmapped = abi.EFAULT
	// ErrForbidden is for one whose protection, or capability, does not allow the access.
	ErrForbidden = abi.EACCES
	// ErrBeyondEnd is for a page past the end of a mapped file.
	ErrBeyondEnd = abi.ENXIO
	// ErrNoRoom is for a store to a file, when files may take no more.
	ErrNoRoom = abi.ENOSPC
)

// Resolve is how the core asks for a page. It only looks.
func (s *Space) Resolve(addr uint64, access riscv.Access) (riscv.Page, bool) {
	a := s.arenaAt(addr)
	if a == nil {
		return riscv.Page{}, false
	}
	m := a.find(addr)
	if m == nil || s.permit(nil, m, access) != nil || s.watched && access == riscv.Write {
		return riscv.Page{}, false
	}
	write := access == riscv.Write
	if m.written {
		p := a.pages.pages.get(addr >> pageShift)
		if !a.pages.ready(p, write) || s.hides(p, access) {
			return riscv.Page{}, false
		}
		if p.frame != nil {
			return s.memory.show(p.frame, write), true
		}
	}
	if m.anonymous() {
		return riscv.Page{Bytes: &zeros}, true
	}
	if !a.hasTouched(m, addr>>pageShift) {
		return riscv.Page{}, false
	}
	return s.resolveSource(m, addr, access)
}

// Look is a riscv.Reader that only looks. It fails wherever the core would fault.
func (s *Space) Look(addr uint64, into []byte, access riscv.Access) error {
	for len(into) > 0 {
		page, found := s.Resolve(addr, access)
		if !found {
			return abi.EFAULT
		}
		n := copy(into, page.Bytes[addr%PageSize:])
		into, addr = into[n:], addr+uint64(n)
	}
	return nil
}

// WordAt names the bytes at an address that Resolve has found, the same for all who map them.
func (s *Space) WordAt(addr uint64) rvwmo.Word {
	name := s.name
	if s.mapsShared {
		if m := s.arenaAt(addr).find(addr); m.sharesObject() {
			name, addr = m.Source.Object.name, m.Offset+addr-m.Start
		}
	}
	return rvwmo.Word{Object: name.Serial<<16 | uint64(name.Home), Offset: addr}
}

// Spin is riscv.Spin through Look. It resolves each page of code once.
func (s *Space) Spin(r riscv.Registers) (watched uint64) {
	var code *[PageSize]byte
	var codeAt uint64
	return riscv.Spin(r, func(addr uint64, into []byte, access riscv.Access) error {
		if access != riscv.Execute {
			return s.Look(addr, into, access)
		}
		if code == nil || RoundDown(addr) != codeAt {
			page, found := s.Resolve(addr, access)
			if !found {
				return abi.EFAULT
			}
			code, codeAt = page.Bytes, RoundDown(addr)
		}
		copy(into, code[addr%PageSize:]) // code is fetched in aligned halves
		return nil
	})
}

// OnlyLoads implements riscv.Memory. To own a page of a file for writing would move the file's times. A mapping that is
// not here yet is fetched by the Read, and the question is then asked again.
func (s *Space) OnlyLoads(addr uint64) bool {
	a := s.arenaAt(addr)
	if a == nil {
		return true
	}
	m := a.find(addr)
	return m == nil || m.Prot&riscv.Write == 0 || m.movesTimes()
}

// WouldOnlyLoad reports whether the instruction that has faulted is an LR which asked for a Write, and would no longer.
func (s *Space) WouldOnlyLoad(pc uint64, fault riscv.Trap) bool {
	return fault.Access == riscv.Write && s.OnlyLoads(fault.Addr) && riscv.Decode(s.instruction(pc)).Op == riscv.LR
}

// Watch makes every store fault, or no longer, to learn whether a loop changes anything.
func (s *Space) Watch(on bool) {
	if s.watched = on; on {
		s.flush(0, Top)
	}
}

// ready reports whether the core may use a page with no help from the kernel.
func (o *Object) ready(p page, write bool) bool {
	return !p.is(pageUnproven) && o.modeOf(p) >= modeFor(write) && (!write || p.frame != nil && !p.copiesOnWrite() && !p.is(pageGuessed))
}

func (m *Memory) show(f *frame, write bool) riscv.Page {
	if write {
		m.dirty(f)
	}
	return riscv.Page{Bytes: f.page(), Frame: &f.core}
}

// resolveSource finds the page of a mapping's source.
func (s *Space) resolveSource(m *Mapping, addr uint64, access riscv.Access) (riscv.Page, bool) {
	key := m.sourcePage(addr)
	if key.Object == (ObjectID{}) {
		return s.resolveImmutable(m, key.Index, access)
	}
	o := s.memory.files.Get(key.Object)
	if o == nil || o.beyondEnd(key.Index) {
		return riscv.Page{}, false
	}
	p := o.pages.get(key.Index)
	p.setTo(pageUnproven, p.is(pageUnproven) && access != riscv.Execute) // the core wants all of a program, even what never runs
	if !o.ready(p, access == riscv.Write) || s.hides(p, access) || access == riscv.Write && o.seesStore(p, m) {
		return riscv.Page{}, false
	}
	if p.frame == nil && o.extents.has(key.Index) {
		return riscv.Page{}, false
	}
	s.memory.view(s, key.Object)
	var found riscv.Page
	if p.frame == nil {
		found.Bytes = o.beneath(key.Index)
	} else {
		found = s.memory.show(p.frame, access == riscv.Write)
	}
	if access == riscv.Execute && m.isProgram() {
		found.Program = &riscv.Range{Start: m.Start, End: m.End}
	}
	return found, true
}

func (s *Space) resolveImmutable(m *Mapping, index uint64, access riscv.Access) (riscv.Page, bool) {
	content := m.Source.bytes(s.memory.node)
	size := RoundUp(uint64(len(content)))
	if index >= size>>pageShift || access == riscv.Write {
		return riscv.Page{}, false
	}
	found := riscv.Page{Bytes: pageOf(content, index), File: content}
	if access == riscv.Execute && !m.written && !m.Source.builtin {
		found.Text = &riscv.Text{
			File: m.Source.Content, Content: content, Keeper: m.Source.content.Keeper, Offset: m.Offset,
			Start: m.Start, End: min(m.End, m.Start+size-m.Offset),
		}
	}
	return found, true
}

func (m *Mapping) sourcePage(addr uint64) pageKey {
	return pageKey{m.Source.Object, (m.Offset + RoundDown(addr) - m.Start) >> pageShift}
}

// permit checks a mapping's protection and capability, and that its pages have outlived no truncate. With a nil t it only looks.
func (s *Space) permit(t *node.Task, m *Mapping, access riscv.Access) error {
	if m.Prot&access == 0 && (access != riscv.Read || m.Prot == 0) && !m.yieldsTo(access) {
		return ErrForbidden
	}
	var err error
	if right := m.right(); right != nil {
		err = right.Check(s.memory.node, t)
	}
	if err == nil && m.copiesFile() {
		err = s.checkCuts(t, m)
	}
	if err != nil && err != node.ErrWait {
		return ErrForbidden
	}
	return err
}

// mapping returns the mapping that holds addr, and its arena, fetching grants as needed: the page's
// too, if the caller says how it is about to use it.
func (s *Space) mapping(t *node.Task, addr uint64, access riscv.Access) (*arena, *Mapping, error) {
	if addr >= Top {
		return nil, nil, ErrUnmapped
	}
	a, err := s.reach(t, addr, false)
	if err != nil {
		return nil, nil, err
	}
	if m := a.find(addr); m != nil {
		if m.lent {
			return nil, nil, a.callIn(t, spanOf(m.Start, m.End))
		}
		return a, m, nil
	}
	if a.pages.atHome() || a.vacancies.use(addr>>pageShift) {
		return nil, nil, ErrUnmapped
	}
	if m := a.takeUp(addr); m != nil {
		return a, m, nil
	}
	if access != 0 { // the page that comes with the mapping may be the first of a stream
		a.pages.memory.streams.begin(a.pages.id, spanOf(addr, addr+1))
	}
	return a, nil, t.Fetch(a.home(), fetchMapping{a.pages.id, RoundDown(addr), access, a.wantsOffer(access)})
}

// MappingStart returns where the mapping that has an address begins.
func (s *Space) MappingStart(t *node.Task, addr uint64) (uint64, error) {
	_, m, err := s.mapping(t, addr, 0)
	if err != nil {
		return 0, err
	}
	return m.Start, nil
}

// locate does whatever it takes for Resolve to succeed, and returns the page: its bytes, and its frame
// if the access is a write.
func (x *Accessor) locate(addr uint64, access riscv.Access) (bytes *[PageSize]byte, f *frame, err error) {
	if err := x.awaitMapping(addr); err != nil {
		return nil, nil, err
	}
	a, m, err := x.Space.mapping(x.task, addr, access)
	if err == nil {
		bytes, f, err = x.locateIn(a, m, addr, access)
	} else if err == node.ErrWait && a != nil {
		x.noteRetry(a, RoundDown(addr))
	}
	if x.retry.tries > 0 && x.retry.addr == RoundDown(addr) && err != node.ErrWait {
		x.endRetry(err == nil)
	}
	return bytes, f, err
}

// locateIn is locate, once the mapping is here.
func (x *Accessor) locateIn(a *arena, m *Mapping, addr uint64, access riscv.Access) (*[PageSize]byte, *frame, error) {
	if err := x.Space.permit(x.task, m, access); err != nil {
		return nil, nil, err
	}
	write := access&riscv.Write != 0
	if !m.written {
		return x.touchSource(a, m, addr, write)
	}
	index := addr >> pageShift
	p, err := x.need(a.pages, pageKey{a.pages.id, index}, write, spanOf(m.Start, m.End))
	if err != nil {
		return nil, nil, err
	}
	var bytes *[PageSize]byte
	if p.frame != nil {
		bytes = p.frame.page()
	} else if !write {
		return x.touchSource(a, m, addr, false)
	} else if bytes, _, err = x.locateSource(m, addr, false); err != nil {
		return nil, nil, err
	} else if m.Source != nil {
		a.untouch(span{index, index + 1})
	}
	if !write {
		return bytes, nil, nil
	}
	x.countNew(p)
	f := a.pages.own(index, bytes)
	return f.page(), f, nil
}

// touchSource is locateSource for a page that the core is to use where it is.
func (x *Accessor) touchSource(a *arena, m *Mapping, addr uint64, write bool) (*[PageSize]byte, *frame, error) {
	if m.anonymous() {
		return &zeros, nil, nil
	}
	filled := x.Space.memory.fileFrames
	bytes, f, err := x.locateSource(m, addr, write)
	if err != nil {
		return nil, nil, err
	}
	around := uint64(faultAround)
	if wasHole := x.Space.memory.fileFrames > filled; wasHole {
		around = 1
	}
	a.touchAround(m, addr>>pageShift, around)
	return bytes, f, nil
}

func (x *Accessor) locateSource(m *Mapping, addr uint64, write bool) (*[PageSize]byte, *frame, error) {
	if m.Source == nil || m.Source.Zeros() {
		return &zeros, nil, nil
	}
	key := m.sourcePage(addr)
	if key.Object == (ObjectID{}) {
		found, ok := x.Space.resolveImmutable(m, key.Index, riscv.Read)
		if !ok || write {
			return nil, nil, ErrBeyondEnd
		}
		return found.Bytes, nil, nil
	}
	o := x.Space.memory.files.Get(key.Object)
	if write {
		if err := x.unprotect(o, key, m.Source); err != nil {
			return nil, nil, err
		}
	}
	if memory := x.Space.memory; write && !m.Source.Transient && memory.wouldDeepenDebt(key) {
		if err := memory.AwaitRoom(x.task, PageSize); err != nil {
			return nil, nil, err
		}
	}
	p, err := x.need(o, key, write, m.sourcePages())
	if err != nil {
		return nil, nil, err
	}
	if o.tier != inMemory {
		o.fault(m, key.Index)
	}
	if !write {
		return o.bytes(key.Index), nil, nil
	}
	if p.frame == nil && !m.Source.Transient { // no kill would free the page, so it is asked for as by a write
		if err := o.memory.AwaitRoom(x.task, PageSize); err != nil {
			return nil, nil, err
		}
	}
	counted := o.memory.countsStores(m)
	if counted {
		if err := o.awaitStore(x.task, key.Index); err != nil {
			return nil, nil, err
		}
	}
	if m.movesTimes() {
		o.noteStore(key.Index)
	} else if counted {
		o.pages.at(key.Index).set(pageDirty)
	}
	f := o.own(key.Index, o.beneath(key.Index))
	return f.page(), f, nil
}
