package fs

import (
	"fmt"
	"maps"
	"slices"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
	"rookery/internal/machine"
)

// Invariant: a folder's server guards the Limits of all its jobs. A job starts only if that server's View serves its own, and
// gets a Problem if that ends. A stand-in is exempt, since the user has asked for it.
// Only the job's client can tell if its own View changes. That matters if the folder is Borrowed.

func init() { codec.Register((*askMode)(nil)) }

// An offer is what a server, or one that stands by, has said of itself.
type offer struct {
	foldermsg.Serve
	view foldermsg.View
}

// servesView reports whether the folder's server, if it has one, can act for a job.
func (f *folder) servesView(job foldermsg.View) bool {
	return len(f.servers) == 0 || f.offers[f.servers[0]].StandsIn || f.offers[f.servers[0]].view.Serves(job)
}

// couldBeServedBy reports whether a new client's server would do, if the folder has no other. One that it has may have just died.
func (f *folder) couldBeServedBy(v foldermsg.View) bool {
	if len(f.servers) > 0 && len(f.terms) > 0 {
		return f.servesView(foldermsg.View{Mount: v.Mount, Shape: v.Shape, ReadOnly: true})
	}
	return !slices.ContainsFunc(slices.Sorted(maps.Keys(f.terms)), func(mount uint32) bool { return !v.Serves(f.terms[mount].View) })
}

// takeView also has a server that only lingers make way for a client with other mounts.
func (g *gateway) takeView(n *node.Node, f *folder, peer machine.Peer, view foldermsg.View) {
	first, this := f.offers[f.servers[0]], f.offers[peer]
	this.view = view
	g.checkViews(f)
	if f.toldIdle && !f.toldInUse && first.Lingers && !this.Lingers && first.view.Mount != view.Mount {
		f.dismissServer(n)
	}
}

func (g *gateway) checkViews(f *folder) {
	for _, mount := range slices.Sorted(maps.Keys(f.terms)) {
		if g.noteIfBorrowed(f, mount); !f.servesView(f.terms[mount].View) {
			g.report(mount, fmt.Sprintf("%q has been served through other mounts than the job was started with, so the job may have read or written other files", f.path), "")
		}
	}
}

func (g *gateway) noteIfBorrowed(f *folder, mount uint32) {
	server, own := f.offers[f.servers[0]], f.terms[mount].View.Mount
	if !server.StandsIn && server.view.Mount != 0 && own != 0 && server.view.Mount != own {
		g.mounts[mount].Borrowed = []foldermsg.FileID{f.name.Top}
	}
}

func (f *folder) limits() (all []string) {
	for _, mount := range slices.Sorted(maps.Keys(f.terms)) {
		if l := f.terms[mount].Limits; l != "" {
			all = append(all, l)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// setTerms takes the zero Terms for a mount that ends.
func (f *folder) setTerms(n *node.Node, mount uint32, terms foldermsg.Terms) {
	before := f.limits()
	if f.terms[mount] = terms; terms == (foldermsg.Terms{}) {
		delete(f.terms, mount)
	}
	f.tellLimits(n, before)
}

// tellLimits leaves the last job's to the Idle that follows.
func (f *folder) tellLimits(n *node.Node, told []string) {
	if now := f.limits(); len(f.servers) > 0 && f.mounts > 0 && !slices.Equal(now, told) {
		n.TellClient(f.servers[0], foldermsg.Guard{Limits: now})
	}
}

// askMode goes before a chmod that some Limits may forbid.
type askMode struct {
	File Ref
	Mode uint32

	probe hostProbe
}

func (r *askMode) Serve(t *node.Task) (any, error) {
	if gateway := r.File.Volume.Anchor; gateway != t.Node.ID {
		return nil, r.probe.forward.Do(t, gateway, &askMode{File: r.File, Mode: r.Mode})
	}
	g := gatewayPart.Of(t.Node)
	if file := g.files.Look(r.File.Inode); file == nil || file.isRegular() && !file.isTheHosts() {
		return nil, nil
	}
	answer, err := r.probe.step(t, r.File, func(number uint64, file foldermsg.Target) any {
		return foldermsg.ProbeMode{Question: number, File: file, Mode: r.Mode}
	})
	if refusal, _ := answer.(string); refusal != "" {
		g.report(r.File.Volume.Mount, "", refusal)
		return nil, abi.EPERM
	} else if err == node.ErrWait || err == abi.ERESTARTNOINTR {
		return nil, err
	}
	return nil, nil
}
