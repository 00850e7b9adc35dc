package message

import "rookery/internal/codec"

func init() { codec.Register(Regroup{}, Regrouped{}) }

// Regroup gives the chip new pools of memory. Its fields are those of node.Pools.
type Regroup struct {
	Version int
	Of      []int
	Shares  []uint64
}

// Regrouped answers it, when every kernel is bound to learn of them.
type Regrouped struct{}
