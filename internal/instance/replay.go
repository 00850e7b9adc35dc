package instance

import (
	"os"

	"rookery/internal/machine"
	"rookery/internal/replica"
)

// Replay executes the bundle that a halted kernel left in the folder of instance id, and returns
// the panic or the divergence that it meets, if any. The chip may be running.
func Replay(chip Chip, id, kernel int, factory machine.Factory) error {
	dir, err := os.Open(chip.Dir(id))
	if err != nil {
		return err
	}
	defer dir.Close()
	return replica.Replay(replica.Config{Layout: chip.Layout(), Factory: factory, Host: &server{}, Disk: &disk{dir: dir}}, kernel)
}
