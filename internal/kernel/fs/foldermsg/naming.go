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

// Born is the time of birth of a directory that is in only one layer of an overlayfs, and otherwise zero. A copy-up makes it zero, so it
// cannot be part of a FileID. But it tells apart the directories that have had one, where their handles do not.
type Born int64

// IsAnother reports whether two directories with one FileID are known to differ.
func (b Born) IsAnother(than Born) bool { return b != 0 && than != 0 && b != than }

// ChooseAccount asks under which of some Accounts a new job is to have all its directories. It is the only message of its attachment.
// They count as in use while that lasts.
type ChooseAccount struct {
	Among []Account
	Tops  []FileID
	// Views and Born are the client's, of each of those.
	Views []View
	Born  []Born
	// Ways has, for each, the client's directory and all that are above it.
	Ways [][]FileID
	// Attaches says that the job has its Account already. The client's directories may then be copies.
	Attaches bool
}

// AccountChosen answers it. Index is -1 if none will do.
type AccountChosen struct {
	Index int
	// OtherMounts has the indices of those Tops whose jobs have no server, and must not get the client's. Nothing is chosen then.
	OtherMounts []int
	// Enclosed is the same for copies that would be mixed up with their originals in another job's folder.
	Enclosed []int
}
