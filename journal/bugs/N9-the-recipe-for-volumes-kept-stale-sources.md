# N9: the manual's recipe for a build in a volume kept stale sources

**Showed** A source that was removed stayed in the volume. One that came with an old time, or only a new mode, was not copied. The build was stale, with status 0.

**Found by** a model that listed the limits of the manual at c3ad71be.

**Cause** `cp -u` compares a source's time with its copy's, and knows nothing of what is gone.

**Fix** The recipe keeps a list of the sources and their `ctime`s in the volume, and goes by how that has changed. It leaves out `out`, or the products that were copied there would come back, dated after a later edit.
`rsync --delete` would remove the products too, and is not in the default image.

**Test** `TestTheRecipeMakesAVolumesSourcesThoseOfTheFolder`, which runs the manual's text.

**Cost** Three lists are sorted. The first run on a volume of the old recipe copies everything, and does not remove what that had left.
