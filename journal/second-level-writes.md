# What format level 2 adds to writes

## One annex

Settings, authors, renames and the effects of certain writes all had to join the log's entries. A new entry kind for each
would touch consensus, and fields on every effect would slow replicas that need none of them. So a payload may end with
tagged sections, and one without any is byte for byte that of level 1. An unknown tag stops the replica. Authors are
runs, so an entry of one credential's writes names it once.

Settings are rows beside the sessions, outside the digest. The row that holds the replica's position was the other
candidate, but it is rewritten at every apply, and revocations can run to thousands.

## Displaced records after a retry

Keeping them in the session would cost up to 4 KiB for each of half a million answers, on every replica. Keeping them in
the leader's memory would lose them at a failover, which is when retries happen. They are already in the log, as each
effect's old value. So the entry says which effects were that write's, and a retry reads it back. Only when the entry has
left the log is the caller told that they are gone.

An object renamed onto itself is a delete and a put of one key. Reporting the delete's old value would have had the caller
free live data, so the later effect counts.

## Which storage classes are stored

Nothing counted them at level 1, and two billion keys cannot be read during `upgrade`. The leader reads them once in the
background, and logs its progress. It holds no snapshot: until it ends, every write adds its own class, which covers an
object renamed behind the scan. It refuses nothing until then, since refusing a class that is in use would fail running
programs. The price is that a mistyped class can still get in during that pass. Its speed at two billion keys has not been measured.

## Listed records

A listed record had an empty location, which a copy under a new key then stored. The client cannot tell "left out" from
"none", so the node marks a record from which it left something out, at two bytes each. Only such a record throws or is
refused.

## Sessions

The log names a session's owner. At level 1 only the leader's memory does, so there the first credential to use a session
after a change of leader takes it. The rightful one is then told that it has expired, and opens another.

A new leader orders sessions by the index of their last answer, which the table already held. Closing a client
sends one unanswered request to free its session. That passed against a scripted network and did nothing on a real one,
because Netty closes a stopping loop's sockets before it runs the loop's last tasks.
