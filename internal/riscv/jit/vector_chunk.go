package jit

import "rookery/internal/riscv/vector"

// A chunk is as many elements of an instruction as fill one of the host's vectors, at the width in which they are
// computed. Chunks go in ascending order, which is safe however the manual lets groups overlap.
//
// The host has no masks. So an instruction is written twice: for when every element is active, and out of line for when some
// may not be. There each result is blended with the old contents, and stored whole.
type chunk struct {
	*vectorEmitter
	*version
	width vector.Width
	size  int // bytes
}

// A version is one of those two, while it is being written.
type version struct {
	first, count int
	// partial says that rcx has a bit for each active element, from the chunk's first on.
	partial bool
	// looped says that the first element is in rsi, and the word of a mask that has its bit in rdx. The scalar is in scalarOperand.
	looped bool
	bails  []int // jumps that leave the loop for the interpreter

	maskWidth vector.Width // for which vecMask holds, or Bit
	borrowed  [boxMask]bool
}

// mostUnrolled bounds the code of an instruction, which may have a hundred chunks.
const mostUnrolled = 4

// eachChunk has body write the code for a chunk. It leaves rax alone, unless operand b is a scalar.
func (v *vectorEmitter) eachChunk(width vector.Width, body func(*chunk)) {
	count := min(v.elements, hostVector>>width)
	// Elements that only fill out the host's vector must raise no flags either.
	alwaysPartial := v.maskedOff() || v.elements > mostUnrolled*count || v.Has(vector.Float) && count<<width < leastVector
	whole := func() { v.writeVersion(&version{count: count}, width, body) }
	partial := func() { v.writeVersion(&version{count: count, partial: true}, width, body) }
	switch full := v.known.vector.full; {
	case alwaysPartial || v.slow && !full:
		partial()
	case full:
		whole()
	default:
		v.immediate(cmp, 0, vectorLengthField, int32(v.elements))
		v.eitherOr(whole, notEqual, partial)
	}
}

// eitherOr writes two ways to do one thing. The second is taken on a condition, and is kept out of line.
func (v *vectorEmitter) eitherOr(usual func(), when condition, rare func()) {
	if v.slow {
		other := v.jump(when)
		usual()
		done := v.jump(always)
		patch(v.code, other, v.here())
		rare()
		patch(v.code, done, v.here())
		return
	}
	v.jumpTo(when, toSlow, 0)
	other := len(v.links) - 1
	usual()
	v.links[other].to = uint32(len(v.other.code))
	rejoin := v.here()
	v.swap()
	rare()
	v.jumpTo(always, toFast, uint32(rejoin))
	v.swap()
}

// maskedOff reports whether v0 says which elements are active.
func (v *vectorEmitter) maskedOff() bool { return v.Masked && !v.Has(vector.MaskIsData) }

// mayStop reports whether a chunk may be left to the interpreter, which then goes on from vstart.
func (v *vectorEmitter) mayStop() bool { return v.Has(vector.Float) && v.D != vector.Mask }

func (v *vectorEmitter) writeVersion(p *version, width vector.Width, body func(*chunk)) {
	c, several := (&chunk{vectorEmitter: v, version: p}).at(width), v.elements > p.count
	if p.partial && several {
		c.loop(body)
	} else {
		for ; p.first < v.elements; p.first += p.count {
			if p.first > 0 && v.mayStop() {
				v.storeConstant(wide, vectorStartField, int32(p.first))
			}
			c.write(body)
		}
	}
	if several && v.mayStop() {
		v.storeConstant(wide, vectorStartField, 0)
	}
	for r := firstBorrowed; r < boxMask; r++ {
		if p.borrowed[r] {
			v.vex(floatLoad|pF2, r, 0, floatReg(mirrored[r-firstMirror]))
		}
	}
}

func (c *chunk) write(body func(*chunk)) {
	c.maskWidth = vector.Bit
	if c.partial {
		c.move(rcx, c.maskWord(bodyField))
		if c.maskedOff() {
			c.op(and.from()|wide, rcx, c.maskWord(c.element(v0, 0)))
		}
		c.shiftByFirst(shr, rcx)
	}
	body(c)
}

