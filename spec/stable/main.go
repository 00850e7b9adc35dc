// Stable checks a chip on one host whose mail waits for no sync: the flush that output waits for, and the rollback after a
// loss of power. It is the second half of journal/the-new-commit.md, whose rules it cites.
//
// Safety: after a rollback every log has all that a client saw and all that a checkpoint covers, every message that
// a log has taken is one that its sender's replay makes, and no message is both forgotten and untaken.
// Progress: a flush ends whichever processes are stopped and whichever syncs hang, and a rollback ends with one bad disk.
//
// Raft is reduced to what ../relay shows: an entry is committed once a majority has written it in its term, and a new
// leader has all such entries. A kernel's first seat is on its own disk. Its other seats are on disks that all kernels
// share, and with -small all are. Each log loses any part of its unsynced tail, apart from the others, which is worse
// than a shared journal does. One disk in a run may be bad: emptied with no sign of it, put back to a copy that was
// taken while the chip was off, or unreadable for a while.
//
// A flush deals with one kernel after another, as does a rollback. Their steps for different kernels
// touch different state, so this leaves out only orders and partial passes of the same kinds.
package main

import (
	"flag"

	"rookery/spec/search"
)

var variants = map[string]string{
	"no-gate":          "output leaves when it is committed",
	"own-log-only":     "a flush syncs only the log of the kernel that has output",
	"one-copy":         "a flush is content with one synced copy",
	"one-report":       "a flush takes its target from one seat",
	"join-flush":       "output leaves with a flush that began before it was committed",
	"ahead-late":       "a flush serves an entry that it finds synced, and that was proposed after it began",
	"ahead-unsynced":   "a flush serves an entry that had been proposed when it began, synced or not",
	"proxy-majority":   "a flush is content if the files of any majority have been synced",
	"early-checkpoint": "a log is truncated at a checkpoint with no flush",
	"rescued-base":     "a log is truncated at a checkpoint whose entries are synced only in rescue copies",
	"early-drop":       "rescue copies are removed when a flush has ended that needed them",
	"late-outbox":      "a checkpoint leaves out messages that were acknowledged after its flush began",
	"stamp-index":      "a stamp has no term",
	"stamp-no-verdict": "mail is stamped with its window, and not with the verdict that it waited for",
	"stamp-inherited":  "mail of an inherited window is stamped with that, and not with the entry that let it run in full",
	"no-rollback":      "each kernel recovers its greatest log",
	"one-pass":         "a rollback does not look for the orphans of orphans",
	"truncate-only":    "a rollback removes orphans, and copies nothing",
	"no-epoch":         "a rollback ends the logs with no entry of a new epoch",
	"early-start":      "kernels run once one seat of each has the result of the rollback",
	"no-lineage":       "a rollback believes a disk of a history that was given up",
	"ignore-rescue":    "a rollback does not read rescue copies",
	"no-proxy":         "nobody syncs or reads the files of a stopped instance",
	"no-rescue":        "nobody copies a log whose sync hangs",
	"sync-again":       "a sync that follows a failed one is believed, with no look at what the disk has",
	"online-rollback":  "a rollback asks instances for their logs, and does not read their files",
	"hosts-unsynced":   "between hosts too, mail waits only for the write",
}

// A model is the bounds and the variant of one search.
type model struct {
	variant                                        string
	kernels, seats                                 uint8
	entries, takeovers, losses, stalls, sealed     uint8
	small, hosts, coarse, verdicts, checkpoints    bool
	ahead, failing                                 bool
	emptyDisk, oldDisk, unreadableDisk, withBackup bool
}

func main() { search.Main(check) }

func check(args []string) search.Result {
	var m model
	flags := flag.NewFlagSet("stable", flag.ExitOnError)
	search.VariantFlag(flags, &m.variant, variants)
	search.BoundFlag(flags, &m.kernels, "kernels", 2, maxKernels, "kernels")
	search.BoundFlag(flags, &m.seats, "seats", 3, maxSeats, "seats of a kernel")
	search.BoundFlag(flags, &m.entries, "entries", 2, maxEntries, "windows of all kernels together")
	search.BoundFlag(flags, &m.takeovers, "takeovers", 0, maxTakeovers, "take-overs")
	search.BoundFlag(flags, &m.losses, "losses", 1, maxLosses, "losses of power")
	search.BoundFlag(flags, &m.stalls, "stalls", 0, 2*maxSeats, "processes that stop and disks whose syncs hang, for ever")
	search.BoundFlag(flags, &m.sealed, "sealed", 0, 2, "disks on which every call hangs for ever; a flush outlasts only one")
	flags.BoolVar(&m.small, "small", false, "there are no keepers: every disk has a seat of every kernel")
	flags.BoolVar(&m.hosts, "hosts", false, "each disk is on a host that can lose power alone, and mail waits for syncs")
	flags.BoolVar(&m.coarse, "coarse", false, "a flush syncs a majority of a kernel's seats in one step, which leaves room for larger bounds")
	flags.BoolVar(&m.verdicts, "verdicts", false, "an entry may have the verdict on a file that the window before it read")
	flags.BoolVar(&m.checkpoints, "checkpoints", false, "kernels take checkpoints")
	flags.BoolVar(&m.ahead, "ahead", false, "a flush also serves the entries that had been proposed when it began, if it finds them synced")
	flags.BoolVar(&m.failing, "failing", false, "a disk's write-back may fail, as one of the stalls")
	flags.BoolVar(&m.emptyDisk, "empty", false, "the bad disk may be emptied")
	flags.BoolVar(&m.oldDisk, "old", false, "the bad disk may be put back to a copy")
	flags.BoolVar(&m.unreadableDisk, "unreadable", false, "the bad disk may be unreadable until the next loss of power")
	flags.BoolVar(&m.withBackup, "backup", false, "the whole chip may be put back to a backup")
	_ = flags.Parse(args) // it exits on an error
	return (&search.Model[state]{Next: m.next}).Check()
}

type stepper = search.Stepper[state]

func (m *model) next(x *stepper) {
	switch x.From.phase {
	case running:
		m.stepFlush(x)
		for k := range m.kernels {
			m.stepKernel(x, k)
		}
	case tearing:
		m.tear(x)
	case off:
		m.plan(x)
	case rewriting:
		m.stepRollback(x)
	}
	m.injectFaults(x)
}
