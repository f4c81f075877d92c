# The ledger, events, protection and the judge each have a no-event peak

- **Status:** closed: it did not show
- **Found by:** the review of 046e874a, as a lead
- **Tried:** An event on 12 tight protected transformers, two days after a night at -24 °C and with no such night, on two seeds each. None had added overload. All four runs failed `debt`, with batteries 8 to 14% short at the end, and the two with the cold night failed `protected_comfort`. Neither is traced.
- **Fix:** Protection's peak [did reach the ledger's](take_over_passes_limit.md) after an outage, and no longer does. The four figures remain.
- **Test:** None
