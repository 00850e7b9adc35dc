# kf4: saving two guests gets the others killed (open)

**How it showed.** Five hosts with disks of 450 MiB each ran a guest of 102 MiB. Two guests were saved, and the first of the others was killed after 15.5 MiB of input, where 0.4.0 saves none and kills after 41.5. [The reproducer](../../test/open/kf4-saving-two-guests-gets-the-others-killed).

**Found by** a model that tested short disks at 63fa6449.

**Cause.** By reading: `onPlea` grants room by `room.admits`, which leaves the logs only `LogSpace` or a quarter of it, whatever the other unsaved kernels will need.

**Not mended.** These were weighed by reading, and none was built:

| option | why not |
|---|---|
| While others are refused, pledge only to a kernel that is pressed | By then the logs have taken the room. Guests that [ma3](ma3-five-seats-need-six-copies.md) lets read without end might all die again |
| Count pledged checkpoints as another program's files | They last as long as their guests, so the others would wait with no fault to end |

It is a choice between some guests that live for good and all that live for longer. It belongs in `spec/room` first.
