# Two runs' errors, a preview that lacked a shard and a time-out were never traced

- **Status:** open
- **Found by:** [cold calls at full size](../a-cold-call-at-full-size.md), and [the trial of house meters](../house-meters.md)
- **How it showed:** Two full-size runs ended with an error whose text was lost. A preview on one core lacked a shard. A run of `untidy` timed out.
- **Cause:** Not known.
- **Tried:** `untidy` at scale 0.01 and seed 7101 ran to its end, once with transformer meters and once with house meters a day late, in about 200 s of processor time each. Every promise held.
  Both failed the guard `feeder_rebound`, at 104.1% and 104.6%, and the second also `added_overload`, on 5 transformers of 300.
  From reading, a preview leaves out a shard that is unavailable for 3 s, and says so in `missing_shards`. Shards were being moved in that run, which would explain it. Neither it nor the full-size runs were repeated.
  Since then, one full-size run of `speed-cold` and two of `six-million` have been judged whole, with no error. A preview now [asks a missing shard again](raise_planned_twice_for_one_takeover.md). That is too few runs to call the errors gone.
- **Test:** None, since none of the three has been made to show.
