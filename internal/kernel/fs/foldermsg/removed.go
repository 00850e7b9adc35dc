package foldermsg

import "rookery/internal/codec"

func init() { codec.Register(KeptOpen{}) }

// HiddenUsers is UnknownUsers after a full search, where there was no lease to be had or to be trusted.
const HiddenUsers = SomeUsers + 1

// KeptOpen begins the term of each server that Keeps. It has an earlier term's descriptors of those files, and holds them until they are Closed.
type KeptOpen struct{ Files []Handle }
