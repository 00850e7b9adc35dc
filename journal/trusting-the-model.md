# How far the modelled time can be trusted: each goal, and its figure

All goals are met but one: **blind, the model picks 17 winners of 24, where 9 in 11 would be 20.** Two designs were tried for that. One more is met only if the recording is not counted, or the host is quiet.
Times of the host are from two cores of an EPYC that others kept at a load of 90 to 250.

| goal | today | designs, and the bound | the miss |
|---|---|---|---|
| a median error under 25% on the held-back half of a real board | Blind: 5.2% (C908), 23.9% (P870) and 25.0% (X280). With the first design, 16% (A100) and 18% (C920v2) | [Two](blind-boards.md). The fitted halves have 4 to 13% | The X280 is on the line |
| 9 winners of 11 there | Blind: 7 of 8, 4 of 9 and 6 of 7. With the first design, 13 of 18. The shipped models have 38 of 44, which is not blind | The same two, and seven kinds of keys. The fitted halves have 23 of 26 | **3 winners of 24.** Cores in order pass, with 21 of 24 over both trials. Those out of order have 9 of 18 |
| within 25% of gem5's core in order | CoreMark 1.491 ms for 1.464, +2%. By rows 6.82 for 6.217, +10%. By columns 37.96 for 37.75, +1% | [One](modelled-cores.md#against-gem5) | None |
| broadcast unmaps saturate within 10% of arithmetic, and those to holders do not | −0.6% where links limit, and −1.0% where cores do. Holders go over 20 times as fast | [Messages one by one, and a broadcast as a whole](modelled-fabric.md#a-broadcast-as-a-whole) | None. There is no real fabric to check against |
| an OpenMP stencil on 64 cores is sound | It is, and within a tenth of arithmetic where pages and threads are free | [Three mends](modelled-fabric.md#openmp) | None |
| the three failures, ours against naive | Unmaps 1.2 against 4.5 ms. A hot page 125 against 501 ms. The median revoke 0.81 against 6.3 µs, and 1.4 with 3 replicas | | None |
| `model` takes under a tenth of the run | Of its CPU time: the naive storm 6.6, 9.1 and 7.6%, where it took over half. The page that bounces 9.2, 9.4 and 9.4%. Both with our kernels 2 to 5%. Compiles 2 to 3% | Two for the storm. Its bound is our kernels' 4 to 5%, which is reading and playing the record | None, with little to spare. By the clock the worst was 9.6% |
| twice ZSim's 94 million instructions a second for each host core, with caches and a fabric | `model` does 9,000 million on 17.8 billion of compiles. With their recording it is 155 million, and 140 on 3 billion | [Two](records.md#what-it-costs). The bound is the plain run, at about 2,000 million | **With the recording, 17% short on this crowded host.** At a load of 60 to 90 it was 227 to 259, and that code is unchanged. ZSim was not run |
| instructions of the designer's own | [Built](custom-instructions.md), and charged in reports | | None |
| old chip files load, and a bad key is named | The chip files of 0.1.0 and 0.3.0 load. Of 30 ways to save a file with the new keys none is misread, and each refusal but an empty file's has the line | | None |

## To repeat them
- **The boards:** [blind-boards.md](blind-boards.md#to-repeat-the-second-trial).
- **gem5:** it was not run again, and its times are [the old ones](modelled-cores.md#against-gem5). Run with `--report` on `model = "minor"` at 3 GHz, with `call_cycles` and `fault_cycles` 0. CoreMark is as there.
  The matrix's program had been lost, so [matrix.c](experiments/blind-boards/matrix.c) was written from its description. That may be why its rows are 10% out, where they were 4%.
- **Saturation:** `go test -v -run BroadcastUnmaps ./internal/observe/insight`.
- **The stencil, the three failures, and custom instructions:** `./test.sh only -in test 'OpenMPStencil|TheTutorialStudies|CustomInstructionsAreCharged'`. The second runs [the tutorial's commands](../docs/tutorial.md#study-the-three-failures) as they stand.
- **The tenth:** `time` the tutorial's `run --record`, which starts its own chip, and `model` with one `--chip`.
- **The rate:** record `cc -O2 -c` of CoreMark's five files side by side, once or six times over, on a mesh of 8 `x60`. Divide the report's instructions by the CPU time of `run` and `model`.
- **Bad keys:** `go test -run 'ABadKey|AsPeopleTypeIt' ./internal/control/chip/config`.
