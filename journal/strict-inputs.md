# Reading inputs strictly

**The problem.** Inputs were taken for something else with no word: `latency = 2` was 2 ns, `"0ns"` was 1 µs, `--timeout -5s` and `--pids 0` were no limit, `--kernels 010` was 8,
`--mount a:/b:ro,z` was a writable folder named `/b:ro,z`, and `bench` dropped `--host-memory`. A chip file of 60 KB took over 1.5 GiB, and a layer of 1 KB over 25 s.

| question | options | choice |
|---|---|---|
| Where are flags checked? | In each command, or by wrapping all values by their type | By type, so a new flag is covered unasked |
| A flag given twice | Refuse all; let the last count | The last of a setting counts, since wrappers and `bench` itself rely on that. A second folder or output is refused, since the first would be lost |
| `latency = "0ns"` | An ideal fabric; refuse | Refuse. Stored descriptions use zero for the default, and `"1ns"` is as good |
| `bench --duration` for a workload of fixed size | Refuse; say so | Say so. Refusing was tried, but the audit gives one duration to a series of workloads, as users' scripts may |
| Several variants of riscv64 | The first, as the OCI specification suggests; the least demanding | The least demanding: an image is made before its chip is known |
| A lone top folder | Refuse; always enter; enter if it holds an image | The last. A tree with only `/data` is a fair image for a program that is carried in |
| A batch job on other nodes | A new folder for each job; refuse | Refuse, and name `--nodelist`. The manual promises that a later job resumes the chip |
| Names in messages | `%q` at each place; escape when printing | When printing, for each argument. The format keeps its own tabs and newlines |

**Wrong guesses.**
- That a limit on a chip file's size and depth was enough. One table with a name of 500 KB, above 60,000 keys, still passed 1.5 GiB in 3.7 s, since the decoder keeps each whole key. So keys have a limit too.
- That a limit on an archive's holes was enough. Of a hundred sparse files of 60 GiB, the first is within it, and would be hashed before the second is seen. Sparse members are small,
  so the first MiB of an archive is now looked over first. One that hides them behind more real data is still refused only when the limit is reached.

**Results.** Single runs, on a shared host. A chip file of 4 GiB, one with 30,000 dots, one of 3 MB of `[`, a layer 400,000 deep and a tar with 8 TiB of holes are each refused
in at most 0.1 s and 8 MiB. A report of 4 GiB takes 0.1 s and 34 MiB.
