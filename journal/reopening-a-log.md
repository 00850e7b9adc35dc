# Reopening a log

## The problem
zlib's `configure` appends to its log 120 times, and beside the day each round trip between kernels takes 10 to 20 ms. Each of those opens made two in turn: to the job's anchor, to wait for its output, and to the gateway, to hear that the file is held.
Those were half of all the waits of the longest chain of a build.

## What was built
| change | rule |
|---|---|
| A path goes by the job's silence (`fs/silence.go`) | A write to an open file already had a grant that says that no output is left, which a print recalls. A change by a path now uses that too, and each use renews it for a second. `spec/silence` holds as it is |
| Kept files (`fs/folder_kept.go`, switch `kept-opens`) | From its third open for writing, a kernel counts one more open of the file, until a second after its last use. To the gateway and the server it is simply open. That ends before a guest takes its name, at the job's end, and when a server comes or goes |

Counted in four `configure`s at once on 32 kernels, for each: opens that wait fell from 191 to 70, requests to the anchor from between 108 and 181 to none, and those to the gateway from between 100 and 170 to between 31 and 37.
2,000 lines of `echo >>log` took 1.5 to 2.1 s before and 0.75 to 1.05 after, against 0.5 to 0.65 in a volume, in three pairs on four busy cores. The two changes were not timed apart, nor beside the day.

## Options
| option | why, or why not |
|---|---|
| Keep a file from its first open | Most files are written once and soon removed, which would cost a recall each |
| Retain it, as for reading | That is a second kind of hold, with its own rules for what the host moves. An open file has them all already |
| Let the close return before the gateway has its bytes | A later change could come first, by way of a third kernel. So each line still costs that trip |
