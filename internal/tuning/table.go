package tuning

// Each is counted when what its comment says is begun. journal/switches.md has what each was found to be worth.
const (
	// The kernel's short cuts. The file that is named has the invariant.

	QuickPaths     Switch = iota // kernel/quick.go: a call or a fault is served with no task
	HandOvers                    // vm/handover.go: a page goes straight from owner to owner
	Pairs                        // vm/pair.go: two that take turns with a page leave its home out
	Consignments                 // vm/consign.go: a written page is sent after a moving thread
	Offers                       // vm/offer.go: the next small mappings come with one that is read
	Runs                         // vm/run.go: the pages beyond a fault are asked for in one message
	Habits                       // vm/habit.go: the pages that followed a fault in earlier rounds are asked for with it
	Releases                     // vm/release.go: a caller gives up its copies of a range, and is not recalled
	RangeLoans                   // vm/loan.go: a small range is lent, to be unmapped with no message
	LastingLoans                 // vm/lasting.go: a small range is lent, to be changed again and again
	Enclosures                   // vm/enclose.go: a small range is lent with the page that points to it
	Reserves                     // vm/reserve.go: the next part of a heap is lent
	Vacancies                    // vm/vacancy.go: the holes around a refused address are granted
	RemoteAtomics                // vm/remote_atomic.go: an atomic operation is done at its page's home
	Elisions                     // vm/elide.go: a critical section runs on a read copy
	Intents                      // vm/intent.go: a load that stores have followed asks to own its page
	LargePrograms                // vm/ahead.go: a large program is given frames freely, and leaves the host's memory and its entries to the next
	ExcusedCloses                // caps/remove.go: a caller gives up a descriptor first, and is not recalled
	Blocks                       // caps/delegate.go: a kernel is given descriptors to fill and close alone
	BriefBlocks                  // caps/brief.go: a kernel is given those that it has just opened, to close alone
	Escorts                      // caps/escort.go: a create sets its descriptor aside on its way to the name's shard
	NewsOfRevokes                // caps/revoked.go: a kernel asks to be told of a revoke
	StreamLoans                  // caps/readahead.go: a stream's bytes are lent to its reader
	ReplyLoans                   // caps/reply.go: a reply is lent to the kernel that has just asked
	Advances                     // caps/advance.go: a long stream is sent ahead of its reader
	Lodging                      // caps/lodge.go: a file goes to the kernel that uses it most
	FilesFollow                  // caps/follow.go: a file that one thread uses goes where that does
	RoamingEpolls                // poll/roaming.go: a new epoll may move
	RoamingMemfds                // caps/proxy.go: a new memfd may be lodged
	Skimming                     // fs/stretch.go: a large file in memory is read from afar with no grant for each page
	Scans                        // fs/scan.go: a kernel that walks a tree is granted a whole directory
	Retention                    // fs/folder_retained.go: a folder's server keeps cached files open, so that their opens send nothing
	LateCloses                   // fs/folder_linger.go: a folder's server goes on holding a file that has been closed
	KeptOpens                    // fs/folder_kept.go: a file that is opened for writing again and again counts as open in between
	Companions                   // fs/folder_companions.go: the fetched files beside one that is read are granted with it
	Pickups                      // fs/folder_pickup.go: a gateway asks for a new file at its close, if its own processes have used the like
	Gleaning                     // fs/folder_glean.go: a kernel that reads a directory's new files in turn asks for the next side by side
	PostedUnlinks                // fs/folder_unlink.go: the removal of a file that nobody holds does not wait for its home
	SparedGateway                // fs/folder_crowd.go, sched/driver.go: a gateway for which many write keeps programs away, and has their driver
	Announcements                // fs/announce.go: a rare change of /tmp is told to its home at once
	NameLoans                    // fs/loan.go: a short-lived name is lent to its maker
	PrefixLoans                  // fs/prefix.go: all names with one prefix are lent
	SettledScripts               // sched/depart.go, churn.go: a script leaves its many kin before it makes files, and then stays with those
	BriefPrograms                // sched/depart.go: on a paced kernel, a static program whose last run was brief is not placed
	Stages                       // sched/stages.go: a stage of a pipeline is moved by what it computes for each byte
	Dispersal                    // sched/disperse.go: a kernel with far more processes than another sends it some

	// Commits between hosts.
	SyncsBeside      // replica/barrier.go: a keeper syncs beside its loop
	OverlappingSyncs // replica/barrier.go: it begins a sync before the last has ended
	OwnCopies        // commit/fan.go: a leader that has written an entry is part of its mail's fan

	// The rules for cores. The files are package cores's, unless they say otherwise.

	Turns            // turns.go: a long computation claims a turn
	OldestFirst      // turns.go: bulky computations queue
	FreshFirst       // turns.go: one that has just begun goes first
	Restraint        // restraint.go: there are fewer turns while kernels are behind
	BoundTurns       // binding.go: a turn has a core of its own
	Rushing          // replays.go: a replay takes a higher priority
	BoundLoops       // manners.go: on a full host a paced loop keeps to a few cores
	LoopsFollowTurns // manners.go: such a loop goes to its turn's core
	PinnedLoops      // occupancy.go: while every core has a turn, such a loop keeps to one
	NicerLoops       // manners.go: a paced instance gives way to the keepers
	Slack            // slack.go: a paced kernel lets its timers and mail gather
	LongSlack        // slack.go: for longer, while it is seldom hurried
	Hurrying         // slack.go: urgent mail ends that
	Gaps             // pace.go: a kernel that hears from many sides leaves a gap between its windows
	QuietChores      // replica/tracker.go: a paced kernel's second backup is sent its entries as mail
	Pieces           // snapshot/stage.go: a checkpoint is written in pieces, while its kernel goes on
	Staggering       // replica/saver.go: a kernel that has become paced takes its first checkpoint early, by chance
	Humility         // ration.go: a computation gives way to paced work
	Ration           // ration.go: but not for a part of the time
	ShortSlices      // replica/engine.go: a kernel whose pages others ask for looks at its mail more often

	count
)

