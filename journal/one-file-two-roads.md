# One file, two roads

**The problem.** A file of the host's could reach a job as a stream, as an inherited descriptor, and by its name in a live folder. Each road had its own size, offset and errors, and only one direction was ordered:
output waited for the folder. Scripts that were run with and without Rookery showed lost lines ([v2](bugs/v2-shared-descriptor-loses-writes.md)), overtaken writes ([v3](bugs/v3-job-does-not-see-its-own-output.md))
and an early end ([v6](bugs/v6-stdin-ends-before-the-file-does.md)).

## A stream and its name
Only the chosen option was built. The others were judged by reading.

| option | verdict |
|---|---|
| Make the stream a file of the folder | Such a file has no offset that the host's commands share, and `attach` could not repeat the output |
| Make the name open the stream | No `mmap`, and after `attach` a write by name would go to another file |
| Make every write to such a stream wait for the host | `make >build.log`, and every test of `riscv64`, would pay for each write, and stop with a stopped client |
| Make every call on the folder wait while output is under way | Each line that is printed would hold up all compilers |
| Have the gateway hold back that inode | It would cover other jobs too, but the gateway would have to know of clients' streams |
| **Have the walk tell the stream's home when it meets the file, and write through only while that is open** | Chosen |

The file is known by its inode's number, so links and renames do not hide it. A file that an earlier job has made has a number of the chip's, so the job also looks its name up as it starts.
`spec/aliases` checks the rule in 2,152 states, and finds five wrong variants. It was written after the code.

## An inherited descriptor
| option | verdict |
|---|---|
| Carry it as stdout is carried | Loses `mmap` and `fexecve`, and errors come late. Readers would still read ahead of each other |
| Share only the offset, and write through the folder | Commands on different chips would both extend the file, which is a conflict |
| Fail with 125 if two have moved the offset | Parallel tests would never work |
| **Have the client make each call that concerns the description, and leave the file to the folder** | Chosen |

Only a job that ends with its client has such descriptors, so no call is ever repeated for another client. For the same reason stdin goes this way under `riscv64`, and not under `run` and `exec`,
where a job must go on from what it has been sent, and a shell that reads a byte at a time may be a network away.

## Cost
Milliseconds, as the median of three runs on three kernels with `--durability crash`. The host had a load of about 500, so only the ratios mean much.

| | 0b1bbdee | after |
|---|--:|--:|
| `riscv64`, an empty program `>log` | 138 | 196 |
| `riscv64`, 2,048 writes of 4 KiB to `3>out` | 494 | 9,789 |
| `riscv64`, 2,048 reads of 4 KiB from `<in` | 554 | 3,340 |
| `exec --dir . >log`, 2,000 writes | 556 | 334 |
| the same with `log` open by name | 865 | 9,023 |
| `exec --dir . >log`, making and removing 500 files | 2,630 | 3,486 |

## A second search
Twelve more scripts were run with and without Rookery, on three kernels. They mixed an output and its name under seeks, truncation, `/dev/stdout`, `sort -o` and `tar`; stdout and stderr opened apart; stdin and its name; `<>f >&0`; and jobs one after another.
A thirteenth has two jobs and the host append to one file, by stdout, stderr and name, through kills: `TestTwoJobsAndTheHostAppendToOneFileByBothRoads`. Two differed.

| what | outcome |
|---|---|
| The host moves an output's file into the folder while the job runs. Reads by name then missed the last line in 10 rounds of 30 | Mended. A stream that had no name in the folders got no alias. Now each that is a file has one, so `>/tmp/log` costs a lookup what `>log` does |
| Another job reads the name | [Mended](bugs/st1-another-job-misses-output.md) |

Handing the description to the folder's server was judged again, and [again not built](asking-the-host.md#the-folders-road). The client's road would stay for pipes, terminals and files outside the folders, so it would only add code.
