# When one emergency cut takes over from another, the answers mislead

- **Status:** open
- **Found by:** trying [the take-over](cancelled_shed_leaves_gap.md) on the practice fleet, with a server killed. The cut itself had no gap
- **How it shows:** A transformer had two emergency cuts, and the first was cancelled.
  - With `--yes`, the answer said that homes restart in turns. They stayed cut for the second.
  - Cancelling the second by its old number showed the right dry run. Confirming it was refused each time: "the version of event 7 is 2, not 1". An extension by the old number worked with `--yes`.
  - The home's story said that the operator had cancelled the second cut and called a third.
- **Cause:** Only a dry run sets `TakenOverBy`. `checkTimely` compares the expected version with the old event's, while the dry run gave the new event's. The take-over is recorded as an amendment is.
- **Test:** `TestATakeOverIsStillLeftOutOfTheAnswerAndTheVersionCheck` in internal/state/control, for the first two
