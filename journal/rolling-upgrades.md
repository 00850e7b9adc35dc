# Rolling upgrades

**The problem.** The version was one hash of all the source. So a release that changed only a report, or the Go that it was built with, drained the chip, ended its processes and copied all its files.

## Where the line is
| option | why not, or why |
|---|---|
| A number that a developer raises | It would be forgotten |
| A hash of the types that are encoded | It does not cover what they mean, nor a replay's ticks |
| A list of what is inside | A new package would be outside by default, which is the unsafe side |
| **A list of what is outside, which a test holds against the imports** | Chosen (`release/line.go`). The list is itself inside, so two builds that agree in the hash agree on the line |

A package is outside in one of two ways. Nothing inside imports it, and it imports no encoder: the harnesses, the models and reports, and the makers of images. Or it is imported, is no part of a replay, and can only compute: the rules for a host's cores.
The release's name is outside too. `cmd/rookery` and the Go toolchain never counted, but nothing put them in a running chip's place. Now `upgrade` compares the running binaries, so a mended `crypto/tls` rolls too.

**The line is narrow.** Of the 125 commits that changed the product between 0.3.0 and this entry, at most 3 would have rolled. The translator is the largest thing that might go outside, since it must agree with the interpreter.
But that is a test's word and no import's, and a release that mends a wrong instruction would halt a kernel whose log has the wrong result. All modules are inside, since `go.mod` is one file.

## How a host changes
Nothing that is stored changes, so there is no commit and no state between two: `chip.json` and `rookery.bin` stay those of the chip's maker, and to roll back is to roll.

| | chosen | rejected |
|---|---|---|
| who starts the new program | `rookery host` stops its instances and `exec`s. A service or a Slurm step sees nothing | To have it end: only a service would start it again |
| what it starts with | its share and its listening socket, by the environment. Callers wait in the backlog | Its flags: the chip file may have been edited, and under Slurm the port was any free one |
| how it is asked | a file in its state folder | An RPC, by which one command could roll all hosts. The chip's key would then run programs on them |
| turns | each locks a byte of its own folder, asks all others, and backs off at random | A decree: a killed upgrade would leave it behind |

A turn needs every wanted host to answer, and not only the members. Otherwise a program that cannot start would take the hosts out one by one, each 20 s after the last had been removed.

## What went wrong
`upgrade` once said that the host had ended. When a thread that is not the first calls `exec`, the first is a zombie for a moment. The host's lock is held just then, so both are looked at.

## Not done
Kernels are not handed over before their host stops. They are taken over as after a clean stop, so each waits for a replay twice. On one machine all guests stand still for a `down` and an `up`.
