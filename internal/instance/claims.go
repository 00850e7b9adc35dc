package instance

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/replica"
)

// claims is replica.Room. A claim is the length of a file with nothing in it, in a folder that the host's instances share.
// They are only advice: one that is lost or left behind makes a write fail later or sooner, and that is logged.
type claims struct {
	disk     *disk
	dir      string
	instance int
}

const provisionalSuffix = ".provisional"

// newClaims withdraws those of the instance's last process.
func newClaims(cfg Config, disk *disk) *claims {
	c := &claims{disk, filepath.Join(cfg.Chip.State, "claims"), cfg.ID}
	entries, _ := os.ReadDir(c.dir)
	for _, e := range entries {
		if mine, _ := filepath.Match(fmt.Sprintf("%d.k*", c.instance), e.Name()); mine {
			os.Remove(filepath.Join(c.dir, e.Name()))
		}
	}
	return c
}

func (c *claims) Free() int64 {
	const unknown = math.MaxInt64 / 4
	var st unix.Statfs_t
	if rawStatfs(int(c.disk.dir.Fd()), &st) != 0 || st.Blocks == 0 {
		return unknown
	}
	return int64(min(st.Bavail*uint64(st.Bsize), unknown))
}

func (c *claims) Claim(kernel int, claim replica.Claim) (all replica.Claim) {
	name := fmt.Sprintf("%d.k%d", c.instance, kernel)
	c.set(name, claim.Bytes)
	c.set(name+provisionalSuffix, claim.Provisional)
	entries, _ := os.ReadDir(c.dir)
	for _, e := range entries {
		info, err := e.Info()
		switch {
		case err != nil: // it has just been withdrawn
		case strings.HasSuffix(e.Name(), provisionalSuffix):
			all.Provisional += info.Size()
		default:
			all.Bytes += info.Size()
		}
	}
	all.Bytes = max(all.Bytes, claim.Bytes) // in case its file could not be made
	return all
}

func (c *claims) set(name string, bytes int64) {
	path := filepath.Join(c.dir, name)
	if bytes == 0 {
		os.Remove(path)
	} else if os.Truncate(path, bytes) != nil {
		_ = os.Mkdir(c.dir, 0o700)
		_ = os.WriteFile(path, nil, 0o600)
		_ = os.Truncate(path, bytes)
	}
}
