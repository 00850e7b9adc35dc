package client

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"syscall"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
)

// A VolumeMount shows the job a named volume of the chip's, which is made if it is missing.
type VolumeMount struct {
	Name string
	// Guest is a clean and absolute path.
	Guest    string
	ReadOnly bool
	// Existing is as in message.Mount.
	Existing bool
}

// ParseVolumeMount reads NAME:PATH[:ro].
func ParseVolumeMount(text string) (VolumeMount, error) {
	name, rest, _ := strings.Cut(text, ":")
	guest, option, hasOption := strings.Cut(rest, ":")
	m := VolumeMount{Name: name, Guest: path.Clean(guest), ReadOnly: option == "ro"}
	switch {
	case strings.Contains(name, "/") || name == "." || name == "..":
		return m, errors.New("a volume has a name, and lives on the chip: give a folder of the host's with --mount")
	case !path.IsAbs(guest):
		return m, errors.New("write NAME:PATH[:ro], where PATH begins with a slash")
	case hasOption && option != "ro" && option != "rw":
		return m, fmt.Errorf("%q is no option of a volume: write NAME:PATH[:ro]", option)
	case m.Guest == "/":
		return m, errors.New("nothing can be mounted at /: give a root with --image")
	case len(guest) >= syscall.PathMax:
		return m, fmt.Errorf("PATH is longer than the limit of %d bytes", syscall.PathMax-1)
	}
	return m, message.CheckVolumeName(name)
}

// volumeMounts returns the job's volumes, as its Start has them.
func (j *Job) volumeMounts() (mounts []message.Mount, _ error) {
	for _, v := range j.Volumes {
		if slices.ContainsFunc(mounts, func(m message.Mount) bool { return m.Volume == v.Name }) {
			return nil, fmt.Errorf("--volume: %s can be mounted only once in a job", v.Name)
		}
		mounts = append(mounts, message.Mount{Guest: v.Guest, ReadOnly: v.ReadOnly, Volume: v.Name, Existing: v.Existing})
	}
	return mounts, nil
}

// Volumes lists the chip's named volumes, in the order of their names.
func Volumes(ctx context.Context, c *chip.Chip) ([]message.Volume, error) {
	return askAboutVolumes(ctx, c, message.ListVolumes{})
}

// CreateVolume makes a volume if it is missing, and sets its quota. Zero is none.
func CreateVolume(ctx context.Context, c *chip.Chip, name string, quota int64) error {
	if err := message.CheckVolumeName(name); err != nil {
		return err
	}
	_, err := askAboutVolumes(ctx, c, message.CreateVolume{Name: name, Quota: quota})
	return err
}

// RemoveVolume removes a volume that no job has, with all its files.
func RemoveVolume(ctx context.Context, c *chip.Chip, name string) error {
	return remove(ctx, c, message.RemoveVolume{Name: name}, func() (bool, error) {
		volumes, err := Volumes(ctx, c)
		return slices.ContainsFunc(volumes, func(v message.Volume) bool { return v.Name == name }), err
	})
}

func askAboutVolumes(ctx context.Context, c *chip.Chip, request any) ([]message.Volume, error) {
	volumes, err := inquire[message.Volumes](ctx, c, request)
	return volumes.List, err
}
