# A thousand nodes with fifty million keys

## The questions

One machine holds about a hundred listeners with a small store, and its packets are cheap. The models reach 1,000, but they charge only for what we thought of.
So these questions need the machines themselves, with 50 million keys and 20,000 writes/s:

1. Do the leader's bytes, its CPU and the write p99 stay within 1.5 times those with twenty listeners? What do twenty one-core listeners serve alone?
2. How long do over 900 empty listeners take to fill, all at once? The model says 179 s, and the floor is 240.
3. How many default reads do they answer within a p99 of 100 ms, and what gives way first? The floor is 3,000,000 a second.
4. How slow is the slowest request when a tenth die, when another tenth pause, and when the leader dies? The floor for the first is 2 s.
5. Does a history that is recorded through those faults keep every promise, and are Ledgerview's totals exact?

The scripts are tried on one machine first, and then on about 40.
