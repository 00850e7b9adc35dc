package folder

import (
	"context"
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// failingContents can secure nothing.
type failingContents struct {
	Contents
	errno unix.Errno
	room  uint64
}

func (c failingContents) ForServer() Contents { return c }
func (c failingContents) Room() uint64        { return c.room }

func (c failingContents) Secure(context.Context, []image.Entry) error {
	return &os.PathError{Op: "open", Path: "object", Err: c.errno}
}

func (c failingContents) PutSecure(ctx context.Context, _ *os.File) (image.Entry, error) {
	return image.Entry{}, c.Secure(ctx, nil)
}

func TestAFailureOfTheStoreIsNotTheFiles(t *testing.T) {
	for name, c := range map[string]struct {
		failingContents
		want foldermsg.Setback
	}{
		"it has lost the file":  {failingContents{errno: unix.ENOENT, room: 1 << 30}, foldermsg.NotNow},
		"its disk fails":        {failingContents{errno: unix.EIO, room: 1 << 30}, foldermsg.NotNow},
		"its disk is filled":    {failingContents{errno: unix.ENOSPC}, foldermsg.NotNow},
		"the file does not fit": {failingContents{errno: unix.ENOSPC, room: 1 << 30}, foldermsg.NoRoom},
	} {
		t.Run(name, func(t *testing.T) {
			g := newGateway(t, "printf sound >small; truncate -s 17M large")
			g.wrap = func(sound Contents) Contents { c.Contents = sound; return c.failingContents }
			g.serve()
			for _, file := range []string{"small", "large"} {
				expect(t, "the setback of "+file, g.fetch(file).Setback, c.want)
			}
			if said := (<-g.reports).Note; !strings.Contains(said, "small") || !strings.Contains(said, c.errno.Error()) {
				t.Errorf("the client is told %q", said)
			}
		})
	}
}
