package failpoint

// The bugs of the kernel.
const (
	// StayFresh passes over a brief block long after it was given.
	StayFresh Name = "StayFresh"
	// ForgetAside frees the descriptors that are set aside in a block which comes back.
	ForgetAside Name = "ForgetAside"
	// KeepForgoneBlock takes in a block that comes with an escort, though it has been given back ahead.
	KeepForgoneBlock Name = "KeepForgoneBlock"
	// CloseBelowBlock closes below the block that open is served from, with no recall.
	CloseBelowBlock Name = "CloseBelowBlock"
	// ReuseDelegatedDescriptor gives out a descriptor that is delegated.
	ReuseDelegatedDescriptor Name = "ReuseDelegatedDescriptor"
	// ForkWithoutBlocks forks without the descriptors that are delegated.
	ForkWithoutBlocks Name = "ForkWithoutBlocks"
	// KeepEndedSeries sends a delta against what another kernel was sent.
	KeepEndedSeries Name = "KeepEndedSeries"
	// UnsavedSeriesBase leaves the base of a series out of checkpoints.
	UnsavedSeriesBase Name = "UnsavedSeriesBase"
	// DeltaAgainstFirst applies each delta to the first message of its series.
	DeltaAgainstFirst Name = "DeltaAgainstFirst"
	// LoseShedPage brings a shed page back without its bytes.
	LoseShedPage Name = "LoseShedPage"
	// EncloseDisputedRange encloses a range that is being changed, or of which another kernel has a page.
	EncloseDisputedRange Name = "EncloseDisputedRange"
	// KeepOffersOpen changes a mapping that is on offer.
	KeepOffersOpen Name = "KeepOffersOpen"
	// UnlistedOfferTaker does not list a kernel for the offers that it took.
	UnlistedOfferTaker Name = "UnlistedOfferTaker"
	// KeepRecalledHole keeps a hole that is recalled.
	KeepRecalledHole Name = "KeepRecalledHole"
	// SpareCrossedRelease leaves a caller out of a recall though its release has crossed a grant.
	SpareCrossedRelease Name = "SpareCrossedRelease"
	// AtomicOnSharedPage does a remote atomic on a page that others read.
	AtomicOnSharedPage Name = "AtomicOnSharedPage"
	// AtomicOnReadOnlyPage does a remote atomic on a page that may not be written.
	AtomicOnReadOnlyPage Name = "AtomicOnReadOnlyPage"
	// AtomicTwice does a remote atomic twice.
	AtomicTwice Name = "AtomicTwice"
	// UnlistedScanner grants names to a scan without listing its kernel.
	UnlistedScanner Name = "UnlistedScanner"
	// AnswerModeRecallEarly answers the recall of a mode while a call relies on it.
	AnswerModeRecallEarly Name = "AnswerModeRecallEarly"
	// UnlistedPageStorer grants a file's page to write without listing the kernel.
	UnlistedPageStorer Name = "UnlistedPageStorer"
	// UnlistedFileStorer lifts a file's protection without listing the kernel.
	UnlistedFileStorer Name = "UnlistedFileStorer"
	// AnnounceWatchLocally tells only the watcher's kernel of a watch.
	AnnounceWatchLocally Name = "AnnounceWatchLocally"
	// LendFromEarlierPool lends memory to a kernel that has another version of the pools.
	LendFromEarlierPool Name = "LendFromEarlierPool"
	// ForgetShareDebt does not count the memory that is kept beyond a new share.
	ForgetShareDebt Name = "ForgetShareDebt"
	// KeepPrefixThroughChmod changes the group that a directory passes on, and leaves its loans out.
	KeepPrefixThroughChmod Name = "KeepPrefixThroughChmod"
	// RecallNameAtOnce recalls a name in the step that lends it.
	RecallNameAtOnce Name = "RecallNameAtOnce"
	// ChmodWithoutRecall changes a directory's mode with no recall.
	ChmodWithoutRecall Name = "ChmodWithoutRecall"
	// ChownWhileRelied changes an owner while a call at the home relies on it.
	ChownWhileRelied Name = "ChownWhileRelied"
	// RemoveUnchecked removes another file than was checked.
	RemoveUnchecked Name = "RemoveUnchecked"
	// RenameUnchecked renames another file than was checked.
	RenameUnchecked Name = "RenameUnchecked"
	// WriteMergedFrame writes to a merged frame in place.
	WriteMergedFrame Name = "WriteMergedFrame"
	// UnmapDepartedLoan unmaps a loan whose page has left.
	UnmapDepartedLoan Name = "UnmapDepartedLoan"
	// HandOverPairedPage hands over a page that is with the other kernel of a pair.
	HandOverPairedPage Name = "HandOverPairedPage"
	// RecallIgnoresPairs answers the recall of a range while the other kernel of a pair has a page.
	RecallIgnoresPairs Name = "RecallIgnoresPairs"
	// SleepOnPairedPage sleeps on a futex whose page stays paired.
	SleepOnPairedPage Name = "SleepOnPairedPage"
	// GrantLentPage grants a page that is lent.
	GrantLentPage Name = "GrantLentPage"
	// ForgetOpenedReserve forgets what a borrower has opened of a reserve.
	ForgetOpenedReserve Name = "ForgetOpenedReserve"
	// SendReserveMapping sends the mapping of a reserve after a thread.
	SendReserveMapping Name = "SendReserveMapping"
	// GrantSharedRun grants a run of pages to write that others read.
	GrantSharedRun Name = "GrantSharedRun"
	// KeepElidedStores keeps the stores of a critical section whose elision failed.
	KeepElidedStores Name = "KeepElidedStores"
	// WriteBehindLentBytes writes to a socket whose bytes are lent.
	WriteBehindLentBytes Name = "WriteBehindLentBytes"
	// ReadLentBytes reads from a pipe whose bytes are lent.
	ReadLentBytes Name = "ReadLentBytes"
	// PollLentBytes polls a stream whose bytes are lent.
	PollLentBytes Name = "PollLentBytes"
	// LodgeWhileCalled moves a file on which a call waits.
	LodgeWhileCalled Name = "LodgeWhileCalled"
	// ForgetStrayedFile takes a file that leaves during a poll for one that is not ready.
	ForgetStrayedFile Name = "ForgetStrayedFile"
	// ReadShortOfAdvance serves a read from an advance that does not fill it.
	ReadShortOfAdvance Name = "ReadShortOfAdvance"
	// RefuseBehindAdvance refuses a write for want of room that the reader of an advance has made.
	RefuseBehindAdvance Name = "RefuseBehindAdvance"
	// LendWhileRelaying lends a stream's bytes although the borrower's read is being relayed.
	LendWhileRelaying Name = "LendWhileRelaying"
	// IgnoreCrossedRead takes a read that crossed a loan for a new one.
	IgnoreCrossedRead Name = "IgnoreCrossedRead"
	// SkipMappingHolder skips a holder in the recall of a mapping.
	SkipMappingHolder Name = "SkipMappingHolder"
	// SkipGrantHolder skips a holder in a revoke.
	SkipGrantHolder Name = "SkipGrantHolder"
	// RevokeReturnsEarly returns from a revoke before the holders have answered.
	RevokeReturnsEarly Name = "RevokeReturnsEarly"
	// UnmapReturnsEarly returns from an unmap before the holders have answered.
	UnmapReturnsEarly Name = "UnmapReturnsEarly"
	// CarryRightWithThread lets a thread use a right on a new kernel with no grant.
	CarryRightWithThread Name = "CarryRightWithThread"
	// HandOffTwice sends a migrating thread twice.
	HandOffTwice Name = "HandOffTwice"
	// LoseRegister clears a register of a migrating thread.
	LoseRegister Name = "LoseRegister"
	// PanicInUname has kernel 2 panic in uname.
	PanicInUname Name = "PanicInUname"
)
