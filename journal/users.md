# Users and groups, at no cost to root

**The problem.** Every guest was root. apt drops to `_apt`, install scripts call `su` and `adduser`, test suites want a second user, and a build that only
works as root hides mistakes. A thread could give up capabilities, and its paths were then walked twice: once for the modes and once for the call.
That missed a name that changed between the two, and knew nothing of signals, `/proc` or IPC.

## Where credentials are
With the thread, as in Linux, and never changed in place. `nil` is root with everything, so a check is one comparison and a request one byte longer.
A request carries them to the home that decides. The process has a copy of its first thread's, for those who signal or inspect it.

Keeping them only with the process would have made libc's `setuid`, which signals each thread to make the call, a race: the second thread would find that it
had no privilege left.

## Who checks a path
| | | |
|---|---|---|
| each shard and inode checks | exact | a walk that is served from grants meets no home, so it would have to give up its grants. Not built |
| the walker, from a directory's attributes | what we had, for `capset` | those are not granted while names are being made, and reading them polls every shard: a round to each, for every file in `/tmp` |
| the walker, from a grant of the mode and owner alone | chosen | one round trip for each directory and kernel, and only `chmod` and `chown` recall it |

It is the basic protocol of `coherence`, unchanged. A user's create, rename and unlink cost the same two messages each as root's (`TestAUserPaysOnceForADirectory`).

The sticky bit depends on the file that a name stands for, which can change before the shard removes it. So the request names the file that was checked,
and the call starts again if the shard has another. A rename's refusal travels with it, since Linux gives `EINVAL` and `EEXIST` first, and only the
shard knows those. What is asked of an owner, as by `chmod`, is checked at the inode.

A create that was checked just before a `chmod` of its directory could at first land just after it. Linux holds the directory's lock for both. The two calls overlap, but
whoever made the `chmod` could then look twice, and find the name only the second time (`TestNoNameChangesAfterTheChmodThatForbidsIt`). Now the recall of the mode waits for
the calls that rely on it, which costs no message. Having the shard compare modes was the other way. It does not cover a rename that has left one directory and not yet reached the other.

A `chown` of a file in a sticky directory raced with its removal in the same way (`TestNoNameGoesAfterTheChownThatForbidsIt`). As we read Linux, it checks the owner before it locks the file, so
a `stat` can see this there too, but a listing cannot. The file's owner is now granted and relied on as a directory's is. That can cost a user one more round trip, for a file that was made on another kernel.
Having the recall of all the attributes wait would have cost none, but the removal needs the inode's turn to drop its link, and that recall holds it.

## What it costs
The host had no counters and a load of 60, so these are instructions under valgrind, before (4702047) and after (fcd7b8a), for root.

| | before | after |
|---|--:|--:|
| a lookup in the image | 4,650 | 4,763 |
| create, rename and remove | 38,571 | 39,238 |
| a burst of `day` | 132,638 | 131,436 |

Lua's sources, compiled side by side on 16 kernels, took 2,114, 2,230 and 2,563 messages before. As root they take 2,320, 2,562 and 2,363, and as `nobody` 2,377, 2,515 and 2,472.

## Limits that are a user's
`RLIMIT_NPROC`, `RLIMIT_SIGPENDING` and `RLIMIT_MSGQUEUE` count over the whole chip. A count at a home would cost every fork a round trip. Shares for each kernel
would need a second protocol for when one runs out. So they start as unlimited, and a call that one of them binds asks every kernel, in turn with others of its kind.

## How we know
`test/testdata/permissions.c` makes random calls with random ids and capabilities, on Linux and on a chip. It found two mistakes that the written cases had not:
a moved directory's own mode is checked after the sticky bit of the new name, and a `chown` that clears the set-uid bit clears the other too if the caller is not in the new group.
It also showed that the host protects hard links, as distributions do, so we do. After that, 192,000 calls gave the same answers.

**Wrong guesses.**
- The first runs of that program differed everywhere. Two arguments of one call each drew a random number, and the two compilers evaluate them in different orders.
- A verdict was remembered even when it was `ErrWait`, which cannot be saved. Every test on real instances passed, and the simulator, which saves at random, failed at once.
- To hold the stack to `RLIMIT_AS`, `setrlimit` unmaps its untouched part and lets it grow. A child of `vfork` would have done that to its parent.
