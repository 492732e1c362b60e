# A pause under a leader with a slow clock was logged as a jump

- **Kind:** other
- **State:** fixed
- **Found by:** independent model-run testing of bills
- **Cases:** ledger/pause-under-slow-leader-clock-is-logged-as-jump

## How it showed

The leader's clock was 30 s slow, and all voters paused for 12 s. The day was marked as closed early for good.

## Cause

The leader woke with only old readings. It excused a low time only if its own clock was ahead of it, so one wrong clock decided.

## Fix

Pongs carry the sender's clock. It was read after the ping was sent, so it gives an upper bound whatever the delay. `TimedReadings` lets a step back be logged only if such bounds prove it for a majority of all voters.
Half of the voters that answer are enough once a majority has answered for 5 s, since the log then does go by their clocks. Without that wait, the first follower to wake would make the slow leader one clock of two.

Counting the followers' reports of lost time was rejected, because a clock that was always slow reports none. Those reports still serve for followers of 0.4.0, whose pongs have no clock.

That passed the simulator, but the case still showed in 5 of 12 runs. It also lets 13 hours pass under writes. A late reading could drag the leader's anchor back by a thousandth of the time since the last entry,
here 47 s, so the next fresh reading was a step forward. A late reading now moves the anchor by a millisecond at most.

## Cost

A step back is logged one ping later. The log's time stands still meanwhile.

## Tests

`TrueTimeTest.aPauseUnderALeaderWithASlowClockIsNoStep`, `ClockStepRecordTest.aLateReadingAfterALongPauseIsNoStep` and `VoterClocksTest.onlyFreshReadingsOfAMajorityShowThatClocksAreBehind`.
