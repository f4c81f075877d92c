# How lease expiry, fencing and reservation fit together

## What we read

- [Leases and fencing tokens](https://systems.lepei.co/foundations/leases-fencing-tokens). Expiry unsticks a lock whose holder has died, but not one whose
  holder has paused. For that the *resource* must refuse a token lower than one it has seen. The holder also ends its lease a little before the grantor does.
- [Notes on Chubby's sequencers and lock-delay](https://devmahmud.github.io/distributed-systems-field-guide/docs/chubby/locks-sequencers-and-lock-delays).
  Where a resource cannot check a token, the fallback is to wait before granting again.
- [Doorman's design](https://github.com/youtube/doorman/blob/master/doc/design.md), which leases shares of a capacity, as we do. Its master stores
  nothing. A new one spends a lease length in *learning mode*, giving each client only what it says it already has. A client that cannot renew
  is pessimistic (uses nothing), optimistic (uses all it wanted) or falls back to a safe share.
- [A summary of O'Neil's escrow method](https://mwhittaker.github.io/papers/html/o1986escrow.html). A change to a bounded quantity is admitted only if the
  bound holds whichever of the undecided changes commit or abort.

We read Doorman's document at first hand, up to its section on learning mode, and excerpts of the other three, which are secondary sources.

## Why the usual lease is backwards here

All of these assume that a holder whose lease ends *stops* using the resource. A heat pump whose hold ends *starts*. It is Doorman's optimistic client,
and cannot be made a pessimistic one, because the house would freeze. So a lease of the form "stay off while I keep renewing" fails twice:

1. Leases granted together end together. A five-minute outage of the dispatcher becomes twenty restarts in one minute: 60 kW on 50 kVA.
2. A grantor that frees a silent holder's share frees it just when the holder is about to use it.

Jitter on the expiry does not help, because a restart is not a spike. It lasts for hours, until the house is warm.

So we turn the lease round. What is leased is not the right to stay off but the right to *draw*: so many watts in named minutes. It needs no
renewal, and it does end with the holder using less. The device's margin for clock error is the usual one: start late, stop early.

## One job each

| | Question | Answer | Where |
|---|---|---|---|
| Reservation | Does it fit? | Escrow. A plan that has been sent is an undecided transaction: the device may or may not have adopted it. Each device is charged its worst case over all such plans. | `internal/ledger` |
| Fencing | Who may add? | The Raft term is the token, and the resource that checks it is the replicated ledger. | `shard.State.Apply` |
| Expiry | When is it forgotten? | When its minutes pass, or a committed report rules its plan out. Never on silence. | `ledger.Account` |

Fencing at the *device* is not enough, though it is the textbook place. A device can refuse a plan older than the one it holds, and does. But the
resource is the transformer, which checks nothing, and no device sees its neighbours' plans. Two owners could each give the same minutes to a different device,
and each device would see a perfectly good token. So the check moves to the one place that sees all of a transformer's grants, and comes before the plan
leaves: reserve, commit, send. A deposed owner can still *send*, but only plans that are committed, and so already charged to its successor.

It follows that a failover needs no waiting period, and frees nothing.

## Options we turned down

| Option | Why not |
|---|---|
| Learning mode in place of a replicated ledger | It must last a whole lease, and ours last up to a day. With 5% of devices unreachable, 64% of twenty-home transformers (1 - 0.95^20) have one that cannot say what it holds. |
| Lock-delay after each change of owner | The same day-long wait, on every shard move. |
| Free a plan once its adopt-by time passes unanswered | The device may have adopted it and lost its acknowledgement. Only `Declined` proves otherwise, which is why late plans are still resent. |

These were turned down by argument, and not built.

Learning mode does have a place: a restore from backup is exactly Doorman's new master, with grants outstanding that it never saw. There we grant nothing on a
transformer until each of its devices has said what it holds. Our first reading of that rule had a hole: a device that answers with a version
the backup never saw has "said what it holds", and we still do not know what that plan allows. Such a device is now left alone until it reports that nothing
restrains it, and is then given an empty plan of the new generation. Its acknowledgement fences the lost plan off.

## What else needed a fence

- **The coordinator.** Its requests are idempotent, but a deposed coordinator's delayed repeat of "freeze" could undo a later "unfreeze". Changes now carry the
  control group's sequence number, and the shard refuses a lower one.
- **Bookings in flight.** A booking names accounts by position, so one planned before a home moved would be charged to its neighbour. Each section has a basis
  number that rises with any such change, and a booking on an older basis is refused.
- **Time.** Expiry trusts a clock, and an owner whose clock jumps a day ahead would forget plans that are in force. Ended plans are therefore charged nothing but
  kept for two more hours, a sweep goes by the earlier of two commands' times, and an owner that doubts its clock stamps commands with the last trusted time.

## The committed headroom needs no storage

The rule was first written with a stored array: committed = max(wanted, min(previous committed, granted)). But granted never exceeds the previous committed figure,
so that equals max(wanted, granted before the booking). The ledger therefore stores no sums at all, and works them out from the plans with difference arrays:
5.4 µs for a booking of twenty plans, both sums included (`go test ./internal/ledger -bench .`). Three arrays of 900 minutes for 30,000 transformers would have taken 324 MB on each server,
and could have drifted from the plans. Using the figure from *before* the booking matters: with the one after, any overbooking would certify itself.
