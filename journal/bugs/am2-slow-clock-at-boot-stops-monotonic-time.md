# am2: one slow clock at a reboot stops the monotonic time (open)

**How it showed.** Three hosts rebooted, and one clock was an hour slow. That host and another were up five seconds before the third. A job on the idle chip then saw `CLOCK_MONOTONIC` move by 0 s in 10. 0b1bbdee has it too.

**Found by** a model that tested the fixes of disks, clocks and keys.

**Cause.** By reading: `readSteady` begins the monotonic time from the date of two hosts, though that is doubted, and so an hour before what the kernels have reached.

**Fix.** Not tried. It should never begin below what the logs have reached.

**Test.** test/open/am2-slow-clock-at-boot-stops-monotonic-time.

**Cost.** None.
