# Which calls wait for a folder's server

This was the rule of 0.3.0. [no-server-no-progress.md](no-server-no-progress.md) has replaced it.

## The problem
With no server, a job was told that it had won an `O_EXCL`, a `mkdir` or an `unlink`, and that its `fsync` had succeeded. That was so even for the moment in which a killed `folder_server` restarts.
But a job must outlive its client, and a detached build must finish.

## Options
| option | why, or why not |
|---|---|
| Always wait | A build with `--connect --detach` would stop at its first `mkdir` or `rm`, until `attach` |
| Always fail | It would fail there |
| Wait only for `O_EXCL` and `fsync` | `cp`, `install`, `tar` and `mkstemp` use the first, and git and SQLite the second |
| Tell a lock from a temporary file by its name or mode | A guess, and `mkdir` has nothing to go by |
| On one host, wait with no bound | Built, and taken back: a folder that has moved during `down` gets no server, and its job is promised to go on |
| **Wait whenever a server is expected** | Chosen. No numbers were taken |

## The rule
| the last server was | changes of names, and syncs |
|---|---|
| a `folder_server` | wait for 10 seconds, in which it is restarted or the client takes over. The folder then counts as deserted |
| a `folder_server` that is there, but the changes wait for an overlapping folder that has none | likewise |
| a client | go on, unless another stands by |

A change that a lost server had been sent goes to the next as awaited. That one lets it fail unless the first may have made it.
A signal restarts a call that has yet to enter the journal. One that is in the journal cannot be taken back, so it returns as in a deserted folder.

## What cannot be had
Take a deserted folder, and a job that calls `mkdir x`. In one history the host has made `x`, and in another it has not. The chip is in the same state in both. To finish, the build needs success in the second, so it gets it in the first.
So both can win, and `attach` ends with 125. Likewise `fsync` there means that a majority of the chip's copies has the bytes, which `attach` applies.

A lock on the host needs a process there. When a serving client ends, none is left, and new locks wait. To stop a job that holds one would stop `cargo`, or a build under `flock`, when it is detached.
So it goes on, and gets 125 if the host has changed what the lock covered, in [any of its folders](bugs/K20-a-lock-covers-one-folder.md).

## Left as they were
- **`chown`, and attributes outside `user.`.** A job's user is not the host's, and Rookery lets no job give out rights on the host. The calls hold among the chip's jobs. To fail them would fail `tar x` and `cp -a`, which the manual lets work.
