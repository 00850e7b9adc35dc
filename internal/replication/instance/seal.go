package instance

import (
	"math/rand/v2"
	"time"

	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
	"rookery/internal/replication/wal"
)

// Seal does for the disk of a dead instance what a clean stop would have: it syncs and marks it, so that a reboot does not age it.
// A disk that is already in doubt stays so.
func Seal(chip hostnet.Chip, id int) error {
	if err := hostnet.CheckMembership(chip); err != nil {
		return err
	}
	chip = chip.Current()
	boot, err := chip.Boot()
	if err != nil {
		return err
	}
	unborn, err := isUnborn(chip, id)
	if err != nil {
		return err
	}
	disk, err := openDisk(chip.Dir(id))
	if err != nil {
		return err
	}
	defer disk.close()
	return replica.NewNode(replica.Config{
		Layout: chip.Layout(), ID: id, Chip: chip.Name(), Unborn: unborn, Mode: chip.Mode(), Boot: boot,
		Host: nowhere{}, Disk: disk, Rand: rand.New(rand.NewPCG(rand.Uint64(), 0)), MaxLog: maxLog(chip.Kernels),
	}).Close()
}

// NameEnds is for dead instances whose disks need no seal. It does without a disk that is missing, fails or hangs.
func NameEnds(chip hostnet.Chip, ids []int) {
	const patience = 3 * time.Second
	onEachDisk(len(ids), patience, func(i int, alive func()) (done struct{}, err error) {
		disk, err := openDisk(chip.Dir(ids[i]))
		if err == nil {
			defer disk.close()
			wal.NameLeftEnds(watchedDisk{disk, alive}, chip.Name(), wal.Policy{Mode: chip.Mode(), IsCold: true})
		}
		return done, err
	})
}

// nowhere is the replica.Host of a Node that is never stepped, and that nobody hears.
type nowhere struct{}

func (nowhere) Now() int64                                     { return now() }
func (nowhere) Send(int, replica.Lane, []byte)                 {}
func (nowhere) SendClient(uint64, []byte)                      {}
func (nowhere) Flush()                                         {}
func (nowhere) Background(work func() error, done func(error)) { done(work()) }
func (nowhere) Logf(string, ...any)                            {}
