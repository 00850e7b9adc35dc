# ra8: a job got `EIO` for a sound file as the hosts' disks went

**Showed** Three hosts lost their disks a second before their processes. A `--connect` job's `open` gave `EIO`.

**Found by** a model that tested live folders at c3ad71be.

**Cause** A host's failure to keep a copy became the errno of the file that was being fetched.

**Fix** As for [ya1](ya1-full-store-fails-a-read-of-a-sound-file.md). A host's answer now says whether it is for want of room, and only then is the wait bounded.

**Tests** `TestAFailureOfTheStoreIsNotTheFiles`.

**Cost** None.
