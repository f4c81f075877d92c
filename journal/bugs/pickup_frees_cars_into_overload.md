# Pickup schedules free cars into an overload

- **Status:** open
- **Found by:** a trial on real servers
- **How it showed:** With links down after an outage, three transformers of 50 kW reached up to 63 kW as the last schedules ended.
- **Cause:** Cars had a quarter of the time from the third hour, and were let go like heaters. Each then drew in full for hours.
- **Fix:** Partly. Each car's schedule ends when a whole charge fits best, up to the protocol's eight hours. The script, which stops after 5¾ hours, then held once. Over nine hours, 135 minutes were over the limit, at up to 58 kW, against 285 with no schedules.
  Tried first: turns for all in the room left, which only moved the overload later (195 minutes, 69 kW), and letting cars go in ranks (210 minutes, 69 kW). A schedule cannot know when the power will return, or when a car will come.
  Then 24 test streets, with 4 to 7 cars that need 12 to 30 kWh, were over for 1,425 minutes in all. Twelve variants of the queue's model gave 1,305 to 1,440: tanks at their mean draw, a margin that grows as heaters leave, other costs and other first guesses. None was kept. A schedule lasts eight hours at most, so what has not been charged by then comes together, beside the morning's hot water. A longer one needs a new ability in devices.
- **Test:** `TestCarsQueueAfterAnOutageWithNoLinks` in internal/decide/owner, and the script in knownbugs/protection
