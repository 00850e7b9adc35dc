package folder

import (
	"bytes"
	"cmp"
	"debug/elf"
	"io"
	"os"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// A file in the store costs several syncs, there and in its spare, and each instance opens, checks and maps it. So small files that
// are fetched together are stored as one: a pack. See journal/packs.md.
//
// Invariant: a file in a pack has just the size of its version, begins a page, and has only zeros after it in its last page.

const packedSize, packSize = 64 << 10, 4 << 20

// A storedCopy says where in the Contents the bytes of a file are.
type storedCopy struct {
	// pack is zero if they are stored by themselves. packSize is that of the whole pack.
	pack     foldermsg.Pack
	packSize int64
}

// isWhole is false if only the chip has told of the pack, and so not of its size.
func (c storedCopy) isWhole() bool { return c.pack.Name == image.Hash{} || c.packSize > 0 }

// entryFor returns what the Contents have for some bytes.
func (c storedCopy) entryFor(content image.Hash, size int64) image.Entry {
	return image.Entry{Content: cmp.Or(c.pack.Name, content), Size: cmp.Or(c.packSize, size)}
}

// isPackable leaves out programs, which are mapped, translated and debugged by their own hashes.
func (r *reading) isPackable() bool {
	return r.size() > 0 && r.size() <= packedSize && r.holes() == 0 && r.mode&0o111 == 0
}

// orReadForPack returns a put that only reads the file into memory, if it is still packable.
func (r *reading) orReadForPack(put func(*os.File) (image.Entry, error)) func(*os.File) (image.Entry, error) {
	return func(f *os.File) (image.Entry, error) {
		data := make([]byte, r.size()+1)
		size, err := f.ReadAt(data, 0)
		if data = data[:size]; err != io.EOF || int64(size) != r.size() || isLibrary(data) {
			return put(f)
		}
		r.unpacked = data
		return image.Entry{Content: image.Sum(data), Size: r.size()}, nil
	}
}

func isLibrary(data []byte) bool {
	return len(data) > elf.EI_NIDENT && bytes.HasPrefix(data, []byte(elf.ELFMAG)) && elf.Type(data[elf.EI_NIDENT]) != elf.ET_REL
}

// putPacks stores the readings that are in memory. A failure goes in each of its pack.
func (s *server) putPacks(readings []*reading) {
	var pack []byte
	var members []*reading
	for i, r := range readings {
		if r.unpacked != nil {
			r.pack = foldermsg.Pack{Page: uint32(len(pack) / image.PageSize), Size: uint32(len(r.unpacked))}
			pack = append(append(pack, r.unpacked...), make([]byte, -len(r.unpacked)&(image.PageSize-1))...)
			members, r.unpacked = append(members, r), nil
		}
		if len(pack) >= packSize || i == len(readings)-1 && members != nil {
			name, err := s.config.Contents.PutBytes(pack)
			for _, m := range members {
				m.pack.Name, m.packSize, m.err = name, int64(len(pack)), ofStore(err)
			}
			pack, members = pack[:0], nil
		}
	}
}

// hasCopy reports whether the Contents still have some bytes, and holds them. It asks only once for each pack until forgetPacks.
func (s *server) hasCopy(c fileCopy) bool {
	if c.pack.Name == (image.Hash{}) {
		return s.config.Contents.Has(c.content)
	}
	has, asked := s.packs[c.pack.Name]
	if !asked {
		has = s.config.Contents.Has(c.pack.Name)
		s.packs[c.pack.Name] = has
	}
	return has
}

// forgetPacks goes before each request, and at the end of a hold.
func (s *server) forgetPacks() { clear(s.packs) }

// A base is the bytes of a version that the chip has fetched. Its zero value is empty.
type base struct {
	content image.Hash
	pack    foldermsg.Pack
}

func baseOf(t foldermsg.Target) base { return base{t.Content, t.Pack} }

// read leaves buf alone beyond the end.
func (b base) read(from Contents, buf []byte, offset int64) error {
	if b.content == (image.Hash{}) {
		return nil
	}
	f, err := from.OpenCopy(cmp.Or(b.pack.Name, b.content))
	if err != nil {
		return err
	}
	defer f.Close()
	var r io.ReaderAt = f
	if b.pack.Name != (image.Hash{}) {
		r = io.NewSectionReader(f, b.pack.Offset(), int64(b.pack.Size))
	}
	if _, err = r.ReadAt(buf, offset); err == io.EOF {
		return nil
	}
	return err
}
