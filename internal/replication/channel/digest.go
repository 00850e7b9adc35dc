package channel

import "github.com/zeebo/xxh3"

// The log has a hash only for windows that their leader followed with another. What a leader did last, its
// successor can check only against what came of it, which is messages. So each acknowledgement carries a digest
// of all that it acknowledges, and the sender compares that with the messages that it made, or made again.
// A divergence that no message shows has not been seen by anybody, and is as good a history as the first.

// Digest stands for the first so many messages of a stream.
type Digest uint32

func (d *Digest) Add(payload []byte) { *d = Digest(xxh3.HashSeed(payload, uint64(*d))) }

// Digests are those of a channel.
type Digests struct {
	OfTaken Digest // the other end's messages up to Taken
	// Made is of this end's messages up to Acked, or as far as a replay has got, and Heard is the other
	// end's word for those up to Acked.
	Made, Heard Digest
}

// Forked reports that the other end has committed messages that this one did not make.
func (c *End) Forked() bool { return c.Sent >= c.Acked && c.Made != c.Heard }
