/*
 * Moving one home among three shards, while an operator also releases it.
 *
 * Control's state for the home changes in numbered versions. An update is a copy
 * of one version, for the shard that held the home in it. Updates and their answers
 * may arrive at any later time, in any order, many times or never; the newest gets through in the end.
 *
 * Checked: one shard at a time issues plans; plan versions never fall; each release is
 * carried out once, and is confirmed only afterwards; the home ends where it was
 * wished. Each -D below breaks one rule.
 *
 *   FOLLOW_WISH   the wished shard takes the home as soon as the old one is told to let go
 *   NO_LANDING    a move starts before the last has landed
 *   ANY_ORDER     a shard applies an update that is older than its last
 *   ANY_HANDOVER  control takes a handover without checking its epoch
 *   ANY_ANSWER    a release is confirmed by a shard that has let the home go
 *   COUNT_STAYS   the number of the last release does not travel with the home
 */
#define SHARDS 3
#ifndef MOVES
#define MOVES 2
#endif
#ifndef RELEASES
#define RELEASES 1
#endif
#define VERSIONS (1 + 4 * MOVES + RELEASES)
#define PLANS 2

mtype = { settled, leaving, arriving };

typedef Handover { byte epoch, plan, acted };
typedef Version { mtype stage; byte holder, releases; Handover h };
typedef Shard { bool serves; byte version; Handover h };

Version row[VERSIONS];
Shard shard[SHARDS];
/* answered[v] says that an answer to update v is on its way, with given[v]. */
bool answered[VERSIONS];
Handover given[VERSIONS];
byte top, since, wish, moves, confirmed;
/* These are the truth, which no process reads. */
byte issuers, highestPlan, carriedOut;

#define NOW row[top]

inline copy(into, from) { into.epoch = from.epoch; into.plan = from.plan; into.acted = from.acted }

inline revise() {
	top++;
	NOW.stage = row[top - 1].stage; NOW.holder = row[top - 1].holder; NOW.releases = row[top - 1].releases;
	copy(NOW.h, row[top - 1].h)
}

inline startMove() {
	revise();
	NOW.stage = leaving; NOW.h.epoch = top; since = top;
#ifdef FOLLOW_WISH
	revise();
	NOW.stage = arriving; NOW.holder = wish; since = top
#endif
}

#ifdef NO_LANDING
#define MAY_START (NOW.stage != leaving)
#else
#define MAY_START (NOW.stage == settled)
#endif

#ifdef ANY_HANDOVER
#define OF_THIS_MOVE(v) (given[v].epoch != 0)
#else
#define OF_THIS_MOVE(v) (given[v].epoch == NOW.h.epoch)
#endif

#ifdef ANY_ANSWER
#define CONFIRMS(v) true
#else
#define CONFIRMS(v) (NOW.stage == settled && row[v].holder == NOW.holder)
#endif

#ifdef ANY_ORDER
#define NEWS(v) (v != shard[row[v].holder].version)
#else
#define NEWS(v) (v > shard[row[v].holder].version)
#endif

proctype operator(byte s) {
end:	do
	:: d_step { moves < MOVES && wish != s -> moves++; wish = s;
		if :: MAY_START && wish != NOW.holder -> startMove() :: else fi }
	:: d_step { s == 0 && NOW.releases < RELEASES -> revise(); NOW.releases++ }
	:: d_step { shard[s].serves && highestPlan < PLANS -> shard[s].h.plan++;
		assert(shard[s].h.plan > highestPlan); highestPlan = shard[s].h.plan }
	od
}

#define HERE shard[row[v].holder]

/* update carries version v to its shard, and the answer back to control. */
proctype update(byte v) {
end:	do
	:: d_step { v <= top && (NEWS(v) || !answered[v]) ->
		if
		:: NEWS(v) ->
			HERE.version = v;
			if
			:: !HERE.serves && row[v].stage == arriving ->
				HERE.serves = true; HERE.h.plan = row[v].h.plan;
#ifndef COUNT_STAYS
				HERE.h.acted = row[v].h.acted;
#endif
				issuers++; assert(issuers == 1)
			:: else
			fi;
			do
			:: HERE.serves && HERE.h.acted < row[v].releases ->
				HERE.h.acted++; carriedOut++; assert(carriedOut <= NOW.releases)
			:: else -> break
			od;
			if
			:: row[v].stage == leaving && HERE.serves -> HERE.serves = false; issuers--; HERE.h.epoch = row[v].h.epoch
			:: else
			fi
		:: else
		fi;
		answered[v] = true;
		if :: row[v].stage == leaving && !HERE.serves -> copy(given[v], HERE.h) :: else fi }
	:: d_step { answered[v] && NOW.stage == leaving && row[v].holder == NOW.holder && OF_THIS_MOVE(v) ->
		revise();
		NOW.stage = arriving; NOW.holder = wish; copy(NOW.h, given[v]); since = top }
	:: d_step { answered[v] && NOW.stage == arriving && row[v].holder == NOW.holder && v >= since ->
		if :: wish != NOW.holder -> startMove() :: else -> revise(); NOW.stage = settled fi }
	:: d_step { answered[v] && confirmed < row[v].releases && CONFIRMS(v) ->
		confirmed = row[v].releases; assert(confirmed <= carriedOut) }
	od
}

init {
	byte i;
	atomic {
		NOW.stage = settled; shard[0].serves = true; issuers = 1;
		for (i : 0 .. SHARDS - 1) { run operator(i) }
		for (i : 1 .. VERSIONS - 1) { run update(i) }
	}
	timeout -> assert(shard[wish].serves && confirmed == RELEASES)
}
