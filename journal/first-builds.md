# The first build as fast as the second

## The problem
A first C++ build took 1.35 times as long as a warm one. A compiler is translated four times as its samples come in, and translations are named by Rookery's build, so every upgrade began again.

## The options
| option | verdict |
|---|---|
| Images carry translations | 150 MB for one compiler, for one build of Rookery, and host code from a stranger |
| Profiles in Rookery's binary | Stale at Debian's next point release, and of no use for other images |
| Profiles beside the image's name, in the store | No registry or archive would carry them |
| **Profiles as files of the image** | **Chosen.** Every format carries them. Debian's 12 take 0.8 MB, of which `cc1` and `cc1plus` are 0.76 |

The samples behind each generation are saved in the cache under a name that has no build in it. A text that finds a profile goes straight to that generation, and is sampled on from there.
`--save-image` does not add profiles unasked: an image would then depend on what else its host had run.

`image debian` trains on the workloads' C and on one C++ file that instantiates much of the library, at three levels of optimisation. That takes both compilers to generation 2 of 3.
It is deliberately not Lua or zlib, which `bench build` times.

## The gain
Lua's sources with `xargs -P8 gcc -O2 -c`, on 32 kernels and 8 cores of a very busy host. Wall seconds, in two rounds.

| no translations | `image warm` itself | the first after it | the second | the third |
|--:|--:|--:|--:|--:|
| 5.3, 5.8 | 3, 3 | 4.5, 4.9 | 4.7, 4.3 | 4.8, 4.9 |

So the first is within the scatter of the later ones. C++ was not timed, nor a chip on several hosts, where each has to run `image warm`.
