# n278: a product is raised past a source in the chip's /tmp

**How it showed.** With the rule `out: /tmp/src`, a job built `out`. Before it was collected, a job of the same store read a file of the folder, edited `/tmp/src` and ended. The next `make` did nothing. Linux builds it, and so does Rookery if the second job is another store's.

**Found by** a control for the attempts on [n103](n103-stale-product-in-tmp.md#still-open).

**Cause.** The second job has missed all that the first wrote, and may have built from it into `/tmp`. So that is raised past its end (`place`, in store/outputs.go), and with it past the edit.
No store sees the chip's own files, and so none can tell whether the second job has written a product there or a source.

## Still open
`test/open/n278-product-passes-a-source-in-tmp`.

**Tried:** what a recipe has written was left in its place. Then it was shown as older than all else instead, unless it looked edited, so that it is built again whichever way the rule goes.
Each mends a product that a recipe has built, and neither one that a script has. Each leaves stale what is built now: a product in `/tmp`, whose source a recipe has written without reading it. The first does so for `make format` too.
And after each, a job that builds while another reads the folder no longer leaves `make` with nothing to do. Both were taken out.
