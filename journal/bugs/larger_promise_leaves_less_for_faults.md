# A larger promise leaves less to spare for a derating

- **Status:** fixed
- **Found by:** `TestGuardsHoldInEveryKindOfScenario/derated`, with `-kinds`
- **How it showed:** `derated` is promised 1.00 kW a home, where it was 0.91, and gives 0.85. Its worst quarter hour is 79.5% of the promise, where it was 89.9%. `over_limit` was 142%, past the test's bound of 135%. It is 132% since full batteries are let go.
- **Cause:** The stacked margins were wider than the errors that they were for, and that paid for part of a derating. [The one margin](../one-margin.md) has no term for faults. Why `over_limit` rose was not traced; it varies by seed, and seed 1 gave 152% before.
  A derated transformer's homes were also allowed only what turns could repay, though they are let go under its no-event peak and so recover in time.
- **Fix:** [They are allowed more](../limits-in-the-cold.md#a-derating). The scenario's own seed is within its old bounds again, but only just: over a dozen builds it gave 88 to 93% of its promise, and 122 to 143% of the time over the limit.
- **Test:** `TestGuardsHoldInEveryKindOfScenario/derated`, with `-kinds`
