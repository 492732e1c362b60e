# `compare` excuses earlier writes if a doubt ends while it runs

- **Kind:** wrong answer
- **State:** fixed
- **Found by:** reading, and then independent model-run testing of the fixes to `compare`
- **Cases:** testing/cases/runbook/doubt-ends-during-a-compare

## How it showed

A voter's clock stepped 10 s ahead. One key was put and another deleted, and an inventory without those writes began 20 s later. `reset-time` confirmed the step while `compare` ran.
It counted both keys as changed since the inventory. Without `reset-time`, both were undecided.

## Cause

Under [a doubt](compare-excuses-writes-of-a-wrong-clock.md), `compare` takes every write since the doubt's start as possibly later. It asked again about doubts before it judged, found none, and took those writes as proved later.

## Fix

A bucket whose comparison began under a doubt is judged under it too.

## Tests

`CompareLogTest.aDoubtThatEndsDuringTheComparisonStillCounts`.

## Cost

Such keys are undecided until the command is repeated.
