# Protection adds overload in deep cold

- **Status:** open
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`
- **How it showed:** `protect-deep-cold` adds overload to 3 transformers of 93. In `living-fleet`, 5.6% of protected homes were cold on one morning, until 5d73577d.
- **Cause:** Not traced. Both fail at 4dde34bd, so it is not the audit of the weather. Suspect the changes to protection after 4989146c.
- **Fix:** None yet.
- **Test:** `TestGuardsHoldInEveryKindOfScenario`, with `-kinds`, expects it
