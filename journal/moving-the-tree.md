# Moving the tree

**The problem.** `internal/` had 26 folders side by side, so the two layers could not be seen in it. Many names were private words, which a reader had to learn before reading anything else.

| was in `internal/` | is in |
|---|---|
| replica, instance, members, sim | `replication/` |
| image, image/store (now store), hostfile | `storage/` |
| chip, client, salvage, debian | `control/` |
| insight, web, gdb | `observe/` |
| check, bench, rig, seeds, stamp, demo | `harness/` |

| was | is |
|---|---|
| steward, pulse, roster | controller, heartbeat, membership |
| errand, office (between hosts) | RPC, RPC server |
| errand (on a page) | remote atomic |
| heir, outlay (in `replica`) | successor, reservation |
| tenure (of a page), toll | owner epoch, surcharge |
| mood, estate, autopsy | group state, home state, crash report |

**How.** Identifiers and comments were rewritten token by token, a word at a time, and only in the packages where the word has that meaning. String literals were left alone,
so that names in commands, flags and files stay. Planted bugs that quote source text were rewritten with it.

**What went wrong.** One planted bug names the subtest that must catch it. The name was rewritten in the planted bug and not in the subtest, which is a string, so no test ran and the bug passed.
The test of planted bugs said so. Tests that pick messages by the name of their type needed the same care.

**What was not renamed.** *Seat*, *keeper* and *decree* are in commands, files or messages that users see. *Escort*, *handback*, *chain*, *standing* and *post* belong to the commit path,
and *room* and *shed* to the accounting of disks. Both are to be redesigned, and renaming them first would be work done twice.

The programs and patches in [experiments/](experiments) were left as they were, and apply to the commits that their entries name.
