package folder

import (
	"time"

	"rookery/internal/kernel/fs/foldermsg"
)

// handles keeps descriptors of the files that were lately written, so that later writes follow a file that the host moves.
// They age by number, and by time as reported does. Those that guests have open are kept apart, and do not age.
type handles struct {
	generations[foldermsg.Handle]
	open map[foldermsg.Handle]*heldFile
	// changed has those of open that the keeper has yet to be told of, and those that have left it. It is nil if there are no keepers.
	changed map[foldermsg.Handle]bool
	// mapped counts those of open that guests have mapped.
	mapped map[foldermsg.FileID]int
	// mayPart has those of open that were held by a Layered name, and have not been copied up since.
	mayPart map[foldermsg.Handle]bool
	// retainedAt has the regular files of retained, by their names.
	retained   map[foldermsg.Handle]*retainedFile
	retainedAt map[event]*retainedFile
	// watched are as in foldermsg.Hold.
	watched map[foldermsg.Handle]*watchedFile
	// These are as in departed.go.
	reported generations[foldermsg.FileID]
	agedAt   time.Time
	// footholds age with reported.
	footholds generations[foldermsg.FileID]
}

// A heldFile is one that a guest has open.
type heldFile struct {
	fd              int
	id              foldermsg.FileID
	found           status // when it came to be held
	regular, mapped bool
	immutable       bool // as the chip has been told
	// These are as reportNameless has last found it.
	version           foldermsg.Version
	nameless, removed bool
	at                event
	users             foldermsg.Users
	// known is the last version that the chip is sure to have been told of.
	known   foldermsg.Version
	aheadOf restlessBasis
	// writer is as in writing.go, or nil.
	writer *keptWriter
}

func (h *handles) get(handle foldermsg.Handle) (fd int, held bool) {
	if f := h.open[handle]; f != nil {
		return f.fd, true
	} else if f := h.retained[handle]; f != nil {
		return f.fd, true
	}
	return h.generations.get(handle)
}

// dropUnlinked gives a new job the room of what has been closed and removed since.
func (g *generations[Key]) dropUnlinked(isOpen func(Key) bool) {
	for _, generation := range []map[Key]int{g.newer, g.older} {
		for key, fd := range generation {
			if st, err := statx(fd, ""); err == nil && st.links == 0 && !isOpen(key) {
				g.drop(key)
			}
		}
	}
}

func (h *handles) close() {
	for handle := range h.open {
		h.release(handle)
	}
	h.closeUnused()
	h.reported.close()
	h.footholds.close()
	for handle := range h.watched {
		h.unwatch(handle)
	}
}

// closeUnused closes those that were kept in case a job should use them.
func (h *handles) closeUnused() {
	for handle := range h.retained {
		h.dropRetained(handle)
	}
	h.generations.close()
}

// generations has two of descriptors, and closes the older one when the newer is full.
type generations[Key comparable] struct{ newer, older map[Key]int }

func (g *generations[Key]) get(key Key) (fd int, held bool) {
	fd, held = g.newer[key]
	if !held {
		fd, held = g.older[key]
	}
	return fd, held
}

// keep makes a descriptor of its own. If there is none to be had, the file is only found by its path.
func (g *generations[Key]) keep(key Key, f file) {
	g.drop(key)
	if g.newer == nil || len(g.newer) >= descriptorShare()/4 {
		g.age()
	}
	if fd, kept := forCaches.duplicate(f.fd); kept {
		g.newer[key] = fd
	}
}

func (g *generations[Key]) drop(key Key) {
	if fd, held := g.get(key); held {
		closeTaken(fd)
		delete(g.newer, key)
		delete(g.older, key)
	}
}

func (g *generations[Key]) age() {
	for _, fd := range g.older {
		closeTaken(fd)
	}
	g.older, g.newer = g.newer, map[Key]int{}
}

func (g *generations[Key]) close() {
	g.age()
	g.age()
}
