# The edge is a readiness loop that rests

## The problem

690,000 devices each hold a TLS connection and say 29 bytes every ten seconds. The aim was 8 µs of CPU a report, from gateway to owner,
and 7 KiB a device. Decrypting and parsing so little takes almost nothing; the cost is in waking up to do it.

## What was built

Three designs, behind the same devices, messages and certificates (`go run ./experiments/edge`, at commit 2850769):

- **loop**: crypto/tls over a descriptor that the Go runtime does not watch. One epoll loop reads a batch, then rests.
- **goroutines**: the same gateway with a fresh goroutine for each connection, and the same batching towards servers. It is kept in `experiments/edge/goroutines`.
- **Mosquitto 2.0.11**, with a password file, topic patterns, and one subscriber standing for the owners.

15,000 devices, one thread for the edge, over loopback on a 32-core AMD EPYC virtual machine that was busy with other work (load 17 to 39).
*Steady* is the real rate, 1,500 reports a second; *busy* is 25 times that. The owners only decode and count. Memory is resident, without the kernel's sockets.

| Three runs | loop | goroutines | Mosquitto |
|---|---|---|---|
| Report, steady, µs | 11.9, 12.1, 11.2 | 69.7, 62.2, 69.6 | 66.7, 68.2, 77.4 |
| and at the owners | 1.6, 1.4, 1.2 | 1.3, 1.3, 1.2 | 59.4, 61.5, 64.9 |
| Report, busy, µs | 6.7, 7.2, 6.8 | 14.7, 12.9, 15.3 | 27.9, 21.8, 27.3 |
| and at the owners | 0.5, 0.5, 0.4 | 0.5, 0.5, 0.5 | 18.0, 11.6, 17.1 |
| KiB a device | 6.8, 6.9, 7.1 | 13.8, 13.6, 13.8 | 15.9, 15.9, 15.8 |
| Connect, µs | 422, 410, 427 | 454, 471, 443 | 535, 492, 502 |
| Plan pushed and acknowledged, µs | 23.9, 27.5, 25.2 | 32.5, 28.6, 30.7 | 46.2, 44.6, 49.0 |
| All 15,000 armed, ms | 396, 478, 439 | 492, 450, 475 | 711, 854, 755 |

With 19,000 devices the loop gave 9.7, 10.0 and 10.0 µs steady (and 1.2 to 1.3 at the owners), and 6.5, 6.9 and 6.7 KiB.

The loop ships. It meets 8 µs when busy and **misses it at the real rate**, where a full gateway needs about 11 µs with its owners: 0.8 of a core for the fleet.
It is twice as good as Mosquitto on reports and memory, but only 1.8 times on plans and 1.2 times on connects.

## How it got there

I expected the first loop to be done. It was, when busy; at the real rate it was over three times too slow. Two runs of each step, side by side:

| Step | Steady, µs | Busy, µs |
|---|---|---|
| Rest 1 µs for each connection (15 ms) | 26.1, 29.2 | 7.0, 7.2 |
| Raw system calls for reads, writes and the first poll | 18.2, 17.9 | 6.7, 6.5 |
| Each connection says when it next needs a timeout check | 17.9, 17.9 | 6.9, 6.4 |
| Rest 3 µs for each connection (45 ms) | 11.8, 10.8 | 6.8, 5.9 |

- The kernel charged the process 37 µs a report in the very first run, while Go's profile found only 23. The profile does not see the runtime's monitor thread,
  which an ordinary system call wakes. Calls that cannot block now go round it.
- The profile blamed the once-a-second sweep for 15%. Removing most of the sweep gained next to nothing, so that guess was wrong; probably the same cache misses moved to the reads.
- In that profile, half of the loop's time was `read` and `epoll_wait`. What is left is one read for each report, on cold memory, and a wake-up shared by 70 to 110 reports.
  A longer rest would go on helping, but each millisecond is added to every acknowledgement, and arming has 1.5 s in all. io_uring was not tried.

The rest grows with the number of connections, so a small simulation on a fast clock is hardly delayed.

## Memory

A device keeps 4.8 KiB of live heap: 2.3 in two AES-GCM states, 1.6 in tls.Conn and its buffers, and the rest ours. The remainder is room that the collector
keeps after a surge of handshakes.

| GOGC, one run each | KiB a device | Connect, µs |
|---|---|---|
| 100 | 8.5 | 377 |
| 50 (shipped, for a gateway on its own) | 6.7 | 413 |
| 25 | 5.9 | 458 |

Taking the keys out of crypto/tls and opening records ourselves would save most of the live heap. That means owning a TLS record layer, which is not worth 3 GB across a fleet.

## The device's side

The link uses the same loop, so that a simulator holds 19,000 devices without a goroutine each. Its first profile had 37% of connecting in `connect` itself:
past 14,000 sockets to one address, Linux tries every even port before an odd one. Naming a port range on the socket took that from 7.65 s to 0.82 s for 19,000 devices.

## Not measured

The kqueue version for macOS compiles and passes `go vet`, but has not been run. On loopback a sender also pays for the receiver's TCP processing,
so on a real network reports will cost a gateway more than here, and plans less.
