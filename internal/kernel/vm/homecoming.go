package vm

import (
	"slices"

	"rookery/internal/codec"
	"rookery/internal/kernel/node"
)

// A store draws a file's page to the kernel that makes it, and only the file's home can move a page to the disk (store.go).
// So in a pool that is dry, such pages go home.

func init() { codec.Register(askStorable{}, storableFiles{}, storeReturned{}) }

// A Homecoming has the pages that this kernel owns of other kernels' files stored, a piece at a time. Its zero value is ready.
type Homecoming struct {
	// Sent is the size of those that have gone.
	Sent uint64

	begun      bool
	files      []ObjectID // of one home after another
	ask, store node.Ask
}

// Step returns nil once so many bytes have gone, or all that can, and until then ErrWait.
func (h *Homecoming) Step(t *node.Task, wanted uint64) error {
	m := Of(t.Node)
	if !h.begun {
		h.begun, h.files = true, m.drawnFiles()
	}
	piece := min(max(m.allowance.margin/PageSize, 1), mostInPiece)
	for len(h.files) > 0 && (h.Sent < wanted || h.store.Begun()) {
		home, same := h.files[0].home, 1
		for same < len(h.files) && h.files[same].home == home {
			same++
		}
		storable, err := node.Do[storableFiles](t, &h.ask, home, askStorable{h.files[:same]})
		if err == node.ErrWait {
			return err
		}
		var pages uint64
		if !h.store.Begun() {
			if pages = m.surrenderDrawn(storable.Files, piece); pages == 0 {
				h.files, h.ask = h.files[same:], node.Ask{}
				continue
			}
			h.Sent += pages * PageSize
		}
		if err := h.store.Do(t, home, storeReturned{pages * PageSize}); err == node.ErrWait {
			return err
		}
		h.store = node.Ask{}
	}
	return nil
}

// drawnFiles lists none unless they have more such pages than a thread needs to get on.
func (m *Memory) drawnFiles() (files []ObjectID) {
	pages := 0
	for _, o := range m.objects() {
		if !o.id.isFile() {
			continue
		}
		before := pages
		for range o.drawn() {
			pages++
		}
		if pages > before {
			files = append(files, o.id)
		}
	}
	if pages <= leastMapped {
		return nil
	}
	slices.SortStableFunc(files, func(a, b ObjectID) int { return int(a.home) - int(b.home) })
	return files
}

// surrenderDrawn returns how many pages it has sent.
func (m *Memory) surrenderDrawn(files []ObjectID, most uint64) (sent uint64) {
	for _, id := range files {
		if o := m.object(id); o != nil {
			sent += o.surrenderDrawn(most - sent)
		}
	}
	return sent
}

// askStorable answers with those of a home's files whose pages could go to the disk now.
type askStorable struct{ Files []ObjectID }

type storableFiles struct{ Files []ObjectID }

func (r askStorable) Serve(t *node.Task) (any, error) {
	m := Of(t.Node)
	return storableFiles{slices.DeleteFunc(slices.Clone(r.Files), func(id ObjectID) bool {
		o := m.files.Look(id)
		return o == nil || o.tier == inMemory || m.DiskIsFull()
	})}, nil
}

// storeReturned follows some pages on their channel, so that they do not stay in their home's allowance.
type storeReturned struct{ Bytes uint64 }

func (r storeReturned) Serve(t *node.Task) (any, error) {
	Of(t.Node).StoreFiles(r.Bytes)
	return nil, nil
}
