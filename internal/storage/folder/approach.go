package folder

import (
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// A Survey is what this process finds of a directory that a new job is to have.
type Survey struct {
	Top      foldermsg.FileID
	Approach foldermsg.Approach
	// ReadOnly says that its mount is.
	ReadOnly bool
}

// SurveyOf is for the job's own client, since a server may have other mounts.
func SurveyOf(dir *os.File) (Survey, error) {
	top, err := systems{}.duplicate(int(dir.Fd()))
	if err != nil {
		return Survey{}, err
	}
	defer top.close()
	st, err := statAt(top.fd, "")
	if err != nil {
		return Survey{}, err
	}
	facts, err := statfs(top.fd)
	if err != nil {
		return Survey{}, err
	}
	beneath, err := mountsBeneath(top)
	plain := err == nil && len(beneath) == 0 && facts.Flags&unix.ST_NOEXEC == 0
	return Survey{top.id, foldermsg.Approach{Mount: top.mount, Plain: plain, Birth: st.id.Birth}, facts.Flags&unix.ST_RDONLY != 0}, nil
}

// standsIn is as in foldermsg.Serve.
func (s *server) standsIn() bool {
	return s.top.id != s.folder.Top || !s.folder.Sparse && !s.folder.Account.IsSpareOf(s.config.Account)
}
