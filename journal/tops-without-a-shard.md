# A true `stat` of `/tmp` without a shard

`/tmp`, `/var/tmp`, `/dev/shm` and `/root` are spread over up to 32 shards. A shard changes freely, and the home polls it when somebody wants the attributes.
With a shard's kernel blocked, a `stat` really touched the folder and gave one link, so that `df` answered. That is a wrong answer, and any wait of 7 s gave it.

`df` makes a plain `stat`, which cannot say that it wants no times. So the only way to have both is that the home knows beforehand.

| option | verdict |
|---|---|
| `stat` waits | Exact, but `df` waits too |
| The home polls a shard soon after it begins to change | Not built: `df` would still wait for a kernel that was blocked while it was busy there |
| Use the time of the shard's report, which comes before a change | Not built: the change may then fail, and links are not counted |
| Every change waits for the home | Not built: it would undo the loans of names, and make one kernel serve all |
| A call has its shard publish after the change, and waits for that. For the next 10 ms that kernel's calls do not wait, unless they change the count of links, and the last is published behind them | Chosen: `fs/publish.go` |

Polls stay, so with all shards a `stat` is as exact as before. Without one, the links count every call that has returned. The time is exact, unless the kernel was blocked within 10 ms of a burst's end.
It is then up to 10 ms early, as Linux's coarse clock would give it, and becomes exact when the shard is back. A call that has not returned may be missing.

It costs three messages in 10 ms for each kernel that keeps changing names directly in such a folder, or six with the late one. Four threads that made 4,000 files in a simulated second sent 1,145 messages, where 400 had been the test's bound.
Folders below, such as the day's, pay nothing. A change of such a name now always needs the folder's home, as the first after each `stat` did before.
No model in spec/ has it: a publication is a poll's answer that nobody asked for, on the same channel. `TestATopIsTrueWithoutAShard` compares both answers after random calls.

| 16 kernels on 8 cores, three runs, directly in `/tmp` | before | after |
|---|---|---|
| 20 small compiles | 0.91 to 0.92 s | 0.80 to 0.96 s |
| 60,000 files made and removed | 0.88 to 1.01 s | 0.97 to 1.32 s |
| 3,000 directories made and removed | 1.25 to 1.29 s | 2.43 to 2.63 s |

The guess that an allocation in each call was the second row's cost was wrong: with it that took 1.28 to 1.36 s.

## The second reading of the scrub of chunks
The fix holds for what it was made for. Two holes were left, both found by reading and now closed:
- A chunk that another program had removed counted as untouched. With over 256 chunks, and any chunk file that no log named yet, the look could pass over it too.
- A scrub's read cleared a suspicion that the look had raised meanwhile, and the look had used its news up.

`up` takes an instance for ready after 2 s of reading back. Only `status` has the remark, and only of `status` is that promised.
