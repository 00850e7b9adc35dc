# What was not known passed for a value

| fault | cause | now |
|---|---|---|
| A mistyped program emptied the last report, profile, trace, counters and calls | The files were opened with `O_TRUNC` before the job | They are still opened then, since the job could put a link at the name. Each is emptied at its first write, and a new one is removed if no program ran |
| `compare` showed a job that gave up as ten times as fast | A report had no exit status | It has one, and a failed job gets no ratios |
| `status`, the page and the metrics gave 0 jobs and 0 MiB for a chip that is down | They added up the kernels that answered | A sum is given only if every kernel in it has answered, and is not replaying |
| The page kept dead processes as running | It left a table as it was when a request failed, or when it was not followed | It empties the table, and says why |

To write a report under another name and rename it was rejected: the rename would go by a path that the job may have changed, and would break hard links and `/dev/stdout`. So a disk that fills during the write still loses the last report, with an error.
To keep the page's old rows, greyed, was rejected as one more state to get wrong.
