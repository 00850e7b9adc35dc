# o3: reading holes took memory without bound

**How it showed.** Reading a sparse file of 16 GiB from another kernel took a chip of 200 MiB to 1.7 GiB.

**Found by** a model that tested the chip's own files at 0b1bbdee.

**Cause.** Each granted page left a line at the home and a record at the reader. Those of files were not counted, and only a change of the file ended them.

**Fix.** They count as overhead. Once they take an eighth of the home's memory, it takes back all read copies (`vm/trim.go`), by the recall that a write uses.

Streaming every large file would have left mappings as they were.

**Test.** `TestWhatIsKeptForFilesFitsInASmallHost/holes`: 435 MiB at 0b1bbdee, and about 200.

**Cost.** Readers fetch pages again after a trim. That takes files of over 1.3 times the home's share of memory to be granted at once.
