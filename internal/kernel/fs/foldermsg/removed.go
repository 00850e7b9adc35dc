package foldermsg

import "rookery/internal/codec"

func init() { codec.Register(KeptRemoved{}) }

// HiddenUsers is UnknownUsers after a full search, where there was no lease to be had or to be trusted.
const HiddenUsers = SomeUsers + 1

// KeptRemoved comes before Kept, from a server that has an earlier term's descriptors of files with HiddenUsers. It holds those until they are Closed.
type KeptRemoved struct{ Files []Handle }
