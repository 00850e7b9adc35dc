# N52: a `mkdir` that had been made gave `EIO`

**Showed** In the audit of 0.4.0 a job's `mkdir` gave `EIO` while every tenth `openat` on its host was made to fail. With only the `openat` of the new name failing, the call fails and the directory is there.

**Found by** the audit, and traced by a model. It is not known which `openat` failed in the audit.

**Cause** The server opens what it has made, and gave that call's error for the whole change.

**Fix** The change counts as made, and a listing tells the chip of the directory.

**Tests** `TestAMkdirThatWasMadeDoesNotFail`.

**Cost** None.

**What is left** By reading, a failed `statx` of the new file, or a failed second open of a new regular one, still fails a call whose file stays.
