package folder

import (
	"os"

	"rookery/internal/kernel/fs/foldermsg"
)

// IDOf names a directory as a server would.
func IDOf(dir *os.File) (foldermsg.FileID, error) {
	st, err := systems{}.stat(int(dir.Fd()), "")
	return st.id, err
}

// standsIn is as in foldermsg.Serve.
func (s *server) standsIn() bool {
	return s.top.id != s.folder.Top || !s.folder.Sparse && !s.folder.Account.IsSpareOf(s.config.Account)
}
