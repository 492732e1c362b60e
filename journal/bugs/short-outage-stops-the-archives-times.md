# A short outage among nodes of 0.3.0 made the archive refuse later moments

- **Kind:** other
- **State:** fixed, before any release had it
- **Found by:** the fault rig's upgrade from 0.3.0, with seed 3229484907

## How it showed

After some seconds without a leader, `export --time` refused two later moments, although no clock was wrong.

## Cause

[The fix for unwatched clocks](clocks-that-nobody-watched.md) doubted every jump of over 5 s until a newer node explained it. An ordinary outage makes such a jump, and the archiver was reading from an old node.

## Fix

The archiver doubts only jumps of over 3 minutes by itself, which is the limit for other time that nobody watched. The rig's checker is unchanged.

At first each jump was judged alone, so several short ones could misdate moments by any amount. The archiver now adds up the jumps that no newer node has explained, and asks about each at once.

## Cost

A real step of up to 3 minutes that an old node leaves out counts only once a newer node has told of it, as in 0.4.0. The archiver asks at least once a minute.
So does a step back of any size, which only makes the log's time stand still.

## Test

Since 0.6.0 no archiver reads from such a node, so that code and its tests are gone.