// loop goes through the chunks as far as vl.
func (c *chunk) loop(body func(*chunk)) {
	if c.B != vector.None && c.hasScalar() {
		c.loadScalar()
		c.op(store|wide, rax, scalarOperand)
	}
	c.looped = true
	c.push(rsi)
	c.push(rdx)
	c.constant(rsi, 0)
	top := c.here()
	c.op(load, rdx, direct(rsi))
	c.shift(shr, 0, direct(rdx), 6)
	c.write(body)
	c.immediate(add, 0, direct(rsi), int32(c.count))
	c.op(cmp.from(), rsi, vectorLengthField)
	c.jumpBack(below, top)
	if len(c.bails) > 0 {
		done := c.jump(always)
		for _, bail := range c.bails {
			patch(c.code, bail, c.here())
		}
		c.op(store|wide, rsi, vectorStartField)
		c.pop(rdx)
		c.pop(rsi)
		c.exit(always, c.n)
		patch(c.code, done, c.here())
	}
	c.pop(rdx)
	c.pop(rsi)
}

// exitIfAny leaves the rest of the instruction to the interpreter unless a register is all zeros.
func (c *chunk) exitIfAny(r reg) {
	c.host(testVectors, r, 0, direct(r))
	if c.looped {
		c.bails = append(c.bails, c.jump(notEqual))
	} else {
		c.exit(notEqual, c.n)
	}
}

// maskWord returns the word of a mask that has the chunk's bits.
func (c *chunk) maskWord(mask operand) operand {
	if c.looped {
		return indexed(stateReg, rdx, 3, mask.disp)
	}
	return mask.plus(int32(c.first / 64 * 8))
}

// shiftByFirst moves the chunk's bits between their place in that word and the low end. op is shl or shr.
func (c *chunk) shiftByFirst(op, r reg) {
	if c.looped {
		c.vex([...]opcode{shl: shlx, shr: shrx}[op]|wide, r, rsi, direct(r))
	} else if c.first%64 != 0 {
		c.shift(op, wide, direct(r), int32(c.first%64))
	}
}

// part returns the place of the chunk's elements, among those of some width that begin at all.
func (c *chunk) part(all operand, w vector.Width) operand {
	if c.looped {
		return indexed(all.base, rsi, uint8(w), all.disp)
	}
	return all.plus(int32(c.first << w))
}

func (c *chunk) partOf(g vector.Group) operand { return c.part(c.element(g, 0), g.Width) }

// at returns the same elements at another width.
func (c *chunk) at(w vector.Width) *chunk {
	return &chunk{c.vectorEmitter, c.version, w, max(c.count<<w, leastVector)}
}

// host writes one instruction of the chunk's size.
func (c *chunk) host(op opcode, r, v reg, rm operand) {
	c.borrowed[r], c.borrowed[v] = true, true
	c.avx(op, c.size, r, v, rm)
}

// do writes "to = x op y".
func (c *chunk) do(op family, to, x, y reg) { c.host(op[c.width], to, x, direct(y)) }

// doWith writes "to = to op p".
func (c *chunk) doWith(op family, to reg, p pattern) {
	const far, hasBase = 1 << 8, 0xc0 // without those two bits, the displacement is from the instruction's end
	c.host(op[c.width], to, to, at(rbp, far))
	c.code[len(c.code)-5] &^= hasBase
	c.linkLast(toRoutine, len(c.code), uint32(c.routines.patterns+hostVector*int(p)))
}

// blend writes "to = y where a mask is set, and x elsewhere".
func (c *chunk) blend(to, x reg, y operand, mask reg) {
	c.host(0x4c|in0F3A, to, x, y)
	c.byte(byte(mask) << 4)
}

// setLow puts a general register in the low 64 bits of a vector.
func (c *chunk) setLow(to, from reg) {
	c.borrowed[to] = true
	c.vex(toVector|wide, to, 0, direct(from))
}

// fill gives every element the value of a general register.
func (c *chunk) fill(to, from reg) {
	c.setLow(to, from)
	c.do(broadcasts, to, 0, to)
}

