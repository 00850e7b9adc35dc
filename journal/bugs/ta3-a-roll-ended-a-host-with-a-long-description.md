# ta3: a roll ended `rookery host` if the description was over 128 KiB

**Found by** a model that tested the operator's tools at c3ad71be.

**Showed** "exec: argument list too long", on a chip with twelve custom instructions. The host stayed down.

**Cause** The next program got the whole share in one variable, and any failure of the exec ended the host after its instances had stopped.

**Fix** The share goes in a memory file. If that cannot be made, or the exec fails, the host begins again with the program that it has.

**Test** `TestALongBequestFitsAnExec` and `TestAHostGoesOnIfItsExecFails`.

**Cost** None.
