package chip

import (
	"errors"
	"log"
	"os"
	"slices"

	"rookery/internal/control/chip/process"
	"rookery/internal/control/chip/supervisor"
	"rookery/internal/storage/store"
)

// Main returns at once, unless this process was started as an instance, a supervisor, a folder server, a lock keeper, a rescuer or a trim: then it does
// that work and exits. Call it first in main, or in TestMain.
func Main() {
	if len(os.Args) < 3 || !slices.Contains([]string{process.InstanceCommand, process.SupervisorCommand, process.FoldersCommand, process.LocksCommand, process.FilesCommand, process.RescuerCommand, process.TrimCommand}, os.Args[1]) {
		return
	}
	// Linux has named it after the link that it was started by. The name is only for people.
	_ = os.WriteFile("/proc/self/comm", []byte("rookery"), 0)
	log.SetFlags(log.LstdFlags | log.Lmicroseconds)
	state, rest := os.Args[2], os.Args[3:]
	var err error
	switch os.Args[1] {
	case process.SupervisorCommand:
		err = supervisor.Main(state, rest, tendAlone)
	case process.FoldersCommand:
		err = serveFolders(state, rest)
	case process.LocksCommand:
		err = keepLocks()
	case process.FilesCommand:
		err = keepFiles()
	case process.RescuerCommand:
		err = serveRescues(state)
	case process.TrimCommand:
		store.Store(state).TrimInTurn()
	default:
		err = serve(state, rest)
	}
	if err != nil && !errors.Is(err, process.ErrTaken) {
		log.Fatal(err)
	}
	os.Exit(0)
}
