# e26: small ways in which a folder came back other than the job left it
| showed | cause | fix |
|---|---|---|
| a hard link to an unchanged file came back as a copy | the survey left the old name out | `withOtherNames` lists it too |
| so did hard links to a symbolic link | only regular files were linked | all are |
| a file that was replaced by a FIFO kept its bytes | a skipped name had no removal | it has |
| a file of the year 2400 was seen as of 1815 | its nanoseconds wrapped | `hostfile.Nanoseconds` takes the nearest time that fits |
| `attach` told of a false conflict | it removed a directory that an earlier client had replaced | it looks first |

**Tests:** `TestOddFilesComeBackAsTheyWereLeft`, `TestADirectoryThatIsReplacedAlreadyIsNoConflict`. **Cost:** a file that gets another name is written anew on the host.

**Found by** the search for bugs at a93e484.

**Later:** a file of 2400 that the job renamed, or whose mode it changed, came back as of 2262. It now gets the exact time of the file that it was (`giveExactTime`).
**Test:** `TestATimeThatTheChipCannotHoldComesBack`.
