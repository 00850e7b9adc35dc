package folder

import (
	"context"

	"rookery/internal/kernel/fs/foldermsg"
)

// On overlayfs an open for writing copies a file up, which moves its ctime. It keeps its id if it has one name, or if the overlay has
// an index, and then each further name moves the ctime once more.
//
// Invariant: a version that only an open of the server's has made never passes for an edit of the host's.

// ownCopyUps are those that have brought a file to a version, with nothing else in between. since is the ctime before the first.
type ownCopyUps struct {
	since int64
	now   foldermsg.Version
}

// noteOwnCopyUp follows an open for writing that is no part of a change. f has the status from just before. It reports whether the version has moved.
func (s *server) noteOwnCopyUp(f file) bool {
	if !f.isRegular() || !s.systems.of(f.status).layered {
		return false
	}
	now, err := s.systems.stat(f.fd, "")
	if err != nil || now.id != f.id || now.version == f.version || !sameWrites(now.version, f.version) {
		return false
	}
	own := s.copyUps[f.id]
	if before := s.versionOf(f.status); own.now != before {
		own.since = before.Ctime
	}
	s.keepCopy(f.status, now)
	own.now = s.versionOf(now)
	s.copyUps[f.id] = own
	return true
}

// isAsIn reports whether a file is in a state, but for the server's own copy-ups.
func (s *server) isAsIn(was foldermsg.State, st status) bool {
	now := s.stateOf(st)
	own, copied := s.copyUps[st.id]
	return now == was || copied && now.ID == was.ID && now.Version == own.now && sameWrites(was.Version, own.now) &&
		own.since <= was.Version.Ctime && was.Version.Ctime <= own.now.Ctime
}

// answerProbe first reports the name that has been copied up, if any. So the change that follows has a version that the next server knows too.
func (s *server) answerProbe(ctx context.Context, answer foldermsg.Probed, copied event) error {
	if d := s.dirs[copied.dir]; d != nil {
		if err := s.report(ctx, []look{{d, scope{names: []string{copied.name}}}}); err != nil {
			return err
		}
	}
	return s.send(ctx, answer)
}
