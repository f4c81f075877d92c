# Making room for callers

## The problem

Three doors each had a bound, and each bound hurt the wrong party.

| Door | The bound | What happened |
|---|---|---|
| A gateway's lobby | When it was full, any handshake 3 s old gave way | 1,500 returning devices that each needed 4 s evicted one another. None ever got in |
| The API's listener | The open-file limit | Stalled requests with no credential took every file, and operators could not connect |
| A request's body | 1 MiB each | Decoded, and with an error for each bad item, eight invalid previews took all of a server's memory |

In each case the bound was for one caller, and nothing said who gives way when all of them together are too many.

## The lobby

The 3 s rule was there so that idle sockets could not fill the lobby. A longer time only moves the cliff: a message may take two minutes, and a login is three messages.

What works is to make progress certain. The older half of the lobby have seats that nobody can take, for up to 6 minutes. The younger half stand, and give way after 3 s as before.
Slow devices drain through the seats. Idle sockets can take the seats, but a prompt device still gets in standing.

Seats alone would drain slowly, because the lobby was sized for handshakes that *compute*, and a slow one mostly waits. So the two are counted apart: five times as many may wait as may compute.

| 1,500 devices, 4 s handshakes, one run | In after 15 s | After 30 s |
|---|---|---|
| Before | 0 | 0 |
| After | 1,015 | 1,500 |

The device's side had the same cliff: it gave up after a fixed time. It now doubles the time after each handshake that runs out.

The cost is five times as many idle sockets held at worst, and the test of that bound was changed to match. A gateway with 20,000 files takes 17,850 devices.

## The API

A fixed number of connections for each address would not do, as a control room is often behind one address. A fixed total with refusal locks out whoever comes last.
So when the listener is full, the caller who holds most connections loses one. Everyone who has not shown a credential counts as one caller.

Memory is a budget of bytes that a request draws on as its body is read, weighted by what decoding makes of it. Nobody waits for it, since one stalled upload used to hold up all others.
The first bytes of each request are free, so a cancel always gets in. An invalid 1 MiB preview still allocates 227 MiB in all before it is refused, though not at once. That is worth cutting.

Only the chosen design was built. The alternatives above were rejected by argument, not by measurement.
