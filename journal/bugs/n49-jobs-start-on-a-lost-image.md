# n49: many hosts gave jobs to a chip whose image was lost

**How it showed.** Hosts shared a store, which was emptied. Their image had been imported by name. Jobs started, and got `EIO` from some kernels.

**Found by** a tester of many hosts.

**Cause.** The check of [e10](e10-missing-store-file-halts-for-good.md) was left out on many hosts. The image's index came back from the spares ([n22](n22-replaced-host-takes-the-spares.md)), so nothing else stopped a job.

**Fix.** The check is made there too. It fetches what is missing, and refuses the job if every member says that it has lost it. A client with `--connect` has it made by a host ([n72](n72-connect-starts-on-a-lost-image.md)).

**Test.** `TestHostsRefuseAJobOnlyIfNoneHasAllOfTheImage`.

**Cost.** As on one host: one lstat for each file of the image, if the store has changed.
