/*
 * Raft with disks that forget, and the start-up gate of internal/cluster/replica/core.
 *
 * Each leader adds one entry, so a log is a set of terms, kept as bits, and
 * logs compare as numbers. A message is a step that may come at any time or
 * never. Votes, acknowledgements and words stay with whoever collected them,
 * however stale they become. A forgetful restart goes back to any earlier term
 * and any prefix of the log, and drops the vote.
 *
 * Checked: one leader a term; every later leader has every committed entry; and
 * nothing gets stuck while there are terms left. Each -D below breaks one rule.
 *
 *   NO_GATE        a restarted server takes part at once
 *   ANY_MAJORITY   word from a majority of the others will do, leader or not
 *   NO_VOTE_CHECK  a candidate does not check that its voters have not restarted
 *   WAIT_FOR_LOG   a server may not vote until its own log reaches the floor
 */
#ifndef N
#define N 3
#endif
#ifndef TERMS
#define TERMS 3
#endif
#ifndef RESTARTS
#define RESTARTS 2 /* a black-out, in which all restart, counts as one */
#endif
/* Sets of servers, to keep the search small. All but server 0 start alike, so little is lost. */
#ifndef RESTARTING
#define RESTARTING ALL
#endif
#ifndef STANDING
#define STANDING ALL
#endif

#define MAJORITY (N / 2 + 1)
#define ALL ((1 << N) - 1)
#define BIT(i) (1 << (i))
#define COUNT(m) (((m) & 1) + ((m) >> 1 & 1) + ((m) >> 2 & 1) + ((m) >> 3 & 1) + ((m) >> 4 & 1))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#define GATED 0
#define FLOORED 1
#define OPEN 2
#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* On disk. */
byte term[N], log[N];
bool voted[N];

/* In memory. backers are a candidate's voters, or those who hold a leader's entry. */
byte gate[N], role[N], backers[N], checked[N];
byte floorTerm[N], floorLog[N];
/* A gated server listens for one way at a time: to everyone, or to those who back a leader's term. */
byte heard[N], leaderTerm[N];

/* The observer's. */
byte elected[TERMS + 1], committed, forgetful, restarts;

hidden byte i, j;

#ifdef WAIT_FOR_LOG
#define MAY_VOTE(v) (gate[v] == OPEN)
#else
#define MAY_VOTE(v) (gate[v] != GATED)
#endif
#define ACCEPTS(v, c) (v < N && MAY_VOTE(v % N) && log[c] >= MAX(log[v % N], floorLog[v % N]))
#define REACHES(v, s) (v < N && log[v % N] >= floorLog[s])
#define WINS_PRE_VOTE(c) (ACCEPTS(0, c) + ACCEPTS(1, c) + ACCEPTS(2, c) + ACCEPTS(3, c) + ACCEPTS(4, c) >= MAJORITY)

inline stepDown(x) {
	role[x] = FOLLOWER; backers[x] = 0; checked[x] = 0
}

inline enterTerm(x, t) {
	if
	:: t > term[x] -> term[x] = t; voted[x] = false; stepDown(x)
	:: else
	fi
}

inline tryOpening(x) {
	if
	:: gate[x] == FLOORED && log[x] >= floorLog[x] -> gate[x] = OPEN; floorLog[x] = 0
	:: else
	fi
}

inline takeFloor(x) {
	enterTerm(x, floorTerm[x]);
	voted[x] = true; /* it may have, in any term up to the floor */
	gate[x] = FLOORED; heard[x] = 0; leaderTerm[x] = 0; floorTerm[x] = 0;
	tryOpening(x)
}

inline restart(x) {
	stepDown(x);
	heard[x] = 0; leaderTerm[x] = 0; floorTerm[x] = 0; floorLog[x] = 0;
#ifndef NO_GATE
	gate[x] = GATED;
#endif
#ifndef NO_VOTE_CHECK
	for (j : 0 .. N - 1) { /* a check that has yet to be made will now fail */
		if
		:: role[j] == CANDIDATE && (backers[j] & ~checked[j] & BIT(x)) -> stepDown(j)
		:: else
		fi
	}
#endif
	skip
}

inline checkLeaders() {
	for (i : 2 .. TERMS) {
		assert(elected[i] == 0 || (committed & (BIT(i) - 1) & ~elected[i]) == 0)
	};
	skip
}

