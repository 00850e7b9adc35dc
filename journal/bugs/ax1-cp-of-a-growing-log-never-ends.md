# ax1: `cp` of a log that the host appends to never ended

**Found by** a model that tested live folders at 8e51c2cd. No release had it.

**Showed** The host added 100 lines a second to a log. A job's `cp` of it had made 797 calls of `copy_file_range` after 30 s, each for a few bytes.

**Cause** `copy_file_range`, `sendfile` and `splice` begin with an `fstat` of both ends. Since the fix of ai7 that has the folder checked, which found a new line each time. It is what [au1](au1-reading-a-growing-log-crawls.md) left.

**Fix** Those calls go by the version that the chip has, as `read` does.

**Left** A program that itself calls `fstat` before each read, as in au1.

**Test** `TestAJobReachesTheEndOfAGrowingLog/by_copies`.

**Cost** Copies can show a busy host's writes out of order, as reads can (ai7).
