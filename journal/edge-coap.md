# CoAP over DTLS does not ship

## The question

Cellular devices pay for bytes, and carriers' NATs drop idle TCP connections. DTLS with connection ids survives a change of address with no new handshake,
and bare UDP promised to be cheaper than anything on TCP. A second transport would be worth its upkeep only if it clearly won.

## What was built

`experiments/coap`: pion/dtls 3.1.16 with 8-byte connection ids and go-coap's message coder, non-confirmable messages, and the reports, plans and certificates of
[the edge benchmark](edge-readiness-loop.md), on the same machine. The server has no login, relay or rate limit, so its figures flatter it.

| 15,000 devices, three runs | CoAP, DTLS 1.2 | MQTT, TLS 1.3 |
|---|---|---|
| Report at the real rate, µs | 93.5, 88.2, 86.0 | 11.9, 12.1, 11.2 |
| Report, busy, µs | 28.1, 25.6, 24.5 | 6.7, 7.2, 6.8 |
| Busy reports lost | 3.5%, 1.9%, 0.9% | none |
| KiB a device | 48.6, 51.6, 48.9 | 6.8, 6.9, 7.1 |
| Connect, µs | 584, 580, 628 | 422, 410, 427 |
| Acknowledgements that survived one push to all | 40%, 49%, 32% | all |
| Bytes on the wire for a report | 111 | about 178 with TCP's acknowledgement (calculated) |
| Reports from a new port, with no handshake | 100 of 100 | none: it must reconnect |

## Why not

It wins where expected: 38% fewer bytes, about 17 MB a month for a device, and it survives rebinding. But a device that reports every ten seconds keeps its NAT entry alive anyway.

I expected it to be near bare UDP on the server, and it was seven times dearer than TCP in both CPU and memory. That is the library, which runs goroutines and buffers
for each association, and not the protocol. The losses are nearer the protocol's nature: every acknowledgement comes to one socket, here with its default buffer, and nothing slows the senders.
A bigger buffer, pacing and confirmable messages would mend that, by rebuilding what TCP already gives.

If cellular bytes come to matter, reporting less often between events saves more than this would.
