# Setbacks, weekends, and batteries that work for their owners

## The problem

The simulator's homes keep one setpoint, rest their batteries and have no weekends. Real ones do not. A battery that covers the evening anyway was credited and promised in full,
a morning warm-up took headroom that nobody had set aside, and an event in imported history passed for a habit. We knew from reading the code, so all the evidence here is from synthetic homes in package tests.

## The design

One type holds any habit: a byte for each half hour of the week, allocated only for a device that varies. It foresees the median of like days. An owner does not know the time zone,
so the three days from Friday noon UTC are taken to hold the weekend, and each half hour among them picks weekday or weekend by its own last value.

| Considered, not built | Why not |
|---|---|
| A mean for each hour | One event or one late night moves it |
| The median of yesterday, a week ago and six days ago | Needs no calendar, but two events running, as in any cold snap, pass for a weekend |
| A setpoint column in the history | Changes a message between servers. Indoor temperature shows a setback, and reports correct it within days |
| Leave a working battery out of events | Its home's heater would be cut and the battery would supply less, for no reduction |

## Results

| Test | Result |
|---|---|
| 200 homes with a 3 °C setback that ends three hours later at weekends. The load swings by 4 kW a home | The worst hour of each day's forecast was out by 0.41, 0.41, 0.52, 0.54, 0.36, 0.19 and 0.24 kW, as reports replaced the history |
| Promised and delivered, in watts a home: batteries cover the evening | 959; 1,109 |
| Homes warm up during the cut; are warming up at the call | 980; 960, and 844; 1,086 |
| Homes are set back during the cut | 166; 567. Nobody overrides in the test, and the margin for that is most of the gap |
| Events on four evenings of seven, or on six if they were our own | The evening's draw is within 5% |
| Other load half as high again at weekends | Within 4% on all seven days |

## What failed

- A schedule was first accepted if the week's medians agreed with its hours. They agree with themselves: with a 2 °C deadband, 127 of 200 steady homes got one. Asking for at most five changes a day, at yesterday's hours, made that ten or fewer.
  With a 3 °C deadband in level weather, 35 still do, until reports overwrite it.
- A weekend had to stand clear of the load's variance, which includes the weekend, so it never did. It is now set against the range among weekdays.
- An outlook for a scheduled home took 15 µs, against 1. Running hours that are over six ahead in one stride made it 8, which is still half the cost of planning that home. A schedule adds 45 bytes to the 138 saved.
- A median with no sort or branch then made no measurable difference. The day ahead is now made after each lesson and kept, so an outlook takes 0.5 µs for a scheduled home. The work has only moved: about 7 µs every five minutes, and 0.8 KiB held.

## Do the tests notice?

Four first guesses at bounds had been widened until the tests passed, so the code was later broken in 24 ways to check them. Schedules, weekends, batteries and the echo, each removed outright, missed their bounds several times over, and an echo a fifth too weak was caught.
Five breaks went unnoticed, and now have tests: a warm-up that is late, a battery's charging as other load, events in a battery's history, a power cut in a meter's history, and a planner that promises what batteries supply anyway.
That last delivered 90.03% of its promise against a bound of 90%, which is now 95%.
