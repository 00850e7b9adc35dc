package instance

import (
	"fmt"

	"golang.org/x/sys/unix"

	"rookery/internal/replication/hostnet"
)

// Device tells the disk of the state folder from any other, of any machine. It is empty if that is not known.
func Device(chip hostnet.Chip) string {
	var st unix.Stat_t
	if unix.Stat(chip.State, &st) != nil {
		return ""
	}
	return fmt.Sprint(hostnet.BootID(), "-", st.Dev)
}

// OldDisks is the size of the instances' folders on a host that is to be taken in again. They go as soon as it is.
func OldDisks(chip hostnet.Chip) (bytes int64) {
	if r := chip.Membership(); r.Concerns(chip.Here) && !r.Layout().IsMember(chip.Here) {
		for id := range chip.Size() {
			bytes += sizeOf(chip.Dir(id), "*")
		}
	}
	return bytes
}
