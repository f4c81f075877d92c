# A device that is told the wrong time, or whose storage fails

## The problem

Four reproductions against the `device` package at 1bad0f5, each with default settings:

| Mishap | What happened |
|---|---|
| The first answer after a reboot is a day ahead | The device erased its plan as ended, ran before its slot, and went on reporting that it held the plan. Later right answers could not bring the plan back. |
| The real-time clock has stopped, or reset to 2000 | The plan seemed to lie in the future, so the heater ran under a cap of zero. |
| One bit of the stored JSON flips | Digits stay digits. The device adopted an older plan, or acknowledged one plan and followed other caps. |
| The disk is full, or a file is cut short | The example thermostat exited, and nothing heated the house. |

## Time

**Erasing was the lasting harm,** so nothing is erased now. The memory keeps the plan and the override, and one more number, `Passed`:
a minute known to have begun. Both have ended if it is past them. It follows the clock in both directions, so a corrected clock revives them, and it is saved,
so a lost clock does not. The same number shows up a real-time clock that reads too little. It is saved every 15 minutes under a plan, which is at most
96 writes a day. A clock that stopped more recently than that is not found out.

We first meant to count a plan's remaining time down on the monotonic timer, and erase it at zero. That needs a second counter, cannot count time without power,
and still erases. Keeping a plan of under 1 KB costs nothing.

**A jump needs two answers.** The old rule covered two answers that disagreed with one wide interval, until a third came. A day's width means the lowest cap of
the whole day, so a link that dropped at that moment would have left the home with no turns. Now a far answer is set aside, the old time stands, and the device asks again in its next report.

Wrong guess: we gave the real-time clock the same say as a confirmed clock, 2 minutes. Two existing tests failed, since real-time clocks are often ten minutes off, and
one slow answer is all that a device may get before its cut. So a real-time clock gives way to one answer within 30 minutes, and the device asks again a minute later.
A first answer after a reboot that is wrong by less than that is believed until then.

## Storage

| Option | Result |
|---|---|
| A checksum alone | Every flip is found, but each costs the plan, in mid-cut |
| The memory twice in one file, each with a checksum (chosen) | All 7,008 single flips of one memory read back whole |
| After damage, take a plan that comes with a fresh answer | Not built. A deposed owner can answer with a plan older than one that the device acknowledged to its successor. |
| After damage, take no plan until a factory reset (chosen) | The reset changes the password, which is what fences the old life. It costs that home's kW until somebody acts, so it is an alarm. |

A device that reports a fault counts as silent, so nothing is promised on its account.

## A reboot while offline

With links down for three hours and one 30 s reboot in every thermostat, the report said -0.47 kW a home against a true 0.64. The dispatcher saw a new boot count
after a long silence, and took the whole silence for a power cut, in which there is no baseline.

| Change | Reported | Worst 15 minutes |
|---|---|---|
| A device whose energy counter moved was not off throughout | 0.81 | off by 0.61 |
| And the report gives its uptime | 0.61 | off by 0.24 |

We expected the first to be enough. But a rebooted thermostat forgets that it was calling for heat, so the no-event load itself dips for a quarter of an hour, and only the
device knows when. The dip's shape is still too rough for the guard of 0.07 when every device reboots in the same minute. A device that sends no uptime gets the first row.
