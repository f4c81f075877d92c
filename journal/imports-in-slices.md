# Imports in slices

A fleet-wide import was one entry of the control log, so every other change waited for all of it.
It is now reviewed before the log, accepted whole, and carried out 4,096 rows to an entry.
