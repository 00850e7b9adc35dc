package message

import (
	"fmt"
	"regexp"

	"rookery/internal/codec"
)

func init() { codec.Register(ListVolumes{}, CreateVolume{}, RemoveVolume{}, Volumes{}) }

// ListVolumes asks for the chip's named volumes.
type ListVolumes struct{}

// CreateVolume makes one if it is missing, and sets its quota. That is in bytes, or 0 for none.
type CreateVolume struct {
	Name  string
	Quota int64
}

// RemoveVolume removes one with all its files. It is refused while a job has it, or a process that one has left.
type RemoveVolume struct{ Name string }

// Volumes answers those three. Only ListVolumes gets a List.
type Volumes struct{ List []Volume }

// Volume is one line of `rookery volume list`.
type Volume struct {
	Name  string `json:"name"`
	Used  int64  `json:"used_bytes"`
	Quota int64  `json:"quota_bytes"`
	Jobs  int    `json:"jobs"`
	// Unused says that no job has had it, so that its top directory has no owner yet.
	Unused bool `json:"-"`
}

// Flag is the one by which users ask for such a mount.
func (m Mount) Flag() string {
	if m.Volume != "" {
		return "--volume"
	}
	return "--mount"
}

// CheckVolumeName fails for what cannot name a volume.
func CheckVolumeName(name string) error { return checkName(name, "volume") }

func checkName(name, what string) error {
	if valid, _ := regexp.MatchString(`^[A-Za-z0-9][A-Za-z0-9_.-]{0,127}$`, name); !valid {
		return fmt.Errorf("%q cannot name a %s: use up to 128 letters, digits, dots, dashes and underscores, and begin with a letter or a digit", name, what)
	}
	return nil
}
