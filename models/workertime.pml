/*
 * A worker takes the time from the servers, and they hear its devices.
 *
 * Plans are in force, and two devices have the right time. Both report to the worker.
 * A third has no clock, and reports to a server. All servers may restart once, on clocks
 * that are right or wrong. Their time is then unheard: no device may be told it until
 * devices have been heard and the hearing is over, and the two can veto it. The worker runs
 * on. Its wall clock may be anything. Its questions and their answers take any time, as
 * when it is paused, and it may be cut off from the servers. The hearing is long enough
 * for the devices to report, and for a server to visit a worker that it can reach.
 *
 * The worker goes by a server's whole verdict, for LASTS ticks from when it asked.
 *
 * Checked: the worker tells a wrong time only if the servers could not reach it in their
 * hearing, which is the limit that they have with any device; and it is never sure of a
 * time that the servers gave up over LASTS ticks ago. Each -D breaks one.
 *
 *   OWN_CLOCK     the worker takes the servers' trust, and its own wall clock's time
 *   NO_STAGE      it takes their time, and tells it to any device that asks
 *   NO_EVIDENCE   what its devices say stays with it
 *   FOR_EVER      it goes by the last verdict until it has another
 *   FROM_ARRIVAL  a verdict lasts from when it arrives
 */
#define LASTS 2

mtype = { right, wrong, unheard, heard, vetoed };

mtype time = right, stage = heard; /* the servers' */
bool restarted, unreached;
byte sinceChange = LASTS + 1; /* ticks since they gave up a time, counted no further than that */

byte reported, evidence; /* devices that the worker has heard, and that the servers know of */
bool cutOff;

typedef Verdict { mtype time, stage; byte age; bool old }; /* old means from before the restart */
Verdict answer, held;
bool asking;

active proctype servers() {
end:
	do
	:: atomic { !restarted ->
		restarted = true; stage = unheard; evidence = 0; sinceChange = 0; answer.old = true; held.old = true;
		if :: time = right :: time = wrong fi
	}
#ifndef NO_EVIDENCE
	:: d_step { !cutOff && evidence < reported -> evidence = reported }
#endif
	:: d_step { stage == unheard && time == wrong && evidence == 2 -> stage = vetoed }
	/* The device with no clock has been heard, and the hearing is over. */
#ifdef NO_EVIDENCE
	:: d_step { stage == unheard && reported == 2 ->
#else
	:: d_step { stage == unheard && (cutOff && evidence < 2 || evidence == 2 && time == right) ->
#endif
		stage = heard; unreached = cutOff
	}
	od
}

active proctype surroundings() {
end:
	do
	:: d_step { cutOff = !cutOff }
	:: d_step { reported < 2 -> reported++ }
	:: d_step {
		sinceChange = (sinceChange > LASTS -> sinceChange : sinceChange + 1);
		answer.age = (answer.age > LASTS -> answer.age : answer.age + 1);
		held.age = (held.age > LASTS -> held.age : held.age + 1)
	}
	od
}

#ifdef FOR_EVER
#define current (held.time != 0)
#else
#define current (held.time != 0 && held.age <= LASTS)
#endif

active proctype worker() {
	mtype told;
end:
	do
	:: d_step { !asking && !cutOff -> asking = true; answer.time = time; answer.stage = stage; answer.age = 0; answer.old = false }
	:: d_step { asking ->
		asking = false; held.time = answer.time; held.stage = answer.stage; held.old = answer.old;
#ifdef FROM_ARRIVAL
		held.age = 0
#else
		held.age = answer.age
#endif
	}
	:: d_step { current && held.stage != vetoed -> assert(!held.old || sinceChange <= LASTS) }
	/* A device asks for the time. */
#ifdef NO_STAGE
	:: atomic { current && held.stage != vetoed ->
#else
	:: atomic { current && held.stage == heard ->
#endif
#ifdef OWN_CLOCK
		if :: told = right :: told = wrong fi;
#else
		told = held.time;
#endif
		assert(told == right || unreached);
		told = 0
	}
	od
}
