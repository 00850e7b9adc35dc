package folder

import (
	"bytes"
	"errors"
	"os"

	"golang.org/x/sys/unix"

	"rookery/internal/abi"
	"rookery/internal/kernel/fs/foldermsg"
)

// holes counts the whole blocks of a regular file that take no room.
func (st status) holes() int64 {
	const sector = 512
	return max(0, (st.size()+abi.BlockSize-1)/abi.BlockSize-(st.blocks*sector+abi.BlockSize-1)/abi.BlockSize)
}

// giveContent follows findGaps.
func (r *reading) giveContent(st *foldermsg.Stat) {
	st.Content, st.Pack, st.Size, st.Gaps = r.entry.Content, r.pack, r.entry.Size, foldermsg.Gaps(r.gaps)
}

// findGaps asks the host's file, since its copy has the holes of whichever equal file was stored first. After an error the rest counts as data.
func (s *server) findGaps(r *reading) {
	if r.err != nil || r.holes() == 0 {
		return
	}
	f, err := r.reopen(unix.O_RDONLY)
	if err != nil {
		return
	}
	defer f.Close()
	gaps := gapsOf(f, r.entry.Size)
	var copied *os.File // if the file may have been written since, only that shows where the job has zeros
	if now, err := statAt(r.fd, ""); err != nil || now.version != r.version || r.doubtful {
		if copied, err = s.config.Contents.OpenCopy(r.entry.Content); err != nil {
			return
		}
		defer copied.Close()
	}
	for _, g := range gaps {
		if copied == nil || g.isZeroIn(copied) {
			r.gaps = foldermsg.AppendGap(r.gaps, g.start, g.end)
		}
	}
}

type gap struct{ start, end int64 }

func gapsOf(f *os.File, size int64) (gaps []gap) {
	for end := int64(0); len(gaps) < foldermsg.MostGaps; {
		start, err := f.Seek(end, unix.SEEK_HOLE)
		if err != nil || start >= size {
			break
		}
		if end, err = f.Seek(start, unix.SEEK_DATA); errors.Is(err, unix.ENXIO) {
			end = size
		} else if err != nil || end == start {
			break
		}
		gaps = append(gaps, gap{start, min(end, size)})
	}
	return gaps
}

func (g gap) isZeroIn(f *os.File) bool {
	buf := make([]byte, min(g.end-g.start, 256<<10))
	for at := g.start; at < g.end; {
		data, err := f.Seek(at, unix.SEEK_DATA)
		if err != nil || data >= g.end {
			return err == nil || errors.Is(err, unix.ENXIO)
		}
		n, err := f.ReadAt(buf[:min(int64(len(buf)), g.end-data)], data)
		if err != nil || bytes.Count(buf[:n], []byte{0}) != n {
			return false
		}
		at = data + int64(n)
	}
	return true
}
