package chip

import (
	"slices"
	"strings"

	"rookery/internal/control/chip/statedir"
	"rookery/internal/lazy"
)

// ownNames has each name that any release has used at the top of a state folder for the chip itself. None may ever be taken out.
var ownNames = []string{
	"addresses.json", "advice.json", "all-well", blockedName, "chip.json", statedir.DescriptionCopy, "claims", "collected", highestFile, "counts",
	"date-set", "down", "faults.json", "files", "folders", "holdings", "image-whole", "instances", "members.copy.json", "members.json", "no-decrees",
	"outages", outlookName, "pipes", "probe", "processes", "replaced", "rescue", statedir.BinaryName, "room", "roots", "roots.old", "sieve", "sockets", "stable", "stamps",
	statedir.StartsTally, "stocked", "synced", "trees", "unborn", "uses-store", "vote.json",
}

var (
	numberedName = lazy.Regexp(`^(starts\.[0-9]+|monotonic-[0-9a-f-]*)$`)
	draftName    = lazy.Regexp(`^\.(.+)\.[0-9]+$`)
)

// IsChips reports whether a name in a state folder is the chip's own. Whatever else is there stays when the chip is replaced.
func IsChips(name string) bool {
	if draft := draftName().FindStringSubmatch(name); draft != nil { // which a killed hostfile.Write leaves
		name = draft[1]
	}
	return slices.Contains(ownNames, strings.TrimSuffix(name, ".new")) || numberedName().MatchString(name)
}
