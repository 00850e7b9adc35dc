package store

import (
	"archive/tar"
	"bufio"
	"bytes"
	"cmp"
	"compress/bzip2"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"os/exec"
	"path"
	"time"

	"github.com/klauspost/compress/zstd"

	"rookery/internal/storage/image"
)

// Decompress calls read with the plain bytes of r.
func Decompress(r io.Reader, read func(io.Reader) error) error {
	in := bufio.NewReaderSize(r, 1<<20)
	start, err := in.Peek(10)
	if err != nil && err != io.EOF {
		return err
	}
	switch {
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		plain, err := gzip.NewReader(in)
		if err != nil {
			return err
		}
		return read(paddedGzip{plain, in})
	case bytes.HasPrefix(start, []byte("BZh")) && bytes.HasSuffix(start, []byte("1AY&SY")):
		return read(bzip2.NewReader(in))
	case bytes.HasPrefix(start, []byte("\xfd7zXZ\x00")):
		cmd := exec.Command("xz", "-dc")
		cmd.Stdin, cmd.Stderr = in, os.Stderr
		return ReadOutput(cmd, read)
	case bytes.HasPrefix(start, []byte("\x28\xb5\x2f\xfd")), isSkippableFrame(start):
		plain, err := zstd.NewReader(in, zstd.WithDecoderMaxWindow(maxZstdWindow))
		if err != nil {
			return err
		}
		defer plain.Close()
		return read(plain)
	}
	return read(in)
}

// paddedGzip reads all members of a gzip stream, and allows zeros after the last, as gzip does. bsdtar adds those when it writes to a pipe.
type paddedGzip struct {
	member *gzip.Reader
	in     *bufio.Reader
}

func (g paddedGzip) Read(b []byte) (int, error) {
	g.member.Multistream(false)
	n, err := g.member.Read(b)
	if err != io.EOF {
		return n, err
	}
	next, err := g.in.Peek(1)
	if err != nil {
		return n, err
	}
	if next[0] != 0 {
		return n, g.member.Reset(g.in)
	}
	padding := &tarStream{r: g.in}
	size, err := skipPadding(padding)
	if err == nil && padding.zeros < size {
		err = errors.New("there is more after the end of the gzip stream")
	}
	return n, cmp.Or(err, io.EOF)
}

// maxZstdWindow is the largest that zstd makes, with --long=31.
const maxZstdWindow = 1 << 31

// isSkippableFrame reports whether a stream begins with one of zstd's sixteen kinds of frame for other data, as pzstd's does.
func isSkippableFrame(start []byte) bool {
	return len(start) >= 4 && binary.LittleEndian.Uint32(start)&^0xf == 0x184d2a50
}

// ReadOutput runs cmd and gives its output to read.
func ReadOutput(cmd *exec.Cmd, read func(io.Reader) error) error {
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return fmt.Errorf("%w: install %s", err, cmd.Args[0])
	}
	err = read(out)
	out.Close()
	if failure := cmd.Wait(); failure != nil {
		err = errors.Join(err, fmt.Errorf("%s failed: %w", cmd.Args[0], failure))
	}
	return err
}

// AddTar adds an archive to the draft. It writes only under the hash of what it has read, so no name in the
// archive ever becomes a name on the host.
// No digest vouches for it, so it must be whole by its own account: members, then the blocks of zeros that end it, and nothing more.
func (d *Draft) AddTar(r io.Reader) error {
	var size imageSize
	r, err := size.lookAhead(r)
	if err != nil {
		return err
	}
	in, members := &tarStream{r: r}, 0
	err = d.files.readTar(in, &size, func(m member) error {
		members++
		in.zeros = 0
		return d.addMember(m)
	})
	switch {
	case err != nil:
		return err
	case members == 0:
		return errors.New("it is empty, or no tar archive, or one with nothing in it")
	case in.zeros < endOfTar:
		return errors.New("the archive is cut short")
	}
	rest, err := skipPadding(in)
	if err != nil || in.zeros < endOfTar+rest {
		return cmp.Or(err, errors.New("there is more after the end of the archive"))
	}
	return nil
}

