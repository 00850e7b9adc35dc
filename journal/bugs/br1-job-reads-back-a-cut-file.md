# br1: on a full disk a job read back a cut file, and then cut its rescued version

**Found by** a model that tested the clients at 1ab65d8f. 0.2.0 has it too.

**Showed** In a folder of 2 MiB, `seq 500000 >d; sleep 2; sort -n -o d d` ended with 125. The file that was named as the job's version lacked 184,534 lines, which were in no file.

**Cause** Once the job's bytes are in the refuge, the chip takes the host's cut version. The job's later truncations and writes were made in the only whole copy.

**Fix** Once the chip has taken the host's version, a change that would destroy rescued bytes is made in a new file, and the message names both (`spare`).
Further small changes are made in that copy, and the bytes that they replace are appended to a third file. The server now also learns from a refused rename or link that the chip has taken another version.

**Rejected, by reading** A new copy for each change: a database would fill `$TMPDIR`. A new file with only the later writes: a program that fills in a header at the end would have no whole result.

**Second fix** The job still read the cut file. Now a refusal names the version that it has left on the host, and the chip passes over that one while a job with a part in the refusal is there (`folder_refused.go`).
If the chip lacks the rest of the file, that job's read gives `EIO`. Another job's read of such a file has the chip take the host's version, and so does a change by the host. `spare` stays for those two.

**Rejected, by reading** To pass over every version of the host's until the job is collected: a shell would never see the file that the user has mended.

**Tests** `TestAJobReadsBackWhatAFullDiskHasRefused`, `TestAJobSeesTheHostMendAFileThatWasRefused`, `TestChangesOfACutFileDestroyNoRescuedBytes`, `TestSortingACutFileLeavesTheRescuedVersionWhole`.

**Cost** A copy in `$TMPDIR` at the first such change, and a file and a message for each time that the job empties the refused file.
