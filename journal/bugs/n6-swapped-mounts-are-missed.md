# n6: other sources at the same path were not built

**How it showed.** A build folder was given another source folder at the same path, and make did nothing: if the job came through another store, if the new folder had been renamed to the old one's name, or if it was mounted over a directory of the old.

**Found by** a tester of the fixes for stale builds.

**Cause.** Only the store's history knew which folders had been mounted beside a folder, by their paths, and it knew nothing of one inside another.

**Fix.** A path of the job's stands for all folders at and beneath it, with their inodes (`meetNeighbours`). The seal carries that to other stores.

**Test.** `TestNoEditIsLostToMake`: `e2_with_another_folder_mounted_through_another_store`, `m6_with_the_top_of_a_mount` and `e2_with_a_folder_mounted_over_the_sources`.

**Cost.** Histories and seals have new formats. To add or drop a mount inside a folder, or to replace a mounted folder by one with other files and old times, rebuilds all.
A folder that has had mounts at more than 31 paths is rebuilt at each change of store or of folders.
