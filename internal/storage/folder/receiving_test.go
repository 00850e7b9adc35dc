package folder

import (
	"context"
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
)

// A slowPipe lets a test say when a part of a message has come.
type slowPipe struct {
	Link
	arrivals chan struct{}
}

func (p slowPipe) Arrivals() <-chan struct{} { return p.arrivals }

func TestAServerShowsLifeWhileAMessageIsOnItsWay(t *testing.T) {
	g, arrivals := newGateway(t, ":"), make(chan struct{})
	g.wrapLink = func(l Link) Link { return slowPipe{l, arrivals} }
	g.serve()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	for range 2 {
		select {
		case arrivals <- struct{}{}:
		case <-ctx.Done():
			t.Fatal("the server does not heed what arrives")
		}
		expect[any](t, "its sign of life", g.receive(), foldermsg.Receiving{})
	}
}
