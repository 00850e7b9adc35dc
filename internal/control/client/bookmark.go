package client

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/hostfile"
)

// A bookmark is a file that tells the next client of a job how far this one has consumed their pipe, should it be killed before
// the kernel has heard. The bytes alone cannot tell that where they repeat. It needs no sync, since the pipe ends with the host.
// Without one, as on a full disk, the next client goes by the bytes, and fails if they fit two places.
// All its methods take nil for that of a job which has no next client.
type bookmark struct {
	path string
	file *os.File
	last entry
}

// An entry is what the file holds. Its doubt is that of all clients so far, since only the last lives to tell of it.
type entry struct {
	Place place
	Doubt doubt
}

// A place says that the pipe begins at From, or anywhere up to To if the client was killed within the call that consumed it.
type place struct{ From, To int64 }

// bookmarkFolder is in the state folder, or in what stands for that outside the chip. Each name there begins with a job's id.
const bookmarkFolder = "pipes"

// newBookmark takes the job's nonce too, since an id comes again after the chip has been put back to a backup.
func newBookmark(c *chip.Chip, id message.JobID, nonce uint64, pipe message.PipeID) *bookmark {
	b := &bookmark{path: filepath.Join(c.Path(bookmarkFolder), fmt.Sprintf("%d-%x-%x-%x", id, nonce, pipe.Device, pipe.Inode))}
	b.last, _ = b.get()
	return b
}

func (b *bookmark) put(p place) {
	if b == nil {
		return
	}
	if b.file == nil {
		_ = os.Mkdir(filepath.Dir(b.path), 0o700) // it is usually there
		_ = os.Remove(b.path)                     // an earlier client's
		b.file, _ = os.OpenFile(b.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	b.last.Place = p
	data, _ := binary.Append(nil, binary.LittleEndian, b.last)
	if _, err := b.file.WriteAt(data, 0); err != nil {
		_ = os.Remove(b.path) // an old place is worse than none
	}
}

func (b *bookmark) putDoubt(d doubt) {
	if b != nil {
		b.last.Doubt = d
		b.put(b.last.Place)
	}
}

// begin comes before bytes are sent ahead, so that the lack of a bookmark never means that nothing was consumed.
func (b *bookmark) begin(position int64) {
	if b != nil && b.file == nil {
		b.put(place{position, position})
	}
}

// get returns the zero entry if there is none.
func (b *bookmark) get() (e entry, found bool) {
	if b == nil || hostfile.CheckSecret(b.path) != nil {
		return e, false
	}
	_, err := binary.Decode(hostfile.ReadUpTo(b.path, binary.Size(e)), binary.LittleEndian, &e) // a short file leaves e alone
	return e, err == nil
}

func (b *bookmark) close() {
	if b != nil {
		b.file.Close()
	}
}

// bookmarks are the paths of those that there were at one time, by job.
type bookmarks map[message.JobID][]string

func findBookmarks(c *chip.Chip) bookmarks {
	all := bookmarks{}
	entries, _ := os.ReadDir(c.Path(bookmarkFolder)) // there may be none
	for _, e := range entries {
		var id message.JobID
		if _, err := fmt.Sscanf(e.Name(), "%d-", &id); err == nil {
			all[id] = append(all[id], filepath.Join(c.Path(bookmarkFolder), e.Name()))
		}
	}
	return all
}

// remove is for a job that the chip has forgotten.
func (all bookmarks) remove(id message.JobID) {
	for _, path := range all[id] {
		_ = os.Remove(path) // another command may have
	}
}

// keepOnly is given every job that the chip has had since they were found. The others may have been collected or discarded from elsewhere.
func (all bookmarks) keepOnly(jobs []message.Job) {
	for id := range all {
		if !slices.ContainsFunc(jobs, func(j message.Job) bool { return j.ID == id }) {
			all.remove(id)
		}
	}
}
