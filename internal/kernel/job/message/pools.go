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
}

// Equal reports whether the pools are the same.
func (r Regroup) Equal(other Regroup) bool {
	return slices.Equal(r.Of, other.Of) && slices.Equal(r.Shares, other.Shares)
}

// Regrouped answers it, when every kernel is bound to learn of them.
type Regrouped struct{}
