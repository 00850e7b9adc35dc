package foldermsg

import (
	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/storage/image"
)

func init() {
	codec.Register(Change{}, Result{}, Sync{}, Synced{}, Unsynced{}, Backlog{}, GetBacklog{})
}

// A Handle is the chip's name for a file. It is never used for another in one Journal.
type Handle uint64

// A State is a file as the chip has seen it.
type State struct {
	ID      FileID
	Version Version
}

// A Target is a name, and what the chip takes to be there.
type Target struct {
	// Path is empty for an open file that has lost the names that the chip knew. If the server has no descriptor of
	// it, a change cannot be made.
	Path string
	// WasAt is the last Path of such a file, if that is known. It only names the file for the user.
	WasAt string
	// Dir is the directory that has the name. It is zero if it need not be checked.
	Dir FileID
	// Fills, in a change of names, says that Dir is read-only, and that the job may change it all the same.
	// Filled says the same of the file, if that is a directory: a move to another parent changes its "..".
	Fills, Filled bool
	// HasOtherNames, in a change of names, says that the chip's inode has more than this one. It then cannot stand for a copy of it.
	HasOtherNames bool
	// Handle is 0 if nothing is there.
	Handle Handle
	Seen   State
	// Follows says that an earlier change of the file had no Result yet. What that gave for it stands in the place of Seen.
	Follows bool
	// Elsewhere says that the file's last change went through another folder, whose server made it. In a Hold it says that the
	// chip has its bytes from there, and has not told this server of them before.
	Elsewhere bool
	// Written says that jobs have changed the file, so the chip may have its bytes and no Content.
	Written bool
	// Overtaken says that it has taken a version of the host's since then. Seen need not show that, if two servers have told of it.
	Overtaken bool
	// Content, if it is not zero, names the bytes of the version that was seen.
	Content image.Hash
	Pack    Pack
	// Held says that guests have had the file open ever since a server held it. So no other at its Path will do for a change of its bytes.
	Held bool
}

// An Op is a kind of Change.
type Op uint8

// The changes of names.
const (
	// Create makes File, of any type but a device, with Mode, Mtime and, for a symbolic link, LinkTarget. No umask of the server's applies.
	// File.Handle is that of the new file.
	Create Op = iota
	// Link gives File the name To.
	Link
	// Remove takes File's name away. Mode has its type. A directory must be empty.
	Remove
	// Rename moves File to To, in the place of what is there.
	Rename
	// Exchange swaps File and To.
	Exchange
)

// The changes of a file. Those of its bytes leave it dated Mtime, unless it has a later change of the host's in it.
const (
	// Write puts Data at Offset.
	Write Op = Exchange + 1 + iota
	// Append puts Data at the end, which on the chip was at Offset.
	Append
	// Truncate makes the file Size bytes long.
	Truncate
	// Punch turns Size bytes at Offset into zeros, and leaves the length alone.
	Punch
	// SetAttributes sets those that Sets names. It never conflicts. With none, it only has the file synced.
	SetAttributes
)

// IsOfBytes reports whether a change can alter what a file holds.
func (op Op) IsOfBytes() bool { return Write <= op && op <= Punch }

// Skip does nothing. It is sent again in the place of a change that the gateway knows to have failed.
// One with a Writing changes no file either, and has no Targets.
const Skip = SetAttributes + 1

// A Writing says that guests have begun, or ceased, to have a held program open for writing. The server has it so meanwhile, and Linux
// then lets nobody run it. That ends with the hold too, and with the server's attachment.
type Writing uint8

// The two that a Skip can have.
const (
	BeginsWriting Writing = iota + 1
	EndsWriting
)

// Attributes is a set of a file's attributes.
type Attributes uint8

// The attributes that a Change can set.
const (
	SetsMode Attributes = 1 << iota
	SetsAtime
	SetsMtime
	// SetsXattrs replaces all those in the namespace "user".
	SetsXattrs
	// SetsRoom, which comes alone, reserves room on the disk for Size bytes at Offset. It leaves the length and the mtime alone.
	SetsRoom
)

// MostData bounds the Data of one Change, but for an Append. That has whole writes of guests, of up to MostAppended bytes each.
const MostData, MostAppended = 1 << 20, 16 << 20

// A Stake says what a server does if the host has come first to a name, and the change is not Awaited.
type Stake uint8

const (
	// NoStake is for all other changes.
	NoStake Stake = iota
	// Shared is for an open that keeps what a file holds, as one for appends or for a lock does. The server takes the file that is there.
	Shared
	// Contested is for a call that would have failed if the host had come first. The server gives a Problem.
	Contested
	// Vacant is Contested for a Rename that may replace nothing.
	Vacant
)

