# n86: the wrong program ran, if the way to a mount led through a link of the image

**How it showed.** `rookery run --dir job --mount tools:/usr/lib/tools bin/p`, where `job/bin` is a link to `/lib/tools`, ran the host's `./bin/p`. In Debian `/lib` is a link to `usr/lib`.
**Found by** a third tester of the clients, who attacked the fix of [n62](n62-program-behind-a-link-to-a-mount.md).

**Cause.** The image's links were not followed, in the program's path or in that of a mount.

**Fix.** Both are resolved through the image and all the folders.

**Test.** `TestAProgramBehindALinkOfTheImageToAMountComesFirst`. **Cost.** None.
