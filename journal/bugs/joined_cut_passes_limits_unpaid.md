# Homes at their programme's limit are cut, unpaid, by an event that joins another

- **Status:** fixed
- **Found by:** following [Programmes and pay](../../docs/programmes.md) on the practice fleet
- **How it showed:** With two events a day allowed and both booked, a third from 05:00 to 05:30 was offered nothing. One that ran until 06:00, when a booked cut began, was admitted 310 kW.
  `home show` said of all 31 homes that were sampled that the limit kept them out.
  In the simulator, 60 homes were allowed one event a day, and had one from 17:00 to 19:00. A second asked for 60 kW:

  | Second event | Admitted, kW | Reported cut, kWh | Settlement rows |
  |---|---|---|---|
  | 15:00 to 17:00 | 60 | 141 | 0 |
  | 16:00 to 17:00 | 60 | 70 | 0 |
  | 16:30 to 17:30 | 45 | 61 | 0 |
  | 17:30 to 18:30 | 45 | 49 | 0 |
  | 16:00 to 16:30, 18:00 to 20:00, 19:00 to 20:00 | refused | | |

  The homes' true load fell as reported. So the second promise is kept, but the limit is passed and nobody is paid for it.
- **Cause:** `mergeCuts` joins cuts that touch or overlap, and `Mandate.OptsOut` asked only whether a home may serve the joined cut's last minute. A home was therefore held for all of it, by plans that were for the allowed event alone.
- **Fix:** [A device is held only for the events that it may serve](../each-event-its-own-homes.md), and a promise counts only on those devices. That replaces a rule which kept a home out of all of a joined cut, and so refused calls that other homes could serve.
- **Tests:** `TestHomesAtTheirLimitAreNotCutSoonerForAnEventThatJoinsTheirs` and `TestHomesAtTheirLimitServeNoEventInsideTheirOwn` in internal/verify/sim/virtual
