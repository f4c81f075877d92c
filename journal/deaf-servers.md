# A server that is heard but does not hear

## The problem

The acceptance run drained one server of five while another was deaf, and the drain had not ended after 90 s. Health called the deaf server up, and `safe-to-stop` counted it.

"Reachable" meant only that a server's messages arrive. A deaf server leads nothing, so it was always the least loaded, and in a quiet group it misses no entry, so it also looked caught up. Every hand-over chose it, timed out, and chose it again.
The same word kept a removal from ever finishing, since that waits for every reachable server to learn of it.

The simulation has one-way partitions, and missed this because it demands progress only after they heal. Two stories now demand it during one.

## The choice

Each beacon lists the servers that its sender hears, and reachable means both ways. Whether a server is merely running is a separate question, asked before it is replaced and when the gate is forced.

These were weighed and not built:

| Option | Why not |
|---|---|
| Skip a successor that failed last time | Costs a second of held proposals to find out, and leaves health and `safe-to-stop` wrong. |
| A server with no majority calls itself unfit, and nothing more | Misses one that is deaf only to the leader. It is needed as well, for one that hears only the leader: that hand-over took two elections. |
| Use the clock probes, which are round trips | They are outside the core, so the simulation would not see them, and take 5 s to fail. |

The lists also let `safe-to-stop` refuse to stop the only link between two other servers.

## A wrong guess

I took the 100 ms until the next beacon for harmless. It was not: a gate forced in that time skipped a server that had already given its word, and three end-to-end tests failed.
A server now answers with a beacon as soon as it hears one that it had not been hearing, and they pass.

## Left

A deaf leader keeps its groups until check-quorum unseats it, within 8 s, because its followers still get its heartbeats.

## A deaf leader

A leader that hears nobody, but is still heard, keeps its followers from voting for another. Raft's own check took 13 s to unseat one in 1 of 10,000 simulated nights:
it needs up to two periods of 4 s, and each attempt to hand over starts the period again. The library has no call to step down, so a leader now stops sending heartbeats and entries once it has
heard no majority for 2 s. The others then have a leader within 3.5 s of the fault. The limit is fixed, and longer than the usual patience, so that a short stall unseats nobody.
