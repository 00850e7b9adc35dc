package folder

import (
	"path"
	"slices"
	"sync"

	"golang.org/x/sys/unix"
)

// attributeCounter is an inotify descriptor that lasts, since Linux takes milliseconds to close one. It is -1 if there is none.
var attributeCounter = sync.OnceValue(func() int {
	fd, _ := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	return fd
})

var attributeCounterTurn sync.Mutex

// countAttributeChanges counts the calls that change each file's mode, owner, times or extended attributes, until end is called.
// It counts too few where inotify does not serve: for a file that its user may not read, or a call through a link in another directory.
//
// Linux merges an event with an equal one just before it. So the file's directory is watched too, whose events part the file's own.
func countAttributeChanges(files []file) (end func() []int) {
	attributeCounterTurn.Lock()
	fd := attributeCounter()
	own, parting := make([]int, len(files)), make([]int, len(files))
	for i, f := range files {
		parting[i], _ = unix.InotifyAddWatch(fd, path.Dir(shownPath(f)), unix.IN_ATTRIB)
		own[i], _ = unix.InotifyAddWatch(fd, pathOf(f.fd), unix.IN_ATTRIB)
	}
	return func() []int {
		defer attributeCounterTurn.Unlock()
		for _, watch := range slices.Concat(own, parting) {
			unix.InotifyRmWatch(fd, uint32(watch))
		}
		counts := make([]int, len(files))
		for buf := make([]byte, 4096); ; {
			n, err := retryFor(func() (int, error) { return unix.Read(fd, buf) })
			if err != nil {
				return counts
			}
			eachInotifyEvent(buf[:n], func(watch int32, mask uint32, name string) {
				if i := slices.Index(own, int(watch)); i >= 0 && mask&unix.IN_ATTRIB != 0 && name == "" {
					counts[i]++
				}
			})
		}
	}
}
