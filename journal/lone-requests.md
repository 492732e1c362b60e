# The tail and the cost of lone requests

A listener with one request in flight on each of 1,536 connections passed a p99 of 10 ms with half a core idle.
The collector's refining thread ran ahead of the pinned request loops, and a small heap collected several times a second.
