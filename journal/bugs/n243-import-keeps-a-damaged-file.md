# n243: `image import` succeeded with a file that was damaged in the store

**How it showed.** A file of the store had gone bad, and no chip had read it yet. An import of a folder with that file ended with 0, and left the damage. So the new image was broken from the start, and its source might be gone when that showed.
To import an image again, as the errors advise, mended only the files that some chip had stumbled over.

**Found by** an independent tester of the operator's tools.

**Cause.** A file whose name the store had was not put in again.

**Fix.** `import`, `pull`, `debian` and `--save-image` read such a file first, and put it aside if it is damaged. `--save-image` does so for the files that the job has written.
The folders of jobs, and one that is given to `--image`, are taken in as before: they are still there if a file turns out to be bad.

**Test.** `TestAnImportMendsWhatIsDamagedInTheStore` in internal/image/oci.

**Cost.** An import reads and hashes what the store has already, and that of a folder all that it has put in.

An independent attack ran two imports of one damaged file at once, and found [n272](n272-import-removes-a-mended-file.md).
