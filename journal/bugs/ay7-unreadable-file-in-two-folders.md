# ay7: overlapping folders got a file wrong that its owner may not read

**Found by** a model's random stories of calls, held against Linux.

**Showed** A job had mapped a file of mode 0200, and the host appended to it. A job of an overlapping folder kept the old size. Once, a job could open such a file for reading.

**Cause** The size of a mapped file waits for its bytes, and they were asked of a server that did not hold the file, and so could not read it. Also, a server widens such a file's mode for an instant in order to open it. Another could report that mode, or put it back for good.

**Fix** A fetch that is refused is tried again through a folder that holds the file, and so is one that the other folder's news has overtaken. The servers of a process take turns at widening, and a `stat` that may have met one is made again (`widening.go`).

**Failed attempt** An earlier try to fetch through the holder changed nothing. That alone still fails whenever the answer is overtaken, and so dropped.

**Left** The host's programs, and a server in another process, can still see the widened mode.

**Tests** `pastStories` in `TestRandomCallsComeOutAsOnLinux`. Its random stories have such modes with overlapping folders again. `TestNoServerSeesOrLeavesAWidenedMode`.

**Cost** Two atomic loads for each `stat`.
