# A fleet's offer can halve for some minutes, a quarter of an hour after its first reports

- **Status:** open
- **Found by:** [the tests of peaks that are called again](../what-was-shown-is-what-is-booked.md#a-peak-that-is-called-ahead-of-a-promise)
- **How it shows:** A cut for the next day is offered 506 kW, then 291 from about the 15th minute, and 466 from the 20th. Three drawn fleets of six that were traced dip like that.
- **Cause:** The heat that a house is taken to store falls to about a third at an early lesson, and is back to about half at the next. Probably the air of heavy houses is learned before their walls are.
- **Fix:** None was tried.
- **Test:** `TestAFleetsOfferStillDipsInItsFirstMinutes` in internal/verify/sim/virtual, which is expected to fail
