# The Python client never gets past four silent nodes

- **Kind:** hang
- **State:** fixed
- **Found by:** independent model-run testing of the clients
- **Cases:** `clients/python-client-never-gets-past-four-silent-nodes`

## How it showed

With four of five listeners paused, some clients failed every call.

## Cause

A call has time for four silent nodes, and only an answer changed where the next call began.

## The fix

The nodes are shuffled. One that answers moves to the front, and one that fails or is abandoned to the back. A call skips those that it has tried.

## The test

`test_calls_get_past_any_number_of_silent_nodes`.

## The cost

None.
