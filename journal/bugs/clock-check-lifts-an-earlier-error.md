# A mirror's check of the clocks makes an earlier wrong month exact

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** independent model-run testing of the fixes to exact periods
- **Cases:** testing/cases/bills/corrections-after-reboots

## How it showed

A sole voter's clock came up a minute ahead in January, right in the next reboot, and ahead again in a third. It was then corrected.
`reset-time` doubted the time from January's reboot on, but `bill` called January exact, with 3,536 s for a true 3,596 s.

## Cause

[`ClockReadings`](correction-after-a-reboot-voids-past-bills.md) took the latest reading that was right, and lifted the doubt from all the time before it. That included readings that it had seen to be ahead.
One late reading, from pages that waited for a stalled meter, could hide a drift in the same way. Only a unit test has shown that.

## Fix

The mirror vouches for nothing after the first reading in the doubt that was over 5 s ahead. A late reading can only seem behind, so those do not count.
Nor does one that an earlier doubt covers, or every second correction would void the days since the first.

## Tests

`ClockReadingsTest`, which is seeded.

## Cost

If a mirror's own monotonic clock gains over 5 s after an earlier outage in the doubt, it saves no periods.
A mirror that started after the earlier error cannot know of it, and still lifts the doubt. That is the known issue of [clocks that jump in a short restart](clocks-that-nobody-watched.md#what-remains).
