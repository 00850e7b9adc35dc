package procfs

import (
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/cred"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// What is in /proc/PID belongs to the process's effective user, or to root once it is not dumpable. What would give away
// its memory or its files is shown only to those who could debug it.

func init() { codec.Register((*askOwner)(nil)) }

func (f processFile) ownership(a *proc.Attributes) cred.File {
	if a.Undumpable && f.mode() != directoryMode {
		return cred.File{Mode: f.mode()}
	}
	return cred.File{Mode: f.mode(), Owner: a.Credentials.Acting()}
}

func (p processes) Owner(n *node.Node, file uint64) (node.ID, node.Request) {
	if parse(file).pid == 0 {
		return 0, nil
	}
	return n.ID, &askOwner{File: file}
}

type askOwner struct {
	File     uint64
	describe node.Ask
}

// Serve gives root the files of a process that has gone, for they may still be open.
func (r *askOwner) Serve(t *node.Task) (any, error) {
	f := parse(r.File)
	d, err := proc.Describe(t, &r.describe, f.pid)
	if err == node.ErrWait {
		return nil, err
	}
	return f.ownership(&d.Attributes), nil
}

func (p processes) Permit(t *node.Task, q *fs.Query, file uint64, access uint32) error {
	f, static := parse(file), cred.File{Mode: p.Attributes(file).Mode}
	switch {
	case f.pid == 0 && access&abi.W_OK != 0 && static.Mode&ownerWrites == 0 && p.isSetting(file): // not even root
		return abi.EACCES
	case q.Credentials == nil && (f.pid == q.PID || !kinds[f.kind].jobOnly), f.pid == 0 || access&^static.Mode == 0 && !kinds[f.kind].private:
		return q.Credentials.Permit(static, access)
	case f.pid == q.PID && (f.kind == descriptors || kinds[f.kind].write != nil && f.index != 0 && access&abi.X_OK == 0): // whoever owns them
		return nil
	}
	d, err := describe(t, q, f.pid)
	if err == nil {
		err = q.Credentials.Permit(f.ownership(&d.Attributes), access)
	}
	if err == nil && kinds[f.kind].private {
		err = mayInspect(q, &d)
	}
	if err == nil && f.closedToJob(q, &d) {
		err = abi.EACCES
	}
	return err
}

func mayInspect(q *fs.Query, d *proc.Description) error {
	if d.PID != q.PID && !d.Attributes.MayBeInspectedBy(q.Credentials) {
		return abi.EACCES
	}
	return nil
}

func (f fixed) isSetting(file uint64) bool {
	found, _ := f.split(file)
	return strings.HasPrefix(found.path, "sys/")
}

func (fixed) Owner(*node.Node, uint64) (node.ID, node.Request) { return 0, nil }

func (f fixed) Permit(_ *node.Task, q *fs.Query, file uint64, access uint32) error {
	return q.Credentials.Permit(cred.File{Mode: f.Attributes(file).Mode}, access)
}

// isOfAnotherJob is true of a process whose memory and files not even root may reach.
func isOfAnotherJob(q *fs.Query, d *proc.Description) bool {
	return d.PID != proc.Init && d.Attributes.FS.Job != q.Job
}

func (f processFile) closedToJob(q *fs.Query, d *proc.Description) bool {
	offered := f.kind == descriptors && d.Attributes.OffersDescriptors
	return kinds[f.kind].jobOnly && isOfAnotherJob(q, d) && !offered
}
