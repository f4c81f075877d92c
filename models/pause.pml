/*
 * A request that is held up at a server must not undo a later one.
 *
 * One key is changed, and that is confirmed. The client then sends a second
 * change to a server whose replica may lag, and which may be paused between any
 * two of its steps, or cut off from the leader. Meanwhile anyone may have a
 * third change confirmed elsewhere.
 *
 * The server stamps the request with the index that it knows, and drops it if it
 * may have waited through a pause. It raises the stamp to an index that the leader
 * is sure to have had when the request was read. Apply refuses a request whose key
 * has changed since its stamp. The client hears "conflict" if the stamp was the
 * leader's latest, and otherwise "send it again".
 *
 * Checked: the second change never undoes the third, and a conflict always means
 * that the key changed after the request arrived. Each -D but the last breaks one.
 *
 *   NO_STAMP     apply checks nothing
 *   NO_DROP      a request is taken although it may have waited through a pause
 *   SLOW_ANSWER  the leader's index is taken as it is when the question comes
 *   OWN_INDEX    the server's own index is taken to be current
 *   NETWORK      the request is delayed before it reaches the server
 *   EXPECTED     the request names the version that the client read, which covers NETWORK
 */
byte index = 1; /* the leader's, and the key's version */
byte known;     /* the server's */
bool sent, arrived, read, paused;
bool waited;    /* the server has been paused since the request arrived */
bool confirmed; /* the third change */
bool changedSinceArrival;

inline arrive() { arrived = true; waited = paused }

active proctype client() {
#ifdef NETWORK
	sent = true;
endThird:
	!arrived || waited || read;
#else
	d_step { sent = true; arrive() };
endThird:
	waited || read; /* a server that is running reads a request at once */
#endif
	d_step { index++; confirmed = true; changedSinceArrival = arrived }
}

active proctype surroundings() {
end:
	do
	:: d_step { sent && !arrived -> arrive() }
	:: d_step { !paused -> paused = true; waited = arrived }
	:: d_step { paused -> paused = false }
	:: d_step { !paused && known < index -> known++ }
	od
}

active proctype server() {
	byte stamp, indexAtRead;
	bool current, dropped;
endRead:
	d_step {
		arrived && !paused -> read = true; stamp = known; indexAtRead = index;
#ifndef NO_DROP
		dropped = waited
#endif
	};
endAsk:
	if
#if defined(OWN_INDEX)
	:: !paused -> current = true
#elif defined(SLOW_ANSWER)
	:: d_step { !paused -> stamp = index; current = true }
#else
	:: d_step { !paused -> stamp = indexAtRead; current = (stamp == index) }
	:: !paused /* no answer, or too slow a one to vouch for that index */
#endif
	fi;
endApply:
	atomic {
		!paused && !dropped ->
		if
#if defined(EXPECTED)
		:: index != 1
#elif !defined(NO_STAMP)
		:: index > stamp -> assert(!current || changedSinceArrival)
#endif
		:: else -> assert(!confirmed)
		fi
	}
}
