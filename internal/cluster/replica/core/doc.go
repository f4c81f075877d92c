// Package core runs many Raft groups over one set of servers, with no
// goroutines, clocks, sockets or disks of its own. Given the same inputs it
// gives the same effects, so one copy of the code serves in production and in
// the seeded simulation.
//
// A host calls the methods of one Core from one thread. After any inputs it
// collects Effects, and must then:
//
//   - send the envelopes, which may be lost, delayed, repeated or reordered;
//   - store the Write, if there is one, and call Written;
//   - run each Task on its group's Applier, in order within the group;
//   - pass each Outcome to Applied, and stream its Shipment, if it has one, to
//     the receiver's Install, then call Shipped;
//   - call Tick every TickInterval, skipping ticks that it is too busy to make.
//
// Writes and tasks may take any time. Heartbeats wait for neither.
package core
