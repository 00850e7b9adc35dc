package process

import (
	"slices"
	"strconv"
)

// The hidden commands, and their flags. They skip the command line's parser, since a chip starts
// a thousand of them.
const (
	InstanceCommand   = "_instance"   // STATE ID [--first] [--arrived VERSION] [--relapses N] [--memo NAME --segment N]
	SupervisorCommand = "_supervisor" // STATE --memo NAME [--kept] [--first] [--tied|--temporary]
	FoldersCommand    = "_folders"    // STATE [--background]
	LocksCommand      = "_locks"      // LEDGER
	FilesCommand      = "_files"      // LEDGERS
	RescuerCommand    = "_rescuer"    // STATE
	TrimCommand       = "_trim"       // STORE
	FirstFlag         = "--first"
	ArrivedFlag       = "--arrived"
	RelapsesFlag      = "--relapses"
	MemoFlag          = "--memo"
	SegmentFlag       = "--segment"
	KeptFlag          = "--kept"
	BackgroundFlag    = "--background"
	TiedFlag          = "--tied"
	TemporaryFlag     = "--temporary"
)

// FlagValue returns 0 if the flag is not there.
func FlagValue(flag string, args []string) (int, error) {
	if i := slices.Index(args, flag); i >= 0 && i+1 < len(args) {
		return strconv.Atoi(args[i+1])
	}
	return 0, nil
}
