// Package allowance is an exhaustive model of the memory that kernels lend each other, while their pool is made anew
// (internal/kernel/borrow.go, vm/allowance.go and vm/regroup.go).
//
// Three kernels take memory up to their allowances, borrow a unit at a time, and each hears at its own time that the shares are
// now smaller. One that uses more keeps the excess as a debt, which loans go to pay. A kernel asks one lender at a time, and
// may go back into debt up to the allowance that it had.
//
// Safety: in each version, the allowances less the debts, with the loans that are on their way, add up to no more than the shares,
// and to just that once every kernel has heard. No kernel is left with less than it uses.
//
// Not modelled: when a kernel refuses a call or kills a process.
package allowance

import "rookery/spec/search"

// A Variant is the protocol, or a plausible way to get it wrong.
type Variant uint8

// The variants.
const (
	Correct Variant = iota
	// LendAcross lends to a kernel of another version.
	LendAcross
	// TakeOldLoan takes a loan that was made before the kernel heard of the new pool.
	TakeOldLoan
	// NoDebt keeps what is beyond the new share, and owes nothing for it.
	NoDebt
)

const kernels, mostAsks = 3, 4

// shares is each kernel's, by version.
var shares = [...]int8{2, 1}

type phase uint8

const (
	idle phase = iota
	asked
	lent
)

type kernel struct {
	version               uint8
	allowance, debt, used int8
	assured               int8
	// Its request, or the loan that answers it, is on its way.
	phase               phase
	lender, loanVersion uint8
}

type state struct {
	kernels [kernels]kernel
	asks    uint8
}

// Check visits every state of a variant.
func Check(v Variant) search.Result {
	var start state
	for id := range start.kernels {
		start.kernels[id].allowance = shares[0]
	}
	return (&search.Model[state]{Start: start, Next: v.next, Settle: (*state).violation}).Check()
}

func (s *state) violation() string {
	var sums, members [len(shares)]int8
	for _, k := range s.kernels {
		if k.used > k.allowance {
			return "a kernel has less than it uses"
		}
		sums[k.version] += k.allowance - k.debt
		if members[k.version]++; k.phase == lent {
			sums[k.loanVersion]++
		}
	}
	if sums[0] > kernels*shares[0] || sums[1] != members[1]*shares[1] {
		return "the allowances do not add up to the shares"
	}
	return ""
}

func (v Variant) next(x *search.Stepper[state]) {
	for id := range uint8(kernels) {
		k := x.From.kernels[id]
		try := func(format string, act func(s *state, k *kernel)) {
			x.Try(search.Step{Format: format, A: id}, func(s *state) { act(s, &s.kernels[id]) })
		}
		if k.used < k.allowance {
			try("kernel %d takes memory", func(_ *state, k *kernel) { k.used++ })
		}
		if k.used > 0 {
			try("kernel %d frees memory", func(_ *state, k *kernel) { k.used-- })
		}
		if k.version == 0 {
			try("kernel %d hears of the new pool", func(_ *state, k *kernel) { v.regroup(k) })
		}
		if k.used == k.allowance && k.allowance < k.assured {
			try("kernel %d goes back into debt", func(_ *state, k *kernel) { k.allowance, k.debt = k.allowance+1, k.debt+1 })
		}
		switch k.phase {
		case asked:
			try("the lender answers %d", v.lend)
		case lent:
			try("kernel %d gets its loan", func(_ *state, k *kernel) { v.take(k) })
		}
		for step := uint8(1); step < kernels && k.phase == idle && x.From.asks < mostAsks; step++ {
			try("kernel %d asks for a loan", func(s *state, k *kernel) {
				k.phase, k.lender, k.loanVersion = asked, (id+step)%kernels, k.version
				s.asks++
			})
		}
	}
}

func (v Variant) regroup(k *kernel) {
	k.assured = k.allowance
	if k.version, k.allowance = 1, max(shares[1], k.used); v != NoDebt {
		k.debt = k.allowance - shares[1]
	}
}

func (v Variant) lend(s *state, k *kernel) {
	lender := &s.kernels[k.lender]
	if k.lender = 0; lender.used == lender.allowance || lender.version != k.loanVersion && v != LendAcross {
		k.phase, k.loanVersion = idle, 0
		return
	}
	lender.allowance--
	k.phase = lent
}

func (v Variant) take(k *kernel) {
	switch {
	case k.loanVersion != k.version && v != TakeOldLoan:
	case k.debt > 0:
		k.debt--
	default:
		k.allowance++
	}
	k.phase, k.loanVersion = idle, 0
}