var names = [count]string{
	QuickPaths:       "quick-paths",
	HandOvers:        "hand-overs",
	Pairs:            "pairs",
	Consignments:     "consignments",
	Offers:           "offers",
	Runs:             "runs",
	Habits:           "habits",
	Releases:         "releases",
	RangeLoans:       "range-loans",
	LastingLoans:     "lasting-loans",
	Enclosures:       "enclosures",
	Reserves:         "reserves",
	Vacancies:        "vacancies",
	RemoteAtomics:    "remote-atomics",
	Elisions:         "elisions",
	Intents:          "intents",
	LargePrograms:    "large-programs",
	ExcusedCloses:    "excused-closes",
	Blocks:           "blocks",
	BriefBlocks:      "brief-blocks",
	Escorts:          "escorts",
	NewsOfRevokes:    "news-of-revokes",
	StreamLoans:      "stream-loans",
	ReplyLoans:       "reply-loans",
	Advances:         "advances",
	Lodging:          "lodging",
	FilesFollow:      "files-follow",
	RoamingEpolls:    "roaming-epolls",
	RoamingMemfds:    "roaming-memfds",
	Skimming:         "skimming",
	Scans:            "scans",
	Retention:        "retention",
	LateCloses:       "late-closes",
	KeptOpens:        "kept-opens",
	Companions:       "companions",
	Pickups:          "pickups",
	Gleaning:         "gleaning",
	PostedUnlinks:    "posted-unlinks",
	SparedGateway:    "spared-gateway",
	Announcements:    "announcements",
	NameLoans:        "name-loans",
	PrefixLoans:      "prefix-loans",
	SyncsBeside:      "syncs-beside",
	OverlappingSyncs: "overlapping-syncs",
	OwnCopies:        "own-copies",
	SettledScripts:   "settled-scripts",
	BriefPrograms:    "brief-programs",
	Stages:           "stages",
	Dispersal:        "dispersal",
	Turns:            "turns",
	OldestFirst:      "oldest-first",
	FreshFirst:       "fresh-first",
	Restraint:        "restraint",
	BoundTurns:       "bound-turns",
	Rushing:          "rushing",
	BoundLoops:       "bound-loops",
	LoopsFollowTurns: "loops-follow-turns",
	PinnedLoops:      "pinned-loops",
	NicerLoops:       "nicer-loops",
	Slack:            "slack",
	LongSlack:        "long-slack",
	Hurrying:         "hurrying",
	Gaps:             "gaps",
	QuietChores:      "quiet-chores",
	Pieces:           "pieces",
	Staggering:       "staggering",
	Humility:         "humility",
	Ration:           "ration",
	ShortSlices:      "short-slices",
}
