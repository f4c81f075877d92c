/* One quarter hour of a budget of LIMIT units, shared by two sections in different shards. See internal/model/budget.
 *
 * Control may wish for any division, at any time. Settings reach a shard late or never, and its answers reach control late,
 * twice or never. A section books up to the share that it knows of. A booking is freed only by a device's answer, which may never come.
 *
 * Checked: what is booked never passes the limit. Each define breaks one part of the rule.
 *   AT_ONCE     a share is raised together with the lowering of the other
 *   ANY_ANSWER  an answer counts though it was given before the present share was known
 *   NO_BOOKINGS a section gives watts up as soon as it knows its share
 *   OWN_IS_FREE a share may always rise to what its own section has kept
 *   NEVER_MOVES claims that no section ever gets the whole limit, to show that the rule does let shares move */
#define LIMIT 2
#define VERSIONS 5
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

/* Control's state, as it is after a first division or a restore: it cannot tell what either section is using. */
byte version = 1, allowed[2] = 1, kept[2] = LIMIT, since[2] = 1, next;
/* The settings that are on their way to each shard, and those that it has committed. */
byte sentVersion[2], sentShare[2], known[2] = 1, share[2] = 1;
byte booked[2];
/* The answer that is on its way from each. */
byte saidVersion[2], saidBooked[2];

inline hear(s) {
	if
#ifdef ANY_ANSWER
	:: saidVersion[s] > 0 ->
#else
	:: saidVersion[s] >= since[s] ->
#endif
		kept[s] = MIN(kept[s], MAX(allowed[s], saidBooked[s]))
	:: else
	fi
}

#define MOST(s) MAX(allowed[s], MIN(kept[s], LIMIT - kept[1 - s]))

inline move(s, wish) {
	kept[s] = MAX(kept[s], MIN(wish, LIMIT - kept[1 - s]));
#if defined(AT_ONCE)
	next = wish;
#elif defined(OWN_IS_FREE)
	next = MIN(wish, kept[s]);
#else
	next = MIN(wish, MOST(s));
#endif
	if
	:: allowed[s] != next -> allowed[s] = next; since[s] = version
	:: else
	fi;
	next = 0
}

active [LIMIT + 1] proctype control() {
end:	do
	:: d_step { version < VERSIONS -> version++; hear(0); hear(1); move(0, _pid); move(1, LIMIT - _pid) }
	od
}

active [2] proctype section() {
	byte s = _pid - LIMIT - 1;
end:	do
	:: d_step { sentVersion[s] < version -> sentVersion[s] = version; sentShare[s] = allowed[s] }
	:: d_step { sentVersion[s] > known[s] -> known[s] = sentVersion[s]; share[s] = sentShare[s] }
	:: d_step { booked[s] < share[s] -> booked[s]++; assert(booked[0] + booked[1] <= LIMIT) }
	:: d_step { booked[s] > 0 -> booked[s]-- }
#ifdef NO_BOOKINGS
	:: saidVersion[s] = known[s]
#else
	:: d_step { saidVersion[s] = known[s]; saidBooked[s] = booked[s] }
#endif
#ifdef NEVER_MOVES
	:: assert(share[s] < LIMIT)
#endif
	od
}
