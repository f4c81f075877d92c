# A call overruns the network, and TCP makes it worse

## The problem

On loopback the fleet armed in 2 s. [On separate machines](separate-machines.md) it took 83 s at p99, and the gateways' machines had dropped 6 to 7% of their packets. I had only counters for the whole run.

So I rebuilt a quarter of it: one server, ten gateways on one 8-core machine, 174,000 devices on two more, and 8 to 13 ms of delay and 0.3% loss each way. Counters were read twice a second.
That machine's link passes about 100,000 packets a second, and queues 2,000. A plan takes two of them, so the best possible is about 3.5 s after the decision.

The gateways offered three times that. 130,000 packets were dropped in the first half second. They came back in waves, as bunched as the first, with the link idle in between:
in one run 0.5, 1, 2, 4, 8, 16 and 32 s after the call. TCP's congestion control does nothing for a connection that sends one packet.
A utility would meet the same thing at a carrier's VPN, or a cloud's limit on packets.

## Options

**A window of plans that devices have not acknowledged** was my first plan, and I dropped it on paper. One cellular answer in twenty takes 15 s, and 5% of devices never answer.
A window wide enough to arm in a second despite them is as wide as the burst. TCP's own acknowledgements come in a round trip, and the kernel tells them for one system call.

The rest were run: ten calls in each run, with a cancellation between, and the variant changed between calls. Every call after a run's first replaces an earlier plan, which is harder. Runs are noisy.

| Variant | Armed p99, s | Packets dropped in a call, thousands |
|---|---|---|
| As released | 9.0, 33.8, 8.1, 9.4, 11.1 | 193, 562, 301, 211, 339 |
| Limit the rate to what was acknowledged in 0.1 s, counting links with a short smoothed round trip | 6.0, 4.8, 4.6, 7.6 | 197, 179, 124, 228 |
| The same, starting each burst at a quarter of the connections a second; at a half, with larger steps | 6.8, 4.5; 12.6, 9.2 | 144, 139; 266, 176 |
| The same as the second, waiting 0.2 s | 5.9, 5.2 | 268, 199 |
| Waiting 0.1 s, counting links with a short *least* round trip | 5.0, 5.2, 5.6 | 156, 113, 102 |
| and starting each burst at half the connections a second | 4.4, 3.8 | 22, 16 |
| Waiting 0.2 s, and remembering the limit between bursts (7419902) | 2.9, **33.1**, 7.6, 4.8, 5.1, 4.7, 4.2, 5.2, 4.7, 6.7 | 112, 523, then 12 to 93 |
| Steady retries alone | 14.7, 6.5, 6.5 | 794, 167, 203 |
| **Steady retries, and a gentle start once loss has been seen (c034375)** | 4.9, 4.5, 4.1, 5.0, 5.0, 4.3, 6.7 | 260, then 19 to 96 |

The variants in rows two to six differed from 7419902 in the constants and the field of `TCP_INFO` that the rows name, and in how soon they gave up a limit.

## Wrong guesses

- **The smoothed round trip is blind just when it is needed.** One congested call inflates it, and a connection with a packet a minute keeps the inflated figure. Nearly every link was then left out as slow.
- **`tcp_thin_linear_timeouts` did nothing.** It should retry every 0.2 s, six times, before doubling. I had it on in most of the early calls and credited it with their good figures.
  The 33 s call showed waves that still doubled. The kernel applies it only after slow start, and under BBR, these machines' default, a nearly idle connection never leaves that. So the table ignores it in those rows.
  Device sockets now use Reno, which [costs the same](edge-cold-memory-and-wake-ups.md).
- **A remembered limit does not stay put.** By the second call it held next to nothing back, and that call left in 0.3 s, before any loss could show. Small bursts that fit the queue, and repeats to silent devices, had probably raised it.
  Now a limit counts only while it is being used.

## Why this one

A gentle start on every gateway would have been best here. But by calculation it makes a healthy gateway take a second over a call that it can send in 0.3, so it begins only once a gateway has seen loss.
The price is the first such call, which rests on steady retries.

Waiting 0.1 s was a little better than 0.2 on these machines. A Wi-Fi radio that saves power can take longer than that to wake, and would have been taken for loss. No real device was tried.
If such a fleet is misjudged anyway, or a region's links die silently, a gateway still reaches every device within 10 s.
