package chip

import (
	"os"
	"slices"
	"testing"

	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/store"
)

func TestEveryKeyThatWasNotedIsHiddenWhileItIsOne(t *testing.T) {
	dir, own := t.TempDir(), hostnet.NewKey()
	users, _, err := hostnet.NewUserKey(own, "ann")
	if err != nil {
		t.Fatal(err)
	}
	c := new(Chip)
	c.Store = store.Store(t.TempDir())
	for name, text := range map[string][]byte{"chip.key": own, "ann.key": users, "reused": []byte("no key")} {
		if err := os.WriteFile(dir+"/"+name, text, 0o600); err != nil {
			t.Fatal(err)
		} else if err := c.NoteKey(dir + "/" + name); err != nil {
			t.Fatal(err)
		}
		if hidden := slices.ContainsFunc(c.FolderLimits().Hidden, func(n folder.Name) bool { return n.Name == name }); hidden != (name != "reused") {
			t.Errorf("whether %s is hidden: %v", name, hidden)
		}
	}
}
