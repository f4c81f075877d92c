# What a first use found

The product was walked from the docs alone, on three server processes with the example fleet and the example device, and no history.

| Found | Now |
|---|---|
| The example fleet's first call was refused when only its heat pumps ran: with no meter, other load and reserve took 18.3 of a 25 kVA unit's 24.5 kW | The example has 50 kVA units, and the manual says to connect meters first |
| A ledger with no booking showed other load, reserve and headroom as 0 | Minutes with nothing committed are left out |
| "tomorrow 17:30" was refused before 08:30. Later in the day it was answered, but from a forecast that ends after 24 hours and then repeats | See below |
| The console fetched every alarm, 2 MB in a storm, every 2 s | A summary: under 50 kB for 30,000 alarms with short messages |
| A full disk had been tested only in the replica package | On a 400 MiB tmpfs, filled three times during 60 writes each: the server stopped with its reason, all 180 writes succeeded, and it rejoined and served them. The watchdog won each time, so a write that meets ENOSPC first is still untested |
| A rolling restart across two development builds stalled at the first server. The layout of the servers' messages had changed between them | `safe-to-stop` held the loop, and the other two served on. All three on one build healed it. No log said why; now one does. Only stored layouts have a fixture, and these messages have none |

## Previews of tomorrow

Raising the limit alone would have given a confident wrong answer on the eve of a thaw or a cold snap. A start beyond 24 hours, which no call can have,
is now planned as of four hours before it, from a forecast made for that time. Nearer starts go the way that the call would, so that the two agree.

## Revoking a node's certificate

| Option | Why not, or why |
|---|---|
| A list of serial numbers | Servers renew their own certificates, so the cluster never learns the serials |
| Refuse those issued before the removal | It trusts two clocks, and certificates are backdated by a day |
| Refuse the name | A replacement has the same name |
| **Number the invitations** | The number goes in the certificate and outlasts renewals. Each name has an oldest good number, which only rises, so a lagging replica never refuses a good node |

Revoking a replaced server when its successor is invited would have locked out a server that was only down, had the invitation gone unused.
So the successor revokes it after joining. A server's directory holds the authority's key, so this stops a mistake or a stolen gateway, and not a stolen server.

## Getting back in

A token signed with the cluster's key would have needed no file, but every old backup holds that key. Writing a hash into a running server's directory proves present access.

## The time zone on day one

It is not passed to the forecast. There is no built-in daily curve for it to shift, and none was built or measured.
