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
		for c := range v.chunks(data.Width) {
			c.do(broadcasts, vecA, 0, rax)
			c.commit(vecA)
		}
	case v.Fields == 1 && v.Op <= vector.UntilFault:
		v.hostAddress(v.n, tags, base, 0, int32(v.elements<<data.Width))
		for c := range v.chunks(data.Width) {
			if move, part := loadElements[data.Width], memory.plus(int32(c.first<<data.Width)); stores {
				c.fetch(vecA, data, false, false)
				v.evex(move+toStore, c.size, c.mask, vecA, 0, part)
			} else {
				v.evex(move, c.size, c.activeOnly(), vecA, 0, part)
				c.commit(vecA)
			}
		}
	default:
		v.accessEach(tags, base)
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
		v.vex(loadMasks[data.Width], spareMask, 0, from)
		v.vex(loadMasks[data.Width]+toStoreMask, spareMask, 0, to)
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
