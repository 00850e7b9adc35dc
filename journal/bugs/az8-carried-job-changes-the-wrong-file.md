# az8: a carried job's append went to the wrong file, and its `fchmod` to none

**Found by** a model that tested the operator's tools at 8e51c2cd. 0.2.0 has it too.

**Showed** A job had a log open, its client was killed, and the host rotated the log. After `export` and `up --from`, or `upgrade`, `attach` appended to the new log and dropped the `fchmod`, with status 0. A write or a cut gave a false conflict.

**Cause** The fixes of [ai5](ai5-moved-file-is-missed-after-a-lost-server.md) and aq5 have a server search for a file that an earlier one held. The archive did not say which were held, and the server that replays it took itself for the first.

**Fix** An archive's `Target` has the field `held`, and the old chip's server counts as the first. So a carried change goes the way of one that has waited on its own chip.

**Left** 0.2.0 did not note which files were held. A job that is carried from it has its appends follow a moved file, but its `fchmod` of one is dropped, as 0.2.0 itself does.

**Test** `TestACarriedChangeStaysWithTheFileThatWasOpen`.

**Cost** One search of the folder for each such file. The archive's format is still 1.
