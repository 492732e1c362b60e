# Copies from the first moments of a restore lose every later write

- **Kind:** lost data
- **State:** open
- **Found by:** independent model-run testing of the quorum rules
- **Cases:** early-images-of-restore-lose-writes

## How it showed

The folders of three restored voters were copied while only one had started, and put back across a reboot. That one logged that it lacked an entry, and voted all the same. None of 20 acknowledged keys was left.

## Cause

One lost disk of three is a minority, and `Watermark.speaksOf` is false for a blank candidate, so the lost entry bars nobody.

## Fix

None has been tried. A voter that such a watermark has condemned should refuse candidates outside that history, also after a restart.

## Tests

None yet. The cases are in `testing/cases/found`.
