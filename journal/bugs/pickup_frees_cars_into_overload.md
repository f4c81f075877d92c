# Pickup schedules free cars into an overload

- **Status:** open
- **Found by:** a trial on real servers
- **How it showed:** With links down after an outage, three transformers of 50 kW reached up to 63 kW as the last schedules ended.
- **Cause:** Cars had a quarter of the time from the third hour, and were let go like heaters. Each then drew in full for hours.
- **Fix:** Partly. Each car's schedule ends when a whole charge fits best, up to the protocol's eight hours. The script, which stops after 5¾ hours, then held once. Over nine hours, 135 minutes were over the limit, at up to 58 kW, against 285 with no schedules.
  Tried first: turns for all in the room left, which only moved the overload later (195 minutes, 69 kW), and letting cars go in ranks (210 minutes, 69 kW). A schedule cannot know when the power will return, or when a car will come.
  Then 24 test streets, with 4 to 7 cars that need 12 to 30 kWh, were over for 1,425 minutes in all. Twelve variants of the queue's model gave 1,305 to 1,440: tanks at their mean draw, a margin that grows as heaters leave, other costs and other first guesses. None was kept. A schedule lasts eight hours at most, so what has not been charged by then comes together, beside the morning's hot water. A longer one needs a new ability in devices.
  Tanks that waited for the third hour caught up just when cars needed the room. Where it spares the transformer, they now take turns between the heaters' from 40 minutes, and the queue is weighed for four kinds of visit. On 96 fresh streets with 4 to 7 cars, the time over the limit fell from 2,595 minutes to 1,770, with [heaters that keep their turns](clockless_heater_runs_free_after_pickup.md). Of what is left, 1,470 are where cars need 12 to 30 kWh. The test street keeps its 55 kW if its six cars need 16 kWh each, where it reached 60.5, and passes it by 0.3 kW at 20 kWh.
  Also tried: waiting cars at their least power, which gained nothing. Heaters kept on their schedules for 160 minutes more took off about a third, but left homes colder and breaks the promise of 5¼ hours. Most of the rest is on streets whose devices keep their clocks: a car misses its plan's turns while it queues, and the cars that are let go first are still held by theirs. With links lost and no outage, the same streets are over for 1,230 minutes.
  Tanks with no clock now keep their turns after the pickup, as heaters do. On 40 fresh streets with 4 to 7 cars that need 12 to 30 kWh, the time over the limit fell from 225 minutes to 165. In `blackouts.yaml` with no links it fell on each of six seeds, from 20.7% of the twins' to 17.8%, with no more lukewarm water. The test street now keeps its limit at 20 kWh, but not at 30.
- **Test:** `TestCarsWithUsualNeedsKeepTheLimitAfterAnOutageWithNoLinks` in internal/decide/owner. The aim of `TestCarsQueueAfterAnOutageWithNoLinks` is expected to fail
