package folder

import (
	"context"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// giveTraits parts what holds for a regular file from what holds only for the name by which it was found.
func (s *server) giveTraits(described *foldermsg.Stat, st status) {
	on := s.mounts.byID[st.mount]
	// Jobs that have such a view are read-only anyway, and may share these names with the jobs of a folder that is not.
	isAllReadOnly := !s.mounts.wasWritable && s.mounts.view.ReadOnly && !s.standsIn()
	if (described.ReadOnly || on.readOnly) && !isAllReadOnly {
		described.Traits |= foldermsg.OnReadOnly
	}
	if described.ReadOnly && !st.immutable { // Linux asks the mount only once the file's own rights have let it pass
		described.Denied &^= unix.W_OK
	}
	if described.ReadOnly = false; on.noExec && s.isOnRepeat(st) {
		if described.Traits |= foldermsg.OnNoExec; st.mode&0o111 != 0 {
			described.Denied &^= unix.X_OK
		}
	}
	if st.links > 1 && s.systems.of(st).layered {
		described.Traits |= foldermsg.Layered
	}
}

// part answers a Probe that Parts. Overlayfs copies a file up under the one name by which it is first changed, or opened for that.
func (s *server) part(ctx context.Context, m foldermsg.Probe) error {
	return s.send(ctx, foldermsg.Probed{Question: m.Question, Errno: errnoOf(s.copyUp(m.File))})
}

// copyUp fails with ESTALE unless the path still leads to the same file afterwards.
func (s *server) copyUp(t foldermsg.Target) error {
	p, err := s.locate(t.Path)
	if err != nil {
		return err
	}
	defer p.close()
	if !s.isExpected(t, p.found) {
		return unix.ESTALE
	} else if s.guard.checkChange(p.dir, p.name, p.found) != nil { // the change itself is refused
		return nil
	}
	f, err := s.open(p)
	if err != nil {
		return err
	}
	defer f.close()
	w, err := f.reopen(unix.O_WRONLY | unix.O_NONBLOCK)
	if err == nil {
		w.Close()
	} else if err == unix.EACCES || err == unix.ETXTBSY || err == unix.EAGAIN { // its attributes may be changed all the same
		err = f.chmod(f.perm())
	}
	if err != nil && err != unix.EPERM { // or else it is not the user's to change, and the call has its own error
		return err
	}
	now, err := s.systems.stat(p.dir.fd, p.name)
	if err != nil || now.id != f.id {
		return unix.ESTALE
	}
	return nil
}
