package jit

import "rookery/internal/riscv/vector"

// access does a vector load or store. It asks the TLB, in direct code too: a fault half way through would leave no
// word of how far it had got.
func (v *vectorEmitter) access() {
	data, tags, base := v.groups.D, readTags, v.guest[v.Vs1]
	stores := v.Has(vector.Stores)
	if stores {
		tags = writeTags
	}
	switch memory := at(rax, 0); {
	case v.Op == vector.WholeRegisters:
		if v.hostAddress(v.n, tags, base, 0, int32(v.Fields)*int32(v.vectorSize)); stores {
			v.copyWhole(memory, v.element(data, 0))
		} else {
			v.copyWhole(v.element(data, 0), memory)
		}
	case v.Fields == 1 && v.Op == vector.Strided && v.Vs2 == 0 && !stores:
		v.hostAddress(v.n, tags, base, 0, 1<<data.Width)
		v.loadElement(rax, memory, data.Width, false)
		v.eachChunk(data.Width, func(c *chunk) {
			c.fill(vecA, rax)
			c.commit(vecA)
		})
	case v.Op <= vector.UntilFault:
		v.accessRun(tags, base)
	default:
		v.accessEach(tags, base)
	}
}

// accessRun does an access of elements that lie side by side. It asks the TLB once, if VLMAX of them would be in one page.
func (v *vectorEmitter) accessRun(tags, base operand) {
	const fewElements = 16 // for more of them, the interpreter's two copies are quicker than accessEach
	inOnePage := func() {
		v.move(rax, element(addends))
		v.op(add.from()|wide, rax, base)
		if v.Fields == 1 {
			v.eachChunk(v.groups.D.Width, (*chunk).access)
		} else {
			v.eachElement(v.accessSegment)
		}
	}
	v.compareTag(tags, base, 0, int32(v.elements)*v.segmentSize()-1)
	if v.Fields == 1 && v.elements > fewElements {
		v.exit(notEqual, v.n)
		inOnePage()
		return
	}
	v.eitherOr(inOnePage, notEqual, func() { v.accessEach(tags, base) })
}

func (v *vectorEmitter) segmentSize() int32 { return int32(v.Fields) << v.groups.D.Width }

// access moves a chunk of the run that rax points to.
func (c *chunk) access() {
	from, to := c.part(at(rax, 0), c.width), c.partOf(c.groups.D)
	if c.Has(vector.Stores) {
		from, to = to, from
	}
	c.loadBytes(vecA, from, c.count<<c.width)
	c.commitTo(to, vecA)
}

// accessSegment is access for the body of eachElement.
func (v *vectorEmitter) accessSegment() {
	const multiplyByByte = 0x6b
	data := v.groups.D
	v.op(multiplyByByte, rdx, direct(rsi))
	v.byte(byte(v.segmentSize()))
	for field := range int(v.Fields) {
		from, to := indexed(rax, rdx, 0, int32(field)<<data.Width), v.elementAt(data.Field(field), rsi)
		if v.Has(vector.Stores) {
			from, to = to, from
		}
		v.loadElement(rcx, from, data.Width, false)
		v.storeElement(rcx, to, data.Width)
	}
}

// accessEach goes element by element, and counts in vstart itself. So at a miss the interpreter goes on from there.
func (v *vectorEmitter) accessEach(tags, base operand) {
	data, length, address := v.groups.D, vectorLengthField, spare(0)
	if v.Op == vector.MaskBytes {
		v.sum(rax, length, 7)
		v.shift(shr, 0, direct(rax), 3)
		data.Width, length = vector.W8, spare(1)
		v.op(store|wide, rax, length)
	}
	size := int32(v.Fields) << data.Width
	v.constant(rcx, 0)
	enter := v.jump(always)
	top, inactive := v.here(), 0
	v.op(store|wide, rcx, vectorStartField)
	if v.Masked {
		v.testBit(v0, rcx, rax)
		inactive = v.jump(notBelow)
	}
	switch v.Op {
	case vector.Indexed:
		v.loadElement(rax, v.elementAt(v.groups.A, rcx), v.groups.A.Width, false)
	case vector.Strided:
		v.move(rax, v.guest[v.Vs2])
		v.op(imul|wide, rax, direct(rcx))
	default:
		v.constant(rax, int64(size))
		v.op(imul|wide, rax, direct(rcx))
	}
	v.op(add.from()|wide, rax, base)
	v.op(store|wide, rax, address)
	v.hostAddress(v.n, tags, address, 0, size)
	v.move(rcx, vectorStartField)
	for field := range int(v.Fields) {
		from, to := at(rax, int32(field)<<data.Width), v.elementAt(data.Field(field), rcx)
		if v.Has(vector.Stores) {
			from, to = to, from
		}
		v.copyBytes(to, from, 1<<data.Width)
	}
	if v.Masked {
		patch(v.code, inactive, v.here())
	}
	v.immediate(add, 0, direct(rcx), 1)
	patch(v.code, enter, v.here())
	v.op(cmp.from(), rcx, length)
	v.jumpBack(below, top)
	v.storeConstant(wide, vectorStartField, 0)
}
