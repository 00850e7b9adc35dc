package hostnet

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"rookery/internal/storage/hostfile"
)

// An address that is in no decree can change while a process lives: a client outlives its host, which may resume with another chip file.
//
// Invariant: all processes of a host use the addresses that it has last published, and not those that they began with.

// addresses are those of the founders, and the Moves.
type addresses struct {
	Identity string
	Hosts    []string
	Moves    map[int]Move
}

// published has a *readAddresses for each path.
var published sync.Map

type readAddresses struct {
	addresses
	file os.FileInfo
}

func (c Chip) addressesFile() string { return filepath.Join(c.State, "addresses.json") }

// PublishAddresses is for `rookery host`. Each connection that is made from then on uses them.
func PublishAddresses(chip Chip, founders []string, moves map[int]Move) error {
	text, err := json.Marshal(addresses{chip.Identity, founders, moves})
	if err != nil {
		return err
	}
	return hostfile.Write(chip.addressesFile(), hostfile.WithSum(text))
}

// readdressed leaves c as it is if the file cannot be read, or is another chip's.
func (c Chip) readdressed() Chip {
	if c.Here == Outside || c.Identity == "" {
		return c
	}
	path := c.addressesFile()
	info, err := os.Stat(path)
	if err != nil {
		return c
	}
	last, _ := published.Load(path)
	read, _ := last.(*readAddresses)
	if read == nil || !os.SameFile(read.file, info) || !read.file.ModTime().Equal(info.ModTime()) {
		read = &readAddresses{file: info}
		if text, err := os.ReadFile(path); err != nil || hostfile.UnmarshalSummed(text, &read.addresses) != nil {
			return c
		}
		published.Store(path, read)
	}
	if read.Identity == c.Identity {
		c.Hosts, c.Moves = slices.Clone(c.Hosts), read.Moves
		copy(c.Hosts, read.Hosts)
	}
	return c
}
