package instance

import (
	"os"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"rookery/internal/replica"
)

// holdings is replica.Memory. What an instance holds is the length of a file with nothing in it, in a folder that the host's instances
// share. It counts while the file is locked, and so for as long as the process has its memory.
type holdings struct {
	file     *os.File
	byKernel map[int]int64
	sum      int64
	most     int64
}

// newHoldings returns nil if the host's memory is not known, or the file cannot be made. Nothing then waits for room.
func newHoldings(cfg Config) replica.Memory {
	dir := holdingsDir(cfg)
	if cfg.Memory == 0 {
		return nil
	}
	_ = os.Mkdir(dir, 0o700)
	file, err := os.OpenFile(filepath.Join(dir, strconv.Itoa(cfg.ID)), os.O_RDWR|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return nil
	}
	_ = unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK})
	return &holdings{file: file, byKernel: map[int]int64{}, most: mostHeld(cfg)}
}

func holdingsDir(cfg Config) string { return filepath.Join(cfg.Chip.State, "holdings") }

// mostHeld leaves an eighth for the instances themselves, their logs and their garbage.
func mostHeld(cfg Config) int64 { return cfg.Memory / 8 * 7 }

func (h *holdings) Hold(kernel int, bytes int64) {
	h.sum, h.byKernel[kernel] = h.sum-h.byKernel[kernel]+bytes, bytes
	_ = h.file.Truncate(h.sum)
}

func (h *holdings) Fits() bool { return h.sum+heldBeside(h.file.Name()) <= h.most }

// heldBeside adds up the other files of a folder.
func heldBeside(path string) (all int64) {
	dir, own := filepath.Split(path)
	entries, _ := os.ReadDir(dir)
	for _, e := range entries {
		if e.Name() != own {
			all += heldIn(filepath.Join(dir, e.Name()))
		}
	}
	return all
}

func heldIn(path string) int64 {
	file, err := os.Open(path)
	if err != nil {
		return 0
	}
	defer file.Close()
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	info, err := file.Stat()
	if err != nil || unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock) != nil || lock.Type == unix.F_UNLCK {
		return 0
	}
	return info.Size()
}
