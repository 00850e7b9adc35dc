# n101: a guest was killed because one host of four was nearly full

**How it showed.** A host's disk was filled. It kept its kernels for 82 s, and a process of 6 MiB there was killed: "no room to save". That broke P2, P14 and P17.
Shown alone, it happened with 3, 8, 14 and 20 MiB left of 200, and not with 150.

**Found by** the audit of 1f51679 (scene `ailing`, seed 434778896).

**Cause.** Two tests of "full" disagreed. A host ailed only when a write of 4 KiB failed, but its leaders refuse checkpoints and kill much sooner. And a leader judged by its own disk alone,
so no threshold for the host could have been enough: a large heap does not fit on a disk that is far from full.

**Fix.**
- A leader that cannot save its kernel asks the seats on other hosts whether they could, and hands over to one that says so (`replica/refuge.go`). It kills only once most seats are known to lack the room,
  and none that has it can take over. The kernel goes back when its own instance has room. A seat that has given it up says no for 10 s, and twice as long each time, so it comes to rest where all are short.
- A host ails as soon as it has less free than its instances keep for their logs, if the median host has ten times as much (`members/vitals.go`). So its idle kernels leave too, and where most hosts are nearly full none ails for that.
  Writes to files wait 6 s longer there before they are refused, so that they outlast the take-over.

**Test.** `TestAKernelGoesToAHostThatCanSaveIt` and `TestAKernelGoesToTheOneHostThatIsLeft` in internal/sim, and `TestANearlyFullHostGivesUpItsKernels` in test.
`TestAKernelStaysWhereNoHostCanSaveIt` and `TestAHostAilsOnlyIfItAloneIsNearlyFull` are for chips that are short everywhere.

**Cost.** Two new kinds of frame, and `room` and `reserve` in a host's vitals. A hand-back between hosts needs one answer more. A kernel that moves for room stands still for a replay of all that was unsaved.
One that has been unsaved for over 10 s therefore moves only when its log is about to fill the disk. If a seat says that it has room and yet cannot be elected, the kill is put off by a minute, and the kernel's mail is slow meanwhile.
