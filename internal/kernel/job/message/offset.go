package message

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
)

func init() { codec.Register(MoveOffset{}, OffsetMoved{}) }

// A stdin that is a regular file is sent ahead by position. Its offset, which other programs share, follows only the job's own calls.

// MoveOffset brings the host's offset up to the job's. It is safe to repeat.
type MoveOffset struct {
	// Own is how far the job is from where its input began, less the Others of the last answer that it has acted on.
	Own int64
	// Call, unless it is nil, is a ReadCall or a SeekCall to be made afterwards, and answered with OffsetMoved.
	Call *DescriptorCall
}

// OffsetMoved answers the Call with its Serial.
type OffsetMoved struct {
	Serial uint64
	Errno  abi.Errno
	// Offset is where a seek has led, or where the Count bytes of a read begin. Sum is theirs.
	Offset int64
	Count  int
	Sum    Sum
	// Others is how far other programs had moved the offset in all, under this client, when the call took effect. A later move
	// must be left out, or the next Own would take it back.
	Others int64
	Alone  bool // as in Claimed
}
