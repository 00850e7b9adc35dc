package riscv

import (
	"slices"
	"strings"
)

// CustomName is the class and the extension of every Custom.
const CustomName = "custom"

// Class says in plain words what kind of work op does.
func (op Op) Class() string {
	if op.IsZcb() {
		op = op.Expansion()
	}
	switch {
	case op.IsLoad() || op == FLH:
		return "load"
	case op.IsStore() || op == FSH || op == CBOZERO:
		return "store"
	case op.IsBranch():
		return "branch"
	case op == JAL || op == JALR:
		return "jump, call or return"
	case DIV <= op && op <= REMU || DIVW <= op && op <= REMUW:
		return "integer divide"
	case MUL <= op && op <= MULW || CLMUL <= op && op <= CLMULH:
		return "integer multiply"
	case op == CUSTOM:
		return CustomName
	case op.IsAtomic():
		return "atomic"
	case op == FDIV || op == FSQRT:
		return "floating-point divide or root"
	case op.IsFloat() || FLI <= op && op <= HALFZFA:
		return "floating-point arithmetic"
	case VSETVLI <= op && op <= VCSR:
		return "vector setting"
	case op == VLOAD || op == VSTORE:
		return "vector load or store"
	case op.IsVector():
		return "vector arithmetic"
	case FENCE <= op && op <= CSRRCI || slices.Contains([]Op{ILLEGAL, MOP, CMOP, WRS, CBOFLUSH}, op):
		return "system, fence or hint"
	}
	return "integer arithmetic"
}

// Extension names the one that an instruction of so many bytes is in. F and D count as one.
func (op Op) Extension(length int) string {
	switch needs := op.Needs(); {
	case op.IsZcb():
		return "zcb"
	case needs == ZbbOrZbkb:
		return "zbb"
	case needs&^V != 0:
		return strings.Join((needs &^ V).Names(), "+")
	case needs != 0:
		return "v"
	case op == CUSTOM:
		return CustomName
	case length == 2:
		return "c"
	case MUL <= op && op <= REMUW:
		return "m"
	case op.IsAtomic():
		return "a"
	case op.IsFloat() || slices.Contains([]Op{FLW, FLD, FSW, FSD}, op):
		return "f+d"
	case CSRRW <= op && op <= CSRRCI:
		return "zicsr"
	}
	return "i"
}
