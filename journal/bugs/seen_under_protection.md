# Four things seen under protection

Open. An independent trial found them. None is traced, and none has a test yet.

- In `demo --stay`, with a substation rated at 500 kW over `oak` and `meadow`, 4 of 11 protected transformers raised a critical `at_risk` of 0.4 to 3.5 kW. Two stood for hours. They were about minutes 11 to 12 hours ahead, where homes leave their plans, and nothing replans those.
- `transformer tonight` gave that substation a higher peak with protection than without: 545 kW against 527.
- A flicker 15 minutes before a cut left 82% of the promise, and 86% with no protection.
- `transformer wear` takes no account of imported history.
