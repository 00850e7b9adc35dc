package hostfile

import (
	"bytes"
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

// WasClosed reports whether one of the three standard descriptors was closed when this process began. Go's runtime has opened
// /dev/null there, just as a parent may do on purpose. Only the credentials of its opener differ, since every exec makes new ones.
//
// From 6.10 on, Linux lets a thread name a descriptor in linkat with no privilege if it has those very credentials. Any other
// use is refused, or leaves a mark on the thread. Where that cannot be seen, the answer is false.
func WasClosed(fd int) bool {
	var file, null unix.Stat_t
	if unix.Fstat(fd, &file) != nil || unix.Stat(os.DevNull, &null) != nil || file.Dev != null.Dev || file.Ino != null.Ino {
		return false
	}
	flags, err := unix.FcntlInt(uintptr(fd), unix.F_GETFL, 0)
	return err == nil && flags&unix.O_ACCMODE == unix.O_RDWR && onUnmarkedThread(func() bool {
		// The new name is looked at second, and is sure to be taken.
		return unix.Linkat(fd, "", unix.AT_FDCWD, "/", unix.AT_EMPTY_PATH) == unix.EEXIST && isUnmarked()
	})
}

// onUnmarkedThread is false if it finds none. It holds each thread that it has tried, so that the runtime must make a new one.
func onUnmarkedThread(ask func() bool) bool {
	const mostThreads = 64
	answers, done := make(chan bool), make(chan struct{})
	defer close(done)
	for range mostThreads {
		go func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			unmarked := isUnmarked()
			if answers <- unmarked; unmarked {
				answers <- ask()
			}
			<-done
		}()
		if <-answers {
			return <-answers
		}
	}
	return false
}

// isUnmarked reports whether this thread has used no privilege. Every thread but the first has another flag, which shows that
// the flags are real: an imitation of Linux may show none at all.
func isUnmarked() bool {
	const forkedNoExec, usedPrivilege, afterName = 0x40, 0x100, 6
	stat, _ := os.ReadFile("/proc/thread-self/stat")
	fields := bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])
	if len(fields) <= afterName {
		return false
	}
	flags, _ := strconv.ParseUint(string(fields[afterName]), 10, 32)
	return flags&(forkedNoExec|usedPrivilege) == forkedNoExec
}
