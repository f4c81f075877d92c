/*
 * The order of restrictions and calls, on a shard that can give 3 kW.
 *
 * Operators confirm up to two restrictions, each of which takes 1 kW, and up to two calls
 * for 2 kW. A bulk import is also owed to the shard, and never gets through. Control decides
 * calls one at a time, may give up on the shard, and may die for good. Requests may be late.
 *
 * Checked: the kW admitted fit what was left after every restriction confirmed before the
 * call; a restriction always reaches the shard; and a live control can always get an offer.
 * Each -D below breaks one rule.
 *
 *   NO_MARK        the shard is asked to reserve whatever it is still owed
 *   CACHED_OFFER   control admits the last offer that it heard, with no reservation
 *   HOLD_FOR_CALL  a restriction waits until the open reservation is decided
 *   ONE_QUEUE      a call waits for all that the shard is owed, the import included
 */
#define CALLS 2
#define RESTRICTIONS 2
#define ROOM 3
#define ASK 2
#define LEAST(a, b) ((a) < (b) -> (a) : (b))

/* Control. mark[c] counts the restrictions confirmed before call c. */
byte restrictions, delivered, calls, decided, admitted, mark[CALLS], cached = ROOM;
bool asked[CALLS], counted[CALLS], dead, importOwed;
/* The shard. */
byte applied, closed, offer[CALLS], booked;
bool reserved[CALLS];

#define OPEN (closed < CALLS && reserved[closed])
#define FREE (ROOM - applied - LEAST(booked, ROOM - applied))

#if defined(NO_MARK)
#define CAUGHT_UP true
#elif defined(ONE_QUEUE)
#define CAUGHT_UP (delivered >= mark[decided] && !importOwed)
#else
#define CAUGHT_UP (delivered >= mark[decided])
#endif

#ifdef HOLD_FOR_CALL
#define MAY_RESTRICT (!OPEN)
#else
#define MAY_RESTRICT true
#endif

inline admit(kw) {
	admitted = admitted + kw;
	assert(kw == 0 || admitted <= ROOM - mark[decided]);
	decided++
}

active proctype operators() {
end:	do
	:: d_step { restrictions < RESTRICTIONS -> restrictions++ }
	:: d_step { calls < CALLS -> mark[calls] = restrictions; calls++ }
	:: d_step { !importOwed -> importOwed = true }
	od
}

active proctype control() {
	byte kw;
end:	do
	:: d_step { !dead && delivered < applied -> delivered++ }
#ifdef CACHED_OFFER
	:: d_step { !dead && cached != ROOM - applied -> cached = ROOM - applied }
	:: d_step { !dead && decided < calls && CAUGHT_UP -> kw = LEAST(ASK, cached - LEAST(admitted, cached)); admit(kw); kw = 0 }
#else
	:: d_step { !dead && decided < calls && !asked[decided] && CAUGHT_UP -> asked[decided] = true }
	:: d_step { !dead && decided < calls && reserved[decided] -> counted[decided] = true; admit(offer[decided]) }
	:: d_step { !dead && decided < calls && asked[decided] -> admit(0) } /* the deadline passes */
#endif
	:: d_step { !dead -> assert(decided == calls || delivered < restrictions || CAUGHT_UP); dead = true }
	od
}

active proctype owner() {
end:	do
	:: d_step { applied < restrictions && MAY_RESTRICT -> applied++ }
	:: d_step { closed < CALLS && asked[closed] && !reserved[closed] ->
		offer[closed] = LEAST(ASK, FREE); booked = booked + offer[closed]; reserved[closed] = true }
	:: d_step { closed < decided && !dead ->
		if :: !counted[closed] -> booked = booked - offer[closed] :: else fi; closed++ }
	od
}

init { timeout -> assert(applied == RESTRICTIONS) }
