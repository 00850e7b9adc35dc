package caps

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*proxy)(nil)) }

// A proxy is the File of a capability that a mapping has in place of a root that roams. That root's references are counted at its
// home, and a proxy's where the file is. It counts as a call on the root, which therefore neither closes nor moves until it is unmapped.
type proxy struct {
	Inert
	root    *Description
	call    *node.Task // nil once it is closed
	closing Closing
}

// proxy returns the description of the one that all of a root's mappings share. If that is new, it has no reference yet.
func (d *Description) proxy(n *node.Node) *Description {
	party := d.object.party
	if party.proxy == nil || party.proxy.object == nil { // which is about to be closed
		p := &proxy{root: d, call: n.NewTask()}
		d.calls = append(d.calls, p.call)
		party.proxy = newDescription(n, &object{file: p, path: d.Path()}, Cap{Rights: d.Cap.Rights}, d.Flags)
	}
	return party.proxy
}

// principal is the description to which an Operation on d applies.
func (d *Description) principal() *Description {
	if p, ok := d.File().(*proxy); ok {
		return p.root
	}
	return d
}

func (p *proxy) Close(t *node.Task, _ *Call) error {
	if root := p.root; p.call != nil {
		i := slices.Index(root.calls, p.call)
		root.calls, p.call = slices.Delete(root.calls, i, i+1), nil
		if party := root.object.party; party.proxy != nil && party.proxy.object == nil {
			party.proxy = nil
		}
		p.closing.sweep(t.Node, root)
		root.tend(t.Node)
	}
	return p.closing.Wait(t)
}
