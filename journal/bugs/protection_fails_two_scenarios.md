# Protection added overload in deep cold

- **Status:** fixed
- **Found by:** `TestGuardsHoldInEveryKindOfScenario`
- **How it showed:** `protect-deep-cold` added overload to 3 transformers of 93. In `living-fleet`, 5.6% of protected homes were cold on one morning, until 5d73577d.
- **Cause:** In a quarter hour that is given up, homes are freed up to the street's usual peak. Those expected to rest were counted as drawing next to nothing, and some ran.
- **Fix:** Each counts for 30% of what it may add. Over ten seeds, added overloads fell from 4 transformers of 930 to 1, and no seed failed the guard. The time over the limit rose from 11.9% of the twins' to 12.2%. A margin of half a standard deviation also left 1, at 12.5%. With a lower peak in lighter hours too, 2 were left.
- **Test:** `TestGuardsHoldInEveryKindOfScenario`, with `-kinds`

`living-fleet` then had 6.7% of its 90 protected homes cold. Streets spent their allowance of cold on keeping a wide margin. They now store heat, use batteries and narrow the margin first, and three seeds gave 2.2 to 4.4%. That took `pickup` from 6 plans a device to 10.
