# Replaying while the probes run

## The problem
No guest may stall for more than 3 s when an instance is lost at the peak of `workday`. At full size a kill stalled the victim's guests for 2.1 s, a pause for 2.7 and a cut for 3.0, and
another kernel's for 3.2. A kill is noticed at once, so its stall is all replay. Silence takes 1.5 s or more to judge, and the two added up.

## Options
| | |
|---|---|
| Fewer probes | Not built. They are what keeps a busy host from causing take-overs. |
| A checkpoint for each 1.0 s of replay, not 2.8 | At a quarter of the size it took 0.55 s off the stall, and 7 to 13% off the jobs an hour, in two runs each. |
| Backups that always execute | Not built. It doubles the cost of everything. |
| **A backup begins to replay once two probes have gone unanswered** | Built, with a bound of 2.0 s on the replay. It costs nothing while leaders answer. |

A standby is a leader with no term. It gets only committed entries, and nothing leaves it before its seat has been elected, so the rules of commitment and their models are unchanged. Both keepers
stand by, since either may win, and one copy is thrown away. None is begun on an overloaded host, where silence means little and each replay would cause more of it.

Afterwards, in one run each at full size, the longest delay of any call was 1.2 s for a kill, 1.6 for a pause and 2.3 for a cut. Checkpoints had become quicker to load meanwhile, so not all of that is this change's.
