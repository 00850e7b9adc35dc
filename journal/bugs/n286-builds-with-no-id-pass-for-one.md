# n286: builds that have no id passed for one build

**How it showed.** Two versions were linked with `-ldflags=-buildid=`, as some packagers do. After the upgrade `up` resumed the old chip, where it should refuse, and a kernel halted with "diverged".

**Found by** a tester.

**Cause.** A build was known by the linker's id alone, which was empty for both. The cache of translations went by the program's headers, which without an id have little more than sizes.

**Fix.** Both use `hostfile.Build`. That takes the id only if it has the form that the go command gives it, and otherwise a hash of the whole program.

**Test.** `TestBuildsWithNoIDAreToldApart`.

**Cost.** Each process of such a build reads the program once. Other builds pay nothing.

An independent attack ran a build with no id: its chip came through restarts, a copy of the program resumed it, and another such build was refused. `TestBuildIsKnown` now also fails if an ordinary build has to be hashed.