func (c *chunk) broadcast(to reg, value int64) {
	if value == 0 {
		c.do(xors, to, to, to)
		return
	}
	c.constant(rax, value)
	c.fill(to, rax)
}

// expand makes each element all ones if it has a bit in a general register, and otherwise zero.
func (c *chunk) expand(to, bits reg) {
	if c.width == vector.W8 {
		c.setLow(to, bits)
		c.host(broadcasts[vector.W32], to, 0, direct(to))
		c.doWith(shuffles, to, spreadBits)
	} else {
		c.fill(to, bits)
	}
	c.doWith(ands, to, laneBits+pattern(c.width))
	c.doWith(equalities, to, laneBits+pattern(c.width))
}

// contract is the reverse, into rax. It spoils the vector, and may leave bits beyond the chunk's.
func (c *chunk) contract(r reg) {
	if c.width == vector.W16 {
		c.truncate(r, vector.W8)
		c = c.at(vector.W8)
	}
	c.do(topBits, rax, 0, r)
}

// truncate narrows the integers in a register.
func (c *chunk) truncate(r reg, to vector.Width) {
	const permuteWords, lowOfEachHalf = 0x00 | in0F3A | wide, 0b1000
	for ; c.width > to; c = c.at(c.width - 1) {
		c.doWith(shuffles, r, lowHalves+pattern(c.width))
		if c.size == hostVector {
			c.host(permuteWords, r, 0, direct(r))
			c.byte(lowOfEachHalf)
		}
	}
}

// active returns a register in which just the active elements are set. The version is partial.
func (c *chunk) active() reg {
	if c.maskWidth != c.width {
		c.expand(vecMask, rcx)
		c.maskWidth = c.width
	}
	return vecMask
}

// activeBits leaves in rcx a bit for each active element of this chunk alone.
func (c *chunk) activeBits() {
	if all := int64(1)<<c.count - 1; !c.partial {
		c.constant(rcx, all)
	} else if c.looped {
		c.immediate(and, 0, direct(rcx), int32(all))
	}
}

// scalar puts operand b in rax.
func (c *chunk) scalar() {
	if c.looped {
		c.move(rax, scalarOperand)
	} else {
		c.loadScalar()
	}
}

// fetchPlain brings the chunk's elements of a group to a register as they are. A group with no registers is the scalar.
func (c *chunk) fetchPlain(to reg, g vector.Group) {
	if g.Count == 0 {
		c.scalar()
		c.at(g.Width).fill(to, rax)
		return
	}
	c.borrowed[to] = true
	c.loadBytes(to, c.partOf(g), c.count<<g.Width)
}

// fetch is fetchPlain for integers, which it extends to the chunk's width.
func (c *chunk) fetch(to reg, g vector.Group, signed bool) {
	c.fetchPlain(to, g)
	c.extend(to, g.Width, signed)
}

func (c *chunk) extend(r reg, from vector.Width, signed bool) {
	switch {
	case from == c.width:
	case signed:
		c.host(withSign+resizing(from, c.width), r, 0, direct(r))
	default:
		c.host(withZeros+resizing(from, c.width), r, 0, direct(r))
	}
}

// commit writes the active elements of a register, which are of the destination's width.
func (c *chunk) commit(result reg) { c.at(c.groups.D.Width).commitTo(c.partOf(c.groups.D), result) }

// commitTo writes back the bytes of the other elements as it finds them. Nobody can tell, even in memory: while a core
// may write to a page, no other has it.
func (c *chunk) commitTo(to operand, result reg) {
	if c.partial {
		old := vecB
		if result == vecB {
			old = vecA
		}
		c.loadBytes(old, to, c.count<<c.width)
		c.blend(result, old, direct(result), c.active())
	}
	c.storeBytes(result, to, c.count<<c.width)
}

// commitMask writes a bit for each active element of a register that a comparison has set, or the opposite.
func (c *chunk) commitMask(r reg, inverted bool) {
	c.contract(r)
	if inverted {
		c.op(unary, not, direct(rax))
	}
	c.activeBits()
	c.shiftByFirst(shl, rax)
	c.shiftByFirst(shl, rcx)
	c.mergeBits(c.maskWord(c.element(c.groups.D, 0)))
}
