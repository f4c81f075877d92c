# The last check of version 0.8

Behaviour was frozen at 2a84f1a9, and judged on seeds that had been written down first. [performance.md](../docs/performance.md#drawn-nights) has the rates, and [another file](checking-from-outside.md#on-the-final-code) the check from outside. Nothing was changed to suit what follows.

## What it showed

- **`reported` and `overshoot` fail far less often here than on CI's nights.** Those are smaller and also have more features, so this does not say which matters.
- **Feeders and recovery are not done.** About half as many calm nights fail those guards as with version 0.7, which is still over twice the target. The worst has no fault at all.
- **The slowest night was the one that broke a promise.** It took over twice the usual time. A sweep that is stopped early leaves out the nights that are likeliest to fail.
- **`kept_kw` hardly moved.** The changes went into keeping under the ceiling and near the ask. No kW were sought in the margins, since that was to wait for the feeders.

## Old reproductions

Of 611 scripts of known bugs, 603 held, on a machine with three times the work that it could do.

| Script | Result | Why |
|---|---|---|
| `consoles_hold_up_changes` | Fault | Its servers got 0.94 of their two processors. Run again with priority, it held: opt-outs took 0.34 s, for 2.03 |
| `rough_night_fails_guards` | Fault | Added overload on 2 of 141 transformers. On seeds 13 to 17, 230e988d had 0, 1, 0, 3 and 1, and this code 2, 0, 0, 2 and 0. So the guard fails now and then in both |
| `first_plans_hold_homes_at_floor`, `offline_overrides_misreported`, `release_after_restore` | Fault | As at 230e988d |
| `new_reads_get_400_in_mid_upgrade` | Unfinished | As at 230e988d |
| `backup_dated_by_unknown_time`, `stepped_limits_exhaust_memory` | Unfinished | Neither reached the state that it tests. Both were open at 5446114d |

## Nights that failed

Seeds from 31000 are calm, and those from 32000 rough.

| Seed | Findings |
|---|---|
| 31000 | overshoot: E1 cut up to 0.122 kW a home more than 115% of its ask; reported: E1's report was off by up to 0.096 kW a home; booked_peak: 118.9% of the ceiling of elm |
| 31001 | added_overload: 13 of 1040 transformers |
| 31002 | debt: homes ended 0.31 °C and batteries 0.3% below their twins |
| 31007 | delivered: E1 delivered 87.2% of its promise in its worst 15 minutes |
| 31013 | feeder_rebound: ash reached 104.7% of its no-event peak |
| 31014 | reported: E2's report was off by up to 0.150 kW a home; added_overload: 6 of 350 transformers; booked_peak: 106.0% of the ceiling of elm |
| 31015 | feeder_rebound: elm reached 113.1% of its no-event peak; booked_peak: 111.1% of the ceiling of ash |
| 31016 | recovery: over 5% of homes were still cold 480 minutes after E1; overshoot: E2 cut up to 0.134 kW a home more than 115% of its ask; reported: E2's report was off by up to 0.153 kW a home |
| 31018 | reported: E1's report was off by up to 0.070 kW a home |
| 31019 | added_overload: 6 of 414 transformers |
| 31025 | reported: E1's report was off by up to 0.139 kW a home; recovery: over 5% of homes were still cold 600 minutes after E1; feeder_rebound: ash reached 106.4% of its no-event peak |
| 31027 | recovery: over 5% of homes were still cold 540 minutes after E1; recovery: over 5% of homes were still cold 475 minutes after E2; added_overload: 39 of 948 transformers |
| 31028 | recovery: over 5% of homes were still cold 511 minutes after E1 |
| 31032 | booked_peak: 110.8% of the ceiling of elm |
| 31036 | added_overload: 7 of 538 transformers; feeder_rebound: elm reached 103.2% of its no-event peak |
| 32000 | reported: E1's report was off by up to 0.081 kW a home; added_overload: 6 of 416 transformers |
| 32002 | Nine cars left before they were full; overshoot: E1 cut up to 0.198 kW a home more than 115% of its ask; reported: E1's report was off by up to 0.276 kW a home; recovery: over 5% of homes were still cold 531 minutes after E1; recovery: over 5% of homes were still cold 512 minutes after E2; protected_comfort: 7.4% of protected homes were cold |
| 32004 | recovery: over 5% of homes were still cold 423 minutes after E1 |
| 32006 | booked_peak: 113.6% of the ceiling of elm |
| 32011 | recovery: over 5% of homes were still cold 555 minutes after E1; compressor_starts: compressors started 1.51 times for each hour under a plan |
| 32012 | delivered: E1 delivered 81.6% of its promise in its worst 15 minutes; overshoot: E1 cut up to 0.158 kW a home more than 115% of its ask; reported: E1's report was off by up to 0.088 kW a home; feeder_rebound: ash reached 107.5% of its no-event peak |
| 32015 | booked_peak: 105.4% of the ceiling of elm |
| 32017 | booked_peak: 112.3% of the ceiling of ash |
| 32019 | recovery: over 5% of homes were still cold 361 minutes after E1 |
| 32021 | recovery: over 5% of homes were still cold 551 minutes after E1; booked_peak: 106.5% of the ceiling of elm |
| 32025 | reported: E1's report was off by up to 0.136 kW a home; reported: E2's report was off by up to 0.113 kW a home |
| 32026 | delivered: E1 delivered 72.0% of its promise in its worst 15 minutes |
| 32028 | overshoot: E1 cut up to 0.074 kW a home more than 115% of its ask |
| 32029 | reported: E2's report was off by up to 0.112 kW a home; recovery: over 5% of homes were still cold 363 minutes after E2; booked_peak: 112.8% of the ceiling of elm |
| 32030 | booked_peak: 115.7% of the ceiling of elm |
| 32034 | added_overload: 6 of 506 transformers; debt: homes ended 0.25 °C and batteries 7.9% below their twins |
| 32037 | reported: E1's report was off by up to 0.186 kW a home; booked_peak: 106.8% of the ceiling of ash |
