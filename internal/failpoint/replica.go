package failpoint

// The bugs of replication.
const (
	// RunUncommitted runs an entry before it commits.
	RunUncommitted Name = "RunUncommitted"
	// CutInheritedWindow has a new leader cut the window that it inherits.
	CutInheritedWindow Name = "CutInheritedWindow"
	// IgnoreContradictions keeps a kernel running when a peer knows of messages that it does not.
	IgnoreContradictions Name = "IgnoreContradictions"
	// RunPastCut runs past a cut that has been proposed.
	RunPastCut Name = "RunPastCut"
	// DeliverTwice delivers a message that was sent again.
	DeliverTwice Name = "DeliverTwice"
	// AckUncommitted acknowledges a message before it commits.
	AckUncommitted Name = "AckUncommitted"
	// AckUnsynced acknowledges an entry before it is synced.
	AckUnsynced Name = "AckUnsynced"
	// RecoverFromFirstLog recovers from the coordinator's log, and not from the greatest.
	RecoverFromFirstLog Name = "RecoverFromFirstLog"
	// IgnoreLineage accepts the disks of another history.
	IgnoreLineage Name = "IgnoreLineage"
	// LeaveOutAnySeat recovers without a silent seat, whatever the other disks are like.
	LeaveOutAnySeat Name = "LeaveOutAnySeat"
	// TrustMemoOverDisk believes a memo that is ahead of its disk.
	TrustMemoOverDisk Name = "TrustMemoOverDisk"
	// TrustOwnMemoName takes a seat's own word that its memo counts.
	TrustOwnMemoName Name = "TrustOwnMemoName"
	// TrustAnyMemoName takes a moved seat for new under any name.
	TrustAnyMemoName Name = "TrustAnyMemoName"
	// ForgetFenceRound leaves a fence's round out of the lineage.
	ForgetFenceRound Name = "ForgetFenceRound"
	// VoteFromOldDisk has a restarted seat vote under its first id.
	VoteFromOldDisk Name = "VoteFromOldDisk"
	// AckBeforeJournal has a keeper answer before its journal is written.
	AckBeforeJournal Name = "AckBeforeJournal"
	// SkipJournalSync leaves a keeper's journal unsynced.
	SkipJournalSync Name = "SkipJournalSync"
	// SkipLaterSync reports a sync of the logs that was never made.
	SkipLaterSync Name = "SkipLaterSync"
	// SweepUnsynced removes a log and its checkpoint before what replaces them is synced.
	SweepUnsynced Name = "SweepUnsynced"
	// HoleIsDamage takes what a loss of power has left of an unsynced tail for damage.
	HoleIsDamage Name = "HoleIsDamage"
	// DamageIsHole takes damage to what was synced for an unsynced tail.
	DamageIsHole Name = "DamageIsHole"
	// KeepOrphans has a rollback remove nothing.
	KeepOrphans Name = "KeepOrphans"
	// DropOrphansOnce has it keep what rests on an orphan.
	DropOrphansOnce Name = "DropOrphansOnce"
	// StampByIndex has it take any entry at a stamp's index for the one that was meant.
	StampByIndex Name = "StampByIndex"
	// IgnoreRescue has it pass over the rescuers' copies.
	IgnoreRescue Name = "IgnoreRescue"
	// RollBackStable has it remove entries that are known to be stable.
	RollBackStable Name = "RollBackStable"
	// OnlyTruncate has it give no seat the entries that it lacks.
	OnlyTruncate Name = "OnlyTruncate"
	// RollBackInSameEpoch has it add no entry of a new epoch.
	RollBackInSameEpoch Name = "RollBackInSameEpoch"
	// TrustBootID starts a chip as it is if no log of another boot is left.
	TrustBootID Name = "TrustBootID"
	// SkipCheckpointSync truncates a log behind a checkpoint that is not synced.
	SkipCheckpointSync Name = "SkipCheckpointSync"
	// CountUnwrittenEntry has a leader count its own copy of an entry that it has not written.
	CountUnwrittenEntry Name = "CountUnwrittenEntry"
	// SendUncommitted sends what was run ahead before it commits.
	SendUncommitted Name = "SendUncommitted"
	// TornIsDamaged takes a record that was written in part for a damaged one.
	TornIsDamaged Name = "TornIsDamaged"
	// SkipBlankSync writes a record over blanks that are not synced.
	SkipBlankSync Name = "SkipBlankSync"
	// AppendWithoutBlanks appends to a log that syncs.
	AppendWithoutBlanks Name = "AppendWithoutBlanks"
	// RelayUnwritten has a keeper pass on the messages of a window that it lacks.
	RelayUnwritten Name = "RelayUnwritten"
	// StampOwnWindow stamps mail with the window that made it, though it has waited for a later one's verdict.
	StampOwnWindow Name = "StampOwnWindow"
	// OneRelay sends mail through one relay, however many a quorum needs.
	OneRelay Name = "OneRelay"
	// NarrowFan has mail taken from as few backups as if the leader had written its own disk.
	NarrowFan Name = "NarrowFan"
	// OwnCopyUnwritten has a leader send a copy of its own for an entry that it has left off its disk.
	OwnCopyUnwritten Name = "OwnCopyUnwritten"
	// AppendInOldTerm has a seat append for the leader of its last entry, though it has voted since.
	AppendInOldTerm Name = "AppendInOldTerm"
	// VoteUnfed has a seat vote without the entries that its Raft has not been fed.
	VoteUnfed Name = "VoteUnfed"
	// KeepStandby keeps a standby whose leader is heard again.
	KeepStandby Name = "KeepStandby"
	// SkipFindVerdict shows a read before the log says that its file was found.
	SkipFindVerdict Name = "SkipFindVerdict"
	// KeepFindsPastCheckpoint relies on the find of a file from before a checkpoint.
	KeepFindsPastCheckpoint Name = "KeepFindsPastCheckpoint"
	// KeepDeadDetour keeps a detour that leads nowhere.
	KeepDeadDetour Name = "KeepDeadDetour"
	// RemoveAnyHost removes a lost host, whatever the other disks are like.
	RemoveAnyHost Name = "RemoveAnyHost"
	// RemoveOnTrust removes a lost host though a disk that the others rest on may be an old copy.
	RemoveOnTrust Name = "RemoveOnTrust"
	// DrainedSeatsAreLost counts a drained host's seats as lost disks.
	DrainedSeatsAreLost Name = "DrainedSeatsAreLost"
	// WidenWithoutPhantoms adds two seats to a group in which two of three still commit.
	WidenWithoutPhantoms Name = "WidenWithoutPhantoms"
	// LostSeatsAreGood counts a lost host's seats as good disks.
	LostSeatsAreGood Name = "LostSeatsAreGood"
	// NoGate lets output leave when it is committed.
	NoGate Name = "NoGate"
	// JoinFlush lets output leave with a flush that began before it was committed.
	JoinFlush Name = "JoinFlush"
	// ShowUnsyncedAhead takes a flush to have synced all that had been proposed when it began.
	ShowUnsyncedAhead Name = "ShowUnsyncedAhead"
	// AckUnstable acknowledges a client's input when it is committed.
	AckUnstable Name = "AckUnstable"
	// ExpireUnstable tells a client that its attachment has ended when that is committed.
	ExpireUnstable Name = "ExpireUnstable"
	// CheckpointUnstable truncates a log at a checkpoint with no flush.
	CheckpointUnstable Name = "CheckpointUnstable"
	// CheckpointOnCopies truncates a log at a checkpoint whose entries are synced only in rescue copies.
	CheckpointOnCopies Name = "CheckpointOnCopies"
	// FlushOwnLogOnly has a flush cover only the kernel of its coordinator.
	FlushOwnLogOnly Name = "FlushOwnLogOnly"
	// ReportUnsynced answers a flush with no sync.
	ReportUnsynced Name = "ReportUnsynced"
	// OneSyncedCopy has a flush be content with one synced log.
	OneSyncedCopy Name = "OneSyncedCopy"
	// OneReport has a flush take its target from one seat.
	OneReport Name = "OneReport"
	// SyncAnyMajority has a flush be content if the files of any majority have been synced.
	SyncAnyMajority Name = "SyncAnyMajority"
	// NoRescuer has nobody sync the files of a silent instance.
	NoRescuer Name = "NoRescuer"
	// NoRescueCopies has nobody copy a log whose sync hangs.
	NoRescueCopies Name = "NoRescueCopies"
	// RescueUnsynced has the rescuer sync no log.
	RescueUnsynced Name = "RescueUnsynced"
	// RescueWithoutMemo has the rescuer report for any seat whose log it can read.
	RescueWithoutMemo Name = "RescueWithoutMemo"
	// IgnoreMajority proposes windows with no word from a majority.
	IgnoreMajority Name = "IgnoreMajority"
	// BelieveHearsayForEver puts no end to what is only heard of roll calls.
	BelieveHearsayForEver Name = "BelieveHearsayForEver"
	// HearsayDeniesGrace denies grace for hearsay that is not believed.
	HearsayDeniesGrace Name = "HearsayDeniesGrace"
	// IgnoreMajorityForClients takes a client's call that the lease does not cover.
	IgnoreMajorityForClients Name = "IgnoreMajorityForClients"
)
