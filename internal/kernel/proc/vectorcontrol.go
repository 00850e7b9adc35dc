package proc

import "rookery/internal/abi"

// VectorControl is what prctl(PR_RISCV_V_SET_CONTROL) has set for a thread. The zero value allows vectors.
type VectorControl struct {
	// Off makes vector instructions illegal.
	Off bool
	// next is the state for the next exec, and inherit keeps it for all later ones.
	next    uint8
	inherit bool
}

// The argument of the prctl has the present state, then the next, and then the flag for inheritance.
const (
	vectorsDefault = iota
	vectorsOff
	vectorsOn
	vectorStateMask
	vectorNextShift = 2
	vectorsInherit  = 1 << 4
)

// Get is PR_RISCV_V_GET_CONTROL.
func (v VectorControl) Get() uint64 {
	control := uint64(vectorsOn)
	if v.Off {
		control = vectorsOff
	}
	if v.inherit {
		control |= vectorsInherit
	}
	return control | uint64(v.next)<<vectorNextShift
}

// Set is PR_RISCV_V_SET_CONTROL. A program that has vectors cannot take them from itself.
func (v *VectorControl) Set(control uint64) error {
	now, next := control&vectorStateMask, control>>vectorNextShift&vectorStateMask
	switch {
	case control >= 2*vectorsInherit || now > vectorsOn:
		return abi.EINVAL
	case now == vectorsOff && !v.Off:
		return abi.EPERM
	case next > vectorsOn:
		return abi.EINVAL
	}
	*v = VectorControl{Off: v.Off && now != vectorsOn, next: uint8(next), inherit: control&vectorsInherit != 0}
	return nil
}

func (v VectorControl) afterExec() VectorControl {
	v.Off = v.next == vectorsOff
	if !v.inherit {
		v.next = vectorsDefault
	}
	return v
}
