package store

import (
	"archive/tar"
	"bufio"
	"bytes"
	"compress/bzip2"
	"compress/gzip"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"

	"rookery/internal/image"
)

// Import keeps a copy of a folder or a tar archive, which may be compressed, and returns the name
// of its tree.
func (s Store) Import(path string) (h image.Hash, err error) {
	f, err := os.Open(path)
	if err != nil {
		return h, err
	}
	defer f.Close()
	if info, err := f.Stat(); err == nil && info.IsDir() {
		return s.TakeIn(path)
	}
	var b image.Builder
	if err := decompress(f, func(r io.Reader) error { return s.readTar(r, &b) }); err != nil {
		return h, fmt.Errorf("importing %s as a tar archive: %w; give a folder, or a whole archive", path, err)
	}
	return s.PutTree(&b)
}

// decompress calls read with the plain bytes of r.
func decompress(r io.Reader, read func(io.Reader) error) error {
	in := bufio.NewReaderSize(r, 1<<20)
	start, _ := in.Peek(10)
	switch {
	case len(start) == 0:
		return errors.New("the file is empty")
	case bytes.HasPrefix(start, []byte("\x1f\x8b")):
		plain, err := gzip.NewReader(in)
		if err != nil {
			return err
		}
		return read(plain)
	case bytes.HasPrefix(start, []byte("BZh")) && bytes.HasSuffix(start, []byte("1AY&SY")):
		return read(bzip2.NewReader(in))
	case bytes.HasPrefix(start, []byte("\xfd7zXZ\x00")):
		return decompressWith("xz", in, read)
	case bytes.HasPrefix(start, []byte("\x28\xb5\x2f\xfd")):
		return decompressWith("zstd", in, read)
	}
	return read(in)
}

func decompressWith(tool string, in io.Reader, read func(io.Reader) error) error {
	cmd := exec.Command(tool, "-dc")
	cmd.Stdin, cmd.Stderr = in, os.Stderr
	return readOutput(cmd, read)
}

// readOutput runs cmd and gives its output to read.
func readOutput(cmd *exec.Cmd, read func(io.Reader) error) error {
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

// readTar adds an archive to b. It writes only under the hash of what it has read, so no name in the
// archive ever becomes a name on the host.
func (s Store) readTar(r io.Reader, b *image.Builder) error {
	return s.inBatch(func(files *batch) error { return files.readTar(r, b) })
}

func (files *batch) readTar(r io.Reader, b *image.Builder) error {
	archive := tar.NewReader(r)
	for {
		header, err := archive.Next()
		if err == io.EOF {
			_, err = io.Copy(io.Discard, r) // a decompressor checks its sum at the end
			return err
		}
		if err != nil {
			return err
		}
		e := image.Entry{Mode: image.Mode(header.Mode).Perm(), Mtime: header.ModTime.UnixNano(), Xattrs: xattrsOf(header)}
		e.UID, e.GID = uint32(header.Uid), uint32(header.Gid)
		switch header.Typeflag {
		case tar.TypeDir:
			e.Mode |= image.Dir
		case tar.TypeSymlink:
			e.Mode, e.Target = image.Symlink|0o777, header.Linkname
		case tar.TypeLink:
			var ok bool
			if e, ok = b.Get(header.Linkname); !ok || e.Mode.Type() == image.Dir {
				return fmt.Errorf("%q is a hard link to %q, which is no earlier file", header.Name, header.Linkname)
			}
		case tar.TypeReg, tar.TypeGNUSparse, tar.TypeCont:
			e.Mode |= image.Regular
			if e.Content, e.Size, err = files.putReader(archive, header.Size); err != nil {
				return fmt.Errorf("%q: %w", header.Name, err)
			}
		default:
			continue // the chip makes its own devices
		}
		if err := b.Add(header.Name, e); err != nil {
			return err
		}
	}
}

func xattrsOf(header *tar.Header) image.Xattrs {
	values := map[string]string{}
	for key, value := range header.PAXRecords {
		if name, is := strings.CutPrefix(key, "SCHILY.xattr."); is {
			values[name] = value
		}
	}
	return ownXattrs(values)
}
