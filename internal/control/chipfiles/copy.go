package chipfiles

import (
	"crypto/rand"
	"fmt"
	"path"
	"strings"
)

// A copy has directories, regular files and symbolic links, with their permissions and times. It belongs to whoever makes it.

const ownBits = 0o777

// A draft is a copy under a hidden name, beside the file that it is to become.
type draft struct{ file, name string }

// NewDraftPrefix returns a beginning for the names of one copy's drafts, which no other name has.
func NewDraftPrefix() string { return ".rookery-cp-" + rand.Text()[:13] }

func draftOf(file, prefix string) draft {
	dir, _ := path.Split(file)
	return draft{file, dir + prefix + rand.Text()[:13]}
}

// destination says where a copy goes, as `cp -R` would. A source that ends in "/." stands for its contents.
func destination(from, to string, fromDir, toDir bool) (string, error) {
	switch name := path.Base(from); {
	case toDir && (name == ".." || name == "." || name == "/"):
		return strings.TrimSuffix(to, "/") + "/.", nil
	case toDir:
		return strings.TrimSuffix(to, "/") + "/" + name, nil
	case !fromDir && strings.HasSuffix(to, "/"):
		return "", fmt.Errorf("there is no folder %s", to)
	}
	return strings.TrimRight(to, "/"), nil
}

func errSpecial(file string) error {
	return fmt.Errorf("%s was left out, since it is a device, a socket or a FIFO", file)
}

func errInTheWay(file string) error {
	return fmt.Errorf("%s is a device, a socket or a FIFO, and is not replaced", file)
}
