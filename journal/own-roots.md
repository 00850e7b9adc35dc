# Mounts, a root that can be written, and images that dpkg has made

## The problem
A job saw one folder of the host, and could install nothing. `go test -exec` failed wherever a test read `../testdata`, and `dpkg-buildpackage` needed `-d`. The bar for a
cure was that a job which asks for none of it pays nothing: a lookup in the image sends no message.

## A writable root is one more job's volume
`/job` already starts as an immutable tree, keeps only what differs, and can list its changes. So the layer is such a volume with the image as its base, and `--save-image` is a
copy-back whose changes go to the store. It needed no new protocol, and survives a kill because `/job` does. An overlay with copy-up was not built: it would have left lookups
in the image free for such a job too, but only if every kernel heard of every first change to a directory, which is the grant that a base has anyway.

Lua with `make -B -j8` on 8 kernels, three times each in turn, on a host at a load of 60, where times said nothing:

| | messages | `true`, mean of ten |
|---|---|---|
| plain | 2,465, 3,749, 3,738 | 21 ms |
| one `--mount` | 3,501, 3,720, 3,478 | 54 ms |
| `--writable-root` | 4,555, 4,883, 4,458 | 53 ms |

## Mount points are real directories
The fixed mounts are known by name, and a listing merges them in. Doing so for any path would have touched `mkdir`, `getdents` and the shards of writable directories. Instead the client makes a
tree that is the image with a directory at each mount point, and the kernel makes those that fall in `/tmp` or in another folder. A table then only redirects a lookup, and refuses a `rmdir` or a
`rename`. That tree is the 33 ms above. The table is behind a pointer in the process's context, and not in `Volume`, which every message about a file carries.

## dpkg does its own installing
Writing dpkg's database on the host was not built: it would have called packages installed whose scripts never ran, and the links that those make were already a list kept by hand. So
the files are laid out as before, and dpkg then installs the packages over them on a chip, with `--save-image`.

The first try took 64 s on the chip, of which 52 were unpacking. The scripts, which had been feared, took 4. So the host now recompresses each package from xz to zstd. The whole command, with
about 20 s of fetching and laying out, then took 49 s; and 131 s with a gigabyte of Java, sshd, dbus and debhelper, whose scripts all ran.

## No image
Of the tests of Go's standard library that pass under qemu-user, some start the host's `pwd`, `cat` or `sleep`, and about 600 its `go`, which qemu-user lets them. `go` can be built for riscv64 and mounted. For the others
a few programs are assembled by Go code, since the project needs no cross compiler and keeps no binaries. Raw sockets were refused with `ESOCKTNOSUPPORT`, which no program expects; `EPERM` is what a container says.

`runtime/pprof.TestTimeVDSO` failed five times of five, which had been put down to too few samples. It had 16,000, and none in the loop: a thread that spins on the clock is parked in the call, and its
timer was looked at when it woke there. A vDSO would have let Go unwind from that place, at a cost to every `exec`. Instead the timers are looked at a few instructions later, and the test passed five times of five.
