# oc5: one program of the host's slowed a read loop for good

**How it showed.** After one `/bin/true` of the host's, reading 14 KB by the byte took 28 s on a crowded host, where it had taken 0.09 s.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** A description that was shared for va1, and a stdin that was for va2, stayed so.

**Fix.** After 128 calls with no new program, and each time that their number doubles, the client looks for another process that has it, as it already did for stdin. If there is none and it owns no lock, it is the chip's again. For stdin, the client's word now says how many programs it had started by then.
A pipe that only the programs hold would have been cheaper to watch, but Python's `subprocess` closes such a one and keeps stdout.

**Test.** `TestAFileComesBackFromAHostsProgram`, and in `TestAHostsProgramSharesItsDescriptorsAsUnderQemu` "a file that goes to and fro" and "a file that a child keeps".

**Cost.** The description waits for each look.

**Left.** A loop that starts a program for each line still makes a round trip for each byte. A descriptor that is only in a socket's queue, or in a process of another user and session, is not seen.
