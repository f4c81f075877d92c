/*
 * Two workers never both book a shard, and no booking rests on a copy that lacks another.
 *
 * The leader gives the lease to either worker at any moment, since it cannot tell a
 * dead one from a slow one. A worker learns of its lease, copies the state, and
 * proposes numbered commands, each worked out from its copy. They may be lost, repeated
 * or overtaken, and outlive their lease. A worker may restart. The cluster may go back
 * to an earlier state once, as in a restore or a forced gate, while workers run on.
 *
 * The log lets a command in only if it has the lease's epoch and a number above the
 * last. Going back ends the lease, and begins a generation whose epochs are higher.
 *
 * Checked: a command that is let in is from the run that holds the lease, was worked
 * out in this history, and is in its turn; and epochs rise. Each -D breaks one.
 *
 *   NO_EPOCH     the log trusts a holder to stop when its lease expires
 *   NO_NUMBER    the log trusts commands to arrive in order, and once
 *   BY_NAME      a worker that restarts takes up the lease in its name
 *   KEEPS_LEASE  a lease outlasts going back
 *   COUNTS_ON    after going back, epochs count on from the restored one
 */
#define GRANTS 3
#define PER_GENERATION 8

typedef Lease { byte holder, life, epoch, number }; /* holder is zero for none */
Lease lease, backup;
bool backedUp;
byte generation, grants;

/* Two commands may be on their way. from and history are for the checks alone. */
typedef Command { byte epoch, number, from, history };
Command sent[2];

byte highest;    /* epoch, in any history */
byte lastNumber; /* that was let in under this lease */
byte runs[3] = 1;
bool restarted;

#define process(w) (2 * (w) + runs[w])

active proctype leader() {
	byte w;
end:
	do
	:: atomic { grants < GRANTS ->
		if :: w = 1 :: w = 2 fi;
		grants++;
		lease.epoch++;
#ifndef COUNTS_ON
		if
		:: lease.epoch < generation * PER_GENERATION -> lease.epoch = generation * PER_GENERATION
		:: else
		fi;
#endif
		assert(lease.epoch > highest);
		highest = lease.epoch;
		lease.holder = w; lease.life = runs[w]; lease.number = 0; lastNumber = 0; w = 0
	}
	:: d_step { !backedUp ->
		backedUp = true;
		backup.holder = lease.holder; backup.life = lease.life; backup.epoch = lease.epoch; backup.number = lease.number
	}
	:: d_step { backedUp && generation == 0 ->
		generation++;
		lease.life = backup.life; lease.epoch = backup.epoch; lease.number = backup.number; lastNumber = backup.number;
#ifdef KEEPS_LEASE
		lease.holder = backup.holder
#else
		lease.holder = 0
#endif
	}
	od
}

active [2] proctype worker() {
	byte me = _pid, epoch, number, history, slot;
end:
	do
#ifdef BY_NAME
	:: d_step { lease.holder == me && lease.epoch != epoch ->
#else
	:: d_step { lease.holder == me && lease.life == runs[me] && lease.epoch != epoch ->
#endif
		epoch = lease.epoch; number = lease.number; history = generation
	}
	:: atomic { epoch != 0 && number < 2 ->
		if :: slot = 0 :: slot = 1 fi; /* what was there is lost */
		number++;
		sent[slot].epoch = epoch; sent[slot].number = number; sent[slot].from = process(me); sent[slot].history = history; slot = 0
	}
	:: d_step { !restarted -> restarted = true; runs[me]++; epoch = 0; number = 0; history = 0 }
	od
}

inline apply(c) {
	if
#if defined(NO_EPOCH)
	:: lease.holder != 0 && c.number > lease.number ->
#elif defined(NO_NUMBER)
	:: lease.holder != 0 && c.epoch == lease.epoch ->
#else
	:: lease.holder != 0 && c.epoch == lease.epoch && c.number > lease.number ->
#endif
		assert(c.from == 2 * lease.holder + lease.life);
		assert(c.history == generation);
		assert(c.number > lastNumber);
		lease.number = c.number; lastNumber = c.number
	:: else
	fi
}

active proctype log() {
end:
	do
	:: d_step { sent[0].epoch != 0 -> apply(sent[0]) }
	:: d_step { sent[1].epoch != 0 -> apply(sent[1]) }
	od
}
