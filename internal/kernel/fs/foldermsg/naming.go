package foldermsg

import "rookery/internal/codec"

// A folder's server acts for all its jobs, and all folders of an Account share one cache. So a new job must not be given a Folder
// whose servers reach other files than its own client would, or have other rights. A user has spare Accounts for that.

func init() { codec.Register(ChooseAccount{}, AccountChosen{}) }

// MostSpares bounds the numbers of an Account's spares.
const MostSpares = 1 << 20

// Spare is another Account of the same user, with the same Gateway. Number 0 is the Account itself.
func (a Account) Spare(number uint32, kernels int) Account {
	return a + Account(number%MostSpares)*Account(kernels)
}

// IsSpareOf is wrong only as seldom as two hashes are close.
func (a Account) IsSpareOf(own Account) bool { return a-own < MostSpares<<16 }

// ChooseAccount asks under which of some Accounts a new job is to have all its directories. It is the only message of its attachment.
// They count as in use while that lasts.
type ChooseAccount struct {
	Among []Account
	Tops  []FileID
}

// AccountChosen answers it. Index is -1 if none will do.
type AccountChosen struct{ Index int }
