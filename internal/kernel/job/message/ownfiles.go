package message

import (
	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

// A finished job's own files are those that no other job has: its /job, its writable root, and whatever else was mounted for it alone.
//
//	client         kernel
//	ReadView   ->
//	           <-  View, or Refused
//	Credit    <->  OwnTree, followed by its Changes and their Data, for each
//	           <-  Done

func init() { codec.Register(ReadView{}, View{}, OwnTree{}) }

// ReadView leaves the job and its client as they are. Without Files, the View is all of the answer.
type ReadView struct {
	Job   JobID
	Files bool
}

// A View says which files a job sees.
type View struct {
	// Absent says that it has none that `cp` could reach.
	Absent bool
	Image  image.Hash
	User   string
	// UID and GID own a /job that it has not touched.
	UID, GID uint32
	// OwnRoot says that some of its own files are outside /job.
	OwnRoot bool
	// Volumes are the named ones among its Mounts.
	Volumes []Mount
	// Folders are where it has those of the host.
	Folders    []string
	SavesImage bool
}

// OwnTree begins the changes to what the job found at a path.
type OwnTree struct{ Guest string }
