# Exporting a million files

**The problem.** Jobs make a million files in 20 s, and `export` had not ended after 300. With 32,000 files on 8 of 16 kernels it had not ended after 40 s, and had sent 219,000 messages, each with a commit of its own.
The proxy makes its calls one after another. It lists, reads attributes, opens, reads and lists again, and each of those is a round trip to the file's kernel.

| option | |
|---|---|
| more proxies for the listing | Each still pays a commit for each call. Six would take a sixth of hours |
| a bulk call in the kernel | An upgrade runs the proxy on old releases too |
| **the proxy goes to the files** | Chosen. Every release has a file's kernel in its inode number, which `getdents64` gives. So the proxy sorts each step's files by kernel, and moves once for each (`chipfiles/homes.go`) |

An archive is in the order of its paths, where kernels may alternate. So a reader takes the small files of its 8 MiB kernel by kernel, and keeps their records until their turn.
`up --from` moved to the next kernel after 16 MiB, also in the middle of a directory, whose other names then each took a trip. Among small files it now waits for the next directory.

On 16 kernels and 4 shared cores, with `power`, in directories of 1,000 files of a few bytes; single runs:

| files | export | its messages | `up --from`, with its check |
|--:|--:|--:|--:|
| 32,000, before | over 40 s | over 219,000 | |
| 32,000 | 4.0 s | 2,600 | 10 s |
| 1,000,000 | 86 s | 42,000 | 238 s |

**What is left.** A file whose directory is on another kernel still takes a trip for its name, if that directory is spread or has over 1,024 names. So one directory of a million files is still slow.
