package folder

import (
	"os"

	"rookery/internal/kernel/fs/foldermsg"
)

// An Identity describes a directory as a server in this process would.
type Identity struct {
	// Way has its id, and those of the directories above it, as far as they can be seen.
	Way  []foldermsg.FileID
	View foldermsg.View
	Born foldermsg.Born
}

// Identify takes the id by which the chip knows the folder already, or zero.
func Identify(dir *os.File, known foldermsg.FileID) (Identity, error) {
	all := systems{}
	top, err := all.duplicate(int(dir.Fd()))
	if err != nil {
		return Identity{}, err
	}
	defer top.close()
	all.keepNumber(&top, known)
	mounts := newMountTable(nil)
	defer mounts.close()
	mounts.update(top)
	way := []foldermsg.FileID{top.id}
	for up := ".."; ; up += "/.." {
		st, err := all.stat(top.fd, up)
		if err != nil || st.id == way[len(way)-1] {
			return Identity{way, mounts.view, top.born}, nil
		}
		way = append(way, st.id)
	}
}

// IsTop reports whether dir is the very directory that the chip knows by an id, perhaps from an earlier boot.
func IsTop(dir *os.File, known foldermsg.FileID) bool {
	found, err := Identify(dir, known)
	return err == nil && found.Way[0] == known
}

// standsIn is as in foldermsg.Serve.
func (s *server) standsIn() bool {
	return s.top.id != s.folder.Top || !s.folder.Sparse && !s.folder.Account.IsSpareOf(s.config.Account)
}
