package message

import "rookery/internal/codec"

func init() {
	codec.Register(Taken{}, Consumed{}, RecallInput{}, WatchInput{}, InputWaits{}, Claim{}, Claimed{}, SoleReader{})
}

// A stdin that is a pipe or a stream socket is sent ahead without being consumed on the host. The client removes bytes
// from it only when the job has read them. Positions here count the bytes that the job reads, from all its clients.

// A PipeID tells a pipe or socket from the others of its host.
type PipeID struct{ Device, Inode uint64 }

// Taken tells the client how far the job has read.
type Taken struct {
	Position int64
	// Recalled says that this answers RecallInput.
	Recalled bool
}

// Consumed tells the kernel how far the client has removed the input from its pipe. The Offset of stdin's Data says the same.
type Consumed struct{ Position int64 }

// Claim has the client consume its pipe up to Position before the job reads that, unless another program has taken some of it.
type Claim struct{ Position int64 }

// Claimed answers the Claim with that Position. A client that has not Granted it recalls the input.
type Claimed struct {
	Position int64
	Granted  bool
	// Alone says that no other program can read the input, so that the job need not wait for the client.
	Alone bool
	// Rivals counts the descriptors for that input which the job's HostPrograms had been given before Alone was found out.
	Rivals uint64
}

// RecallInput has the kernel drop what the job has not read, with the end of the input and the client's credit.
// The client sends no input until it has the answer. It is safe to repeat.
type RecallInput struct {
	// Consumed is the position of the pipe's first byte. What comes before it stays the job's.
	Consumed int64
	// Contended says that a program which is no client has read from the pipe.
	Contended bool
}

// SoleReader says that no other process has the client's stdin open. What it sends ahead then reaches nobody else, even if it is lost.
type SoleReader struct{}

// WatchInput asks for one InputWaits, once a Typed stdin has something to read. That lets a job poll it without taking a line.
type WatchInput struct{}

// InputWaits answers WatchInput. Bytes is zero if the client has credit, so that what was typed is on its way.
type InputWaits struct{ Bytes int }

// A Mark is a position at which a lost client may have left its pipe, with the first bytes that follow.
type Mark struct {
	Position int64
	Sample   []byte
}

// Lookahead tells a client that attaches what the job has been sent.
type Lookahead struct {
	// Taken is as in the last Taken, and End is the position of the next byte to be sent.
	Taken, End int64
	// Marks are in order, and the first is what the last client has confirmed.
	Marks []Mark
}
