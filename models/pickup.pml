/* Two cold heaters, room for one, and up to two power cuts at any minute. A cold heater draws whenever it may.
 * Plans give each one minute in three by the clock, and pickups one in three from the power's return. Each is staggered by itself.
 * The dispatcher hears of a cut late, and names one minute for both to be taken over in. Its plans may come late or never.
 *
 * The two never draw together unless a take-over that answers this cut has reached one and not the other.
 *   -DCLOCK_ENDS  a pickup ends when the device learns the time, as the no-clock rule does
 *   -DANY_PLAN    a plan that was made before the cut takes over too
 *   -DOWN_MINUTE  each device is taken over as its plan comes
 *   -DALWAYS      demands it of a take-over that has reached only one, which fails: the ledger does not charge pickups */
#define LAST 7
#define NOTICE 2
byte now, cuts, lost, back;
byte takesOver, held[2];
bool picking[2], halfDelivered;

#define ANSWERS(minute) (minute > lost + NOTICE)
#define DRAWS(d) (picking[d] -> now % 3 == (back + d) % 3 : now % 3 == d)

inline follow(d) {
	if
#if defined(ANY_PLAN)
	:: held[d] > 0 && now >= held[d] -> picking[d] = false
#elif defined(OWN_MINUTE)
	:: ANSWERS(held[d]) -> picking[d] = false
#else
	:: ANSWERS(held[d]) && now >= held[d] -> picking[d] = false
#endif
	:: else
	fi
}

proctype device(byte d) {
end:	do
	:: d_step { held[d] < takesOver -> held[d] = takesOver }
#ifdef CLOCK_ENDS
	:: d_step { picking[d] -> picking[d] = false }
#endif
	od
}

active proctype world() {
	atomic { run device(0); run device(1) };
end:	do
	:: d_step { now < LAST ->
		follow(0); follow(1);
#ifndef ALWAYS
		halfDelivered = halfDelivered || held[0] != held[1] && (ANSWERS(held[0]) && now >= held[0] || ANSWERS(held[1]) && now >= held[1]);
#endif
		assert(halfDelivered || !(DRAWS(0) && DRAWS(1)));
		now++ }
	:: d_step { cuts < 2 -> cuts++; lost = now; back = now; picking[0] = true; picking[1] = true; halfDelivered = false }
	:: d_step { cuts > 0 && takesOver < now -> takesOver = now + NOTICE }
	od
}
