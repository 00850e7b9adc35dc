# n198: `down` from another container succeeded, and the chip ran on

**How it showed.** In another namespace of pids with the same folder, `down` returned 0 at once, and `status` showed every instance as `down`. `fault wipe` would have emptied the disk of a running instance.

**Found by** an independent tester.

**Cause.** Linux gives no pid for the holder of a lock who is in another namespace or on another machine, and that was taken for no holder.

**Fix.** The two are told apart (`checkInReach`). `down`, `up`, `exec` and the faults that signal a process refuse before they change anything, and say where to go. `status` asks the instances by their sockets.
On a chip with hosts, `rookery host` stops when it sees the mark, so there `down` waits for that and succeeds.

**Test.** `TestAChipInAnotherContainerIsLeftAlone` in chip. A folder on NFS was not tried.

**Cost.** From another container a paused instance is shown as `silent`, and every pid as 0.
