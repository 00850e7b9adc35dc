package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/vm"
)

// How the stores through a file's shared mappings reach its times. vm/dirty.go has the other half.
//
// Invariant: unless a file's attributes say Storing, its pages are write-protected on every kernel. So the times in
// such a grant are right, and those in any other are never shown.

func init() { codec.Register(share{}, unprotect{}, grantStores{}, watchMappings{}) }

// share readies a file for a mapping that must see later changes, and answers with its attributes.
// A Survey lists the file if it could ever have been stored to.
type share struct {
	MayStore bool
	Printer  node.Name // as in opened
}

func (e share) apply(t *node.Task, in *inode) (any, error) {
	if !t.Node.CanRead(in.Content) {
		return nil, abi.EIO
	}
	pages := in.pages(t.Node)
	in.Shown = in.live != nil
	if e.MayStore && in.Seals&writeSeals == 0 {
		in.Mapped, in.Storing, in.modified, in.Holes = true, true, true, 0
		pages.Unprotect()
	}
	if e.MayStore && in.maySealWrites() {
		pages.ExpectMapping()
	}
	return in.Attributes, nil
}

func (a *Attributes) maySealWrites() bool { return a.Seals&(writeSeals|abi.F_SEAL_SEAL) == 0 }

// unprotect is what a store asks of the home of a file that is write-protected.
type unprotect struct {
	File    Ref
	Printer node.Name // as in opened
}

func (r unprotect) Serve(t *node.Task) (any, error) {
	return t.Become(&update{File: r.File, Edit: grantStores{r.Printer}})
}

type grantStores struct{ Printer node.Name }

func (grantStores) apply(t *node.Task, in *inode) (any, error) {
	if in.Seals&abi.F_SEAL_WRITE != 0 {
		return nil, abi.EPERM
	}
	in.Storing, in.Holes = true, 0
	return in.object.GrantStores(t.From), nil
}

// collectStores brings the times up to date. It is for the task whose turn it is.
func (in *inode) collectStores(t *node.Task, name node.Name, ask *node.Ask) error {
	if !in.Storing {
		return nil
	}
	stores, err := in.object.Protect(t, ask)
	if err == nil {
		in.noteStores(t.Node, stores.Last)
		in.Holes = stores.Holes
	}
	if stores.Last != 0 && in.live != nil {
		noteStored(t.Node, name)
	}
	return err
}

// noteStores takes in the time of the last store, or 0 if there was none. No time has been set since that
// store, but a write may have followed it.
func (a *Attributes) noteStores(n *node.Node, at int64) {
	if a.Storing = false; at == 0 {
		return
	}
	if n.IsAhead(a.Ctime) && !n.IsAhead(at) {
		a.Ctime = at
	}
	if setAhead := a.Mtime > a.Ctime; setAhead || a.Mtime < at {
		a.Mtime = at
	}
	a.Ctime = max(a.Ctime, at)
}

// refuseIfMapped goes before F_SEAL_WRITE, for the task whose turn it is. Mappings are not counted, so every kernel
// looks for one.
func (in *inode) refuseIfMapped(t *node.Task, name node.Name, stores *node.Ask, mappings *search) error {
	if err := vm.Of(t.Node).AwaitMappings(t, in.Object); err != nil {
		return err
	}
	if err := in.collectStores(t, name, stores); err != nil {
		return err
	}
	return mappings.step(t, Ref{}, watchMappings{Object: in.Object}, watchMappings{Object: in.Object, End: true})
}

type watchMappings struct {
	Object vm.ObjectID
	End    bool
}

func (r watchMappings) Serve(t *node.Task) (any, error) {
	if memory := vm.Of(t.Node); !r.End {
		memory.WatchMappings(r.Object)
	} else if memory.SawMapping(r.Object) {
		return nil, abi.EBUSY
	}
	return nil, nil
}
