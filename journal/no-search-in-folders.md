# A folder is never searched

**Problem.** A server with no descriptor of a file looked through the whole folder for its id. Under `rookery riscv64` that folder is the machine. Each removed file cost a search ([bp3](bugs/bp3-attach-searches-for-each-removed-file.md)), and a rename during one hid the file in silence ([bw6](bugs/bw6-one-missed-search-drops-all-later-changes.md)).

**A wrong guess.** That searches served only after a server's death. Three more uses had a server that lived:

| use | now |
|---|---|
| A directory that a job had entered less than 25 ms before | `chdir` waits until the server holds it, as `open` does |
| A watched file that moves to where no job has looked | The server keeps a descriptor of it. Linux tells where that is, and so where a directory above it has gone |
| A watched file that keeps only a link which the chip does not know | It keeps its inode on the chip, and the server reports changes by that descriptor |

Six cases of `TestAWatchIsToldWhatTheHostDoesToNames`, and `TestAWatchFollowsAFileThatHasAnotherName`, failed until the directories above and the last row were done.

**After a death.** A fetch, and the names of a directory, give `ESTALE`. A change of bytes goes to the refuge, and one of attributes is named. Before, bytes for a file with no known name were dropped, with a message that named only the folder.
`spec/opens` has the loss of the server, and the variants `by-name` and `dropped`.

**Rejected, by reading.**
- To count a watch as an open: the chip would keep a removed file for as long as it is watched, and the watch ends only with the file.
- A descriptor of every directory that a listing names: its cost grows with the tree, and not with what jobs use.
- `open_by_handle_at`: it needs a capability.

**Cost.** A round trip for a `chdir` to a directory that nobody holds, and for each new watch. Neither was timed. A move that only a search could follow now ends a command with 125, where it ended with 0.

**Left.** The replay after a loss of power still looks for the other links of a file that was written and then unlinked (`findOtherLinks`). Without that those bytes would be lost in silence.
