# Another reader of stdin

**The problem.** Other programs may read a job's stdin while it runs, and on Linux each byte goes to one of them. See [K25](bugs/K25-another-reader-of-stdin.md).

A read can be exact only if it waits for the host: of two runs that differ in whether another program has just read, the kernel has had the same inputs in both. A round trip was 0.9 ms, and a shell reads a byte at a time.

| option | verdict |
|---|---|
| Wait in every read, as `rookery riscv64` does | Exact. But `while read` over 30,000 lines would take 150 s by that figure, and hours across a network |
| Move the offset ahead, and give back what is unread before each output | Another reader that meets the end of the file meanwhile leaves no trace, so the fault stays silent |
| Look in `/proc` for other holders of the description | Every script's shell is one |
| Let the host always follow the job, as it did in a pipe | Never silent, but readers side by side always fail |
| **Wait while an allowance lasts, or once another reader has been seen, and else let the host follow** | Chosen. Only this was built |

The client cannot use `read(2)` on a file, since the `lseek` after it would not tell where the bytes were from. It moves the offset by one relative `lseek`, whose result does, and reads by position.
Messages count the job's own moves apart from those of others, so each is safe to repeat on a new link. `spec/rivals` checks both protocols in 6,705 states. It was written after the code, and found no fault in it.

**A mistake.** At first a read that waited for a client was not woken when that was lost. `TestAttachGoesOnInTheSamePipe` showed it.

## Cost
Single runs on three kernels and three loaded cores. Each includes the second of the allowance.

| | seconds |
|---|--:|
| 30,000 lines through `while read x; do echo $x; done`, from a file or a pipe | 1.5 |
| 200 MiB through a pipe into `wc -c` | 2.5 |
| 200 MiB from a file into `cksum` | 2.7 |

## Who may hurry
A reader that first came after the allowance was spent got 125.

| option | verdict |
|---|---|
| Delete the allowance | Built. A shell's `read` of one line of 300 KB had not ended after five minutes, which failed a test of failing disks |
| Have a splice wait as a read does | Not built. What its write refuses could not go back into the host's pipe, so the next command would miss it in silence |
| Keep the allowance only where `/proc` shows no other process that could read | Built, and [undone](bugs/bh3-a-holder-of-stdin-makes-reads-crawl.md). A script's shell or `timeout` counts as one, so such a job paid for every read |
| **Leave it** | Chosen. The failure is rare, and never silent |

Three jobs at one pipe then passed the turn on every 10 ms, and each turn sends up to 1 MiB anew. So in that attempt a job that kept reading kept its turn for a second.

Seconds, in single runs on three kernels, on a host with a load of 300 to 440. A round trip took 2 to 9 ms there.

| | now | in that attempt |
|---|--:|--:|
| 1,000 lines (3,893 bytes) through `while read`, from a file of the client's own | 1.2 | 1.5 |
| the same, while the calling shell has it open too | not run | 9.4 |
| three jobs share 25,000 reads of one pipe | 11 | 150 for two thirds |

## Only a job that is alone hurries
The allowance is gone. Every read waits, until the client finds that no other program can read the input. It looks at `/proc` after 128 calls, and again whenever their number has doubled. Even then a read waits after a pause of 10 ms.

| who has the input open | verdict |
|---|---|
| The writer of a pipe, or another description of the file | No reader |
| `timeout`, or a process with one thread that sleeps in `wait` and catches only SIGINT and SIGCHLD, if it is an ancestor with no other child | No reader. `dash` opens `<f` for a simple command itself, so without this [every script would crawl](bugs/bh3-a-holder-of-stdin-makes-reads-crawl.md) |
| Any other process, or one of the command's session that hides its descriptors | A reader |
| Anyone, if it is a FIFO | A reader |

That is no proof. A process in another pid namespace, or another user's in another session, is not seen. A wrapper goes on if it alone is signalled, and a pipe can be opened through `/proc`.
The old guard stays for those, and gives 125. To end them too, `pace.hurries` returns false, and every input costs what the rows with a rival do below.
A job whose client was lost still read on in what it was sent. That [has since ended](a-displaced-client.md).

| also judged by reading | verdict |
|---|---|
| Take a block for good ahead of the job, as stdio does | No byte goes to two. But a pipe takes nothing back, so the next command would miss what the job left, with no race at all |
| Park a file's offset at its end | A reader that was not seen meets the end in silence, where the guard is loud |

A splice now claims its bytes as a read does, 4 KiB at a time if they go to a stream, since that is sure to have room for so much. If the write fails all the same and the job never reads them, the command says so.
`sendfile` and `copy_file_range` ask for the offset, copy, and then set it on the host. On Linux too those are separate steps.

