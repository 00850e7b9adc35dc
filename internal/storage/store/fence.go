package store

import (
	"os"
	"path/filepath"
	"time"

	"rookery/internal/storage/image"
)

// A fence keeps a file from being removed just as somebody has held it and found it there. It is a link to a folder. The remover makes it, reads
// the holds, and removes files by way of it. The holder writes its hold, and then waits for the link to go. If that takes long it removes the link
// itself, so a remover that has been stopped holds nobody up, and can do no harm when it wakes.
type fence string

const fenceName = "fence"

// A remover keeps its link for about fenceTurn at a time.
const fenceTurn, fencePatience = 50 * time.Millisecond, time.Second

func (s Store) fence() fence { return fence(s.path("claims", fenceName)) }

// pass returns when any removal that is still to come is by one who has seen the holds that were written before the call.
func (f fence) pass() {
	first, err := os.Lstat(string(f))
	for began, now := time.Now(), first; err == nil && os.SameFile(first, now) && first.ModTime().Equal(now.ModTime()); now, err = os.Lstat(string(f)) {
		if time.Sleep(fenceTurn / 10); time.Since(began) > fencePatience {
			os.Remove(string(f))
			time.Sleep(fenceTurn) // for a call that has just followed it
			return
		}
	}
}

// remove removes from a folder the names of those files that are not needed, and returns those that were there. A name is a prefix and a hash.
// The caller has a lock that keeps other removers from the fence.
func (f fence) remove(dir, prefix string, files []image.Hash, needed func() (Needs, error)) (removed []image.Hash, err error) {
	turn := func() error {
		os.Remove(string(f)) // a dead remover's
		if err := os.Symlink(dir, string(f)); err != nil {
			return err
		}
		defer os.Remove(string(f))
		needs, err := needed()
		for began := time.Now(); err == nil && len(files) > 0 && time.Since(began) < fenceTurn; files = files[1:] {
			if h := files[0]; !needs.Has(h) && os.Remove(filepath.Join(string(f), prefix+h.String())) == nil {
				removed = append(removed, h)
			}
		}
		return err
	}
	if len(files) > 0 {
		_, err = needed() // most of the reading, while nobody waits
	}
	for err == nil && len(files) > 0 {
		err = turn()
	}
	return removed, err
}