// A Change is one thing that a job has done to a folder.
type Change struct {
	Number uint64
	Op     Op
	// Awaited says that the change has not happened on the chip, and may fail. A server ignores that if an earlier one may have made it.
	Awaited bool
	Stake   Stake
	// Writing is of the file that Program names.
	Writing Writing
	Program Handle
	// Afresh says that it is to be tried on the host, though that has refused another job's changes of File.
	Afresh bool
	// Dispensable says that a guest had removed File. If the server has no descriptor of it, the Result names no file.
	Dispensable bool
	// OfDraft says that File is a name which is to be taken away again. Where it could not be, an awaited Create fails with EPERM.
	OfDraft bool
	// SentAt is the date at which the gateway sent it, or 0.
	SentAt int64
	// MadeAt, in a change that is sent again, is when an earlier server said that it had met nothing of the host's. Otherwise it is 0.
	MadeAt int64
	// LeftCtime goes with MadeAt. It is the Ctime in which the latest such server left File, by the host's own clock, or 0.
	LeftCtime int64
	// Rivalled, in a change that is sent again, says that its Result had that set, or that the host has been seen to write File since.
	Rivalled bool
	// TookLast, in a change that is sent again, is that of its Result.
	TookLast bool
	// Generation, in a Create that is sent again, is that of its latest Result.
	Generation Generation
	File, To   Target

	Offset, Size int64
	Data         []byte
	// Saved is by how many bytes Pack has shortened Data. It is 0 in a Backlog.
	Saved int
	// Stored says that a Write is of whole pages that a mapping has changed, so that some of its Data may be as it was before.
	Stored bool
	// Continues says that an Append begins in the midst of a guest's write, of which the file's last Append had a part.
	Continues bool
	Sets      Attributes
	Mode      uint32
	// Masked are the bits that the job's umask has taken from the Mode of a Create. Under a default ACL, Linux takes none.
	Masked       uint32
	Atime, Mtime int64
	Far          abi.FarTimes
	// Ctime is when the job had made a SetAttributes, or 0.
	Ctime      int64
	LinkTarget string
	Xattrs     image.Xattrs
	// XattrNames, if there are any, are the only ones that SetsXattrs sets or removes.
	XattrNames []string
}

// A Generation tells apart the files that have had one FileID, on a file system that has no times of birth. Elsewhere it is zero.
type Generation uint64

// A Result says that programs on the host can see a Change.
type Result struct {
	Number uint64
	// Term is that of the first server to have seen the change through.
	Term uint64 `json:",omitzero"`
	// Errno is only for a change that is Awaited.
	Errno abi.Errno `json:",omitzero"`
	// File and To are the files that those Targets stood for, as the change has left them. The Version is zero if the
	// file has anything in it that the chip has not seen, as after an append that followed one of the host's. A Listing then tells of it.
	File, To State `json:",omitzero"`
	// Generation is that of the file which a Create has made.
	Generation Generation `json:",omitzero"`
	// Device is that of the file which a Create has made, as in a Stat.
	Device uint64 `json:",omitzero"`
	// Mode is that of the file which a Create has made under a default ACL, or 0.
	Mode uint32 `json:",omitzero"`
	// Dirs are the versions in which a change of names has left the directories of File and To.
	Dirs [2]Version `json:",omitzero"`
	// DirMtimes are their times, by the chip's clock, or 0.
	DirMtimes [2]int64 `json:",omitzero"`
	// Problem names the file and where each version is, for the user. The job's status is then 125. A Note is only shown.
	Problem, Note string `json:",omitzero"`
	// Refusal is why the host has not taken a change of File's bytes. An fsync of that file then fails with it.
	Refusal abi.Errno `json:",omitzero"`
	// Cut goes with it, and is the version that the host has of File. It is zero if there is none.
	Cut Version `json:",omitzero"`
	// NoRoom is why the host has not reserved what SetsRoom asked for.
	NoRoom abi.Errno `json:",omitzero"`
	// Resend asks for all of File's bytes, as later changes. The chip sends them if it still has them.
	Resend bool `json:",omitzero"`
	// TookLast says that the file which the change has removed or replaced had no other link.
	TookLast bool `json:",omitzero"`
	// Rivalled says that a program on the host had File open for writing.
	Rivalled bool `json:",omitzero"`
	// Doubtful says that the host may change the bytes which this has left in File, and keep its version.
	Doubtful bool `json:",omitzero"`
	// Mirrored says that the chip knows a directory of this awaited change by a second path too. A Check brings that up to date.
	Mirrored bool `json:",omitzero"`
	// Users are those of the file whose last name a Remove or a Rename has taken.
	Users Users `json:",omitzero"`
}

// Sync asks for Synced as soon as can be. Unasked, a server syncs within a few seconds.
type Sync struct{ Through uint64 }

// Synced says that the changes up to a number would outlast the host's loss of power.
type Synced struct{ Through uint64 }

// Unsynced says that the disk has failed to take some of the changes that are not Synced. The server then leaves, and the next makes
// them again. Until one has Synced them, each fsync in the folder fails with Errno.
type Unsynced struct{ Errno abi.Errno }

// GetBacklog, as the first message of an attachment to the gateway, asks for a folder's Backlog. It changes nothing.
type GetBacklog struct{ Folder Folder }

// A Backlog is the changes that a chip keeps for a folder. It lacks the last writes to files that are still open.
type Backlog struct {
	Folder Folder
	// These are as in Serving.
	Journal, Term, Synced, Sent uint64
	// Changes are numbered on from Synced, or from the last of the part before.
	Changes []Change
	// More says that another part follows.
	More bool
}
