# A mirror beside a slow database

## The problem

One thread for each view read the log, checked the database and committed. So a slow database [cost a build its place in the log](bugs/build-loses-the-log-in-its-database.md), and [left no time for the work itself](bugs/checks-crowd-out-billing.md).

## The options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| A longer log or limit in the fault rig | It hides the bug |
| Scan one range once a build has lost the log | The log must still outlast two pages, and one build is wasted first |
| Let the build read ahead between its commits | The log must still outlast one commit. In the fault rig it went back as little as 1 s |
| **A thread that only follows the log, and a spool that every view shares** | Chosen. It also covers published views, the meter, and a database that is down |
| The same, with no limit on the spool | A build whose database is slower than the log would never lose it, so it would never begin to defer, and never end |

The spool is only a cache, with a checksum for each page, and is lost with the process. A view's first read, which checks its stored hash, is answered from it only if a kept page has that hash.
Pages are joined only where a node compared the hash between them, so a joined page proves as much as a node's own.

A view that is slower than the writes for longer than the spool lasts is still rebuilt.
