package instance

import (
	"iter"
	"os"
	"runtime"
	"slices"

	"rookery/internal/machine"
	"rookery/internal/replication/hostnet"
	"rookery/internal/replication/replica"
)

// Replay executes the bundle that a halted kernel left in the folder of instance id, and returns
// the panic or the divergence that it meets, if any. The chip may be running.
func Replay(chip hostnet.Chip, id, kernel int, factory machine.Factory) error {
	dir, err := os.Open(chip.Dir(id))
	if err != nil {
		return err
	}
	defer dir.Close()
	return replica.Replay(replica.Config{Layout: chip.Layout(), Chip: chip.Name(), Factory: factory, Host: &server{}, Disk: newDisk(dir)}, kernel)
}

// Salvage brings back what it can of each kernel, from copies of the hosts' State folders, and from folders like them with what the
// hosts have set aside. It writes to those.
func Salvage(chip hostnet.Chip, states, aside []string, factory machine.Factory) iter.Seq[replica.History] {
	return func(yield func(replica.History) bool) {
		var copies []replica.Copy
		boot, _ := chip.Boot() // without it, damage may pass for the end of a log
		for i, state := range slices.Concat(states, aside) {
			chip.State = state
			rollBackCopy(chip, boot)
			for id := range chip.MostInstances() { // the membership may have been lost
				if dir, err := os.Open(chip.Dir(id)); err == nil {
					defer dir.Close()
					copies = append(copies, replica.Copy{Instance: id, Disk: newDisk(dir), Aside: i >= len(states)})
				}
			}
		}
		cfg := replica.Config{Layout: chip.Layout(), Chip: chip.Name(), Mode: chip.Mode(), Boot: boot, Factory: factory, Host: &server{}}
		replica.Salvage(cfg, copies, runtime.NumCPU())(yield)
	}
}
