package folder

import (
	"context"
	"os"
	"testing"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/wait"
)

func TestOnlyTheLastFoldersLinger(t *testing.T) {
	g, ended := newGateway(t, "true"), make(chan foldermsg.Folder, 2*mostLingering())
	pool := NewPool(Config{
		Contents: testContents{}, Own: markedFolders{}, Now: time.Now, Linger: time.Hour,
		Ended: func(f foldermsg.Folder, _ error) { ended <- f },
		Dial: func(context.Context, foldermsg.Account) (Link, error) {
			link := pipe{make(chan any, 3), make(chan any, 16)}
			for _, m := range []any{foldermsg.Serving{Journal: 7, Term: 1}, foldermsg.Idle{}} {
				link.toServer <- m
			}
			return skewedPipe{link, 0, 0}, nil
		},
	})
	defer pool.Close()
	var folders []foldermsg.Folder
	for range mostLingering() + 1 {
		top, err := os.Open(t.TempDir())
		g.check(err)
		share, err := pool.Share(t.Context(), top, Offer{}, func(Report) {})
		g.check(err)
		top.Close()
		share.Close()
		folders = append(folders, share.Folder)
		g.check(wait.Until(t.Context(), func() bool {
			pool.mu.Lock()
			defer pool.mu.Unlock()
			return share.server.restsAt != ""
		}))
	}
	expect(t, "the folder that is given up", <-ended, folders[0])
	expect(t, "how many more are", len(ended), 0)
}
