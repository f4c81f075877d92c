#!/usr/bin/env python3
"""A meter export has the date and the hour's end in two columns, and ends each day at 00:00 under that day's date.
That is read rightly on other days, but a file that includes either change of the clocks is refused as having two values for one time.
Expected: every row is read. With --control the same files cover the week before."""

from _field import *
import zoneinfo

rig.START = int(uniso("2027-03-16T15:00:00Z"))
zone, r, wrong = zoneinfo.ZoneInfo("America/New_York"), random.Random(1), 0
c = Cluster(servers=1)
street(c)
steady_weather(c, 10)
for change in (datetime.datetime(2026, 11, 1, tzinfo=zone), datetime.datetime(2027, 3, 14, tzinfo=zone)):
    for step in (3600, 900):
        first = change - datetime.timedelta(days=9 if CONTROL else 2)
        rows = []
        for t in range(int(first.timestamp()), int((first + datetime.timedelta(days=4)).timestamp()), step):
            begins, ends = (datetime.datetime.fromtimestamp(x, zone) for x in (t, t + step))
            rows.append(f"t0,{begins:%Y-%m-%d},{ends:%H:%M},{20 + 5 * r.random():.2f}\n")
        code, answer = c.upload("history?dry_run=true&time_zone=America/New_York", meter_history="transformer_id,date,interval_end,load_kw\n" + "".join(rows))
        assert code in (200, 400), answer
        say(f"{len(rows)} rows of {step // 60} minutes from {first:%Y-%m-%d}:", code, answer.get("rows") or answer)
        wrong += code != 200 or answer["readings"] != len(rows)
verdict(wrong, f"{wrong} of 4 sound files were not read whole")
