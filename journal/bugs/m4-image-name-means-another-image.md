# m4: an image's name meant another image

**How it showed.** `--save-image` with `--state` replaced an image in the store of the chip's maker. `up --image` and `host --image` ran the chip's old image with no word.

**Found by** the search for bugs at a93e484.

**Cause.** The chip's store stood in for the user's. Names were compared in the place of hashes, or nothing was.

**Fix.** A saved image is copied to the user's store, and named only there. `--image` is resolved there too, and its hash compared (`Chip.CheckImage`). `up` then refuses. `host` says that it passes the flag over, since a service restarts it with the same flags, and of several hosts' images only one counts.

**Test.** `TestAnImagesNameIsTheUsers`.

**Cost.** `up` and `host` look through a folder that `--image` names, and `up` refuses one that has changed. Leaving the flag out resumes the chip.
