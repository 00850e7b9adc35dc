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
//	Credit    <->  OwnTree, followed by its Changes and their Data, by any Unsteady, and by its Stamp, for each
//	           <-  Done

func init() { codec.Register(ReadView{}, View{}, OwnTree{}, Unsteady{}, Stamp{}) }

// ReadView leaves the job and its client as they are.
type ReadView struct {
	Job   JobID
	Wants ViewPart
}

// A ViewPart is how much of the answer a ReadView wants.
type ViewPart uint8

// Each has more than the one before.
const (
	WantsView   ViewPart = iota // which is then all of the answer
	WantsStamps                 // and Done
	WantsFiles
)

// A Stamp sums up the versions of the files in an OwnTree.
type Stamp struct {
	Guest string
	Sum   uint64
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
	// Volumes are the named ones among its Mounts. One that has been removed has no name, unless only the View is wanted.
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

// ForgetVolume notes that a volume has been removed, so that no later one of its name is taken for it.
func (v *View) ForgetVolume(name string) {
	v.Volumes = slices.Clone(v.Volumes)
	for i, m := range v.Volumes {
		if m.Volume == name {
			v.Volumes[i].Volume = ""
		}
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
