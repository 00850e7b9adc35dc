package client

import (
	"encoding/binary"
	"fmt"
	"io"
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
	slip
	last entry
}

// A slip is a file with one value of a fixed size, for the job's next client. One client's is never another's, though they have one path.
type slip struct {
	path string
	file *os.File
}

func (s *slip) write(value any) {
	if s.file == nil {
		_ = os.Mkdir(filepath.Dir(s.path), 0o700) // it is usually there
		_ = os.Remove(s.path)                     // an earlier client's
		s.file, _ = os.OpenFile(s.path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	}
	data, _ := binary.Append(nil, binary.LittleEndian, value)
	if _, err := s.file.WriteAt(data, 0); err != nil {
		_ = os.Remove(s.path) // an old place is worse than none
	}
}

// read leaves the value alone if there is none.
func (s *slip) read(value any) (found bool) {
	if hostfile.CheckSecret(s.path) != nil {
		return false
	}
	_, err := binary.Decode(hostfile.ReadUpTo(s.path, binary.Size(value)), binary.LittleEndian, value)
	return err == nil
}

// newOffsetSlip is for the message.OffsetLeft of a job's stdin file.
func newOffsetSlip(c *chip.Chip, id message.JobID, file message.FileID) *slip {
	return &slip{path: filepath.Join(c.Path(bookmarkFolder), fmt.Sprintf("%d-file-%x-%x", id, file.Device, file.Inode))}
}

// describeForAttach is describeInput, and also tells where the job's last client has left that file's offset, if it has said so and is not moving it.
func describeForAttach(c *chip.Chip, id message.JobID, stdin io.Reader) (source message.Source, left message.OffsetLeft) {
	if source = describeInput(stdin); !source.Regular {
		return source, left
	}
	var before message.OffsetLeft
	s := newOffsetSlip(c, id, source.File)
	s.read(&before)
	source = describeInput(stdin)
	if s.read(&left); left != before {
		left = message.OffsetLeft{}
	}
	return source, left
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
	b := &bookmark{slip: slip{path: filepath.Join(c.Path(bookmarkFolder), fmt.Sprintf("%d-%x-%x-%x", id, nonce, pipe.Device, pipe.Inode))}}
	b.last, _ = b.get()
	return b
}

func (b *bookmark) put(p place) {
	if b != nil {
		b.last.Place = p
		b.write(b.last)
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
	found = b != nil && b.read(&e)
	return e, found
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
