package folder

import (
	"sync"

	"golang.org/x/sys/unix"

	"rookery/internal/kernel/fs/foldermsg"
)

// descriptorShare is how many descriptors a server may keep for one purpose.
var descriptorShare = sync.OnceValue(func() int {
	var limit unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &limit) // it cannot fail
	return int(max(4, min(limit.Cur/32, 1024)))
})

// handles keeps descriptors of the files that were lately written, so that later writes follow a file that the host moves.
// It has two generations, and closes the older one when the newer is full.
// Those that guests have open are kept apart, and do not age.
type handles struct{ newer, older, open map[foldermsg.Handle]int }

func (h *handles) get(handle foldermsg.Handle) (fd int, held bool) {
	fd, held = h.open[handle]
	if !held {
		fd, held = h.recent(handle)
	}
	return fd, held
}

func (h *handles) recent(handle foldermsg.Handle) (fd int, held bool) {
	fd, held = h.newer[handle]
	if !held {
		fd, held = h.older[handle]
	}
	return fd, held
}

// keep makes a descriptor of its own. If there is none to be had, the file is only found by its path.
func (h *handles) keep(handle foldermsg.Handle, f file) {
	h.drop(handle)
	if h.newer == nil || len(h.newer) >= descriptorShare()/4 {
		h.age()
	}
	fd, err := duplicate(f.fd)
	if err == nil {
		h.newer[handle] = fd
	}
}

func (h *handles) drop(handle foldermsg.Handle) {
	if fd, held := h.recent(handle); held {
		unix.Close(fd)
		delete(h.newer, handle)
		delete(h.older, handle)
	}
}

func (h *handles) age() {
	for _, fd := range h.older {
		unix.Close(fd)
	}
	h.older, h.newer = h.newer, map[foldermsg.Handle]int{}
}

func (h *handles) close() {
	for handle := range h.open {
		h.release(handle)
	}
	h.age()
	h.age()
}
