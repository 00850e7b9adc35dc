# t2: an export dropped a job's own files

**How it showed.** After `export` and `up --from`, both with status 0, `cp nightly:result .` said that the listed job did not exist.

**Found by** a model that tested export, upgrade, salvage and prune at 0b1bbdee.

**Cause.** An archive had only what `attach` gives, and an imported job was a blob with no files.

**Fix.** An archive has each job's view and own files, and an imported job keeps them as ordinary file systems. An upgrade from 0.2.0 reads them from the copy itself. [The decision](../carried-files.md) has the options.

**Test.** `TestEverythingGoesThroughBackups` and `TestEverythingGoesThroughUpgrades`.

**Cost.** An import starts two more jobs for each that it carries. The root of a `--save-image` job is in the archive twice. 0.2.0 refuses an archive that has jobs, as one of a later release.
