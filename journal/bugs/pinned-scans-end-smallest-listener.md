# Pinned scans exhausted a 64 MiB listener

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of short disks and small heaps
- **Cases:** room/pinned-scans-end-smallest-listener

## How it showed

One client overwrote 1,000 objects of 6 KB twice a second, while JSON readers each opened a pin and scanned 4 MiB of whole records. With eight readers, the listener ran out of heap within 16 s in four runs of four.

## Cause

Heap dumps showed about 50 MiB in use, of which the heavy entry, its rows and two write buffers took 27. A page took 8 more, as sent and as parsed. Several of these need unbroken stretches of the heap.

## Fix

A scan's page may end anywhere, so it now ends at an eighth of the largest reply: 512 KiB at that heap.

## Tests

`PinAndScanTest.theSmallestHeapsScanPagesEndEarlyAndLoseNothing`.

## Cost

A node with under 256 MiB of heap gives smaller pages than a scan may ask for. The default page, of 256 KiB, is unchanged above 56 MiB.
