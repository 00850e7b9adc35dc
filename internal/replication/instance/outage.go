package instance

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/wal"
)

// An outage is a fault that does to a chip's files what a loss of power would, and needs no privilege. While one is being
// prepared, whoever syncs a file notes in a ledger how long that was as the sync began. The rest may then go.
// It rests on the files' growing only at their ends, or over blanks, as they do in a Mode with flushes. It leaves their names alone.

// syncLedger is a file in a chip's State.
const syncLedger = "synced"

// noteSync begins a sync of a file of an instance or a rescuer. If an outage is being prepared, its result notes the sync's success.
func noteSync(f *os.File) (ended func(succeeded bool) error) {
	state := filepath.Dir(filepath.Dir(filepath.Dir(f.Name())))
	ledger, err := unix.Open(filepath.Join(state, syncLedger), unix.O_WRONLY|unix.O_APPEND|unix.O_CLOEXEC, 0)
	if err != nil {
		return func(bool) error { return nil }
	}
	e, err := extentOf(f)
	return func(succeeded bool) error {
		if err == nil && succeeded {
			_, err = unix.Write(ledger, fmt.Appendf(nil, "%d %d %s\n", e.used, e.size, strings.TrimPrefix(f.Name(), state)))
		}
		return errors.Join(err, unix.Close(ledger))
	}
}

// An Outage is being prepared.
type Outage struct{ chip hostnet.Chip }

// PrepareOutage syncs the chip's files. Only what it writes from now on can be lost.
func PrepareOutage(chip hostnet.Chip) (*Outage, error) {
	if !chip.Mode().Flushes() {
		return nil, fmt.Errorf("a loss of power can be acted out only on a chip with one host and durability %q", hostnet.Power)
	}
	o := &Outage{chip}
	err := os.WriteFile(o.path(syncLedger), nil, 0o600)
	for _, folder := range o.folders() {
		entries, failure := os.ReadDir(folder)
		if !errors.Is(failure, fs.ErrNotExist) {
			err = errors.Join(err, failure)
		}
		for _, e := range entries {
			if f, failure := os.Open(filepath.Join(folder, e.Name())); failure == nil {
				err = errors.Join(err, (&file{File: f}).Sync(), f.Close())
			} else if !errors.Is(failure, fs.ErrNotExist) {
				err = errors.Join(err, failure)
			}
		}
	}
	if err != nil {
		o.Cancel()
		return nil, err
	}
	return o, nil
}

func (o *Outage) path(name string) string { return filepath.Join(o.chip.State, name) }

func (o *Outage) folders() (paths []string) {
	for _, parent := range []string{filepath.Dir(o.chip.Dir(0)), rescueDir(o.chip)} {
		entries, _ := os.ReadDir(parent) // there may be none
		for _, e := range entries {
			paths = append(paths, filepath.Join(parent, e.Name()))
		}
	}
	return paths
}

// Cancel may also follow Strike.
func (o *Outage) Cancel() { _ = os.Remove(o.path(syncLedger)) }

// Strike is for when all instances have been killed, and cannot start. It returns how many bytes had not been synced.
func (o *Outage) Strike(random *rand.Rand) (unsynced int64, err error) {
	var disks []*disk
	for _, folder := range o.folders() {
		d, err := openDisk(folder) // which waits for a rescuer to end
		if err != nil {
			return 0, err
		}
		defer d.close()
		disks = append(disks, d)
	}
	ledger, err := os.ReadFile(o.path(syncLedger))
	if err != nil {
		return 0, err
	}
	synced := map[string]extent{}
	for line := range bytes.Lines(ledger) {
		var e extent
		var name string
		if _, err := fmt.Sscan(string(line), &e.used, &e.size, &name); err != nil {
			return 0, fmt.Errorf("%s: %w", o.path(syncLedger), err)
		}
		was := synced[o.path(name)]
		synced[o.path(name)] = extent{max(was.used, e.used), max(was.size, e.size)}
	}
	// Whatever happens from here on, the next start is in another boot.
	count, _ := os.ReadFile(o.path(hostnet.Outages))
	if err := os.WriteFile(o.path(hostnet.Outages), append(count, '+'), 0o600); err != nil {
		return 0, err
	}
	for _, d := range disks {
		names, err := d.List()
		if err != nil {
			return 0, err
		}
		for _, name := range names {
			tail, err := tear(d.Path(name), synced[d.Path(name)], random)
			if unsynced += tail; err != nil {
				return 0, err
			}
		}
	}
	return unsynced, nil
}

// extent is how long a file is, and how much of that is not the blanks that a log keeps ahead of it.
type extent struct{ used, size int64 }

func extentOf(f *os.File) (extent, error) {
	const atOnce = 64 << 10
	info, err := f.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return extent{}, err
	}
	for e, buf := (extent{info.Size(), info.Size()}), make([]byte, atOnce); ; {
		at := max(0, e.used-atOnce)
		if _, err := f.ReadAt(buf[:e.used-at], at); err != nil {
			return e, err
		}
		if e.used = at + int64(len(wal.TrimBlanks(buf[:e.used-at], at))); e.used > at || at == 0 {
			return e, nil
		}
	}
}

// tear takes all that a file has been given since its last sync, or the end of that, or some of its sectors.
func tear(path string, synced extent, random *rand.Rand) (tail int64, err error) {
	const sector = 512
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, unix.EISDIR) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer f.Close()
	now, err := extentOf(f)
	if tail = now.used - synced.used; err != nil || tail <= 0 {
		return 0, err
	}
	undo := func(from, to int64) {
		was := make([]byte, to-from)
		copy(was, wal.Blanks(from, int(max(0, min(to, synced.size)-from))))
		_, failure := f.WriteAt(was, from)
		err = errors.Join(err, failure)
	}
	if how := random.IntN(4); how < 3 {
		from := synced.used + int64(how/2)*random.Int64N(tail)
		undo(from, max(from, synced.size))
		return tail, errors.Join(err, f.Truncate(max(from, synced.size)))
	}
	for range 1 + random.IntN(4) {
		at := (synced.used + random.Int64N(tail)) &^ (sector - 1)
		undo(max(at, synced.used), min(at+sector, now.size))
	}
	return tail, err
}