/* What s can do on its own. */
proctype server(byte s) {
end:	do
	:: d_step { /* stand for election */
		(STANDING & BIT(s)) && gate[s] == OPEN && role[s] != LEADER && term[s] < TERMS && WINS_PRE_VOTE(s) ->
		term[s]++; voted[s] = true; role[s] = CANDIDATE; backers[s] = BIT(s); checked[s] = BIT(s)
	}
	:: d_step { /* win it */
		role[s] == CANDIDATE && COUNT(checked[s]) == MAJORITY ->
		assert(elected[term[s]] == 0);
		role[s] = LEADER; log[s] = log[s] | BIT(term[s]); backers[s] = BIT(s); checked[s] = 0;
		elected[term[s]] = log[s];
		checkLeaders()
	}
	:: d_step { /* commit */
		role[s] == LEADER && COUNT(backers[s]) >= MAJORITY && !(committed & BIT(term[s])) ->
		committed = committed | BIT(term[s]);
		checkLeaders()
	}
	:: d_step { /* way 1: a leader and its majority */
		gate[s] == GATED && leaderTerm[s] != 0 && COUNT(heard[s]) >= MAJORITY && floorTerm[s] == leaderTerm[s] ->
		takeFloor(s)
	}
	:: d_step { /* way 2: everyone */
#ifdef ANY_MAJORITY
		gate[s] == GATED && leaderTerm[s] == 0 && COUNT(heard[s]) >= MAJORITY ->
#else
		gate[s] == GATED && leaderTerm[s] == 0 && (heard[s] | BIT(s)) == ALL ->
#endif
		floorTerm[s] = MAX(floorTerm[s], term[s]); floorLog[s] = MAX(floorLog[s], log[s]);
		takeFloor(s)
	}
	:: atomic { /* choose way 1, for a term that has or may come to have a leader */
		gate[s] == GATED && heard[s] == 0 && leaderTerm[s] == 0 ->
		if
		:: leaderTerm[s] = 1
		:: leaderTerm[s] = 2
		:: TERMS > 2 -> leaderTerm[s] = TERMS
		fi
	}
	:: d_step { /* fall back on way 2 */
		gate[s] == GATED && leaderTerm[s] != 0 ->
		leaderTerm[s] = 0; heard[s] = 0; floorTerm[s] = 0; floorLog[s] = 0
	}
	:: d_step { /* ask again, since the only log that reached the floor has been forgotten */
		gate[s] == FLOORED && !(REACHES(0, s) || REACHES(1, s) || REACHES(2, s) || REACHES(3, s) || REACHES(4, s)) ->
		gate[s] = GATED; floorLog[s] = 0
	}
	:: d_step { restarts < RESTARTS && (RESTARTING & BIT(s)) -> restarts++; restart(s) }
	:: atomic { /* restart and forget */
		restarts < RESTARTS && (RESTARTING & BIT(s)) && COUNT(forgetful | BIT(s)) < MAJORITY ->
		d_step { restarts++; forgetful = forgetful | BIT(s); restart(s); voted[s] = false };
		do
		:: term[s] > 1 -> term[s]--
		:: break
		od;
		if
		:: log[s] = log[s] & (BIT(term[s] + 1) - 1)
		:: log[s] = log[s] & (BIT(term[s]) - 1)
		:: log[s] = 0
		fi
	}
	od
}

/* What s can do with a message to or from p. */
proctype pair(byte s, p) {
end:	do
	:: d_step { /* p votes for s */
		role[s] == CANDIDATE && COUNT(backers[s]) < MAJORITY && ACCEPTS(p, s) &&
		(term[p] < term[s] || (term[p] == term[s] && !voted[p])) ->
		enterTerm(p, term[s]);
		voted[p] = true; backers[s] = backers[s] | BIT(p);
#ifdef NO_VOTE_CHECK
		checked[s] = backers[s]
#endif
	}
	:: d_step { /* s checks p's vote, once it has them all */
		role[s] == CANDIDATE && COUNT(backers[s]) == MAJORITY && (backers[s] & ~checked[s] & BIT(p)) ->
		checked[s] = checked[s] | BIT(p)
	}
	:: d_step { /* p stores the log of its leader s */
		role[s] == LEADER && gate[p] != GATED && term[p] <= term[s] && log[p] != log[s] ->
		enterTerm(p, term[s]); stepDown(p);
		log[p] = log[s]; backers[s] = backers[s] | BIT(p);
		tryOpening(p)
	}
	:: d_step { role[s] == LEADER && term[p] > term[s] -> enterTerm(s, term[p]) }
	:: d_step { /* p gives its word to s, for way 2 */
		gate[s] == GATED && leaderTerm[s] == 0 && !(heard[s] & BIT(p)) ->
		heard[s] = heard[s] | BIT(p);
		floorTerm[s] = MAX(floorTerm[s], term[p]); floorLog[s] = MAX(floorLog[s], log[p])
	}
	:: d_step { /* the same, for way 1 */
		gate[s] == GATED && gate[p] == OPEN && term[p] <= leaderTerm[s] && !(heard[s] & BIT(p)) ->
		heard[s] = heard[s] | BIT(p);
		if
		:: role[p] == LEADER && term[p] == leaderTerm[s] -> floorTerm[s] = term[p]; floorLog[s] = log[p]
		:: else
		fi
	}
	od
}

/* Server 0 has just won term 1. */
init {
	atomic {
		for (i : 0 .. N - 1) {
			term[i] = 1; voted[i] = true; gate[i] = OPEN;
			run server(i);
			for (j : 0 .. N - 1) {
				if
				:: i != j -> run pair(i, j)
				:: else
				fi
			}
		}
		role[0] = LEADER; log[0] = BIT(1); backers[0] = BIT(0); elected[1] = log[0]
	};
	do
#ifdef BLACKOUT
	:: d_step { restarts < RESTARTS -> restarts++; for (i : 0 .. N - 1) { restart(i) }; skip }
#endif
	:: timeout -> break
	od;
	atomic { /* Nothing more can happen. That may only be for want of terms. */
		j = 0;
		for (i : 0 .. N - 1) { j = j || term[i] == TERMS };
		assert(j || STANDING != ALL)
	}
}
