# A page goes straight from owner to owner

## The problem

A write to a page that another kernel owns took four messages in a row: to the home, to the owner, back, and to the asker. Each is a commit at
its receiver. A queue of writers moved at two hops a turn. `xz -T16` missed its bar on that ([hot-pages.md](hot-pages.md)), and so does every mailbox
of `day` and every barrier.

## The design

The home lists the asker as the next owner at once, and forwards its request to the present one, who answers it with the page. That owner may not
have the page yet either. So the queue is a chain through the waiting kernels, and the home is not on the page's way. Only writes to private
memory go like this. Reads, guesses and files are recalled through the home as before.

The old protocol rested on one fact: grants and recalls left the home on one ordered link. That is gone, and four things had leant on it.

| what can now happen | the mend |
|---|---|
| A recall overtakes the page | The home numbers each *tenure*, and a recall names the one to wait for |
| An unmap meets a chain | It names the last tenure, and makes the earlier owners pass the page on without holding it. Left to their holds, a thread that had pinned one page of the range and waited for another would deadlock with it |
| An owner gives the page up as it is told to pass it on | The home keeps the bytes, and passes them on when the request comes back. We first meant to answer "try again", but then a recall of the *last* owner can find nothing while the only copy is still on its way home |
| A futex wake overtakes the request to sleep, which used to travel ahead of the page | The request dates its copy. If a wake in a later tenure came first, the word is checked again |

## Figures

On a quiet 32-core host, one run each; xz twice.

| | through the home (2198016) | owner to owner (4baee00) |
|---|---|---|
| messages for a turn of two far threads | 4 | 3 |
| `hotpage`, turns a second | 2,019 | 3,412 |
| ten pinned writers: million adds a second; transfers a second; the slowest's part | 472; 61; 0.66 | 439; 66; 0.65 |
| `xz -T16` on 64 kernels, s | 9.02, 8.70 | 7.15, 7.14 |
| `unmap`, the mix at scale 0.2, a second | 16,427 | 17,371 |

## A far caller is not recalled

A thread of `day` that takes a region from its neighbour protects it, reads it and unmaps it. That was 8 hops, of which 2 were the home recalling the
range from the very kernel that was waiting for its answer. Now that kernel gives its copies up before it asks, and asks for a small protected range
right behind the `mprotect`: 4 hops (`TestFarCallerIsNotRecalled`). With the mailbox, a trade is 7 hops and not 12.

Dropping the copies *with the answer* looks simpler, and is wrong: the home has made the change by then, so a second `munmap` could return while
the first caller's other threads still use the range. Giving up first has its own race, a grant that crosses the request. So both sides count grants.

## An endless `mprotect`

A far thread asked for a mapping, and the next `mprotect` of a loop recalled it before the thread had run. The guest test
`endless_mprotect_starves_nobody` did not finish in 100 s. Now an access that has its mapping pins it until it has run, and one that must ask again
stakes it out, for twice as long each time up to 128 ms. Only `mprotect` waits for these, and only by the clock.

## What the checks found

`spec/pages` now has hand-overs, far callers, futexes, and the offers and holes of [unmap.md](unmap.md). Nineteen wrong variants fail.

- **The model** found a missed wake in 17 steps. We had dated only an *owner's* request to sleep, since a reader's copy is recalled through the home.
  But a reader may already have asked to own the page, and then hands it on in silence (`wake_overtakes_a_readers_sleep.txt`).
- **Writing that down** showed an older one. A thread could change a word, move, and make its wake from another kernel, ahead of a sleeper that it had
  left behind. A wake now reads its word (`wake_from_another_kernel.txt`).
- **The random fight** found two that the model cannot, having one page and no way to forget. At seed 178, a kernel had erased the tenure that a recall
  then waited for. At seed 6,003, an offer that had been taken up was counted as a grant, made up for a grant of *another* page that was on its way, and
  left that page behind after an unmap. The second was on main for half an hour: the default is 1,000 seeds. 60,000 pass after its mend.
- **A trace of xz** showed a cost that no test did. Readers may now drop a copy unasked, so we sent the bytes again with every grant to write. A reader that
  asks to own its copy now promises to keep it.
