/* Two cold heaters, room for one, and up to two power cuts at any minute. A cold heater draws whenever it may.
 * Plans give each one of every three minutes by the clock, and pickups one in three from the power's return.
 * The dispatcher hears of a cut late. It proposes any turns at all, and the ledger decides.
 * Plans and answers may come late or never. The two never draw together.
 *   -DCLOCK_ENDS   a pickup ends when the device learns the time, as the no-clock rule does
 *   -DANY_PLAN     a plan that was made before the cut takes over too
 *   -DUNCHARGED    the ledger does not charge pickups
 *   -DFREE_ON_SEND it stops charging one when the take-over is sent, and not when it is acknowledged
 *   -DOLD_CAPS_FIT a take-over needs no room for caps that were booked before the cut */
#define LAST 6
#define NOTICE 1
byte now, cuts, lost;
bool heard, picking[2];

/* Each device holds its acknowledged plan (0), or one that it has been sent since (1). A plan is its turns, a bit a minute, and its take-over. */
byte turns[4] = {1, 1, 2, 2};
byte takesOver[4];
bit holds[2];
bool pending[2];

#define BIT(minute) (1 << ((minute) % 3))
#define PICKUP(d) BIT(lost + (d))
/* A take-over names the last cut that had been heard of when it was made. */
#define ANSWERS(minute) ((minute) > lost + NOTICE)
#define DRAWS(d) ((picking[d] -> PICKUP(d) : turns[2 * d + holds[d]]) & BIT(now))

/* What the ledger counts from the minute in which a new plan could begin. */
#define IN_PICKUP(plan) (heard && !ANSWERS(takesOver[plan]))
#if defined(UNCHARGED)
#define CHARGED(d) false
#elif defined(FREE_ON_SEND)
#define CHARGED(d) IN_PICKUP(2 * (d) + 1)
#else
#define CHARGED(d) IN_PICKUP(2 * (d))
#endif
#define CHARGE(d) (turns[2 * (d)] | turns[2 * (d) + 1] | (CHARGED(d) || heard && takesOver[2 * (d)] > now -> PICKUP(d) : 0))
#ifdef OLD_CAPS_FIT
#define STANDS(d) CHARGE(d)
#else
#define STANDS(d) (IN_PICKUP(2 * (d)) -> PICKUP(d) : turns[2 * (d)])
#endif
#define FITS(d, wish) (((wish) & ~STANDS(d) & CHARGE(1 - (d))) == 0)

inline book(d, wish) {
	!pending[d] && FITS(d, wish) -> pending[d] = true; turns[2 * d + 1] = wish;
	takesOver[2 * d + 1] = (IN_PICKUP(2 * d) -> now + NOTICE : takesOver[2 * d])
}

proctype device(byte d) {
end:	do
	:: d_step { book(d, 1) }
	:: d_step { book(d, 2) }
	:: d_step { book(d, 4) }
	:: d_step { pending[d] && !holds[d] -> holds[d] = 1 }
	:: d_step { holds[d] -> turns[2 * d] = turns[2 * d + 1]; takesOver[2 * d] = takesOver[2 * d + 1]; holds[d] = 0; pending[d] = false }
#ifdef CLOCK_ENDS
	:: d_step { picking[d] -> picking[d] = false }
#endif
	od
}

inline follow(d) {
#ifdef ANY_PLAN
	picking[d] = picking[d] && !(takesOver[2 * d + holds[d]] > 0 && now >= takesOver[2 * d + holds[d]])
#else
	picking[d] = picking[d] && !(ANSWERS(takesOver[2 * d + holds[d]]) && now >= takesOver[2 * d + holds[d]])
#endif
}

active proctype world() {
	bool together;
	atomic { run device(0); run device(1) };
end:	do
	:: d_step { now < LAST -> follow(0); follow(1); together = DRAWS(0) && DRAWS(1); assert(!together); now++ }
	:: d_step { cuts < 2 -> cuts++; lost = now; picking[0] = true; picking[1] = true; heard = false }
	:: d_step { cuts > 0 && !heard && now > lost -> heard = true }
	od
}
