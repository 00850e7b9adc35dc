# oc1: a lock ended while a child of a host's program had the descriptor

**How it showed.** After `( flock 9; ./start-server ) 9>lock` a second lock was granted. A program that locked 9 again hung, and an unlock could miss.

**Found by** a model that tested the fixes of `rookery riscv64` that followed c3ad71be.

**Cause.** va1's fix gave the program another description than the one that owned the lock, and counted any description that had ever asked for one as an owner.

**Fix.** A description that owns a lock in its folder is relayed, and its relay keeps it until no process of the host's has the pipe, even after the end of its bytes. One that has given its lock up is shared like any other.

**Test.** `TestAHostsProgramSharesItsDescriptorsAsUnderQemu`, "a lock that a child keeps", "a lock that ends with it" and "a lock that was given up".

**Cost.** The program cannot seek in such a file. The client looks every 10 ms while a child keeps one that is open for reading.

**Left.** The program's own lock calls on that pipe change nothing, as in c3ad71be, and the lock ends with the command.
