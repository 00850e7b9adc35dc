package client

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A client that is killed while it copies leaves its staging folder behind. Until it began to put files in place,
// that holds nothing but what the chip has too, and the job's next client removes it. From then on it may hold a file
// of the user's (displace.go), and is left alone.

// claimName starts the name of a file that is in a staging folder until then. Its client holds a lock on it.
const claimName = "job-"

// claim marks the folder as one that the named job's next client may remove, if this process dies.
func (st *staging) claim(job string) (err error) {
	if st.claimed, err = os.Create(filepath.Join(st.dir, claimName+job)); err == nil {
		_ = unix.Flock(int(st.claimed.Fd()), unix.LOCK_EX) // where locks fail, so does removeAbandoned
	}
	return err
}

func (st *staging) unclaim() error {
	if st.claimed == nil {
		return nil
	}
	claim := st.claimed
	st.claimed = nil
	return errors.Join(os.Remove(claim.Name()), claim.Close())
}

// removeAbandoned removes what dead clients of the named job had collected in its folder.
func removeAbandoned(top, job string) {
	claims, _ := fs.Glob(os.DirFS(top), stagingPrefix+"*/"+claimName+job)
	for _, name := range claims {
		if claim, err := os.OpenFile(filepath.Join(top, name), os.O_RDWR, 0); err == nil {
			if unix.Flock(int(claim.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil {
				os.RemoveAll(filepath.Dir(claim.Name()))
			}
			claim.Close()
		}
	}
}
