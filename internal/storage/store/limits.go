package store

import (
	"archive/tar"
	"bufio"
	"bytes"
	"fmt"
	"io"
	"strings"
)

// The limits on what an image is made from. docs/images.md states them.
const (
	maxImagePath  = 4095 // Linux's own
	maxImageFiles = 5_000_000
	maxImageBytes = 256 << 30
	// maxImageHoles is lower, since holes cost their maker nothing, and are read as all other bytes are.
	maxImageHoles = 64 << 30
	// maxImageText is for paths, targets of links and extended attributes, which are held in memory.
	maxImageText = 1 << 30
	// maxImpliedDirs is for directories that an archive does not list, but needs. One short member may need thousands.
	maxImpliedDirs = 250_000
)

// imageSize sums up a folder, an archive or all the layers of an image.
type imageSize struct{ files, bytes, holes, text int64 }

// add counts a file before it is read, and fails if that passes a limit.
func (s *imageSize) add(path string, size, holes int64) error {
	s.files++
	s.bytes += min(size, maxImageBytes+1) // so that the sum cannot overflow
	s.holes += min(max(holes, 0), maxImageHoles+1)
	s.text += int64(len(path))
	switch {
	case len(strings.TrimPrefix(path, "./")) > maxImagePath:
		return fmt.Errorf("the path that begins %.60q is longer than the limit of %d bytes", path, maxImagePath)
	case s.files > maxImageFiles:
		return fmt.Errorf("there are more files than an image's limit of %d", maxImageFiles)
	case s.holes > maxImageHoles:
		return fmt.Errorf("with %q, sparse files pass an image's limit of %d GiB", path, maxImageHoles>>30)
	case s.bytes > maxImageBytes:
		return fmt.Errorf("with %q, the files pass an image's limit of %d GiB", path, maxImageBytes>>30)
	case s.text > maxImageText:
		return fmt.Errorf("paths and attributes pass an image's limit of %d GiB", maxImageText>>30)
	}
	return nil
}

// addMember counts all of a sparse member as holes, since package tar does not tell where they are.
func (s *imageSize) addMember(header *tar.Header) error {
	if len(header.Linkname) > maxImagePath {
		return fmt.Errorf("the target of %.60q is longer than the limit of %d bytes", header.Name, maxImagePath)
	}
	sparse := header.Typeflag == tar.TypeGNUSparse
	s.text += int64(len(header.Linkname))
	for key, value := range header.PAXRecords {
		sparse = sparse || strings.HasPrefix(key, "GNU.sparse.")
		s.text += int64(len(key) + len(value))
	}
	if sparse {
		return s.add(header.Name, header.Size, header.Size)
	}
	return s.add(header.Name, max(header.Size, 0), 0)
}

// lookAhead fails if the members at the start of an archive would pass a limit, and consumes nothing. Sparse members take
// little room in an archive and long to read, so without this a small archive of many would be refused only after minutes.
func (s imageSize) lookAhead(r io.Reader) (*bufio.Reader, error) {
	in := bufio.NewReaderSize(r, 1<<20)
	start, err := in.Peek(in.Size())
	if err != nil && err != io.EOF {
		return nil, fmt.Errorf("it is not a whole tar archive: %w", err)
	}
	archive := tar.NewReader(bytes.NewReader(start))
	for {
		header, err := archive.Next()
		if err != nil { // if it is more than the end of start, the real reading meets it too
			return in, nil
		}
		if err := s.addMember(header); err != nil {
			return nil, err
		}
	}
}
