package folder

import (
	"context"
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/storage/image"
)

// losingContents has lost each file by the time that it is to be secured.
type losingContents struct{ Contents }

func (c losingContents) ForServer() Contents { return c }

func (losingContents) Secure(context.Context, []image.Entry) error {
	return &os.PathError{Op: "open", Path: "object", Err: unix.ENOENT}
}

func TestAFileThatTheStoreLosesIsNotSaidToBeMissing(t *testing.T) {
	g := newGateway(t, "printf sound >file")
	g.wrap = func(c Contents) Contents { return losingContents{c} }
	if answer := g.serve().fetch("file"); answer.Errno != abi.EIO || answer.Note == "" {
		t.Errorf("its fetch gave %v, with the note %q", answer.Errno, answer.Note)
	}
}
