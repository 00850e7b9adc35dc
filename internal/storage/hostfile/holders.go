package hostfile

import (
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Whatever has a file open or mapped holds on to the name that it came by, and through that to the name's folder. Linux
// sends IN_DELETE_SELF for a removed folder only when nothing holds it any more. So if a name is moved to a new folder,
// both are removed, and the event comes at once, then no process is using the file by that name: not even one that is
// root's, or outside this container. A second name keeps the file meanwhile.

// Unused returns those of some files that provably have no writer through a mapping of their name. That says nothing of a
// name that a file had earlier and has lost, so /proc is asked too, and certain says that it hid nothing. Only the caller may know
// their names, and it may ask only once, since each file is given its name anew.
func Unused(paths []string) (unused []string, certain bool) {
	if paths, certain = unmapped(paths); len(paths) == 0 {
		return nil, certain
	}
	events, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		return nil, certain
	}
	defer unix.Close(events)
	for _, path := range paths {
		if unheld(events, path) {
			unused = append(unused, path)
		}
	}
	return unused, certain
}

func unheld(events int, path string) bool {
	dir, err := os.MkdirTemp(filepath.Dir(path), ".probe")
	if err != nil {
		return false
	}
	inside := filepath.Join(dir, "file")
	watch, err := unix.InotifyAddWatch(events, dir, unix.IN_DELETE_SELF)
	if err == nil {
		defer unix.InotifyRmWatch(events, uint32(watch))
		err = os.Rename(path, inside)
	}
	if err == nil && (os.Link(inside, path) != nil || os.Remove(inside) != nil) {
		_ = os.Rename(inside, path) // if this fails too, the folder stays, with the file in it
		err = os.ErrInvalid
	}
	return unix.Rmdir(dir) == nil && err == nil && deleted(events, watch)
}

// deleted reads all the events that there are, and reports whether one is the end of a watch's folder.
func deleted(events, watch int) (seen bool) {
	var event unix.InotifyEvent // none has a name
	for {
		if _, err := unix.Read(events, unsafe.Slice((*byte)(unsafe.Pointer(&event)), unix.SizeofInotifyEvent)); err != nil {
			return seen
		}
		seen = seen || int(event.Wd) == watch && event.Mask&unix.IN_DELETE_SELF != 0
	}
}
