# a9: after `attach`, input that was lost with the first client passed for its end

**How it showed.** The client of `wc -l <input` was killed, and `attach` had no input of its own. The job counted 165,668 lines of a million, with status 0. `attach <input` gave it the first part twice.

**Found by** a reading of what the documents and the journal admitted at a93e484.

**Cause.** A client that attached simply went on with its own stdin, and knew nothing of what had come before.

**Fix.** The job keeps what kind of stdin its first client had, and how many bytes earlier clients have sent. Given the same file, and if no client in between has sent another, `attach` goes on after those. With other input it says where the two were joined, unless the job began with no input and is fed by one `attach` after another.
If the job asks for more and `attach` has none, it ends with 125 and says not to trust the result. The job keeps that, as it does a client's error in reading, so a later client says the same. A job that was detached, had no input, or does not read it, is as before.

**Tests.** `TestInputThatWasLostWithItsClient` and `TestInputThatWasCutShortIsToldToEveryClient`.

**Cost.** `Start`, `End` and `Attached` have new fields. The status is 125 also if the first client's pipe happened to have nothing more to give, which nobody can know.
