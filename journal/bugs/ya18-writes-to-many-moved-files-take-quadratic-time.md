# ya18: writes to many moved files took quadratic time

**Showed** After the host had moved 1,500 open files to a new directory, a write to each took 77 to 85 s in all. It now takes 9 s, against 0.6 s where they stay.

**Found by** a model that tested the unchanged programs before 0.5.0.

**Cause** Each file that had lost its name had a tracer, and each tracer listed the directories on the way by itself.

**Fix** A tracer makes do with any listing that was asked for after its own question.

**Tests** `TestOpenFilesThatMoveTogetherShareTheirListings`: 40 files took 80 listings.

**Cost** None.

**What is left** A smaller square. After each report and each fetch the server looks at every held file that is restless (`noteRest`, `noteRestlessBefore`), which is a fifth of the run's CPU time by `perf`.
