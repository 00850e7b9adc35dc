package fs

import (
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A mapping shows a file with no call, so the host's new version of a mapped file must come with its bytes. The server sends those
// once it has been told of the mapping. Until then, and for a large file, the pages lag behind the attributes for one fetch.
//
// Invariant: while they lag, no guest is shown a size beyond the pages, and an access beyond them waits.

func init() { codec.Register(noteMapped{}, awaitBytes{}) }

// pagesLag reports whether mappings may show an older version than the attributes do.
func (a *Attributes) pagesLag() bool { return a.Unfetched && a.Shown }

// noteMapped tells the gateway of a file's first mapping.
type noteMapped struct{ File Ref }

func (m noteMapped) Deliver(n *node.Node, _ node.ID) {
	g := gatewayPart.Of(n)
	if f, file := g.folder(m.File.Volume.Number), g.files.Get(m.File.Inode); f != nil && file != nil {
		if file.mapped = true; f.held[m.File.Inode] > 0 {
			f.hold(n, []node.Name{m.File.Inode})
		}
	}
}

// awaitBytes is what an access beyond such pages asks of their home.
type awaitBytes struct{ File Ref }

func (r awaitBytes) Serve(t *node.Task) (any, error) {
	in, err := part.Of(t.Node).inode(t.Node, r.File)
	if err != nil {
		return nil, err
	} else if in.Unfetched {
		return t.Become(&fetchBytes{File: r.File})
	} else if in.object != nil {
		in.object.SetOverdue(nil)
	}
	return nil, nil
}
