# What limits lone callers

## Problem

With TLS and one request in flight on each of 1,536 connections, a two-core listener [held 20,000 reads/s](full-size-first-figures.md) within a p99 of 10 ms, and peaked at 44,000. [The first trace](lone-requests.md) had run only on a crowded machine.
