# Which folder a job gets

A folder was named by its user's account and its inode, and its first server acted for every job of that name. But a server has its own client's directory, rights and mounts.
So jobs worked [in a copy or as another user](bugs/ab2-new-job-is-served-by-a-stand-in.md), [through other mounts](bugs/an2-job-has-another-clients-mounts.md), or [in a directory that only had the number](bugs/an3-new-directory-gets-a-removed-ones-changes.md).

| option | |
|---|---|
| The folder's own server displaces a stand-in | Written first, and dropped. It moves a running job back from its copy, so its files end up in two places. And it misses [jobs in the copy or above it](bugs/an1-job-in-a-copy-loses-its-directories.md) |
| Refuse the new job | Sure, but a shell in a copy would shut the first folder |
| Move the stand-in's folder to a tree of its own | Its files may be shared with overlapping folders, packed listings and changes on their way |
| Put the mount namespace in the account | Jobs from two containers with one plain folder would no longer see one tree |
| **Give each user spare accounts, and have the gateway choose one for each new job** | Chosen. Accounts share nothing already, so only the choice is new (`fs/folder_naming.go`) |

One account is chosen for all folders of a job, and one in which they are in use is preferred. Choosing for each folder apart, and by mounts and times of birth too, gave stale reads (ao1, ao2, ao6) and was undone.
The choice is one step at one kernel, so it has no model in `spec/`. Its price, one more attachment for each job, was not timed.

## Mounts and limits
| option | |
|---|---|
| A tree for each set of mounts | Undone, as above |
| Refuse every second namespace | It would shut out two containers with one plain folder |
| Compare the mounts that each client had at its start | It misses one that is made later (ao3), and refuses jobs of one namespace after the host has mounted something |
| **Compare each job's view with the server's present one** | Chosen (`fs/folder_terms.go`). The same mount always serves. Another must have the same file systems beneath it, and the same rights unless the job only reads |

Only a job's client can see its own mounts change. It could ask the gateway at each change, but the other server may have left by then. So the gateway remembers whether another mount has ever served the job, and the client judges at the end.

## What it does not cover
- The jobs that have one folder have one journal. `attach --dir` for one of them takes them all to the copy, and another user's `attach` serves them all.
- An `attach --dir` that finds the first folder still served stands by. The command now says that the job works there.
