# When a cached name is valid

Models that tested live folders at 0b1bbdee found eighteen ways in which a job acted on an old view of the host, most with no fault.
In each, the chip took the server's silence to mean that nothing had changed, where the server had no means to know.

| silence meant nothing, because | bugs | the rule now |
|---|---|---|
| the server had not yet heard of the open | [s23](bugs/s23-synced-write-to-moved-file-is-thrown-away.md), s11, s13, s24, s26 | An open returns only once the server holds the file (`fs/folder_open.go`) |
| the names had come from another server | [s1](bugs/s1-removed-file-lives-on-in-parent-folder.md) | Differences count only against the same server's whole listing (`fs/folder_list.go`) |
| its look had failed | [s3](bugs/s3-moved-directory-shows-old-bytes.md) | A failed look is reported, and the chip lists again (`folder/notices.go`) |
| nothing watched | s2, [s15](bugs/s15-write-through-unseen-link-is-missed.md) | At a Check, each file in use has a watch or is looked at (`folder/links.go`) |
| the file had left the names that are watched | s4, [s8](bugs/s8-open-file-in-departed-directory-goes-stale.md), s21 | A held file that no listing tells of is reported whole (`folder/departed.go`) |
| the host was faster than the looks | [s14](bugs/s14-hosts-changes-come-out-of-order.md) | The server names such directories, and nothing of them is cached (`folder/restless.go`) |

## Opens
| option | |
|---|---|
| Tell of an open late, and find a departed file in `/proc` | That was 0.2.0. It found only files that were removed, and that a visible program still had open |
| Search the folder for the file's id | It cannot find one that was removed or moved out, and takes as long as the folder is large. It is kept for a new server, which has no descriptors |
| Hold every file that the chip has cached | A tree has more files than a process has descriptors, and removed files would keep their room |
| Wait only in opens for writing | It mends s23. Readers and locks (s11, s13, s24) stay wrong |
| **Wait in every open** | Chosen. One rule, which `spec/opens` checks with six wrong variants. The wait goes beside the fetch of the bytes, and a file that is open already costs no trip to the host |

The price is a round trip for each open of a cached file, as of each header of a build. By the gateway's messages, a line that a script appends went from one to three.
Most of those opens now [send nothing](opens-that-send-nothing.md).

## What it does not cover
- A working directory, a running program and a mount are still told of late. A directory that has moved by then is searched for.
- While a folder has no server, an open goes on from what the chip has, since a job must outlive its client.
