package client

import (
	"fmt"
	"os"
	"os/exec"
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
)

// limits keeps the job from the chip's own files, and from redirecting the paths that this command uses. One is its own program.
func (s *session) limits() folder.Limits {
	paths := slices.Concat(s.given, s.job.Outputs, []string{"/proc/self/exe"})
	for _, f := range s.folders {
		paths = append(paths, f.mount.Dir)
	}
	if program, err := exec.LookPath(os.Args[0]); err == nil {
		paths = append(paths, program)
	}
	if _, err := s.chip.Store.Named(s.chip.ImageName); err != nil && s.chip.ImageName != "" && s.chip.IsTemporary() {
		paths = append(paths, s.chip.ImageName) // it is a folder, and the next run takes it in again
	}
	var limits folder.Limits
	if s.start.Emulated == nil { // see chip.ShareFolder
		limits = s.chip.FolderLimits()
	}
	for _, path := range paths {
		limits.Fix(path)
	}
	return limits
}

// OpenOutput opens a file for the command's own output about a job, such as a report, and adds it to Outputs. It leaves the bytes as they are. It is to be
// called before the job is run, and the file is to be written only through what it returns. An earlier job may have left a
// link in the job's folders, so one there is followed only if it leads to where the job could write anyway.
func (job *Job) OpenOutput(c *chip.Chip, path string) (*os.File, error) {
	const flags = os.O_WRONLY | os.O_CREATE
	var folders []string
	for _, m := range append(slices.Clip(job.Mounts), Mount{Host: job.Dir}) {
		if real, _, err := hostfile.Resolve(m.Host); err == nil && m.Host != "" && !m.ReadOnly {
			folders = append(folders, real)
		}
	}
	inFolder := func(name string) bool {
		return slices.ContainsFunc(folders, func(dir string) bool { return name != dir && hostfile.Within(name, dir) })
	}
	job.Outputs = append(job.Outputs, path)
	real, way, err := hostfile.Resolve(path)
	exposed := slices.DeleteFunc(way, func(name string) bool { return !inFolder(name) })
	link := slices.IndexFunc(exposed, func(name string) bool {
		_, err := os.Readlink(name)
		return err == nil
	})
	switch {
	case link >= 0 && (err != nil || !inFolder(real) || c.CheckNotOwn(real) != nil):
		return nil, fmt.Errorf("%s is a link that leads out of what the job may write, and a job may have made it: remove it, or give the path that you mean", exposed[link])
	case len(exposed) > 0 && err == nil:
		return hostfile.OpenReal(real, flags)
	}
	return os.OpenFile(path, flags, 0o666)
}
