# What a job sees while the host changes its folder

Each of these was a known wrong answer of live folders. All but the order of changes were reproduced by a test that fails on the code before.

| fault | cause | fix | rejected |
|---|---|---|---|
| A new mount was missed | inotify reports none | The server polls `mountinfo`, and looks at all directories in use if the mounts beneath its top differ | Looking at every change of the table: a host with containers has many |
| A name came late under a directory's second path | That path is another directory to the chip, and was only polled | The Result says so, and the call waits for a Check | Sending the Listing before the Result: the chip would not know the new file's id yet, and would make two inodes |
| `ESTALE` from `read` | The host touched an open file, which dropped its bytes, and replaced it before the server was told to hold it | The server keeps a descriptor of each version that it reports, until a second after the chip has heard. The chip fetches such a file at once | Going back to the bytes that the chip last had. That was built, and a seeded test refused it: after input it gives old bytes in silence |
| A removed file was no longer shared | No event tells of it, and the chip let its record go | The server polls held files. The chip keeps the record while that server lasts | Keeping every removed file: each `mkstemp` and `unlink` would cost the host its bytes |
| `SIGBUS`, or zeros, in a mapping of a file that the host extends | `fstat` showed the new size one fetch before the pages had it | `stat` and an access beyond the pages wait for that fetch. The server sends a mapped file's bytes with its attributes, up to 16 MiB | Showing the old attributes until the bytes come: a name that the host makes afterwards would overtake them |
| A later change was seen before an earlier one | A look shows the present, and listings of two directories were taken in one by one | The server looks again at what has changed meanwhile, up to eight times, and the chip takes all in under one freeze | |
| Nothing beneath a directory that may only be searched | Directories came whole | Each call asks the host for its name | Caching those: no watch is allowed there |
| No write into a file that may not be read | A write fetched the file first | Such a write goes to the host by itself | |
| 125 for a program that the host runs | The open never asked the host | It does for files that may be executed | |
| Holes were filled | Files came as plain bytes | A Stat has the count, and the holes of the store's copy | The holes of the host's file, which may be written after it was copied. Searching for zeros in the kernel, which costs the file's size in one step |

The death in a mapping had been seen once. With a host that appends every few milliseconds, four of four guests died or read zeros within a second.

A wrong guess: that `open` gave the `ESTALE`. It already looked the name up again. The first test of an editor's save passed on the old code, until the editor paused between the touch and the rename.

The fault of order showed in an existing test once that `ESTALE` was gone, which had made a reader look again. It can still happen if the host changes watched files during each of the eight looks,
or in the moment between a report and the answer to a List or a Fetch. Through descriptors that are already open, the files of one report change one after another.

## Locks through a server's death
A lock belongs to an open file, so a killed server's went with it. The host could then take the lock while the job still held it, and the job ended with 125.

| option | |
|---|---|
| A process that holds the descriptors | One more for each chip, with a protocol and a life of its own |
| **A pair of sockets that the supervisor holds** | Chosen. A descriptor in a message keeps its locks. The server sends the new set before it takes the old one out, and the next one peeks at them |

The first try dropped such locks when the new server was told to stand by. But it always is, behind its own dead forerunner. So it keeps them for 30 s. If a live client serves that folder meanwhile, its jobs find them in the way.
Locks still end with a client that serves, with the supervisor and server together, and with the host.

A process that had outlived its job lost its folder at a clean stop of the server. Counting what is open there was not enough, since a working directory at the top holds nothing. Now the job's anchor looks every 10 s whether it has processes left.
