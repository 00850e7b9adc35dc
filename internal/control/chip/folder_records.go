package chip

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/replication/hostnet"
	"rookery/internal/storage/folder"
	"rookery/internal/storage/hostfile"
	"rookery/internal/storage/image"
)

// Descriptors do not outlive a folder server, and a detached job has no client to send them again. So the server notes where Linux says
// that each folder is, and the next one takes that up only if it finds the very same directory there.
//
// Invariant: a folder is taken up only on the word of a file that this user's server has written on this machine. The chip knows the path too,
// but only as a client has told it, and after a reboot it cannot tell that client's machine from a clone.

// A folderRecord is the text of such a file.
type folderRecord struct {
	Offer folder.Offer
	Top   folder.Top
}

// A recordShelf is a place for folderRecords: the files of a directory whose names begin so.
type recordShelf struct{ dir, prefix string }

func (s recordShelf) path(name string) string { return filepath.Join(s.dir, s.prefix+name) }

// recordPrefix begins the names of the records that lie among the ledgers.
const recordPrefix = "folder-"

// recordShelves has the site's own. A chip of several hosts outlives a host's state folder, so such a host has a second beside the ledgers.
func (c *Chip) recordShelves(site folderSite) []recordShelf {
	shelves := []recordShelf{{dir: site.records}}
	if len(c.Hosts) < 2 || site != c.hostSite() {
		return shelves
	}
	ledgers, err := c.ledgerFolder()
	if err != nil {
		log.Printf("if the state folder is lost, the folders will be out of reach until a client attaches: %v", err)
		return shelves
	}
	host := image.Sum(fmt.Appendln(nil, c.Name(), c.HostName(c.Here)))
	return append(shelves, recordShelf{ledgers, recordPrefix + host.String()[:16] + "-"})
}

func recordName(f foldermsg.Folder) string {
	return fmt.Sprintf("%x-%x-%x-%x", f.Account, f.Top.Device, f.Top.Inode, f.Top.Birth)
}

// recordNames has those that are on any shelf.
func (s *folderService) recordNames() (names []string) {
	for _, shelf := range s.shelves {
		entries, _ := os.ReadDir(shelf.dir) // without them, the folders are out of reach until `attach`
		for _, e := range entries {
			if name, has := strings.CutPrefix(e.Name(), shelf.prefix); has {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (s *folderService) recordFolder(o folder.Offer, top folder.Top) {
	if o.Folder.Sparse { // each of its jobs has a client, which offers it again
		return
	}
	var text bytes.Buffer
	err := gob.NewEncoder(&text).Encode(folderRecord{o, top})
	if err == nil {
		for _, shelf := range s.shelves {
			err = errors.Join(err, shelf.put(recordName(o.Folder), text.Bytes(), s.chip.Durability))
		}
	}
	if err != nil {
		log.Printf("the next server may not find %s until a client attaches: %v", top.Path, err)
	}
}

func (s recordShelf) put(name string, text []byte, durability hostnet.Durability) error {
	if old, _ := os.ReadFile(s.path(name)); bytes.Equal(old, text) {
		return nil
	}
	_ = os.Mkdir(s.dir, 0o700) // if it is missing still, the write says so
	if durability != hostnet.Power {
		return replaceFile(s.path(name), string(text))
	}
	return errors.Join(hostfile.Write(s.path(name), text), hostfile.SyncDir(filepath.Dir(s.dir)))
}

func (s *folderService) forgetFolder(f foldermsg.Folder, failure error) {
	defer s.nudge()
	if failure != nil && !errors.As(failure, new(folder.GoneError)) {
		if log.Print(failure); errors.As(failure, new(folder.DiskError)) {
			s.resumeLater(recordName(f))
		}
		return
	}
	s.failures.Delete(recordName(f))
	for _, shelf := range s.shelves {
		os.Remove(shelf.path(recordName(f)))
	}
}

// resumeLater is for a folder whose disk has failed, since a detached job has no client to offer it again. The pauses grow.
func (s *folderService) resumeLater(name string) {
	const first, longest = 5 * time.Second, 5 * time.Minute
	pause := first
	if last, has := s.failures.Load(name); has {
		pause = min(2*last.(time.Duration), longest)
	}
	s.failures.Store(name, pause)
	s.resuming.Add(1)
	time.AfterFunc(pause, func() {
		s.resumeFolder(name)
		s.resuming.Add(-1)
		s.nudge()
	})
}

// resumeFolder serves a folder that an earlier server had, until the chip says that no job has it. A state folder may be an old copy,
// so the shelf that is outside it goes first.
func (s *folderService) resumeFolder(name string) {
	for _, shelf := range slices.Backward(s.shelves) {
		var record folderRecord
		text, err := os.ReadFile(shelf.path(name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		} else if err == nil {
			err = gob.NewDecoder(bytes.NewReader(text)).Decode(&record)
		}
		if err == nil {
			err = record.share(s.pool, s.chip.folderAccount())
		}
		if err == nil || errors.As(err, new(folder.LedgerError)) || errors.As(err, new(folder.DiskError)) {
			return
		}
		log.Printf("the folder %q may be out of reach until a client attaches: %v", record.Top.Path, err)
		os.Remove(shelf.path(name))
	}
}

func (r folderRecord) share(pool *folder.Pool, own foldermsg.Account) error {
	dir, err := r.Top.Reopen()
	if err != nil {
		return err
	}
	defer dir.Close()
	if now, _ := folder.Identify(dir, r.Top.ID); r.Offer.Folder.Account.IsSpareOf(own) && !now.View.Serves(r.Offer.View) { // after a reboot no mount is the same
		return errors.New("its client had other mounts there")
	}
	share, err := pool.Share(context.Background(), dir, r.Offer, func(folder.Report) {})
	if err != nil {
		return err
	}
	share.Close()
	return nil
}
