package instance

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/snapshot"
	"rookery/internal/replication/wal"
	"rookery/internal/storage/hostfile"
	"rookery/internal/wait"
)

// tenancy tells a disk that is too small for the guests from one that another program has filled. The chip's room is what is
// free or in the instances' folders, and the most that it has had is in the name of an empty file among the claims.
//
// Invariant: the chip has really had that much, on this disk. Otherwise a guest that can never be saved would wait for ever.
type tenancy struct {
	chip hostnet.Chip
	// due would be free but for others, by the latest look, which serves until servesUntil.
	due, inherited, servesUntil int64
}

// noteFormat names the instances' folder too, so that a note counts for nothing in a copy, as after a move to another disk.
func (t *tenancy) noteFormat() string {
	return fmt.Sprintf("room-%%d-of-%x", hostfile.BirthOf(t.folder()))
}

// begin takes the first figure before any guest runs.
func (t *tenancy) begin() {
	if t.most() == 0 {
		t.note()
	}
}

// WatchRoom notes the room that others give up, until ctx is done. It is for one process of a host.
func WatchRoom(ctx context.Context, chip hostnet.Chip) {
	const slight, rest = 4 << 20, 200 // times what a look takes
	t, seen := tenancy{chip: chip}, int64(0)
	for pause := time.Second; wait.Sleep(ctx, pause); {
		began := time.Now()
		if _, free := t.measure(); max(free-seen, seen-free) > slight {
			seen = free
			t.note()
		}
		pause = min(max(time.Second, rest*time.Since(began)), 10*time.Second)
	}
}

func (t *tenancy) most() (most int64) {
	entries, _ := os.ReadDir(claimsDir(t.chip))
	format := t.noteFormat()
	for _, e := range entries {
		var room int64
		if _, err := fmt.Sscanf(e.Name(), format, &room); err == nil {
			most = max(most, room)
		}
	}
	return most
}

// note looks twice, since one look may count both a file and the one that has replaced it.
func (t *tenancy) note() {
	path := func(room int64) string { return filepath.Join(claimsDir(t.chip), fmt.Sprintf(t.noteFormat(), room)) }
	most, room := t.most(), t.room()
	if room > most {
		room = min(room, t.room())
	}
	if room > most && os.WriteFile(path(room), nil, 0o600) == nil {
		os.Remove(path(most))
	}
}

// Usurped is part of replica.Room. It is no more than others hold, or seats that have come from other hosts, since the chip may have been moved to a smaller disk.
func (t *tenancy) Usurped(free int64) int64 {
	const rest = 20 // times what a look takes
	if began := now(); began >= t.servesUntil {
		size, _ := t.measure()
		held, inherited := t.held()
		t.due, t.inherited = min(t.most(), size)-held+inherited, inherited
		t.servesUntil = now() + min(rest*(now()-began), int64(time.Second))
	}
	return max(0, t.due-free)
}

// Inherited is part of replica.Room.
func (t *tenancy) Inherited() int64 { return t.inherited }

func (t *tenancy) folder() string { return filepath.Dir(t.chip.Dir(0)) + "/" }

func (t *tenancy) measure() (size, free int64) {
	var st unix.Statfs_t
	_ = unix.Statfs(t.folder(), &st) // a disk that does not say is never short
	return int64(hostfile.BytesIn(&st, st.Blocks)), int64(hostfile.Free(&st))
}

func (t *tenancy) room() int64 {
	_, before := t.measure()
	held, _ := t.held()
	_, after := t.measure()
	return held + min(before, after)
}

// held is what the instances' folders take. inherited is the part of that in the checkpoints of seats which a change of hosts has brought.
func (t *tenancy) held() (bytes, inherited int64) {
	const block = 512
	_ = filepath.WalkDir(t.folder(), func(path string, _ fs.DirEntry, _ error) error {
		var st unix.Stat_t
		_ = unix.Lstat(path, &st) // it may just have been removed
		bytes += st.Blocks * block
		if name := filepath.Base(path); replica.HasMoved(name) && (wal.IsChain(name) || snapshot.IsChunk(name)) {
			inherited += st.Blocks * block
		}
		return nil
	})
	return bytes, inherited
}
