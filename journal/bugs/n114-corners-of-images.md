# n114: three corners of images
| how it showed | cause | fix | test |
|---|---|---|---|
| `image import` took an x86 folder whose `/bin/sh` is an absolute link | `os.Root` refuses such links, and a shell that cannot be opened passes | links are followed within the folder | `TestAShellIsFoundThroughAnAbsoluteLink` |
| With a link at `/etc`, `/etc/passwd` or `/etc/group`, `--user NAME` was refused, and a number got the wrong group and home | `accountOf` followed no link | `Tree.Reach` | `TestAccountsAreFoundThroughLinks` |
| With a mount at `/opt/app/src`, `mkdir -p /opt/app` succeeded, and the saved image had no such directory | the way to a mount is added to the job's root, but the image was derived from the chip's | the directories above a mount point are saved too | `TestASavedImageHasTheWayToAMount` |

**Found by** an independent tester.

**Cost.** A saved image has those directories even if the job did not want them.
