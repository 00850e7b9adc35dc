package folder

import (
	"encoding/binary"
	"fmt"
	"os"

	"github.com/zeebo/xxh3"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// A server that fetches ahead leaves a list of its files' versions and contents, so that the folder's next server need not read
// them all again. Losing the list only costs time. It is a row for each file, and then a checksum.

const stampSize = 6*8 + len(image.Hash{})

func (s *server) stampsFile() string {
	return s.config.Contents.StampsFile(fmt.Sprint(self().account, s.top.id))
}

func (s *server) readStamps() {
	data, _ := os.ReadFile(s.stampsFile())
	end := len(data) - 8
	if end < 0 || binary.LittleEndian.Uint64(data[end:]) != xxh3.Hash(data[:end]) {
		return
	}
	for data = data[:end]; len(data) >= stampSize; data = data[stampSize:] {
		word := func(i int) int64 { return int64(binary.LittleEndian.Uint64(data[8*i:])) }
		id := foldermsg.FileID{Device: uint64(word(0)), Inode: uint64(word(1)), Birth: word(2)}
		s.copies[id] = fileCopy{version: foldermsg.Version{Size: word(3), Mtime: word(4), Ctime: word(5)}, content: image.Hash(data[48:])}
	}
}

// writeStamps leaves out files that have gone, and those with a ctime of whole seconds, which the maker of an image may have made up.
func (s *server) writeStamps() {
	var data []byte
	for _, d := range s.dirs {
		for _, told := range d.told {
			id, c := told.id, s.copies[told.id]
			if c.content == (image.Hash{}) || c.doubtful || c.version.Ctime%1e9 == 0 {
				continue
			}
			for _, word := range []int64{int64(id.Device), int64(id.Inode), id.Birth, c.version.Size, c.version.Mtime, c.version.Ctime} {
				data = binary.LittleEndian.AppendUint64(data, uint64(word))
			}
			data = append(data, c.content[:]...)
		}
	}
	hostfile.Leave(s.stampsFile(), binary.LittleEndian.AppendUint64(data, xxh3.Hash(data)))
}
