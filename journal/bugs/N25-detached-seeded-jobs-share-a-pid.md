# N25: two detached jobs with one seed shared a pid

**Found by** a model that listed the limits of 0.4.0.

**Showed** Two like jobs with `--detach --chaos 5` ran side by side with one pid, so `/tmp/x.$$` was one file. Neither had a note.

**Cause** A command claims its pid by a socket, which ends with the command.

**Fix** Like jobs start on one kernel, which the seed and the command choose. That makes a job a twin while another there has its pid (`avoidTwins`). So it covers commands on two machines too.

**Test** `TestDetachedJobsWithOneSeedShareNoPID`.

**Cost** Like jobs with one seed that run at once share a core.

**Left** Jobs that `--via`, a full kernel or a blocked one have parted. The changes of others for which a seeded job gets no note were not tried.
