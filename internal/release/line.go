package release

import (
	"slices"
	"strings"
)

// The line is drawn around all that a replay, a frame, an RPC or a state file can depend on. Builds that differ only outside it share
// a chip, so one can take the other's place while jobs run. Whatever is not listed here is inside, and so is this file.
//
// Invariant: nothing outside is part of a replay, or can encode anything for another host or for a state folder. TestTheLineHolds
// shows that from the imports. journal/rolling-upgrades.md has the reasons.
var (
	// above are the packages that nothing inside imports. They use a chip as any client does.
	above = []string{
		"internal/control/debian", "internal/storage/hostfile/disktest", "internal/storage/image/oci",
		"internal/harness/bench", "internal/harness/check", "internal/harness/demo", "internal/harness/need", "internal/harness/rig", "internal/harness/seeds",
		"internal/observe/fabric", "internal/observe/insight", "internal/observe/pipeline", "internal/observe/record", "internal/observe/web",
	}
	// beneath are those that only decide when things happen on one host. They do no I/O, and what they decide for a kernel is logged.
	beneath = []string{"internal/replication/cores"}
)

// nameFile declares Name and nothing else.
const nameFile = "internal/release/name.go"

// isOutside takes the path of a file or a package, from the module's root.
func isOutside(path string) bool {
	return path == nameFile || isAmong(above, path) || isAmong(beneath, path)
}

func isAmong(folders []string, path string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool {
		rest, found := strings.CutPrefix(path, folder)
		return found && (rest == "" || rest[0] == '/')
	})
}
