# Setting the date fired every timer

## The problem
Kernels had one clock. In the simulator, with the date set an hour forward after 30 s, all 16 ways to wait for 100 s ended at once. Linux ends only the four that wait for a date.

## Two logged times
A kernel cannot tell a jump from an idle hour, so the window has to say. It logs how far the date has been set, and the kernel keeps two clocks, each as it kept the one.
A message carries their distance, which is one byte until a clock is set. All timers are on the monotonic clock. Those for a date are woken when the distance grows.

Not built: having each leader log the jumps that it sees. A kernel that has never run, or whose instance starts after the jump, would not know of it, and its first message
would carry the jump to all the others. So the monotonic time belongs to the host, and is kept in the state folder for as long as the host is up.

A relative sleep on `CLOCK_REALTIME` waits for both clocks. Otherwise, while a lead decays, it would seem short to a program that times it by the date.

## A history that follows its folder
A history was kept by path, so after `mv` or `cp -a` an edit with an old time gave a stale build. The inode of the folder would not have served for a copy, and a file
inside it would have been the user's to trip over. The path and the time of an output, to the nanosecond, serve for both: the store keeps a link by that name for the four newest.

## Files in the future
`touch -d +1hour` and a copy from a machine that is an hour fast leave the same times. If the history shows that a source's bytes have not changed, it was touched, and the job
sees that. Otherwise the safe guess is a wrong clock, since an output in the future hides every edit until then, and the user is told.

## Timers that were late when the date was set back
The leader used to give a kernel two windows at such a moment, one by the old date and one by the new, so that its date could move on by the time that had passed. That missed a
step back of under a second (a wait of 100 s took 100.9 s) and a take-over at that moment (137 s). But the monotonic clock already says how much time has passed. So the date now moves on by
that, and a timer is converted by the date of the window that set it. The two windows are gone, and so is a window every 250 ms while there is a lead.

## Two hosts that reboot
They heard each other first, neither had a monotonic time, and both began at the date, which had been set an hour forward. The third then followed them. Either cure alone leaves a case.
Keeping on disk how far the date has been set misses a date that was set while they were down. Waiting until every host has been tried misses a third that is down too. We do both.
