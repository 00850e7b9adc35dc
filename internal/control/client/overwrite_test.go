package client

import (
	"os"
	"path/filepath"
	"testing"

	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/image"
)

// The user's own copy of a file that a job has moved is removed, so what takes its place must be right.
func TestAMovedFileIsRightThoughTheStoresCopyChangesAfterItsCheck(t *testing.T) {
	for name, damage := range map[string]string{"overwritten": "printf wrong 1<>", "cut short": ":>"} {
		t.Run(name, func(t *testing.T) {
			dir, disk, base := takeIn(t, "printf right >old")
			content := image.Sum([]byte("right"))
			_, err := disk.Read(content)
			check(t, err)
			object := filepath.Dir(dir) + "/store/objects/" + content.String()
			check(t, os.Chmod(object, 0o600))
			shell(t, dir, damage+object)
			st, err := newStaging(dir, disk)
			check(t, err)
			st.originals = func() map[image.Hash][]string { return pathsByContent(base) }
			check(t, st.add(message.Change{Path: "new", Mode: image.Regular | 0o644, Size: 5, Content: content}))
			stageAll(t, st, "-old")
			check(t, st.sync())
			_, err = st.install(base)
			check(t, err)
			if got := listing(t, dir); got != "new=right" {
				t.Errorf("the folder has %q", got)
			}
		})
	}
}
