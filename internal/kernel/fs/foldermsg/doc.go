// Package foldermsg is what a kernel and the server of a host's folder say to each other, through codec.
// spec/folders is the model of its changes, and spec/opens that of open files.
//
// # Who talks to whom
//
// An Account is one user on one machine. All its folders are one tree on the chip, in which a file is known by its FileID,
// so folders may overlap. One kernel, the account's Gateway, is home to the directories of that tree and orders its changes.
// Accounts share no cache, so a job has exactly the rights of its server. They meet on the host, as any two programs do.
// On a chip that stays up, a client first asks by ChooseAccount which of its user's Accounts a new job is to have.
//
// A server serves one Folder, with its user's rights. It is an ordinary client of the gateway, on an attachment of its own.
// So what it says is a logged input, and what it hears comes from committed windows: no fault can undo it.
//
//	server                     gateway
//	Serve, Viewed        ->
//	                     <-    Standby, if the folder has a server. Serving follows when those before it have detached
//	                     <-    Serving, and then every Change that has not been synced
//	Result               <-    Change
//	Listing              <-    List
//	Fetched              <-    Fetch
//	Excerpt              <-    Read
//	Locked               <-    Lock
//	Checked              <-    Check
//	Held                 <-    Hold
//	Located              <-    Locate
//	Probed               <-    Probe
//	ModeProbed           <-    ProbeMode
//	Synced               <-    Sync
//	Listing, Synced      ->    also unasked
//	Written, Kept        ->    only unasked, as are KeptOpen, CopiedUp and Restless
//	                     <-    Guard, before a job's first Check
//	                     <-    Idle, when the last job has let go of the folder
//
// The server takes messages one at a time, and answers in their order. Only Synced, and the Fetched of a large file or in a Sparse folder, may come late.
// The gateway acts on
// what it hears in order too, so a Listing or a Fetched must show the host after every Change whose Result went before it.
// Questions that were not answered are asked again of the next server. A client has Serving or Standby before it
// sends the Start or the Attach of a job, and keeps a server attached until it has Done, which waits for one.
//
// Paths are relative to the folder's top, which is ".". The server resolves them beneath the top, and follows no link.
// A Link from no Path is of a file that is held. A file that O_TMPFILE has made comes as a Create of a draft, its bytes, and a Rename.
//
// # What the chip knows
//
// A kernel uses what it has for a second after a question was put that the server has answered. If no other has been, it has a Brief Check put.
// The chip remembers every Listing for as long as the folder has a server. The server remembers what it has told, with the
// effects of the chip's own changes (a directory that the chip made counts as listed), and watches those directories and the mounts among them.
// When they differ from the host it sends a Listing of the differences, within 50 ms, in the order of the host's changes.
// Those of one look are taken in together. It sends those
// that it has been notified of before any answer that a guest waits for. It does not echo the chip's own changes. A name that has moved is
// reported at its new place first. If it cannot look at a directory, it says so by a Listing with an Errno, and the chip lists that
// again before any job uses it. If the directory has gone, a Listing with no Stat goes first, with the names that it was seen to lose.
// If the host never rests, so that no looks show one moment, it says where by Restless. The chip then has those files Read, and does not fetch them.
// Differences are from what this server has told, so the chip asks for all of a directory that another folder has changed.
//
// Each job has a directory listed again when it first uses it, and the server then reads the directory, whatever its watch says.
// Check comes before a job starts, and before it gets input or a signal. For Check, and after it has taken a Lock, the server reports all
// that it has been notified of, and looks again at what no watch covers: directories that have none, or are on a file
// system that others can change, files with several links or with no watch of their own, files that were lately fetched, and the locked file's directory.
//
// A Sparse folder is a whole machine's, for short jobs that die with their clients. Nothing of it is fetched ahead but a job's program, and a directory
// is listed only for a job that reads it. Other Lists are by name. The server reports changes to each name that it has been asked
// about, present or not, until it says otherwise by a Listing with an Errno. A job relies on that for what the watch of a directory
// cannot miss: names that are absent, links, and watched directories. It has any other looked at again, by List or with its Check.
//
// Bytes go to the chip by hash, and those of small files in Packs. Before a message names a hash, that is in the chip's store, as safely as the chip keeps its logs.
// It stays there while the chip could read it or replay a read of it.
//
// # Changes
//
// The gateway numbers a folder's changes from 1, and keeps each until it is Synced. Changes of names are Awaited: the guest's
// call waits for the Result. Such a change is made, or else fails with an Errno and leaves no trace. ESTALE says that the host is
// not as the change presumes: a name stands for another file than its Target has, or for none, or its directory is another.
// The gateway then lists those names and tries again. Versions do not matter to an awaited change.
//
// Changes of bytes and attributes are written behind, up to 25 ms late,
// and so is a change of a name whose caller was killed while no server had it. Those have happened on the chip, and cannot fail:
//
//   - If one would overwrite, cut, remove or replace another file or version than its Target has, the server first keeps the host's
//     version under another name, and gives a Problem. Equal bytes are no conflict, and nor are an append, a write beyond
//     the end, a directory that is there already, or the removal of what has gone, unless its Stake is Contested.
//   - If one cannot be made, the server keeps the chip's version of that file elsewhere, and sends its later changes there until one is Afresh. Each gives a Problem.
//   - If either leaves the server with only a part of the chip's version, it sets Resend.
//   - If it can keep nothing, it detaches, and its client fails. The changes stay on the chip.
//
// The server keeps descriptors, by Handle, of the files that it has lately written, and of those that it is told to Hold.
// A guest's open waits for Held, and starts again if that has ESTALE for it. An awaited Create of a regular file counts as its Hold.
// An open for reading of a file that the server has Retained waits for nothing, and its Hold comes only if it stays open.
// So a file that the host renames or removes, or whose mode forbids writing, stays the file of a guest that has it open, as on Linux.
// A chdir waits likewise, and a watch has its file Watched. The next server has what was held, if it says so by KeptOpen.
// It searches for no other: what has left its path is ESTALE, and a change of it cannot be made.
// For a second the server also keeps one of each new version that it reports, so that an open can catch a file that is replaced all the time.
// It never sets a set-id bit, other than the one that a directory has or inherits, and gives a Note instead.
//
// # Exactly once
//
// The server has a ledger on its machine, outside the folder, named by Serving.Journal. It holds the ledger's lock while it
// makes a change, and stops for good if the ledger has a later Term than its own. So a server that was paused and
// replaced does nothing more. Before a change it records the number and what it found at the targets, and afterwards the Result.
//
//   - A change with a recorded Result is answered with that, unless that has an Errno: then it is tried anew.
//   - A change that was begun is in doubt. If the targets are as they were found, it is made. If they are as it would
//     have left them, or left them half way, it is finished. Otherwise it is made as in a conflict.
//     What a Contested Create makes has the sticky bit until the ledger has its id, so it is never taken for the host's, nor that for it.
//     On the ledger's mount, a Link or the Remove of a file is a rename from or to a private name, which shows whether it was made.
//     Any other Contested change, and an Append, is made by a process that outlives the server and writes a receipt.
//     If that was killed too, one whose effect is there gives a Problem, since the host may have made it.
//   - The ledger is not synced with each change. If the machine has rebooted since it was written, or it is missing, every change
//     after the last that was synced, up to Serving.Sent, is in doubt with no record of what was found. Each is made again
//     unless its effect is there, and whatever else it would destroy is kept as in a conflict. An append is looked for at its Offset.
//     Names may have reached the disk ahead of bytes, so files are found by their FileIDs, and zeros are written over.
//     Bytes that are neither a change's nor the file's old ones are the host's. If the chip lacks the old ones, the file's times decide.
//     A file that is not provably as the changes left it is copied first, and the copy is named unless they leave the same bytes.
//
// Before it says Synced, the server syncs the files and directories, and then the ledger.
//
// # Times
//
// All times are by the chip's clock, in Unix nanoseconds, but those in a Version. The server adds or takes off one offset, which is
// zero unless its machine's clock is measurably another than the chip's. It says Synced only once the clock by which
// its machine dates files has passed the times that the chip's clock gave to those changes, so a later edit is newer.
//
// # Absence
//
// A server that leaves Pings unanswered, and is not Receiving, is Dismissed: after 15 seconds, or 3 if another is standing by.
// When a server detaches or is dismissed, its locks count as lost, unless the next says that it has Kept them,
// or it had been asked to give them up and the Results show that it made all the changes before that.
// Jobs wait, and their changes are kept.
// The next server is sent those and a Check, upon whose answer the gateway stops the jobs that have lost a lock.
// It is then sent the locks that jobs hold, and a List of each directory that they have used.
package foldermsg
