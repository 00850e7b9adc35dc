# K26: `attach` guessed its place in piped input that repeats

**Found by** the models that wrote the streams, which listed it as a limit.

**How it showed.** Without its note in `$TMPDIR` it took the first place that fitted, with status 0.

**Cause.** The lack of a note also meant that nothing had been consumed.

**Fix.** The note is written before anything is sent. Without one, two places that fit give 125.

**Test.** `TestAttachDoesNotGuessItsPlaceInAPipe`.

**Cost.** One small file for each lasting job that polls or reads a pipe.
