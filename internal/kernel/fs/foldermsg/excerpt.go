package foldermsg

import "rookery/internal/codec"

func init() { codec.Register(Read{}, Excerpt{}) }

// Read asks for up to MostData bytes of a regular file that is held and Restless, as they are now.
type Read struct {
	Question uint64
	File     Target
	Offset   int64
	Size     int
}

// An Excerpt answers Read. It has fewer bytes only where the file ends.
type Excerpt struct {
	Question uint64
	// Unread says that the server could not read the file.
	Unread bool
	Data   []byte
	// Steady says that the file had all those bytes, and any such end, at one moment.
	Steady bool
}
