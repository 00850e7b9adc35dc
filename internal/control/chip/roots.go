package chip

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A JobRoot is the image with a job's mount points, as in message.Start.
type JobRoot struct {
	Tree image.Hash
	Var  string
}

// Making a root and securing it takes time in proportion to the image. So each is noted, in roots/, under a key
// that stands for all that it was made from. Losing a note only costs that time again.

func (c *Chip) rootNote(key image.Hash) string { return c.Path("roots/" + key.String()) }

// SecuredRoot returns the root that was noted under a key, if this machine's store still has it.
func (c *Chip) SecuredRoot(key image.Hash) (root JobRoot, found bool) {
	text, err := os.ReadFile(c.rootNote(key))
	tree, varPath, _ := strings.Cut(string(text), " ")
	varPath, whole := strings.CutSuffix(varPath, "\n")
	if err != nil || !whole || root.Tree.UnmarshalText([]byte(tree)) != nil {
		return root, false
	}
	c.Files().hold().Trees(root.Tree)
	return JobRoot{root.Tree, varPath}, hostfile.Exists(c.rootNote(key)) && c.Store.Has(root.Tree)
}

// forgetRoots comes before a census looks at the holds. Otherwise a root could be taken for secured that other hosts are about to drop.
func (c *Chip) forgetRoots() error {
	aside := c.Path("roots.old") // since notes keep coming
	err := errors.Join(os.RemoveAll(aside), os.Rename(c.Path("roots"), aside), os.RemoveAll(aside))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// NoteSecuredRoot is for a root that Secure has returned for. From outside it notes nothing, since the chip may be put back to a backup.
func (c *Chip) NoteSecuredRoot(key image.Hash, root JobRoot) {
	if c.IsOutside() || c.Fleeting {
		return
	}
	_ = os.Mkdir(filepath.Dir(c.rootNote(key)), 0o700)
	_ = os.WriteFile(c.rootNote(key), []byte(root.Tree.String()+" "+root.Var+"\n"), 0o600)
}