Milliseconds for the whole `exec`, in single runs in turn, on three kernels and three cores of a host with a load of 80. The rival is a `sleep` that has the description.

| | before | after |
|---|--:|--:|
| 100 MB from a file, by 128 KiB; by 4 KiB | 2,086; 2,394 | 1,801; 1,540 |
| the same from a pipe | 1,663; 2,489 | 1,646; 3,038 |
| `while read` over 100,000 lines | 2,922 | 2,212 |
| with a rival: 100 MB from a file, by 128 KiB | 1,545 | 2,002 |
| with a rival: 10 MB, by 4 KiB | 1,135 | 3,336 |
| with a rival: `while read` over 2,000 lines | 1,093 | 9,701 |

A shell that has the input and runs a pipeline counts as a rival, since it has two children.
Jobs that share a pipe keep their turn for half a second while they read on, since each turn sends up to 1 MiB anew. With that, three took 7.1 s for 5,000 reads, and 7.3 s before all this. It was not timed by itself.

## Why a hidden reader stays a known issue
[The reproducer](../test/open/K25-a-hidden-reader-gets-the-same-bytes) hides the descriptor in a socket, where no process's table has it. **It has a right answer, which was built and is not merged.**
What is proved is only the first paragraph's claim: an exact read waits for the host, unless nobody else can read.

| a way to be sure of that | verdict |
|---|---|
| Count the holders of the description | Linux shows no such count |
| Put a lock on it, close it, and see whether the lock has gone | Exact for the last holder. But a file's offset cannot be had back if there is another, `timeout` and a script's shell are holders too, and a pipe that was opened again through `/proc` is missed |
| Close the pipe for an instant, and poll it as a writer | Its real writer would get SIGPIPE |
| Take a block for good | No byte goes to two, but what the job leaves is lost to the other reader |
| Make the read in the instance, and log its result | Exact and cheap, on the client's own host. Not built: it needs a new protocol for a leader that dies between the two |
| **Wait in every read** | Exact. [The patch](experiments/every-read-of-stdin-waits.patch) deletes 190 lines |

Milliseconds for the whole `exec` from a pipe, in three runs in turn, on three kernels with `up`'s defaults, on three cores of a host with a load of 80 to 140.

| | as it is | every read waits |
|---|--:|--:|
| `while read` over 2,000 lines (8,893 bytes) | 551, 365, 221 | 11,427, 11,933, 9,178 |
| the same with `cat \|` before it in the job | 84, 69, 58 | 56, 58, 48 |
| 20 MB by 4 KiB | 1,059, 693, 521 | 5,745, 6,191, 5,937 |
| 20 MB by 128 KiB | 612, 656, 417 | 507, 548, 438 |

That is about a millisecond a read, so ten minutes for 100,000 lines. With reads that all wait, `TestWhatADeviceDidNotTakeIsNeitherConfirmedNorLost` took 262 s, where a test may take five minutes, and [bh3](bugs/bh3-a-holder-of-stdin-makes-reads-crawl.md) would be back.
Every shell loop would pay that, to end a failure that needs a hidden reader at the same moment, and that gives 125. So it stays.

It was tried again after 09feb632, with `pace.hurries` always false, on two cores of a host with a load of 130. The reproducer then showed nothing. That fault test had not ended after its five minutes, and a fault test's workload may not be changed.
Claiming a block of a file ahead does not help either: the rest goes back before each output, and cannot once a hidden reader has read on.

**A third try,** at 5e4a6f51, on three cores that nothing else used. The reproducer again showed nothing, and [va16's](../test/open/va16-attach-with-the-file-opened-anew) still showed its bug. The fault test failed at its five minutes, having used 18 s of CPU.
So the guess that only a crowded host had failed it was wrong. A claim is an output, which waits for the logs' sync: a shell's `read` of 10,000 bytes took 12.1 s with `power`, and 3.5 s with `crash`. The test's line has 307,200.

| a way to make it fast enough | verdict, by reading |
|---|---|
| Send a claim before its commit | Still 0.35 ms a byte. And a kernel that is rolled back may never read what the host has given up |
| Claim to the end of the line for a job that reads by bytes | `dd bs=1` and `read -n` would take bytes from the next command, with no rival at all |
| Run the thread ahead on a copy, until its next other call, and claim what that reads | Exact, and the one left to try. It needs a second interpreter's memory and the input at the thread's kernel. A loop that prints each line would still pay a round trip a line, and a reader of 4 KiB one for each read |
