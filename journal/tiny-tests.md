# Tiny tests: the same client, with less to do

## The problem
An empty program through `rookery riscv64` made 0.36 of qemu-user's rate one at a time, and 0.23 four at a time. [drop-in.md](drop-in.md) has the earlier steps.
Figures are from 32 kernels on 4 virtual EPYC cores of a crowded host, with `power` and a new static program each time ([the script](experiments/tiny-tests/tiny.py)). qemu-user 7.2 took 9 ms there, of both kinds.

| ms of CPU, before | |
|---|--:|
| the client: Linux, the C library and Go's start; the packages' initialisers | 4.5; 5.0 |
| the client: 60 calls of `signal.Notify`, each of which switches threads twice; parsing `corvid.toml` for three facts | 2.2; 1.2 |
| the client: the rest, mostly first uses of JSON, gob and the codec, and checks of paths | 4 |
| the folder's server, of which storing the program twice | 10; 3.9 |
| kernels; keepers | 8; 6 |

The job started on any big core, so its start and its end made seven round trips to the folder's gateway, and a fourth flush.

## What was built
| change | by itself |
|---|---|
| **The job starts on the gateway,** on one host. A long one is placed from there as any new program is | The chip's CPU 22 to 25 ms for 29 to 31; four at a time 16 for 25 to 28, and 90 tests a second for 63 to 69 |
| **The command's own handler takes all of a job's signals** ([before-the-runtime.md](before-the-runtime.md)), so two threads are never made | 1.9 ms of futexes became 0.3, by the profile. `run` and `exec` gain too |
| The usual cores are a table, and the chip's description is not parsed twice | 1.4 ms, by the profile |

`signal.Ignore` is how package os is kept from dying of SIGPIPE, and it drops one that is pending. `TestTheEmulatorDoesAsQemu` caught that.

| 256 kernels on 32 quiet cores; tests a second in three runs | qemu-user 7.2 | before | after | share: before; after |
|---|--:|--:|--:|--:|
| static, one at a time | 101 to 115 | 24 to 27 | 39 to 40 | 0.24; 0.37 |
| static, four | 370 to 396 | 85 to 88 | 122 to 129 | 0.22; 0.33 |
| dynamic, one at a time | 55 to 62 | 19 to 20 | 36 to 38 | 0.33; 0.66 |
| dynamic, four | 193 to 226 | 70 to 74 | 110 to 118 | 0.33; 0.54 |
| static, 32. The script itself starts only about 420 a second | | 279 to 298 | 303 to 314 | |

There the client takes 18.5 ms for 22.5, and the chip 24 for 45. With 256 kernels the client also spends 1.2 ms on checking who owns each socket.
A new program makes five files, two copies and three for its check. On ext4 each took up to 1.7 ms after many had been removed.

## The floor, and why there is no resident client
A package that imports only `syscall` is initialised before nearly all others, so a stub could live in the same binary. [We timed that](experiments/tiny-tests/before-the-initialisers.patch), in 100 shuffled turns:

| median ms | wall | CPU |
|---|--:|--:|
| the least program that links the C library | 3.5 | 3.8 |
| the command, ending before the initialisers | 4.2 | 4.5 |
| the command, ending after them | 9.1 | 10.5 |
| the same, with 1.5 MiB of heap faulted in at once; with a huge page; with one core; with a large first stack | 9.4; 9.9; 9.1; 9.3 | 10.6; 10.8; 10.1; 10.5 |
| qemu-user, the whole test | 9.5 | 8.9 |

**So the command takes as long to start as qemu-user takes to finish.** After that come three flushes and the guest, about 9 ms. A stub and a resident client would by these figures make about 0.7 one at a time, and 0.4 side by side.
They were not built. The resident would hold every running test's streams, so its death would fail tests that today survive any process of the chip's. And a host program, a terminal, a lock or an inherited
descriptor must be the command's own, so the present client would stay as a second way.

| also not kept | |
|---|---|
| A small program in the log, and not in the store | Its bound, the same program again and again, is 26.8 ms for 26.9, and 4 ms less CPU: it is stored while the first two flushes are made. Three logs of 500 KB would cost more than that |
| [The codec names its types at first use](experiments/tiny-tests/lazy-registry.patch) | At most 0.9 ms, and two types with one tag would no longer stop the program as it starts. Not timed |

## CPU time
A parent is told only what its children have really used, so a guest that runs in another process cannot be added. [The options](harnesses.md#cpu-time) stand, and so does `ROOKERY_CPU_TIME`.
