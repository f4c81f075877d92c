# Gateways find owners, and owners never learn of gateways

## The problem

A device may be at any gateway, or at two. Its shard's owner may change at any moment, and the new one must push plans within seconds.
A gateway faces the open network, so it should hold no state and no secret.

## Options

These were weighed by argument; only the last was built.

| Option | Why not, or why |
|---|---|
| Record each device's gateway in the log | A surge of 200,000 reconnects becomes 200,000 writes, just when the log is needed for plans |
| Send every downlink to every gateway | With 37 gateways, 37 times the bytes in the second that matters most |
| Learn the gateway from the last report | After a failover the owner waits up to ten seconds for each device, and a stock subscriber never reports |
| **Servers claim shards; gateways announce their devices to the highest claim** | All soft state, rebuilt in one message for each shard and gateway |

A broker between them was measured in [the edge benchmark](edge-readiness-loop.md): fed one message at a time by Mosquitto, the owners spent 59 to 65 µs a report,
against 1.2 to 1.6 µs for the relay's batches.

## Things that were not obvious

- **Any server checks a password, but the owner has the last word.** A lagging replica accepts a revoked password, and a kick can be lost with its stream.
  My first idea was to take reports only from announced devices. That fails for `mosquitto_pub`, which connects, publishes and leaves within one batch.
  So each report carries its credential's serial, and the owner compares it with its own state.
- **An acknowledgement is not only a changed version.** If the first is lost, the repeat looks like telemetry and is shed first. So the report after any downlink is urgent too.
- **A claim needs more than a term.** A hub that gives a shard up and takes it again in one term has forgotten its devices, and a gateway that missed the gap would not tell it again.
- **"Server busy" costs a handshake**, 0.4 ms, which is the very thing in short supply. With every server down, a fleet retrying every 8 s on average would ask for 35 cores of them.
  So a gateway that is out of handshakes, or of servers, closes the socket instead.
- **A gateway cannot tell being cut off from the cluster being down.** Holding on to its devices strands them; sending all away at once makes a storm for nothing.
  It sends them away between 15 s and 2 minutes. If a majority stays down, that is about 10,000 needless reconnects a second at full size (calculated, not run).
- A test found that a device's second connection announced it again, so that the owner would resend its plan at each `mosquitto_pub`. Only a change is announced now.
