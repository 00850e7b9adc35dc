# Names are granted by suffix

## The problem

Over half of a compile's system calls are about paths. Those in the image are local. The rest are in `/job`, whose directories have a
home on another kernel, and most of them fail: the compiler looks for each system header in every `-I` directory first, and for a
`.gch` beside each header. Meanwhile the same build makes an object file in the same directory every few hundred milliseconds.

So "not there" has to be granted wholesale, or each probe is a round trip. And making `lapi.o` must not take that grant back from
every kernel that is compiling.

## Options

1. **One name at a time.** A name that is there is granted. One that is not is asked for each time.
2. **The whole directory**, as its difference from the immutable tree that the job started with. Any change recalls it.
3. **By suffix.** A name is in one of 63 classes, by a hash of what follows its last dot. A lookup is granted every class that has never
   been changed, which takes 8 bytes, and the class of its own name if that has been left alone for 20 ms and is small. A change recalls
   one class. Programs look for files of one kind and make files of another.

The first two are one-line changes to the third: grant no class in `shard.grant`, or have `classOf` give one class. We counted the
requests between kernels in real builds with `make -j8` on 256 kernels, one run each. The host was shared, so there are no times, and
counts vary by about a tenth with where processes happen to be placed.

| lookups / all requests about files | Lua | Lua with `-I.` | zlib with `configure` and tests |
|---|---|---|---|
| one name at a time | 621 / 1,607 | 2,509 / 3,526 | 1,105 / 2,437 |
| whole directory | 224 / 839 | 440 / 1,225 | 491 / 1,780 |
| by suffix | 202 / 939 | 179 / 879 | 426 / 1,637 |

We kept suffixes, because their cost does not grow with probing. We had expected the whole directory to do much worse, with a recall from
dozens of kernels for each object. It did not: a build with `-j8` stays on few kernels, and a directory that has just changed is not
granted at all. Where nothing is probed it is as good.

The same grant vouches for files. While a name's class shows no difference from the base, its attributes and bytes are the base's, and
any kernel reads and maps them from the disk. The first change to such a file first makes its name differ (`exposeName`). So a compile on
a cold kernel asks once for each directory, and not at all for its thirty headers, and a job of 100,000 files starts with no work in any kernel.

## Two smaller savings

**The asker gives its grant up unasked.** A program looks for a name and then makes it, so the one holder to recall from is often the
kernel that is waiting for the change. It now drops its copy first, and says so in the request. That is safe only if no grant is on its
way to it, so it says so only while it has no lookup under way. Recalls of names fell from 93 to 62, 94 to 58 and 155 to 102 in the three builds.

**A small file comes with its attributes.** Up to 64 KiB of a file that has never been mapped for writing is part of the grant of its
attributes, so opening and reading it takes one round trip and not two, and no request for each page. On 64 kernels, two runs each:

| all messages (requests for pages) | by pages | whole |
|---|---|---|
| Lua, sources in the job's base | 2,689 (330), 3,641 (362) | 2,981 (156), 3,204 (196) |
| Lua, sources first copied to `/tmp` | 5,220 (1,348), 5,874 (1,350) | 3,268 (193), 3,345 (156) |

It makes no difference that we could see when only objects are read, and saves two fifths when headers are files that the job made.

## What it costs now

About 28 requests about files for each Lua object, in about 95 messages of all kinds, against 1.3 billion instructions. In a profile of
zlib's build, all system calls together were 1.7% of the host's time, and walking paths 0.3%. A six-name path in the image takes about
0.4 µs on the shared host, and the walk allocates nothing. Creating, renaming and removing a name in another kernel's directory are one round trip each,
and none in one's own. `internal/kernel/fs/cost_test.go` holds these counts.

## Rename

A rename claims the old name, and the shard of the new name decides. Claiming the two in a fixed order would avoid deadlock, but then the
new name would sometimes be reserved before the old is known to exist, and `rmdir` would find a directory not empty that always was. So
the old name always comes first, and a rename that would have to wait out of order lets go and tries again. `rmdir` does the same when
the only names left are claimed. Moves of a directory to another parent go one at a time in each volume, as on Linux, so that they cannot
make a cycle.

Random races are checked for linearizability against small models, and calls of every kind against "it is still a tree, and nothing is
left afterwards". We planted nine bugs. Eight made a test fail or hang. The ninth let a name into a spread directory that was being
removed, and `TestOnlyAnEmptyDirectoryIsRemoved` was written for it.
