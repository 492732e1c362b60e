# Clients and listeners stayed with one address of a seed's name

- **Kind:** crash or hang
- **State:** fixed
- **Found by:** independent model-run testing of consensus
- **Cases:** consensus/one-listener-behind-a-seed-name-blocks-writes, consensus/listener-stays-with-itself-as-its-seed

## How it showed

The seed was a name for all the nodes. A new listener that dialled itself there never joined. A client that dialled such a listener sent no write, though the voter at the name's other address took them.

## Cause

A seed had one connection, to whichever address accepted first, and kept it while that node answered. An answer that named no voter counted too.

## Fix

Each address of a name is a seed, and `Rotation` tries them all before it repeats one.

- A listener asks the next address in each round of its search, on a link of its own (`SeedAddresses`).
- A client whose calls are stuck, and which no voter answers, asks one more address every 100 ms (`SeedSweep`). While a greeting is awaited, that is every 500 ms.

| Option | Why not |
|---|---|
| Close a link whose directory names no voter | It misses a paused listener, and one that names the dead voters of an earlier history. The next dial may also pick the same address |
| Refuse a node's greeting to itself | Two new listeners can pick each other |
| Ask every address at once | With a name for a thousand listeners, every client would dial them all in each election |

## Cost

A client may open a few more connections when it starts, and they close after 30 s. If nearly all of a large name's nodes are useless, finding a good one can outlast the first call. The search goes on with the next.

## Tests

`SeedNameTest` and `SeedAddressesTest`.
