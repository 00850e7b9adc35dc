package fs

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/kernel/node"
)

func init() { codec.Register((*askNotRunning)(nil)) }

// askNotRunning goes to the gateway before a program of a live folder is opened for writing, or cut. It fails with ETXTBSY if the
// host is running that.
type askNotRunning struct {
	File Ref

	probe hostProbe
}

func (r *askNotRunning) Serve(t *node.Task) (any, error) {
	if gateway := r.File.Volume.Anchor; gateway != t.Node.ID {
		return nil, r.probe.forward.Do(t, gateway, &askNotRunning{File: r.File})
	}
	_, err := r.probe.step(t, r.File, func(number uint64, file foldermsg.Target) any { return foldermsg.Probe{Question: number, File: file} })
	if err == node.ErrWait || err == abi.ETXTBSY || err == abi.ERESTARTNOINTR {
		return nil, err
	}
	return nil, nil
}

// A hostProbe is a question about a file, which its home puts by way of the gateway.
type hostProbe struct {
	forward  node.Ask
	question *question
}

// isAsking reports whether it has a question that a server has answered, or may yet.
func (p *hostProbe) isAsking() bool { return p.question != nil && p.question.err != errAbsent }

// step is for the gateway. There is no answer for a file that is not on the host.
func (p *hostProbe) step(t *node.Task, file Ref, build func(number uint64, file foldermsg.Target) any) (answer any, _ error) {
	g := gatewayPart.Of(t.Node)
	if !p.isAsking() {
		f := g.folderOf(file)
		if f == nil || g.files.Look(file.Inode) == nil {
			return nil, nil
		} else if !f.reachable() {
			return nil, g.awaitServer(t, f, &file.Volume)
		}
		target, err := g.target(f, file.Inode)
		if err != nil {
			return nil, g.changed.Wait(t)
		}
		p.question = g.ask(t.Node, f, file.Inode, func(number uint64) any { return build(number, target) })
	}
	return p.question.answer, p.question.wait(t)
}
