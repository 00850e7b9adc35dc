# nb7: directories and start-up files in an image's `/root` were hidden

**Showed** A job saved `/root/build` and `/root/.profile`, and jobs on that image found neither.

**Found by** a model that tested the unchanged programs at c3ad71be.

**Cause** The choice between the shared `/root` and a private copy overlooked all directories, and those two names whatever they held.

**Fix** Only the two files, at the top and equal to the image's originals, are overlooked. A chip of 0.4.0 on such an image may have users' files in the shared `/root`. So a chip that begins with an archive's files there keeps the old choice for its own image (`SharesRoot`).
Copying the image's files into the shared `/root` lost: it needs a job at `up`, and would collide with an archive's files.

**Test** `TestAJobSeesAllThatItsImageHasInRoot`, `TestAnArchivesFilesInRootAreNotHiddenByAnEmptyDirectory`.

**Cost** On a new chip with such an image, jobs no longer share `/root`.

**Left** On a chip with `SharesRoot` the image's directories and start-up files stay hidden.
