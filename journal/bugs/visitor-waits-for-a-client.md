# `exec --in` and `cp` never returned for a detached job of `--connect`

Even `cp JOB:/etc/passwd .` hung without a word, and so did `kill` of the visitor. Every user with a key comes in by `--connect`.

**Cause.** A visitor had the barriers of any job with folders, which wait for the folder's server. That was the outer job's client, and a visitor brings none.

**Fix.** Its barriers pass a folder whose last server was a client that has gone, and the command says so. They still wait for the chip's own server, which is restarted, so that a fault shows no visitor an old file.

**Still open.** A visitor also waits while the host of such a server is lost.

**Test.** `TestVisitingAJobWhoseFolderIsOutOfReach`.
