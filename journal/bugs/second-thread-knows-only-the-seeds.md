# A client's second I/O thread knew only the seeds

Fixed in 0.7.0. Found by independent model-run testing of the clients.

**How it showed.** A client with two I/O threads lost its only seed. Every read after the 256th failed, as did half of its writers, beside four sound nodes.

**Cause.** Each thread has its own `Discovery`, and one that had had no call had learnt nothing.

**Fix.** The threads share the addresses of the last directory, in `ClusterIdentity`, and a search asks those too. They are only hints: each greeting is still judged, and each thread still keeps its own picture.

**Cost.** A further thread's first search asks every voter once, where it asked two seeds.

**Test.** `SecondThreadTest`.
