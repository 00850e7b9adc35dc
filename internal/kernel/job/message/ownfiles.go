package message

import (
	"path"
	"slices"

	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

// A finished job's own files are those that no other job has: its /job, its writable root, and whatever else was mounted for it alone.
//
//	client         kernel
//	ReadView   ->
//	           <-  View, or Refused
//	Credit    <->  OwnTree, followed by its Changes and their Data, and then by any Unsteady, for each
//	           <-  Done

func init() { codec.Register(ReadView{}, View{}, OwnTree{}, Unsteady{}) }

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
	// Root is that with the job's mount points, if it has a root of its own.
	Root image.Hash
	User string
	// UID and GID own a /job that it has not touched.
	UID, GID uint32
	// OwnRoot says that some of its own files are outside /job.
	OwnRoot bool
	// Volumes are the named ones among its Mounts.
	Volumes []Mount
	// Folders are where it has those of the host.
	Folders []string
	// VarTmp is where it has the chip's /var/tmp, if it has moved that.
	VarTmp     string
	SavesImage bool
}

// MoveMounts takes where some mounts are now, by the paths that the job asked for. The others go with those that they are in.
// givenVar is the Var of the job's Start.
func (v *View) MoveMounts(places map[string]string, givenVar string) {
	placeOf := func(given string) string {
		for above := given; len(above) > 1; above = path.Dir(above) {
			if now, known := places[above]; known {
				return now + given[len(above):]
			}
		}
		return given
	}
	for i, m := range v.Volumes {
		v.Volumes[i].Guest = placeOf(m.Guest)
	}
	slices.SortStableFunc(v.Volumes, func(a, b Mount) int { return len(a.Guest) - len(b.Guest) })
	for i, given := range v.Folders {
		v.Folders[i] = placeOf(given)
	}
	if now := places["/var/tmp"]; now != "/var/tmp" && now != path.Join("/", givenVar, "tmp") {
		v.VarTmp = now
	}
}

// Unsteady names a file of the last OwnTree that has changed while the tree was sent. Only the first few are named.
type Unsteady struct{ Path string }

// OwnTree begins the changes to what the job found at a path.
type OwnTree struct{ Guest string }

// Covered lists the job's named volumes, the folders of the host's, and a /var/tmp that it has moved.
func (v View) Covered() (dirs []string) {
	if v.VarTmp != "" {
		dirs = append(dirs, v.VarTmp)
	}
	for _, m := range v.Volumes {
		dirs = append(dirs, m.Guest)
	}
	return append(dirs, v.Folders...)
}
