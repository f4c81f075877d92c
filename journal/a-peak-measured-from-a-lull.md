# A peak measured from a lull

Behind a transformer that is derated below its homes' normal draw, no turn fits, and the planner lets homes go a few at a time, under the peak that it would have reached anyway.
A home that is let go is charged only its normal draw, so the ledger cannot catch a mistake here, and only one scenario of 60 transformers exercised it.

A test with one transformer and 20 homes found one. The heaters drew 54 kW for an hour as they were let go, and never more than 37 kW with no event.
I guessed that the houses warmed more slowly than their models. In fact the aim moved: the peak "reached anyway" climbed from 54 to 82 kW during recovery.

A peak that has passed is known only for the section, so a transformer's was its present mean times the section's fall since then. But the section's present load follows each thermostat's phase.
With 20 homes it dipped to about 41 kW against a mean of 56, and the dip multiplied the mean. Large sections average that away. The fall is now measured to the section's mean, if that is higher, and the test passes.

`derated.yaml`, on eight seeds, has the same added overload before and after: one transformer on one seed. Its recovery guard is marginal either way. It failed on two seeds before (371 and 393 minutes, against 360)
and on three after (362 to 381), the file's own seed among them. `textbook` and `rough-night` kept their firm kW.
