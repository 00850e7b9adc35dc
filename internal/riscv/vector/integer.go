package vector

import "math/bits"

// integer returns element i of the result. Its operands have been extended to 64 bits, with a sign if the
// instruction says so. Whatever it returns above the element's width is dropped.
func (s *step) integer(a, b uint64, i int, active bool) uint64 {
	in, width := s.in, max(s.D.Width, s.A.Width).Bits()
	signed, amount := in.Has(SignedA), b&uint64(width-1)
	switch in.Op {
	case Add:
		return a + b
	case Sub:
		return a - b
	case ReverseSub:
		return b - a
	case And:
		return a & b
	case Or:
		return a | b
	case Xor:
		return a ^ b
	case AndNot:
		return a &^ b
	case OrNot:
		return a | ^b
	case Nand:
		return ^(a & b)
	case Nor:
		return ^(a | b)
	case Xnor:
		return ^(a ^ b)
	case Min, Max:
		if less(a, b, signed) == (in.Op == Min) {
			return a
		}
		return b
	case ShiftLeft:
		return a << amount
	case ShiftRight:
		return shiftRight(a, amount, signed)
	case RotateLeft:
		return a<<amount | a>>(uint64(width)-amount)
	case RotateRight:
		return a>>amount | a<<(uint64(width)-amount)
	case Mul:
		return a * b
	case MulHigh:
		high, low := s.product(a, b)
		return high<<(64-width) | low>>width
	case Div, Rem:
		return divide(in.Op, a, b, signed)
	case MulAccumulate, MulAdd:
		factor, addend := a, s.Get(s.D, i)
		if in.Op == MulAdd {
			factor, addend = addend, factor
		}
		if in.Has(NegateProduct) {
			return addend - factor*b
		}
		return addend + factor*b
	case Merge:
		if active {
			return b
		}
		return a
	case Extend:
		return a
	case Index:
		return uint64(i)
	case AddCarry, SubBorrow:
		return s.withCarry(a, b, bit(in.Masked && active))
	case Equal:
		return bit(a == b)
	case NotEqual:
		return bit(a != b)
	case Less:
		return bit(less(a, b, signed))
	case LessOrEqual:
		return bit(!less(b, a, signed))
	case Greater:
		return bit(less(b, a, signed))
	case ReverseBitsOfBytes:
		return bits.ReverseBytes64(bits.Reverse64(a))
	case ReverseBytes:
		return bits.ReverseBytes64(a) >> (64 - width)
	case ReverseBits:
		return bits.Reverse64(a) >> (64 - width)
	case LeadingZeros:
		return uint64(width - bits.Len64(a))
	case TrailingZeros:
		return uint64(min(bits.TrailingZeros64(a), width))
	case CountOnes:
		return uint64(bits.OnesCount64(a))
	}
	return s.fixedPoint(a, b, width)
}

func less(a, b uint64, signed bool) bool {
	if signed {
		return int64(a) < int64(b)
	}
	return a < b
}

func shiftRight(a, amount uint64, signed bool) uint64 {
	if signed {
		return uint64(int64(a) >> amount)
	}
	return a >> amount
}

func (s *step) product(a, b uint64) (high, low uint64) {
	high, low = bits.Mul64(a, b)
	if s.in.Has(SignedA) && int64(a) < 0 {
		high -= b
	}
	if s.in.Has(SignedB) && int64(b) < 0 {
		high -= a
	}
	return high, low
}

func divide(op Op, a, b uint64, signed bool) uint64 {
	quotient := ^uint64(0)
	if b != 0 && signed {
		quotient = uint64(int64(a) / int64(b))
	} else if b != 0 {
		quotient = a / b
	}
	if op == Rem {
		return a - quotient*b
	}
	return quotient
}

func (s *step) withCarry(a, b, carry uint64) uint64 {
	result, out := bits.Add64(a, b, carry)
	if s.in.Op == SubBorrow {
		result, out = bits.Sub64(a, b, carry)
	}
	if s.in.D == Mask {
		return out | result>>s.A.Width.Bits()
	}
	return result
}

func (s *step) fixedPoint(a, b uint64, width int) uint64 {
	signed := s.in.Has(SignedA)
	switch s.in.Op {
	case SaturatingAdd:
		if sum := a + b; less(sum, a, signed) == less(b, 0, signed) {
			return s.clip(sum)
		}
		return s.saturate(less(b, 0, signed))
	case SaturatingSub:
		if difference := a - b; less(a, difference, signed) == less(b, 0, signed) {
			return s.clip(difference)
		}
		return s.saturate(!less(b, 0, signed))
	case AveragingAdd, AveragingSub:
		half := shiftRight(a^b, 1, signed) + a&b
		if s.in.Op == AveragingSub {
			half -= b
		}
		return half + s.increment(half<<1|(a^b)&1, 1)
	case FractionalMul:
		if a == b && a == ^uint64(0)<<(width-1) {
			return s.saturate(false)
		}
		high, low := s.product(a, b)
		return (high<<(65-width) | low>>(width-1)) + s.increment(low, uint64(width-1))
	}
	amount := b & uint64(width-1)
	return s.clip(shiftRight(a, amount, signed) + s.increment(a, amount))
}

// increment returns what vxrm adds to a value that has lost so many of its low bits.
func (s *step) increment(value, lost uint64) uint64 {
	if lost == 0 {
		return 0
	}
	odd, half, rest := value>>lost&1, value>>(lost-1)&1, bit(value&(1<<(lost-1)-1) != 0)
	return [...]uint64{half, half & (rest | odd), 0, (half | rest) &^ odd}[s.Status>>1&3]
}

// clip returns the value nearest to v that the destination can hold.
func (s *step) clip(v uint64) uint64 {
	if signed := s.in.Has(SignedA); s.D.Width.extend(v, signed) != v {
		return s.saturate(less(v, 0, signed))
	}
	return v
}

// saturate returns the least or the greatest value, and sets vxsat.
func (s *step) saturate(least bool) uint64 {
	s.Status |= 1
	greatest := s.D.Width.ones() >> bit(s.in.Has(SignedA))
	return greatest ^ -bit(least)
}
