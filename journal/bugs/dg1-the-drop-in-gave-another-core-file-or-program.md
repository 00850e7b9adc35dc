# The drop-in gave another core, file or program than qemu-user

All four were silent, and ended with status 0.

## `-cpu`
Properties were applied one by one to a set of bits, in which V is one bit. So `zve32x=true` gave all of V, `zve64d=false` did nothing, `zvbb=true` without V was dropped, `zfh=true,zfh=false` left Zfhmin, and to turn off any misspelt name that began with z passed.
Now the last value of each property is kept, the names are checked together, and the core goes through the same check as a chip file's `isa`. What Rookery cannot be is refused. A test tries each name, on and off, on four models.

| option | verdict |
|---|---|
| Build the Zve subsets | Not built. Each vector instruction would need a test of its element width, in the interpreter and the translator |
| Refuse `max,v=false`, which leaves Zve64d on under qemu 10 | No. It works in 0.3.0, its users want no vectors, and a vector instruction then fails loudly. The manual lists it as a difference |
| Keep the model `any` as `max` | No. It was not in the manual or in `-cpu help` |

## `-L`
Every walk of an absolute path looked in the sysroot, so `unlink` and `rename` changed it. qemu-user does so in a few calls only. `TestEachCallLooksInTheSysrootAsUnderQemu` makes 34 calls under both, on a file that one, the other, both and neither have. It uses qemu-user 7.2. One run against version 10, with `openat2` and `name_to_handle_at` added, agreed too. `acct` was not compared.
A surprise: `access` and `statx` do not look there, and a link that dangles in the sysroot counts as absent.

## The host's programs
Any program under /usr that the image also had was the image's, even a cross compiler of another version.

| option | verdict |
|---|---|
| Refuse every program of the host's | `system` and `popen` would fail, and with them much of glibc's suite |
| Warn at each swap | The wrong compiler would still run, and tests compare their stderr |
| Run it on the host | It would need the job's descriptors, signals and files outside the chip |
| The image's stand in only for shells and standard utilities | Chosen. The others fail with ENOEXEC, and the command says why when the job ends |

## `binfmt_misc`
With the flag P, Linux passes the path and then the original `argv[0]`, and says so in `AT_FLAGS`. With O it also leaves a descriptor open, which the program inherited. Both are now read from the auxiliary vector.
