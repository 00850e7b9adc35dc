package folder

import (
	"context"
	"os"
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
	"rookery/internal/wait"
)

// gatedContents tells when PutSecure has read "old", and holds it up until the gate is closed.
type gatedContents struct {
	Contents
	read, gate chan struct{}
}

func (c gatedContents) ForServer() Contents { return c }

func (c gatedContents) PutSecure(ctx context.Context, f *os.File) (image.Entry, error) {
	e, err := c.Contents.PutSecure(ctx, f)
	if e.Content == image.Sum([]byte("old")) {
		c.read <- struct{}{}
		<-c.gate
	}
	return e, err
}

func TestAProgramThatIsCopiedAheadIsNeverStale(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		script, want string
		mapped       bool
	}{
		"left alone": {script: ":", want: "old"},
		"written":    {script: "printf newer >test", want: "newer"},
		"replaced":   {script: "printf new >next; mv next test", want: "new"},
		"stored to":  {script: ":", want: "new", mapped: true},
	} {
		for _, early := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				g := newGateway(t, "printf old >test; chmod +x test")
				read, gate := make(chan struct{}, 8), make(chan struct{})
				g.known = foldermsg.Folder{Top: g.target(".").Seen.ID, Sparse: true}
				g.wrap = func(c Contents) Contents { return gatedContents{c, read, gate} }
				var mapped []byte
				if c.mapped {
					mapped = g.mapFile("test")
					copy(mapped, "old") // only the first store moves the file's times
				}
				g.serve().list(".")
				share, err := g.share.server.pool.Share(g.Context(), nil, Offer{Folder: g.known, Program: "test"}, g.reports.Add)
				g.check(err)
				defer share.Close()
				listed := func() image.Hash {
					return ask[foldermsg.Listing](g, foldermsg.List{Question: 1, Path: ".", Names: []string{"test"}}).Entries[0].Stat.Content
				}

				<-read
				expect(g, "the content, before it is secure", listed(), image.Hash{})
				g.host(c.script)
				copy(mapped, "new")
				want := image.Sum([]byte(c.want))
				if early {
					g.toServer <- foldermsg.Fetch{Question: 1, File: g.target("test")}
				}
				close(gate)
				switch {
				case early:
					expect(g, "the fetch that has waited", ask[foldermsg.Fetched](g, foldermsg.Ping{}).Stat.Content, want)
				case c.want == "old":
					ctx, cancel := context.WithTimeout(g.Context(), patience)
					defer cancel()
					g.check(wait.Until(ctx, func() bool { return listed() == want }))
				}
				for range 20 {
					if got := listed(); got != (image.Hash{}) {
						expect(g, "the listed content", got, want)
					}
				}
				expect(g, "the fetched content", g.fetch("test").Stat.Content, want)
			})
		}
	}
}
