# Time that mends itself

[Taking the time from synchronised clocks](time-from-synchronised-clocks.md) left several cases to an administrator, or waiting. Each was tried again, on one condition: no case that waits today may become a wrong time.

| Case | Outcome |
|---|---|
| A right minority of clocks, which devices bear out | Mended if that minority is synchronised, and most devices and at least eight agree |
| The same, with no time service | Still waits. A first version took any clock that devices bore out, and passed the old test. But a server's clock that stood still in an outage agrees with devices whose clocks did, and would outvote a right majority. `TestAClockThatStoodStillWithTheDevicesGivesNoTime` keeps that out |
| Unsynchronised servers have taught devices a wrong time | Mended once most clocks are synchronised and no event or order is in force. Devices cannot veto that, since they only repeat what they were told. The step stays unproven. It needs a time that no device bore out, so not one that has stood for seven days, or through a restart of all servers, or since the founding. The price: a new time service that lies now replaces a right time that nothing had borne out |
| One right device against unsynchronised servers | No fix: it is [the same input](bugs/trusted_hosts_outvote_right_devices.md) as one wrong device beside right servers |
| Two devices that are wrong alike hold up right unsynchronised servers | No fix, for the same reason. Counting the meters on the servers' side was considered. A feed on the servers' own wrong clock would then silence two right devices, which `TestAFastMeterSilencesNoRightClock` forbids |
| A cancel is dated late after a second restart | [Mended](bugs/cancel_dated_late_after_second_restart.md) by the machine's uptime, unless that machine rebooted too. Right clocks then look like slow ones that have been corrected, and the late date pays for heat that homes really went without |
| A cancel frees no home while the time is not known | Not mended. With bookings allowed before devices have spoken for the time, 28 of 30 seeds of `TestUnwitnessedClocks` failed, and 4 of them granted power past the headroom. A withdrawal names the minutes of its turns, and those are unknown. A release still frees a home |

The three clock simulations each passed 300 fresh seeds, from 8,810,000.
