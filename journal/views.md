# Looking into running jobs, and several users

## The problem
A team that tried the chip found that the only way to see a job's output was `attach`, which ends the job's client: watching a CI job failed it. Nothing could read a running job's files.
One key let whoever could run a job stop the chip. And `status` showed a chip whose `/tmp` was full as well.

## Decisions
None of the options that were set aside was built, so they have no figures.

| question | chosen | set aside, and why |
|---|---|---|
| how `logs` reads | A task for each reader, with its own cursors and credit. The transcript outlasts a collected job until its last reader ends | Stateless polls by offset: the job's client collects it before the last poll, and the tail is lost. Holding the whole job: `logs \| less` would keep its folders and name |
| a slow reader | It misses what is dropped, and is told | Letting it pace the job: a viewer must not slow a build |
| names | A claim at the kernel that the name hashes to. Before it refuses, that asks the holder's anchor | Listing all jobs: needs every kernel, and two starts race. Trusting releases alone: a release can still be travelling when the next job of that name starts |
| `exec --in` | A second job at the same anchor, which borrows the first one's view | A process of the first job: it would need a second set of streams and a second status in every job |
| `cp` | The system call proxy of `export`, as such a visitor | `tar` in the job: many images have none |
| `--image` | The job's own root, which `--mount` already makes, from another tree | |
| where users are kept | In every kernel, in versions that one kernel numbers | Files on the hosts: one that was away or restored would accept a revoked key. Decrees: a chip of one host has none, and they do not go through `export` |
| how a kernel knows the sender | The host parses a user's tunnel, and wraps each message | A field in the attachment protocol: it would touch every batch and the log's format. This way the administrator's path has not changed |
| a user's folders | The kernel hashes the account that a user names with the user's name | Adding an offset for each user, which would be simpler to undo for `attach`: a user could then choose a number that lands on another's account |
| signals between users | A tenant in the credentials, which root cannot shed | Only refusing `rookery kill`: `exec kill -9 -1` would do the same |

## Figures
Single runs on 8 cores: 8 kernels of one `rookery host`, with `--host-memory 512MiB`.

| | |
|---|--:|
| `exec true`, mean of ten: plain (run first), with `--name`, with `--in` | 38, 30, 26 ms |
| the same by `--connect`: the chip's key, a user's | 56, 63 ms |
| `logs` of 8.8 MB | 85 ms |
| `cp` of 200 MiB of noise: in, in with a user's key, out | 6.2, 6.2, 2.2 s |
| `cp` of 8,761 headers: in, out | 6.9, 3.1 s |

`cp` waits for each batch before it sends the next. That was not profiled, and is the first thing to try.

## What went wrong
- The proxy goes on after a call fails in its batch. A failed `chdir` left the following `mkdir` in the wrong folder. Now every path is whole, and drafts are renamed only after their writes have been answered.
- The first `cp` renamed over a device or a link that the user had named, trusted the size 0 of a file in `/proc`, and dropped the modes of folders on the way in. A second reader found all three.
- With the tenant in `MaySignal`, one user's `kill -9 -1` still ended another's job: the system call skips that rule for root.
- A revoked client hung in two of six runs with a host down. Its connection was closed before the kernel's refusal had come, and an attachment gave up only when *every* seat refused. Now one host's word on a revocation is enough.
- Memory was to count as full from four fifths, since the manual says that writes fail at seven eighths. They failed at 75%, because lenders keep two margins each. It is 70% now.
