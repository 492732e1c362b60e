# Counting callers, and replacing the authority

## The busiest credentials and buckets

A counter for each bucket would be 40,000 series a node, and a hash lookup in each read. `BusiestNames` keeps 128 counters by the Space-Saving
algorithm, and feeds them a random sample. A fixed rate would show nothing on a quiet node, so each window of 10 s starts by counting
everything, and halves its sample after every 1,024. At 400,000 requests a second that is about 12,000 samples a window. It reports only what a
name has counted itself, and not what it inherited, so a quiet name is never blamed. Every 128th read would fall in step with a caller's loop,
so the samples here and for the latency histograms are random.

In a plain loop over 4,096 buckets, the two counts and the timing together took 11 to 13 ns of processor time a request, once compiled,
with the sampled work included. They have not been compared in a whole benchmark.

## The authority

Cross-signing would save a step, but every HTTPS client would have to build the right path, and a company's authority may not be
allowed to sign another. Three steps with a bundle in `ca.pem` need only that each step's files accept their neighbours'.

A company's root is never put in `ca.pem`. A certificate's subject gives its role, so anyone who could get any certificate under that root
with the right subject would be an admin. Nodes trust the intermediate alone, send the chain for HTTPS clients, and refuse a certificate that names another cluster.

That broke HTTPS clients that were given `ca.pem`, as the manual first said: OpenSSL accepts no path that stops at an intermediate unless asked to. curl asks,
and the test trusted the root itself, so neither showed it. HAProxy marked every listener down and sent all listings to Quarry, and the AWS CLI failed. So each
step also writes `https-ca.pem`, with the roots, and a chain that lacks its root is refused.
