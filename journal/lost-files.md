# A file that a kernel has used, and of which every copy is lost

**The problem.** Logs name files by hash. If a replay or a mapping needed one that was gone from everywhere, the kernel halted, and stayed so until the file was back *and* its instance restarted ([e15](bugs/e15-damaged-store-file-kills-the-chip.md)).
It took less than it seemed. On one host the image had only one copy, so one bad sector in `cc1` was enough. And an idle kernel kept its log for ever, so it still needed the files of jobs that had ended days before.

## No design goes on without the bytes
Take two runs that differ only in the content of a file, which a guest has read into its memory, and whose hash is all that the disks hold of it. By promise 1 that read is saved. Once every process is killed and every copy lost, to give the guest its
memory back is to invert SHA-256. A design can only hold the bytes in more places, and those are then copies, to be lost with the rest.

The other jobs of that kernel are caught by the same argument, if anything has passed from the reader to them: through `/tmp`, a pipe, or the order of pids. Even its count of instructions decides when their threads ran, and their messages from then have been committed by other kernels.
To free them, a kernel would have to be saved before each message that follows a read, and that checkpoint is again a copy.

This does not cover a page of a mapping that the guest has *not* yet touched. Linux would raise `SIGBUS` there. It would take a verdict in the log for a fault, and faults on such pages are invisible today, since they only fill the TLB. That was not built, and the kernel waits there too.

## Options
| | gains | costs | |
|---|---|---|---|
| wait, and look once a second | no restart, no bundle; the job goes on with the right bytes when the file is imported again | nothing | kept |
| a spare of each file that an instance has read | one bad disk no longer loses a used file of the image | what a chip has used of its image is written once more, in the background | kept |
| save an idle kernel 15 s after a new file | the files of ended jobs are needed for seconds, not for ever | at most one checkpoint in 15 s for each kernel, of under 16 MiB | kept |
| the bytes in the log | three copies, where the spare makes two | every compiler in every kernel's log, after each checkpoint | not built |
| small files in the log | would have passed the reproducer, whose file has 30 bytes | it helps no real job, which has large files too | not built |
| hard links from the instances' folders | survives `rm` of the store | no help against rot, nor across file systems | not built |

`up` and clients still fail at once with the file's name, since a wait that only the user can end should not look like slowness.

**Tests.** test/lost_files_test.go has one for each row that was kept.
