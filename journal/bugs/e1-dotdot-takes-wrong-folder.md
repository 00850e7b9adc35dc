# e1: `..` was taken as text
**Showed:** after `cd` through a link, `--dir ..` and `--mount ..` took in, and changed, the folder above the link, and not the one that Linux means.

**Cause:** `filepath.Abs` joins a path to `$PWD` and removes `..` before any link is followed.

**Found by** the search for bugs at a93e484.

**Fix:** `hostfile.Resolve` follows a folder's path once, as Linux does, and only the real path is used afterwards. `hostfile.Abs` does the same for the `..` in `--state`,
`ROOKERY_HOME` and a mount's default guest path, which keep the user's other links. A folder that is given as an image is resolved too.

**Test:** `TestDotDotIsTheFolderThatLinuxMeans`. **Cost:** notes and `rookery jobs` show a folder by its real path.
