# n47: the wrong program ran, if the right one was behind a link

**How it showed.** `rookery run --dir job bin/p`, where `job/bin` is a symbolic link, ran the host's `./bin/p` in its place. From inside the folder it ran a copy in `/host`, away from its libraries. **Found by** a tester of the clients.

**Cause.** A program is carried in unless the job's folders have it, and that look followed no link.

**Fix.** It follows the links inside the folder.

**Test.** `TestAProgramBehindALinkOfTheFolderComesFirst`. **Cost.** None.