const endOfTar = 2 * 512

// skipPadding reads what follows an archive, since a decompressor checks its sum only at the end.
func skipPadding(r io.Reader) (int64, error) {
	const maxPadding = 64 << 20
	n, err := io.Copy(io.Discard, io.LimitReader(r, maxPadding+1))
	if n > maxPadding {
		err = fmt.Errorf("there is more after the end of the archive than the limit of %d MiB", maxPadding>>20)
	}
	return n, err
}

// tarStream counts the zeros that it has read since anything else. Package tar takes an archive that stops between two members for whole.
type tarStream struct {
	r     io.Reader
	zeros int64
}

func (s *tarStream) Read(b []byte) (int, error) {
	n, err := s.r.Read(b)
	other := len(bytes.TrimRight(b[:n], "\x00"))
	if other > 0 {
		s.zeros = 0
	}
	s.zeros += int64(n - other)
	return n, err
}

// The types of GNU tar's for a directory in an incremental archive, and for the label of a volume.
const typeDumpDir, typeLabel = 'D', 'V'

// A member is one of an archive, whose bytes have been kept. A hard link or a device has no entry.
type member struct {
	*tar.Header
	entry image.Entry
}

func (d *Draft) addMember(m member) error {
	if d.Implied() > maxImpliedDirs {
		return fmt.Errorf("its paths need more directories that it does not list than the limit of %d", maxImpliedDirs)
	}
	if m.Typeflag == tar.TypeLink {
		if _, exists := d.Get(m.Linkname); exists || !d.leftOut[path.Clean("/"+m.Linkname)] {
			return d.Link(m.Name, m.Linkname)
		}
	}
	if m.entry.Mode == 0 { // the chip makes its own devices
		d.Remove(m.Name)
		d.leftOut[path.Clean("/"+m.Name)] = true
		return nil
	}
	return d.Add(m.Name, m.entry)
}

// readTar reads no further than the end of the archive.
func (b *batch) readTar(r io.Reader, size *imageSize, each func(member) error) error {
	archive := tar.NewReader(r)
	var global globalRecords
	for {
		header, err := archive.Next()
		if err == io.EOF {
			return nil
		}
		if err != nil {
			return fmt.Errorf("it is not a whole tar archive: %w", err)
		}
		if err := size.addMember(header); err != nil {
			return err
		}
		if header.Typeflag == tar.TypeXGlobalHeader {
			if global = header.PAXRecords; global == nil { // which is how package tar tells of a number that it cannot read
				return errors.New("its global header has a bad record")
			}
			continue
		}
		if err := global.applyTo(header); err != nil {
			return err
		}
		if min(header.Uid, header.Gid) < math.MinInt32 || max(header.Uid, header.Gid) > math.MaxUint32 { // some systems call nobody -2
			return fmt.Errorf("%q belongs to %d:%d, which does not fit in 32 bits", header.Name, header.Uid, header.Gid)
		}
		mtime := header.ModTime.Sub(time.Unix(0, 0)) // which stops at the ends of its range, as a file system does
		e := image.Entry{Mode: image.Mode(header.Mode).Perm(), Mtime: mtime.Nanoseconds(), Xattrs: global.xattrsOf(header)}
		e.UID, e.GID = uint32(header.Uid), uint32(header.Gid)
		switch header.Typeflag {
		case tar.TypeDir, typeDumpDir:
			e.Mode |= image.Dir
		case tar.TypeSymlink:
			e.Mode, e.Target = image.Symlink|0o777, header.Linkname
		case tar.TypeReg, tar.TypeGNUSparse, tar.TypeCont:
			e.Mode |= image.Regular
			if e.Content, e.Size, err = b.putReader(archive, header.Size); err != nil {
				return fmt.Errorf("%q: %w", header.Name, err)
			}
		case tar.TypeLink, tar.TypeChar, tar.TypeBlock, tar.TypeFifo:
			e = image.Entry{}
		case typeLabel:
			continue
		default:
			return fmt.Errorf("%q is of the unknown type %q", header.Name, header.Typeflag)
		}
		if err := each(member{header, e}); err != nil {
			return err
		}
	}
}
