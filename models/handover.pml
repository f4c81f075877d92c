/*
 * Handing restart slots from one plan to the next, on a transformer with room
 * for one restart in each window and two devices.
 *
 * Any owner, deposed or not, may propose any slot, and the proposal may be lost.
 * The ledger decides when it applies it. Plans and reports that have been sent
 * may arrive at any later time, in any order, many times or never.
 *
 * Checked: no two devices restart in one window; a device never goes back to an
 * older plan; and the promise itself, worked out from what was sent and what
 * the devices hold. Each -D below breaks one rule.
 *
 *   SEND_BEFORE_COMMIT  a plan is sent when it is proposed
 *   FREE_ON_SILENCE     the ledger forgets old plans without a report
 *   NO_SPAN             only the slots named are charged, not the windows between
 *   OLDER_PLAN          a device takes any version
 *   LATE_PLAN           a device takes a plan after its adopt-by time
 *   NO_CHECK_ON_APPLY   room is checked only by the owner that proposes
 */
#define DEVICES 2
#ifndef WINDOWS
#define WINDOWS 5
#endif
#ifndef VERSIONS
#define VERSIONS 3
#endif
#define BIT(i) (1 << (i))

typedef Account {
	byte slot[VERSIONS], adoptBy[VERSIONS];
	byte issued;   /* the newest version committed */
	byte mayHold;  /* the ledger's set of versions */
	byte charged;  /* and of windows */
	byte proposed; /* the slot of a proposal on its way to the log, plus 1 */
	byte sent;     /* versions on their way to the device */
	byte acknowledged, declined; /* versions reported */
	byte held;     /* the device's own version */
	bool restarted
}
Account device[DEVICES];
byte now;
bool taken; /* a device has restarted in this window */

hidden byte v, named, windows, other;

/* named becomes the slots of some versions. */
inline slotsOf(d, versions) {
	named = 0;
	for (v : 0 .. VERSIONS - 1) {
		named = named | ((versions) & BIT(v) -> BIT(device[d].slot[v]) : 0)
	}
}

/* windows becomes everything from the earliest in named through the latest. */
inline span() {
	windows = 0;
	for (v : 0 .. WINDOWS - 1) {
		windows = windows | ((named & (BIT(v + 1) - 1)) && (named >> v) -> BIT(v) : 0)
	}
}

/* windows becomes the ledger's charge for a device with some more slots. */
inline charge(d, more) {
	slotsOf(d, device[d].mayHold);
	named = named | more;
#ifdef NO_SPAN
	windows = named
#else
	span()
#endif
}

#define FITS(d) (((windows & device[1 - d].charged) >> now) == 0)
#define NEXT (me.issued + 1)
#define me device[d]

inline draft(d) { /* version NEXT is due by its first difference from any plan that may be held */
	me.slot[NEXT] = me.proposed - 1;
	charge(d, BIT(me.proposed - 1));
	for (v : 0 .. WINDOWS - 1) {
		if
		:: windows & BIT(v) -> me.adoptBy[NEXT] = v; break
		:: else
		fi
	}
}

inline checkPromise() {
	slotsOf(0, BIT(device[0].held) | (device[0].sent & ~device[0].declined & ~(BIT(device[0].held) - 1)));
	span();
	other = windows;
	slotsOf(1, BIT(device[1].held) | (device[1].sent & ~device[1].declined & ~(BIT(device[1].held) - 1)));
	span();
	assert(((windows & other) >> now) == 0)
}

proctype owner(byte d, wanted) {
end:	do
	:: d_step { /* propose */
		!me.proposed && NEXT < VERSIONS && wanted > now && !(me.sent & BIT(NEXT)) ->
		me.proposed = wanted + 1;
#ifdef NO_CHECK_ON_APPLY
		charge(d, BIT(wanted));
		me.proposed = (FITS(d) -> me.proposed : 0);
#endif
#ifdef SEND_BEFORE_COMMIT
		draft(d);
		me.sent = me.sent | (FITS(d) -> BIT(NEXT) : 0);
#endif
	}
	od
}

proctype ledger(byte d) {
end:	do
	:: d_step { me.proposed -> me.proposed = 0 } /* the owner is deposed first */
	:: d_step { /* apply, and send */
		me.proposed ->
		draft(d);
		if
#ifdef NO_CHECK_ON_APPLY
		:: true ->
#else
		:: FITS(d) ->
#endif
			me.issued++; me.charged = windows;
			me.mayHold = me.mayHold | BIT(me.issued); me.sent = me.sent | BIT(me.issued)
		:: else -> me.slot[NEXT] = 0; me.adoptBy[NEXT] = 0
		fi;
		me.proposed = 0;
		checkPromise()
	}
#ifdef FREE_ON_SILENCE
	:: d_step { me.mayHold != BIT(me.issued) -> me.mayHold = BIT(me.issued); charge(d, 0); me.charged = windows }
#endif
	od
}

/* What can happen to one version of a device's plan. */
proctype plan(byte d, version) {
end:	do
	:: d_step { /* it arrives */
#ifdef OLDER_PLAN
		(me.sent & BIT(version)) && version != me.held ->
#else
		(me.sent & BIT(version)) && version > me.held ->
#endif
		if
#ifndef LATE_PLAN
		:: now >= me.adoptBy[version] -> me.declined = me.declined | BIT(version)
#endif
		:: else ->
			assert(me.acknowledged < BIT(version + 1));
			me.held = version; me.acknowledged = me.acknowledged | BIT(version)
		fi
	}
	:: d_step { /* its acknowledgement commits, and rules out all before it */
		(me.acknowledged & BIT(version)) && (me.mayHold & (BIT(version) - 1)) && version <= me.issued ->
		me.mayHold = me.mayHold & ~(BIT(version) - 1);
		charge(d, 0); me.charged = windows
	}
	:: d_step { /* its refusal commits */
		me.declined & me.mayHold & BIT(version) ->
		me.mayHold = me.mayHold & ~BIT(version);
		charge(d, 0); me.charged = windows
	}
	od
}

/* A device restarts as soon as its plan's slot has come, which may be at once on taking a late plan. */
#define DUE(d) (!device[d].restarted && device[d].slot[device[d].held] <= now)

proctype heater(byte d) {
end:	d_step { DUE(d) -> assert(!taken); taken = true; me.restarted = true }
}

init {
	byte d, n;
	atomic {
		for (d : 0 .. DEVICES - 1) {
			me.slot[0] = (d == 0 -> 2 : WINDOWS - 1);
			me.mayHold = 1; me.sent = 1; me.acknowledged = 1; me.charged = BIT(me.slot[0]);
			run ledger(d); run heater(d);
			for (n : 1 .. WINDOWS - 1) { run owner(d, n) }
			for (n : 0 .. VERSIONS - 1) { run plan(d, n) }
		}
	};
end:	do
	:: d_step { now < WINDOWS - 1 && !DUE(0) && !DUE(1) -> now++; taken = false }
	od
}
