# bo1: with overlapping folders, `stat` gave a size from before the host's write

**Found by** a model that fixed modes of live folders after 8e51c2cd, on a crowded machine.

**Showed** The host appended to a file and then gave a job input, and the job's `stat` had the old size: 11 of 32 runs of "the host appends to an unreadable file that another folder has mapped" in `TestRandomCallsComeOutAsOnLinux`.

**Cause** Where folders overlap, a server's report is only a reason to ask it. If the other server's older news is taken before the answer comes, the answer is set aside, and a second lister asks again. A check waited only for the first.

**Fix** A check or a lock waits for the listers that follow too.

**Left** It waits for eight at most, since a name that is claimed stays in doubt.

**Test** `TestACheckBringsAWriteThoughAnotherFolderTellsOfAnOlderOne`. Without the fix, 29 of its 100 seeds fail.

**Failed attempts** The story did not fail again on a real chip, in some 300 runs with a tracing build: on crowded cores, with paused servers, and with pauses between its steps. So the cause comes from reading and the simulator, and the story's failures may have another.

**Cost** One more round trip in a check for each listing that is asked again.
