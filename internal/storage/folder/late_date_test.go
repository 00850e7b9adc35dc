package folder

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

func TestALateDateLeavesNoOutputInTheFuture(t *testing.T) {
	g := newGateway(t, ":")
	g.skew, g.dateDelay = time.Hour, 3*mostAhead
	g.serve().list(".")
	create := g.creating("product", unix.S_IFREG|0o644)
	write := writing(foldermsg.Append, following(create), 0, "text")
	write.Mtime = time.Now().Add(g.skew).UnixNano()
	g.succeed(create, write)
	expect(t, "synced", g.isSynced(), true)
	g.host("touch edit; test edit -nt product")
}
