# n97: the wrong program ran, if the job's own lay behind a link through `/proc`

**How it showed.** `rookery run --dir job bin/p`, where `job/bin` is a link to `/proc/self/cwd/tools`, ran the host's `./bin/p` if that is a riscv64 program. `sh -c bin/p` ran the job's.
So it went with a link that an earlier job had left in the chip's `/tmp`.

**Found by** a tester of the fix of [n86](n86-program-behind-a-link-of-the-image.md).

**Cause.** The client decided which program runs, and can follow only the links of the image and the folders. And while the first program was looked for there was no process, so `/proc/self` led nowhere.

**Fix.** The kernel walks the path first, and runs what was carried in only if that leads into none of the job's folders (`fs.FolderSearch`). Meanwhile `/proc/self` has the working directory and the root that the process will have (`fs.Unborn`).

**Test.** `TestAProgramBehindALinkOfTheChipComesFirst`.

**Cost.** One more walk for a program that is carried in. The greatest PID is not given out.
