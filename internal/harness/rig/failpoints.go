package rig

import (
	"os/exec"
	"path/filepath"
	"strings"

	"rookery/internal/failpoint"
)

// BuildWithFailpoints builds rookery into dir with every failpoint compiled in, and none switched on.
func BuildWithFailpoints(dir string) (Binary, error) {
	b := Binary{Path: filepath.Join(dir, "rookery")}
	return b, BuildOnce("failpoints", b.Path, func(path string) error {
		_, err := Output(exec.Command("go", "build", "-tags", failpoint.Tag, "-o", path, "rookery/cmd/rookery"))
		return err
	})
}

// BuildTestsWithFailpoints does the same for the tests of a package. They expect to be run in its folder.
func BuildTestsWithFailpoints(dir, pkg string) (Binary, error) {
	b := Binary{Path: filepath.Join(dir, "failpoints.test")}
	_, err := Output(exec.Command("go", "test", "-c", "-vet=off", "-tags", failpoint.Tag, "-o", b.Path, pkg))
	return b, err
}

// WithFailpoints returns such a binary with some of them switched on.
func (b Binary) WithFailpoints(names ...failpoint.Name) Binary {
	var words []string
	for _, name := range names {
		words = append(words, string(name))
	}
	return b.With(failpoint.Variable, strings.Join(words, ","))
}
