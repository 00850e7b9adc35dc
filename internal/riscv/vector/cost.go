package vector

// The costs of an element that the host may have to work out in software, at about two nanoseconds a unit.
const (
	FloatCost   = 16
	integerCost = 4
)

// Cost is the worst that a legal instruction may cost, whatever its operands hold and whichever engine does it.
// It needs no more of the type than VLMAX, and of one on whole registers not even that: generated code knows no more.
func (in *Inst) Cost(t Type, size int) int {
	switch {
	case in.Op == WholeRegisters || in.Op == MoveWhole:
		return size * int(in.Fields)
	case in.Has(Float):
		return t.Elements(size) * FloatCost
	case in.Op == UnitStride && in.Fields == 1 && !in.Masked, in.Op < SaturatingAdd && in.Op != Div && in.Op != Rem:
		return t.Elements(size)
	}
	return t.Elements(size) * integerCost * int(in.Fields)
}
