# Carrying a job's own files

`cp` can get files from a job until it is collected: its `/job`, its writable root, and the `/root` that it has if its image has files there.
An archive had none of them ([t2](bugs/t2-export-drops-a-jobs-own-files.md)). The rule now is that the new chip gives all that the old one would have.

## Reading them
| option | outcome |
|---|---|
| A proxy that visits the job, as `cp` does | Rejected. A visitor waits for the servers of the job's folders, and the copy of an upgrade has none: `cp` hung there in both tries. It would also walk the whole image |
| The survey that `--save-image` uses, for each of the job's own file systems | Chosen. It starts no process, and costs only what was changed. It leaves out FIFOs, sockets and devices, as `cp` does |

## Keeping them
| option | outcome |
|---|---|
| In the imported job's blob, with `cp` served from the records | Rejected. Each `cp` would unpack all of it. And `cp` into the job, links that lead to `/tmp`, and volumes would each need code of their own |
| A wholly ordinary finished job | Rejected. Its changes to folders must outlast releases, and those are records, not a gateway's state |
| An ordinary job writes them, and the imported one takes over its file systems | Chosen. `cp` and the next export then need no second way |

A job that had any own file outside `/job` gets a writable root for them all. The host's folders are not mounted again, since `attach` has yet to bring them up to date, so `cp` refuses those paths and says why.

A wrong guess: that the maker's view would serve as it was. `/host` belongs to the view's owner, who was now root, so `cp` as the job's user could not run its own program.

## From 0.2.0
An upgrade runs the old binary's export, which drops these files.

| option | outcome |
|---|---|
| Refuse while a job may have any | Rejected. No command of 0.2.0 says which jobs have, so that is nearly all |
| The old `cp` | Rejected. It cannot list a root without copying `/proc` and the host's folders, and loses owners and hard links |
| The old `salvage` | Rejected. It has no writable roots, and its times can be early |
| Our proxy, in the old chip | Chosen. `exec --in` refuses a finished job, but enters a running `cp` of it. Two of that release's messages are kept: one gives the job's mounts, and one tells a folder that its server has left for good |

The old kernel has no survey for that, so the proxy walks the job's root. A file is unchanged if it has the inode number and the ctime that the image gives it.
All of this is done to the copy, which is thrown away.

## Not carried
A `tmpfs` that the job has mounted itself. The manual says that such mounts end with the job, but `cp` still sees them until it is collected. A try with a real image showed that afterwards it does not.
