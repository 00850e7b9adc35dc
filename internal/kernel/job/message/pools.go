package message

import (
	"slices"

	"rookery/internal/codec"
)

func init() { codec.Register(Regroup{}, Regrouped{}) }

// Regroup gives the chip new pools of memory. All must go to the same kernel, which numbers them.
type Regroup struct {
	Of     []int // by kernel, as are the shares
	Shares []uint64
	// Away lists, in order, the kernels that run on a host which only stands in for theirs.
	Away []int
}

// Equal reports whether the pools are the same.
func (r Regroup) Equal(other Regroup) bool {
	return slices.Equal(r.Of, other.Of) && slices.Equal(r.Shares, other.Shares) && slices.Equal(r.Away, other.Away)
}

// Regrouped answers it, when every kernel is bound to learn of them.
type Regrouped struct{}
