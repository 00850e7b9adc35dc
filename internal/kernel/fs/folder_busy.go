package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*askNotRunning)(nil)) }

// askNotRunning goes to the gateway before a program of a live folder is opened for writing, or cut. It fails with ETXTBSY if the
// host is running that. With no server it succeeds.
type askNotRunning struct {
	File Ref

	forward  node.Ask
	question *question
}

func (r *askNotRunning) Serve(t *node.Task) (any, error) {
	if gateway := r.File.Volume.Anchor; gateway != t.Node.ID {
		return nil, r.forward.Do(t, gateway, &askNotRunning{File: r.File})
	}
	g := gatewayPart.Of(t.Node)
	if r.question == nil {
		f := g.folderOf(r.File)
		if f == nil || g.files.Look(r.File.Inode) == nil {
			return nil, nil
		}
		target, err := g.target(f, r.File.Inode)
		if err != nil {
			return nil, g.changed.Wait(t)
		}
		r.question = g.ask(t.Node, f, r.File.Inode, func(number uint64) any { return foldermsg.Probe{Question: number, File: target} })
	}
	if err := r.question.wait(t); err == node.ErrWait || err == abi.ETXTBSY {
		return nil, err
	}
	return nil, nil
}
