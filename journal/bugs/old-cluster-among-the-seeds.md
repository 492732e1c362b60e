# A new client wrote to an earlier restore that still ran among its seeds

- **Kind:** lost data
- **State:** fixed
- **Found by:** model-run testing of the untried suspicions
- **Cases:** operator/old-cluster-among-the-seeds-of-its-restored-one

## How it showed

A backup was restored twice with the files of one `init`, on different addresses, and the first cluster kept running. With a seed of each, 3 of 8 acknowledged puts went to the first, with TLS and without.

A cluster cannot meet its own restore in this way, since `restore` refuses the id of the backup's cluster.

## Cause

A client compared only its seeds' cluster ids, and kept to the first history that replied.

## Fix

`SeedComparison` also compares the histories in the greetings. If they differ, the first calls wait up to a second, and are refused if two histories each have a node that says it leads.
Refusing any two histories would let one forgotten listener, which serves nothing, stop every new client.

## Tests

`SeedComparisonTest`. In the case, all eight puts are now refused, and all succeed once the first cluster is stopped.

## Cost

With TLS, a client whose first call is a write now waits for its seeds' greetings: 100 ms for a paused seed, or a second if at most half answer. A leftover node among the seeds costs a new client a second.

## Since then

That fix left out readers with TLS, requests for the directory and empty listeners, and took the only history with a leader even against most seeds. [All are now compared](../bare-seeds.md), and what no program can see is an assumption.
