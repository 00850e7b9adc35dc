# n305: on bindfs no file got its time, and make left a stale product

**How it showed.** In a folder on bindfs 1.14.7, the host edited a source while a job built from it. The next `make`, in a job or on the host, ended with 0 and left the old product, in 4 of 4 runs.
**Found by** an attack on [n303](n303-time-of-a-link-goes-to-its-target.md). It is older than that fix.

**Cause.** The client set a file's mtime and omitted its atime. libfuse 2 answers such a call with success and drops it, unless the file system has said that it can take one.
So each file kept the time at which it came back. The history did not know it for the job's by that, and it was newer than the edit.
With that mended, the host's `make` still failed. A file gets its name there by a link and an unlink, and Linux went on showing the ctime from between the two until the file was read. The history took the new one for a change of the host's, and did not date the file back.

**Fix.** `hostfile.SetMtime` looks at the file before and afterwards. If that still has its old time, it sets both, with the atime that is there. A refusal of that second call fails nothing that worked before. `salvage` gives both times at once.
In a folder on FUSE, the history has Linux ask again about each output before it looks.

**Tests.** `TestAFileIsDatedWhereBothTimesMustBeGiven`, in internal/hostfile, plays such a file system. `TestAnOutputIsDatedBeforeAnEditOnBindfs`, in internal/image/store, needs both parts of the fix; it skips without root and bindfs, which `./test.sh` does not install. The four runs now leave the new product.

**Cost.** Two `stat` for each time that is set. On FUSE, one more `stat` for each output. A change of the host's that falls between the two calls is dated back, as one just before the first always was. A salvaged file's atime is its mtime.

**Attack.** At first any time but the wanted one was set again. So on any file system an edit just after the first call was set back, as a client slowed by `strace` showed. `TestAnEditJustAfterAFileIsDatedKeepsItsTime` fails with that.
Such an edit can still pass unseen if it gives the file its old time again, as within a second where times are that coarse; so could one just before the first call, as ever.
On ext4, on ext4 with whole seconds that end in 2038, and on tmpfs, files, links and directories get the times that they got before this fix, rounded and clamped ones too.
