# cr2: `--user` could not enter a `--dir` in /root

**Showed** `rookery run --user 1234 --dir /root/project` ended with 125: "--cwd /job cannot be entered (EACCES)".

**Found by** the recorder's final run, which happened to work in /root.

**Cause** A folder appears at its path on the host, and that led through the chip's own `/root`, whose mode is 700.

**Fix** For a job that is not root, such a folder is at `/folders/PATH`.

**Test** `TestAFolderInRootsHomeIsOpenToAJobOfAnotherUser`.

**Left** `--mount` puts a folder where the user has said, so one in `/root` is still shut to such a job, as in a container.
