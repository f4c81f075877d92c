# Under protection, cars can leave short after a night's cut and an outage

- **Status:** open
- **Found by:** [the last check](../the-last-check.md), on rough night 32002 of 5,200 homes
- **How it shows:** The grid is protected at -23 °C, and cut from 17:00 to 19:00 and from 04:00 to 06:00. The power fails from 06:31 to 06:51. Nine cars leave at 06:45 before they are full, and the judge does not excuse them. That breaks a promise.
- **Cause:** Not traced. They were still charging in their last quarter hour, though [protection should charge them as early as there is room](../charging-early.md). A fifth of the devices are on version 1 of the protocol.
- **Fix:** None was tried.
- **Test:** None. `rebound sim run experiments/nights/cars-leave-short.yaml` shows it, in about half an hour of one core
