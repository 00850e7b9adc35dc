# ya8: a job read every key in its folder but that of its own command

**Showed** The administrator's job printed `ann.key`, and the key worked.

**Found by** a model that tested live folders at c3ad71be.

**Cause** Only the command's own key file was hidden.

**Fix** `user add`, `host` and `--connect` note the path in `keys/` of the store. Every noted path that still has a key is hidden.

**Test** `TestEveryKeyThatWasNotedIsHiddenWhileItIsOne`.

**Cost** Each job reads the noted keys.

**Left** A chip's key is random bytes, so a copy that no command has used cannot be known. Nor is a user's key from before this release, until it is used.
