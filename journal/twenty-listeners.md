# Twenty listeners on separate machines, with fifty million keys

## The questions

On one busy machine, nodes and generators starve each other, and packets cost a tenth of what they cost between machines. So these were still open:

1. Do five voters and twenty two-core listeners meet their floors with 50 million keys: at 400,000 reads/s, at 1,500,000 for ten minutes, when the leader fails, and during a rolling restart?
2. How many first stats fail when 8,000 small clients start within a second, just after the voters restarted?
3. Do reads fail when every listener is killed and restarted under load, and is [the voters' pacing](review-of-the-read-path.md#could-the-voters-have-borne-the-reads) the cause?
4. Do clients [stop routing by key range](routing-by-key-range.md#when-routing-pays) when a listener's pool holds most of its store?

The smallest cluster that answers them has those 25 nodes, and eight generators.
