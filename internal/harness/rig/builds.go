package rig

import (
	"os"
	"os/exec"
	"path/filepath"
)

// BuildsVariable names a folder in which the processes of one run of the tests share what they build.
const BuildsVariable = "ROOKERY_TEST_BUILDS"

// BuildOnce puts at path the program that build makes. A run of the tests builds each name only once, and its other processes get copies.
func BuildOnce(name, path string, build func(path string) error) error {
	builds := os.Getenv(BuildsVariable)
	if builds == "" {
		return build(path)
	}
	dir := filepath.Join(builds, name)
	if err := MakeOnce(dir, func(dir string) error { return build(filepath.Join(dir, name)) }); err != nil {
		return err
	}
	_, err := Output(exec.Command("install", "-D", filepath.Join(dir, name), path))
	return err
}

// Build puts a build of this tree's rookery at path.
func Build(path string) error {
	_, err := Output(exec.Command("go", "build", "-o", path, "rookery/cmd/rookery"))
	return err
}
