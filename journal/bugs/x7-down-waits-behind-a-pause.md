# x7: `down` waited for a minute behind a `fault pause`

**How it showed.** Once in 1,405 rounds of racing `up`, `down` and `fault`, a `down` was still waiting after 30 s. With `fault pause` and `fault resume` each in a loop beside them, it came within 20 rounds.
The first sighting left no record, so it is not certain that this was its cause.

**Found by** the search for bugs at a93e484.

**Cause.** A pause sent one signal, and held the chip's lock until it saw the process stopped, or for a minute. A resume takes no lock, and could undo the signal before that was seen.

**Fix.** The pause repeats its signal until it sees the process stopped (`Chip.pauseHere`).

**Test.** `TestAPauseThatCrossesAResumeEnds` in test.

**Cost.** None.

**Still open.** The same report has an instance that outlived a `down` by 27 minutes after its disk had been frozen. It left no dump, did not come again in 282 tries, and has not been explained. `down` kills what has not ended after two minutes, and does not succeed while an instance lives.
