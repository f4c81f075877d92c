# Sites

**Problem.** A utility runs in two or three data centres, and nothing in the cluster knew of them. A review that cut one off at a call found devices armed only after 79 and 86 s. Another lost the larger of two sites, and needed a restore that no page described.

## Where a site is kept

- In replicated state, set by a command. A server that is down would then still have a known site. But it needs a new entry, a format gate and a migration of its own, and moving a host would take two steps that can disagree.
- **Chosen: in the node's own configuration,** told to the others with its version. A server whose site is unknown counts as lost with any site. The only such servers in a configured cluster are down, and count for nothing anyway.

## What `safe-to-stop` should allow

My first thought was "only if the cluster would still outlive the loss of any site". With 2 + 2 + 1 that is never true: stop any one, lose the right site, and two are left. The documented restart loop would wait for ever.
So the rule is that, while the cluster would depend on some site, the servers that are out must all be in one site. That is no worse than the failure that the layout was built for. The answer names the sites that it would depend on.

## Three ways to lose a site

| | Before | Now |
|---|---|---|
| Crash, with resets | At once | The same |
| Cut off, but still serving devices | 15 s to 2 minutes after its shards lose their owner | 3 to 23 s after the gateway finds a majority silent |
| Dark | A ping, within 90 s, and then 15 s for each dark host tried | 20 s without an acknowledgement, and then 3 s for each |

The slow spread was there because a gateway could not tell "I am cut off" from "the cluster is down for everyone", where moving gains nothing and costs a storm of handshakes. It can tell more than I assumed. A host that refuses a connection shows that the network works. So does a server that answers and is not ready.
Only silence from a majority suggests a partition, and only then does the gateway hurry. A firewall that rejects with resets falls back on the slow spread.

The dark site was not in the review, and the simulator's SIGKILL cannot show it. I found it by following the runbook in network namespaces. More pings would have cost every gateway CPU all winter. `TCP_USER_TIMEOUT` costs nothing, since a device already sends a report every 10 s.
With six example devices, the two on the dark site had moved between 25 and 30 s after it went dark. The same walk showed the command line taking 13 s to pass two dark servers, so it now gives each 2.5 s to accept a connection.

## Simulating the distance

Each node delays the connections that it dials, in both directions, through a pipe. That needs no privileges, and lasts through restarts, which an injected fault does not. A gateway takes no operator's token, so a signal cuts it off, and only in a cluster that was founded for simulation.

On `lost-site` at `--scale 0.03` with 4 shards, in one run on a busy machine, calls were answered in 1.3 s with the site cut off and 2.4 s with it killed. Armed p99 was 29 and 33 s, with no violation.
