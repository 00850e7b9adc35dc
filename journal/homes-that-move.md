# Homes move only when nobody else holds anything

**The problem.** The design lets a process move with its homes, and warns that order per pair means nothing once a home moves: grants need
versions, homes a count of moves, and a recall can overtake its grant. Popcorn Linux's reported bugs gather just there.

**The choice.** Avoid it. A process moves whole only if it has one thread, no other kernel has ever joined it, and no request is in
progress on it (`Process.Movable`). Its address space then takes a new name. Nobody knew the old one, so no message can be meant for it.
A thread of any other process moves alone, and the homes stay. Pages also always pass through their home, never from owner to owner.

So each piece of state has one ordered channel to each holder, for grants and recalls both. There are no versions, and no recall waits for
a grant. Only a process's *number* is chased, by a pointer on each kernel that it left. Each pointer leads forward in time, behind the
hand-off itself, so the chain ends; it is at most one hop for each kernel.

**What it costs.**
- A page that goes from one far kernel to another takes four messages in a row, and not three.
- A process that has once had a far thread never moves whole again, until it calls `exec`.
- A process above 4 MiB that asks to move goes as a thread alone, and its calls on descriptors are then round trips.

The other design was not built, so these costs are not measured against it.

**Process groups** had a like choice. Listing every member at the group's home costs a message for each `fork` and `exit`, and still
misses a child forked during a signal. A group lists only the members whose parents are not members, and a signal walks down from those.
