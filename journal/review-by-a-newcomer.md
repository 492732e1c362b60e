# A newcomer deploys 0.6.0 from the manual

This review is model-labelled. Its writer had read only the README and the manual, and no code or journal.

**Problem.** The manual had lost a quarter of its words, and nobody had followed the shorter text from an empty machine to a job.

**Method.** On two cores, with Java 17 as the default and JDK 25 installed beside it:

1. Build the release archive, and unpack it outside the checkout.
2. Follow [Deploying](../docs/operations/deploying.md) with TLS: three voters, a listener, the archiver, Ledgerview and a tenant's credential. Write a record, and read it by the command line and by JSON at the listener.
3. Follow [the proxy's page](../docs/operations/proxy.md), with the example store behind HAProxy and TLS on every hop.
4. Build the wheel from the archive, install it into a new environment, and run both programs of [the Python guide](../docs/guides/python.md) through the proxy, and a listing at the listener.
5. Follow [the tutorial](../docs/tutorial/getting-started.md) from the checkout, as far as `status`.

**Result.** Every part ended with the right answer. The build took 2.6 minutes, and steps 2 to 4 four more. The tutorial reached its table in five commands. One step failed as written, and nine others needed a guess or misled.

| Step | What happened | Fix |
|---|---|---|
| Start billing | **Failed.** `/srv/ledgerview` did not exist. The mirror retried for ever with `SQLITE_CANTOPEN`, and `ledgerview status` advised running the mirror. | The manual makes the folder, and both now say that it is missing (`MissingFolderTest`). |
| The same | The archiver stays in the foreground, so the block's next line never ran. | The block says `&`. |
| The same | Step 3 copied `seeds.env` into a folder that only step 6 makes. | Step 6 copies it. |
| Connect | The page never wrote or read a record, so nothing showed that the cluster worked. | Step 5 does, with a tenant's credential. |
| The proxy | "The certificates already have its name" suggested that `init` makes the proxy's certificate. It does not. | The manual says to bring one. |
| The same | Its first step renewed a certificate that was already right, "both files" were three, and nothing said where `quarry-ca.pem` goes. | Each is corrected. |
| The store | Nothing said which keys belong in `keys.txt` behind the proxy. | The guide says: those of each tenant's `keys.env`. |
| Python | The guide had no way to a wheel, and did not mention a private authority. | It names `pip wheel` and `AWS_CA_BUNDLE`. |
| The tutorial | The leader's `pid` is among lines of 8,000 characters in `cluster.json`. | It gives a `grep`. |
| Every command | On a machine with only loopback, Netty warned that it had no hardware address. | That logger shows only errors. |

**Options for the missing folder.** The mirror could create it, as the archiver does. But the database holds the closed billing periods, and its folder may be on a volume that is mounted late. A new database under the mount point would then hide them. So the mirror still waits, and only its message changed.

**Not covered.** All nodes shared one machine and loopback addresses, so each voter's `dataDir` was edited by hand. The systemd units and a migration were not run. `train` and the tutorial's kill of the leader ran only after the code had been read, and both worked. On two cores, `train` took 3.4 minutes and showed 120,000 failed requests, so it now says that these do no harm. pip could reach no index, so the package's dependencies came from conda-forge.
