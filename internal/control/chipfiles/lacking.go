package chipfiles

import (
	"bytes"
	"fmt"

	"rookery/internal/abi"
	"rookery/internal/storage/archive"
)

// Of a folder that is out of reach the chip has what jobs have read or written, and gives EHOSTDOWN for the rest (kernel/fs/folder_visit.go).
// A copy goes on without that, since it may be the only way to what they have written.

// appendedSuffix ends the name of a file that has only what jobs have appended to another.
const appendedSuffix = ".rookery-appended"

// mostNamed is how many of the names that a copy has left out are told.
const mostNamed = 10

// listCached is listBelow for one path. It lists apart the directories and files whose contents only a folder's host has.
func (p *Proxy) listCached(top string) (files, lacking []*file, err error) {
	lacks := map[string]bool{}
	note := func(path string) handler {
		return func(_ int64, _ []byte, errno error) error {
			lacks[path] = errno == abi.EHOSTDOWN
			return nil
		}
	}
	look := func(path string, into *stat) {
		p.lstat(path, into)
		p.call(note(path), sysFaccessat, abi.AT_FDCWD, p.enter(path), abi.R_OK)
	}
	files, err = p.listWithin([]*file{{path: top}}, look, func(f *file) bool {
		if !lacks[f.path] || f.is(abi.S_IFLNK) {
			return true
		}
		lacking = append(lacking, f)
		return false
	})
	return files, lacking, err
}

// readAppended gives a sink what jobs have appended to some files that the chip lacks.
func (p *Proxy) readAppended(lacking []*file, sink archive.Sink) error {
	for _, f := range lacking {
		if !f.is(abi.S_IFREG) {
			continue
		}
		var tail bytes.Buffer
		if err := p.readToEnd(f, abi.O_RDONLY|abi.O_APPEND, &tail); err != nil {
			return err
		}
		if beside := *f; tail.Len() > 0 {
			beside.path += appendedSuffix
			if err := putWhole(sink, beside, tail.Bytes()); err != nil {
				return err
			}
		}
	}
	return nil
}

// errLacking is nil for none.
func errLacking(lacking []*file) error {
	if len(lacking) == 0 {
		return nil
	}
	var names []string
	for _, f := range lacking[:min(len(lacking), mostNamed)] {
		names = append(names, f.path)
	}
	return fmt.Errorf("the job's folder is out of reach, and %d names were left out since only its host has their contents, such as %q. What jobs have appended to one is in NAME%s, or the end of that if they have appended megabytes",
		len(lacking), names, appendedSuffix)
}
