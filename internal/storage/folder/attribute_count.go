package folder

import (
	"os"
	"path"
	"sync"

	"golang.org/x/sys/unix"
)

// attributeCounter is an inotify descriptor that lasts, since Linux takes milliseconds to close one. It is -1 if there is none.
var attributeCounter = sync.OnceValue(func() int {
	fd, _ := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	return fd
})

var attributeCounterTurn sync.Mutex

// countAttributeChanges counts the calls that change a file's mode, owner, times or extended attributes, until end is called.
// It counts too few where inotify does not serve: for a file that its user may not read, or a call through a link in another directory.
//
// Linux merges an event with an equal one just before it. So the file's directory is watched too, whose events part the file's own.
func countAttributeChanges(f file) (end func() int) {
	attributeCounterTurn.Lock()
	fd := attributeCounter()
	name, _ := os.Readlink(pathOf(f.fd))
	parting, _ := unix.InotifyAddWatch(fd, path.Dir(name), unix.IN_ATTRIB)
	own, _ := unix.InotifyAddWatch(fd, pathOf(f.fd), unix.IN_ATTRIB)
	return func() (count int) {
		defer attributeCounterTurn.Unlock()
		unix.InotifyRmWatch(fd, uint32(own))
		unix.InotifyRmWatch(fd, uint32(parting))
		for buf := make([]byte, 4096); ; {
			n, err := retryFor(func() (int, error) { return unix.Read(fd, buf) })
			if err != nil {
				return count
			}
			eachInotifyEvent(buf[:n], func(watch int32, mask uint32, name string) {
				if int(watch) == own && mask&unix.IN_ATTRIB != 0 && name == "" {
					count++
				}
			})
		}
	}
}
