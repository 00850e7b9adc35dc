# cf1: a removed file was given up though only the host had its bytes

**Showed** A job's descriptor of a file that it had removed gave `ESTALE`, if a job had made that file on another kernel than the gateway. 091e1c92 has it.

| when | needs a fault |
|---|---|
| A later job opens the file for writing, removes it and writes. An idle folder drops the pages of what was written, and that told nobody | no |
| The host has changed the file, and the server is then replaced by one that has the descriptor | yes |
| The host has changed the file, and the server cannot make a change of its mode | yes |
| A process is killed in the removal while an overlapping folder has no server, and a refresh is on its way | yes |

A new ctime also had such a file fetched for nobody.

**Found by** a model that read on from [cb1](cb1-removed-open-file-loses-its-bytes.md), and listed every assignment of `Unfetched`. The first row was not among cb1's leads.

**Cause** The gateway looked among its own inodes, or at a flag that only a refresh set.

**Fix** One function changes `Unfetched`, and tells the gateway. The gateway reads only what it was told, wherever the file is homed.
Whatever takes bytes away runs from its inbox, where the Results of removals wait too, and a killed removal waits until that is empty.

| option | why not |
|---|---|
| Carry the flag in the answer to a refresh, in flushes and in an answer to the drop | Three places to keep right, and a fourth would be forgotten as this one was |
| Let the home decide whether to release | Four callers would have to wait, one of them within a Result |

A wrong guess was that a plain removal could overtake a refresh. The inbox had always ordered those.
The gateway's other looks at its own inodes were read, and are right: they are of directories or of the host's files, or fall back to asking the home.

**Tests** `kernel/fs/folder_homes_test.go`, where each failed before, and `TestRandomCallsComeOutAsOnLinuxThroughLostServers`.

**Cost** A notice when a file that is homed elsewhere gains or loses its bytes. A job that starts as the last one ends waits until that one's pages have been dropped.
