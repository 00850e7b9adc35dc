// Package statedir reads and writes a chip's state folder. All that there is to know is there, so any command can act on a chip,
// and the chip outlives every one of them, its supervisor included:
//
//	chip.json          what the chip is. Its logs are of no use without that, so chip.copy.json has it too
//	collected/         how far the files of imported jobs have been put in place (package backup)
//	counters           the highest counts that a status has shown
//	counts/N/          counts the files that instance N has made (starts.go)
//	files/             second copies of the jobs' folders, unless other hosts have them (store.Spare)
//	folders/           says where the folders are that this host serves
//	down               is there while the chip is meant to be stopped
//	given-up/          the states of the chips that have been given up here
//	image-whole        has the time at which the store last had all of the image
//	rookery.bin        the program that made the chip, which a later release runs to upgrade it (version.go)
//	rookery.lock       has the locks of commands, and stays when the chip is replaced (locks.go)
//	room               has how much of the store's disk was free when the supervisor began
//	roots/             names the roots that jobs with mounts have had
//	servers/           has the sockets of the folder servers that clients have started (chip/folder_background.go)
//	starts, starts.N   count the starts and stops (starts.go)
//	uses-store         is what the store's links lead to, and names the chip's claim there
//	processes/N.lock   locked by the process of instance N, which is how its pid is found
//	processes/N.log    what that process has said
//	processes/N.held   is there while instance N is meant to stay dead
//	processes/N.sealed is there if its last process synced and marked its disk
//	processes/trouble  why the supervisor cannot keep an instance up
//	processes/supervisor.{lock,log}, processes/folders.{lock,log,socket}, and processes/host.lock for `rookery host`
//
// A chip on several hosts has such a folder on each, and commands reach the others through RPCs. It also has:
//
//	addresses.json     where this host now looks for the others, but for what decrees say
//	members.json       the decrees by which the hosts have changed, as has members.copy.json
//	no-decrees         is there in their place, until the first
//	vote.json          this host's vote on the next
//	trees/             names the images and job folders that this host holds for the chip
//	stocked            says whether it has them all
//	succession.json    is there once a chip has been given up, and unfilled until the next has its files
//	replaced           is there once another process has been found in this host's place
//
// The rest belongs to package instance.
package statedir

import (
	"path/filepath"

	"rookery/internal/control/chip/config"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
	"rookery/internal/storage/image"
	"rookery/internal/storage/store"
)

// Dir is a state folder, and what its chip.json says. It is safe for concurrent use.
type Dir struct {
	// State is the absolute path of the folder.
	State string `json:"-"`
	config.Description
	// ImageName is only for people: the name may since have been given to another image.
	ImageName string      `json:"image_name"`
	Image     image.Hash  `json:"image"`
	Store     store.Store `json:"store"`
	// HostMemory is what each host had for the chip when that was made (chip/memory.go). Until then it is only this one's.
	HostMemory []config.Bytes `json:"host_memory"`
	// OwnMemory is what this host had when it was given this folder. One that replaces a founder may have less than that did.
	OwnMemory config.Bytes `json:"own_memory,omitempty"`
	// HostCores is how many cores this host had then.
	HostCores int `json:"host_cores"`
	// Build is the release.Version that made the chip. Only one that is release.Compatible can replay its logs.
	Build string `json:"build"`
	// BinaryID is the hostfile.Build of that program. It only spares the same binary the 2 ms that it takes to hash its source.
	BinaryID string `json:"binary_id,omitempty"`
	// JobBase is that of node.Config. It is zero unless the chip began with an archive.
	JobBase uint64 `json:"job_base,omitempty"`
	// Birth is random, and tells a chip on one machine from an earlier one in the same folder.
	Birth string `json:"birth,omitempty"`
	// Booted is when the chip was made or founded, in Unix nanoseconds. Guests count their uptime from it.
	Booted int64 `json:"booted,omitempty"`
	// Fleeting tells the other processes of a chip what IsTemporary tells its owner.
	Fleeting bool `json:"fleeting,omitempty"`
	// OwnerServes says that it has no folder server, since its jobs end with the process that owns it, or since it is an upgrade's copy.
	OwnerServes bool `json:"owner_serves,omitempty"`

	// These are for a chip that has hosts. Here is the place of this one among them, and Founders tells
	// the chip from any other (chip/founding.go).
	Here     int      `json:"here,omitempty"`
	Key      []byte   `json:"key,omitempty"`
	Founders []string `json:"founders,omitempty"`
	// FounderCores is how many cores each founder had.
	FounderCores []int `json:"founder_cores,omitempty"`
	// Weights has the founders' sizes, if they differed.
	Weights replica.Weights `json:"weights,omitempty"`
	// KeyFile is where this machine has the key, which no job may read.
	KeyFile string `json:"key_file,omitempty"`
	// Filed has the addresses that the chip file last gave, by name. Moves has those that replace a decree's (chip/enrol.go).
	Filed map[string]string    `json:"filed,omitempty"`
	Moves map[int]hostnet.Move `json:"moves,omitempty"`

	// From outside, Entry is the host that was first reached.
	Entry        int    `json:"-"`
	EntryAddress string `json:"-"`

	text string // from which Open has read it
}

func (d *Dir) Path(name string) string { return filepath.Join(d.State, name) }
