/*
 * Ownership of one resource: elections within a site, and the handoff between two sites.
 * The names in parentheses refer to the Go code in internal/ownership. README.md lists the
 * abstractions. Each WITHOUT_* switch removes one safety rule.
 *
 * There are no channels. A status or a requested transition is a fact in a global variable, which
 * its receiver may act on at any later time, any number of times, or never. That covers late,
 * repeated, reordered and lost messages. There is no clock: a timeout may fire in any state.
 */

/* The bounds. Site 0 is the first owner. */
#ifndef WRITES
#define WRITES 1            /* client writes, at most 2 */
#endif
#ifndef ARMS_0
#define ARMS_0 0            /* handoff attempts towards each site */
#endif
#ifndef ARMS_1
#define ARMS_1 0
#endif
#ifndef FAILOVERS_0
#define FAILOVERS_0 0       /* times that each site suspects its primary, rightly or not */
#endif
#ifndef FAILOVERS_1
#define FAILOVERS_1 0
#endif
#ifndef RESTARTS_0
#define RESTARTS_0 0        /* replica restarts at each site; one in all may be on an old disk */
#endif
#ifndef RESTARTS_1
#define RESTARTS_1 0
#endif
#ifndef MAY_ABORT
#define MAY_ABORT 1         /* 0 leaves out revocations and refusals */
#endif
#ifndef SURVIVOR
#define SURVIVOR 2          /* the site that may take over from the other, which keeps running; 2 is none */
#endif

#define ARM_LIMIT(s) (s == 0 -> ARMS_0 : ARMS_1)
#define FAILOVER_LIMIT(s) (s == 0 -> FAILOVERS_0 : FAILOVERS_1)
#define RESTART_LIMIT(s) (s == 0 -> RESTARTS_0 : RESTARTS_1)

#define FIRST_EPOCH 2
#define EPOCH_COUNT (FIRST_EPOCH + 1 + 2 * (ARMS_0 + ARMS_1) + FAILOVERS_0 + FAILOVERS_1)
#define TAKEOVER_EPOCH 12   /* above every epoch that the bounds let a site reach by itself */
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* A log is its timeline, which is the epoch of its last primary, and one bit for each write. */
#define MAKE_LOG(timeline, writes) ((timeline) * 4 + (writes))
#define TIMELINE(log) ((log) / 4)
#define CONTENT(log) ((log) % 4)
#define LSN(log) (((log) & 1) + (((log) >> 1) & 1))
#define POSITION(log) (TIMELINE(log) * 4 + LSN(log))                                /* (Position.Compare) */
#define COVERS(log, other) (TIMELINE(log) == TIMELINE(other) && LSN(log) >= LSN(other))
#define FIRST_LOG MAKE_LOG(FIRST_EPOCH, 0)

/* Replicas 0 to 2 are at site 0, and 3 to 5 at site 1. An identity adds the incarnation. */
#define NOBODY 7
#define SITE(r) ((r) / 3)
#define PEER(r, offset) (SITE(r) * 3 + ((r) + (offset)) % 3)
#define IDENTITY(r) ((r) + 8 * replicas[r].incarnation)
#define PROMISED_IDENTITY(r) ((r) + 8 * replicas[r].promisedIncarnation)
#define AGENT(identity) ((identity) % 8)

#define OWNER 0
#define RELEASED 1
#define FOLLOWER 2

/* A goal below 6 follows that local replica. (Goal) */
#define FREEZE 6
#define FOLLOW_REMOTE 7
#define LEAD 8

typedef Record {
	unsigned epoch : 4 = FIRST_EPOCH;
	unsigned role : 2;
	unsigned primary : 5;           /* an identity, or NOBODY during an election */
	unsigned minPosition : 6;
	unsigned burnedEpoch : 4;
	unsigned armEpoch : 4;
	unsigned verdictEpoch : 4;
	unsigned releaseEpoch : 4
};

typedef Replica {
	unsigned log : 6 = FIRST_LOG;
	unsigned acknowledgedLog : 6;   /* the most that a standby has acknowledged to it (MajorityLSN) */
	unsigned goal : 4;              /* derived from the last record that it has seen, which may be stale */
	unsigned sealedForEpoch : 4;
	unsigned incarnation : 2;
	unsigned caughtUp : 1 = 1;
	/* Its last promise in the site's running election. promisedLog is 0 if there is none. */
	unsigned promisedLog : 6;
	unsigned promisedIncarnation : 2;
	unsigned promisedCaughtUp : 1
};

/* The messages about the handoff of one epoch. None is ever withdrawn. */
typedef Attempt {
	unsigned armedIdentity : 5 = NOBODY;
	unsigned basisEpoch : 4;        /* set when the release is requested */
	unsigned finalLog : 6;
	unsigned isReleased : 1;
	unsigned isAcceptRequested : 1
};

Record records[2];
Replica replicas[6];
Attempt attempts[EPOCH_COUNT];

/* The highest epoch that any past record of a site proves accepted, or refused. (findVerdict) */
byte acceptedEpoch[2], refusedEpoch[2];

byte armCount[2], failoverCount[2], restartCount[2], writeCount;
bit usedOldDisk, isTakenOver;

/* History, for the properties only. */
byte writeEpoch[WRITES];    /* the epoch of the write */
byte savedEpoch[WRITES];    /* the lowest epoch in which a majority acknowledged it, or 0 */
byte missingEpoch[WRITES];  /* the highest epoch whose primary began without it */
byte survivingWrites;       /* a bit for each write that a majority of SURVIVOR has acknowledged */
int promotedEpochs;

hidden byte i, holderCount;

#define NEXT_EPOCH(s) (MAX(records[s].epoch, records[s].burnedEpoch) + 1)           /* (getNextEpoch) */
#define IS_ELECTING(s) (records[s].role == OWNER && records[s].primary == NOBODY)
#define HAS_WRITE(log, w) (((log) >> (w)) & 1)

/* The properties. */

inline checkNoSavedWriteIsLost() {
	for (i : 0 .. WRITES - 1) {
		assert(savedEpoch[i] == 0 || missingEpoch[i] <= savedEpoch[i] ||
			isTakenOver && (!HAS_WRITE(survivingWrites, i) || missingEpoch[i] < TAKEOVER_EPOCH))
	}
	skip /* A d_step must not end with the exit of a loop. */
}

inline checkOnePrimaryInEpoch(newEpoch) {
	assert((promotedEpochs & (1 << newEpoch)) == 0);
	promotedEpochs = promotedEpochs | (1 << newEpoch)
}

inline checkOneOwner() {
	assert(records[0].role != OWNER || records[1].role != OWNER || isTakenOver)
}

/* A site takes ownership only with every saved write on a majority, less the one old disk. */
inline checkSavedWritesAreAtSite(s) {
	for (i : 0 .. WRITES - 1) {
		holderCount = HAS_WRITE(replicas[s * 3].log, i) + HAS_WRITE(replicas[s * 3 + 1].log, i) + HAS_WRITE(replicas[s * 3 + 2].log, i);
		assert(savedEpoch[i] == 0 || holderCount + usedOldDisk >= 2 || isTakenOver)
	}
	skip
}

/* No stream from the other site erases a saved write. */
inline checkSavedWritesAreKept(kept, source) {
	for (i : 0 .. WRITES - 1) {
		assert(savedEpoch[i] == 0 || !HAS_WRITE(kept, i) || HAS_WRITE(source, i) || POSITION(source) <= POSITION(kept) || !isTakenOver)
	}
	skip
}

/* The replicas. */

#define RECORD records[SITE(r)]
#ifdef WITHOUT_INCARNATION
#define IS_NAMED(r) (AGENT(RECORD.primary) == r)
#else
#define IS_NAMED(r) (RECORD.primary == IDENTITY(r))                                 /* (isOwnerPrimary) */
#endif
#define CHOOSE_GOAL(r) \
	(RECORD.primary == NOBODY -> FREEZE : \
	(AGENT(RECORD.primary) != r -> AGENT(RECORD.primary) : \
	(RECORD.role == FOLLOWER -> FOLLOW_REMOTE : \
	(IS_NAMED(r) -> LEAD : FREEZE))))                                               /* (chooseGoal) */

#define MUST_PROMOTE(r) (CHOOSE_GOAL(r) == LEAD && TIMELINE(replicas[r].log) != RECORD.epoch)

inline promote(r) {
	checkOnePrimaryInEpoch(RECORD.epoch);
	for (i : 0 .. WRITES - 1) {
		missingEpoch[i] = (HAS_WRITE(replicas[r].log, i) -> missingEpoch[i] : MAX(missingEpoch[i], RECORD.epoch))
	}
	checkNoSavedWriteIsLost();
	replicas[r].log = MAKE_LOG(RECORD.epoch, CONTENT(replicas[r].log));
	replicas[r].acknowledgedLog = 0;
	replicas[r].caughtUp = 1
}

/* A standby copies a log that is ahead of its own, and rewinds if the two have diverged. */
#define NEEDS_LOG(r, source) (POSITION(source) > POSITION(replicas[r].log))
inline copyLog(r, source) {
	replicas[r].log = (NEEDS_LOG(r, source) -> source : replicas[r].log);
	replicas[r].caughtUp = 1
}

#define UPSTREAM replicas[replicas[r].goal]
#define CAN_STREAM_LOCALLY(r) (replicas[r].goal < 6 && UPSTREAM.goal >= FOLLOW_REMOTE && \
	(NEEDS_LOG(r, UPSTREAM.log) || COVERS(replicas[r].log, UPSTREAM.log) && \
		(!replicas[r].caughtUp || UPSTREAM.acknowledgedLog != UPSTREAM.log)))
inline streamLocally(r) {
	copyLog(r, UPSTREAM.log);
	UPSTREAM.acknowledgedLog = UPSTREAM.log;
	survivingWrites = survivingWrites | (SITE(r) == SURVIVOR -> CONTENT(UPSTREAM.log) : 0);
	for (i : 0 .. WRITES - 1) {
		if
		:: UPSTREAM.goal == LEAD && HAS_WRITE(UPSTREAM.log, i) && (savedEpoch[i] == 0 || savedEpoch[i] > TIMELINE(UPSTREAM.log)) ->
			savedEpoch[i] = TIMELINE(UPSTREAM.log)
		:: else
		fi
	}
	checkNoSavedWriteIsLost()
}

/* The other site receives only what a majority has acknowledged. A site that is never armed needs no log. */
#define REMOTE(index) replicas[(1 - SITE(r)) * 3 + index]
#ifdef WITHOUT_TAKEOVER_ISOLATION
#define MAY_STREAM (ARM_LIMIT(SITE(r)) > 0 || isTakenOver)
#else
#define MAY_STREAM (ARM_LIMIT(SITE(r)) > 0 && (!isTakenOver || SITE(r) == SURVIVOR))
#endif
#ifdef WITHOUT_SURVIVOR_MAJORITY
#define COUNTS_ONE_COPY true
#else
#define COUNTS_ONE_COPY false
#endif
#define STREAM_REMOTELY(index) d_step { \
	replicas[r].goal == FOLLOW_REMOTE && REMOTE(index).goal == LEAD && REMOTE(index).acknowledgedLog != 0 && \
	(NEEDS_LOG(r, REMOTE(index).acknowledgedLog) || !replicas[r].caughtUp) && MAY_STREAM -> \
	checkSavedWritesAreKept(replicas[r].log, REMOTE(index).acknowledgedLog); \
	copyLog(r, REMOTE(index).acknowledgedLog); \
	survivingWrites = survivingWrites | (COUNTS_ONE_COPY && SITE(r) == SURVIVOR -> CONTENT(replicas[r].log) : 0) }

/* With one restart at a site, its second and third replicas are interchangeable. */
#define MAY_RESTART(r) (restartCount[SITE(r)] < RESTART_LIMIT(SITE(r)) && (restartCount[SITE(r)] > 0 || r % 3 < 2))
inline restart(r) {
	restartCount[SITE(r)]++;
	replicas[r].incarnation++;
	replicas[r].acknowledgedLog = 0;
	replicas[r].sealedForEpoch = 0;
	replicas[r].caughtUp = 0;
#ifdef WITHOUT_READ_AFTER_RESTART
	replicas[r].goal = (r % 3 == 0 -> FREEZE : SITE(r) * 3)
#else
	replicas[r].goal = FREEZE /* It does nothing until it has read the record. */
#endif
}

/* An old disk has the first log, or lacks the writes of its last timeline. */
#define WRITES_OF_TIMELINE(log) ((writeEpoch[0] == TIMELINE(log)) | (writeEpoch[WRITES - 1] == TIMELINE(log)) << (WRITES - 1))

#define REMOTE_ARM records[1 - SITE(r)].armEpoch

proctype replica(byte r) {
end:
	do
	/* Learn the site's current record. (adoptRecord, updateGoal) */
	:: d_step {
		!IS_ELECTING(SITE(r)) && (replicas[r].goal != CHOOSE_GOAL(r) || MUST_PROMOTE(r)) ->
		if
		:: MUST_PROMOTE(r) ->
			replicas[r].goal = LEAD;
			replicas[r].sealedForEpoch = 0;
			promote(r)
		:: else ->
			replicas[r].goal = CHOOSE_GOAL(r);
			replicas[r].sealedForEpoch = (replicas[r].goal == LEAD -> replicas[r].sealedForEpoch : 0);
			replicas[r].acknowledgedLog = (replicas[r].goal <= FREEZE -> 0 : replicas[r].acknowledgedLog)
		fi
	}
	/* Learn of an election: stop acknowledging, then report. (buildPromise) */
	:: d_step {
		IS_ELECTING(SITE(r)) && (replicas[r].promisedLog == 0 || PROMISED_IDENTITY(r) != IDENTITY(r)) ->
#ifndef WITHOUT_FREEZE
		replicas[r].goal = FREEZE;
		replicas[r].sealedForEpoch = 0;
		replicas[r].acknowledgedLog = 0;
#endif
		replicas[r].promisedLog = replicas[r].log;
		replicas[r].promisedIncarnation = replicas[r].incarnation;
		replicas[r].promisedCaughtUp = replicas[r].caughtUp
	}
	/* Execute a client's write. */
	:: d_step {
#ifndef WITHOUT_SEAL
		replicas[r].sealedForEpoch == 0 &&
#endif
		replicas[r].goal == LEAD && writeCount < WRITES ->
		replicas[r].log = replicas[r].log | (1 << writeCount);
		writeEpoch[writeCount] = TIMELINE(replicas[r].log);
		writeCount++
	}
	:: d_step { CAN_STREAM_LOCALLY(r) -> streamLocally(r) }
	:: STREAM_REMOTELY(0)
	:: STREAM_REMOTELY(1)
	:: STREAM_REMOTELY(2)
	/* Seal the log for an armed epoch, and request its release. (runArm to runConfirm) */
	:: d_step {
		replicas[r].goal == LEAD && replicas[r].sealedForEpoch == 0 && REMOTE_ARM != 0 && attempts[REMOTE_ARM].basisEpoch == 0 ->
		replicas[r].sealedForEpoch = REMOTE_ARM;
		attempts[REMOTE_ARM].basisEpoch = TIMELINE(replicas[r].log);
		attempts[REMOTE_ARM].finalLog = replicas[r].log
	}
	/* Reopen in the same epoch, once the revocation has won the record. (runRelease) */
	:: d_step {
#ifndef WITHOUT_WAIT_FOR_REVOCATION
		RECORD.role == OWNER && RECORD.burnedEpoch >= replicas[r].sealedForEpoch &&
#endif
		replicas[r].sealedForEpoch != 0 -> replicas[r].sealedForEpoch = 0
	}
	:: d_step { MAY_RESTART(r) -> restart(r) }
	:: d_step { MAY_RESTART(r) && !usedOldDisk && replicas[r].log != FIRST_LOG -> usedOldDisk = 1; replicas[r].log = FIRST_LOG; restart(r) }
	:: d_step {
		MAY_RESTART(r) && !usedOldDisk && (replicas[r].log & WRITES_OF_TIMELINE(replicas[r].log)) != 0 ->
		usedOldDisk = 1;
		replicas[r].log = replicas[r].log & ~WRITES_OF_TIMELINE(replicas[r].log);
		restart(r)
	}
	od
}

/* The site stores. Each option is one transition, applied by compare-and-swap. (Record.Apply) */

inline clearPromises(s) {
	for (i : s * 3 .. s * 3 + 2) {
		replicas[i].promisedLog = 0;
		replicas[i].promisedIncarnation = 0;
		replicas[i].promisedCaughtUp = 0
	}
	skip
}

inline startElection(s) {
	records[s].epoch = NEXT_EPOCH(s);
	records[s].role = OWNER;
	records[s].primary = NOBODY;
	records[s].releaseEpoch = 0;
	acceptedEpoch[s] = records[s].epoch;
	clearPromises(s);
	checkOneOwner()
}

/* The voters are a majority that has caught up, or all three replicas. (findElectionWinner) */
#define HAS_PROMISED(r) (replicas[r].promisedLog != 0)
#ifdef WITHOUT_CAUGHT_UP
#define COUNTS(r) HAS_PROMISED(r)
#else
#define COUNTS(r) (HAS_PROMISED(r) && replicas[r].promisedCaughtUp)
#endif
#if defined(WITHOUT_MOST_ADVANCED)
#define RANK(r) 0
#elif defined(WITHOUT_TIMELINE_ORDER)
#define RANK(r) LSN(replicas[r].promisedLog)
#else
#define RANK(r) POSITION(replicas[r].promisedLog)
#endif
#define BEATS(r, other) (HAS_PROMISED(other) && RANK(r) >= RANK(other))
#ifdef WITHOUT_PROMISE_MAJORITY
#define WINS(r) COUNTS(r)
#else
#define WINS(r) ( \
	COUNTS(r) && COUNTS(PEER(r, 1)) && BEATS(r, PEER(r, 1)) || \
	COUNTS(r) && COUNTS(PEER(r, 2)) && BEATS(r, PEER(r, 2)) || \
	HAS_PROMISED(r) && BEATS(r, PEER(r, 1)) && BEATS(r, PEER(r, 2)))
#endif

#ifdef WITHOUT_MIN_POSITION
#define HAS_MIN_POSITION(r) true
#else
#define HAS_MIN_POSITION(r) (POSITION(replicas[r].promisedLog) >= records[s].minPosition) /* (hasMinPosition) */
#endif

#ifdef WITHOUT_APPOINT_BASIS
#define APPOINT(r) d_step { records[s].role == OWNER && WINS(r) && HAS_MIN_POSITION(r) -> records[s].primary = PROMISED_IDENTITY(r) }
#else
#define APPOINT(r) d_step { IS_ELECTING(s) && WINS(r) && HAS_MIN_POSITION(r) -> records[s].primary = PROMISED_IDENTITY(r); clearPromises(s) }
#endif

#define MAY_FAIL_OVER(s) (failoverCount[s] < FAILOVER_LIMIT(s))
#define APPOINT_AT_FOLLOWER(offset) d_step { \
	records[s].role == FOLLOWER && MAY_FAIL_OVER(s) -> \
	failoverCount[s]++; \
	records[s].primary = PEER(AGENT(records[s].primary), offset) }

inline recordRefusal(s, epoch) {
	records[s].verdictEpoch = epoch;
	refusedEpoch[s] = MAX(refusedEpoch[s], epoch)
}

proctype siteStore(byte s) {
end:
	do
	/* (startElection) */
	:: d_step {
#ifdef WITHOUT_RELEASED_ROLE_CHECK
		records[s].role != FOLLOWER &&
#else
		records[s].role == OWNER &&
#endif
		MAY_FAIL_OVER(s) ->
		failoverCount[s]++;
		startElection(s)
	}
	/* An operator declares the other site lost. No code implements this step yet. */
	:: d_step {
		s == SURVIVOR && !isTakenOver && records[s].role != OWNER ->
		isTakenOver = 1;
		records[s].armEpoch = 0;
#ifndef WITHOUT_TAKEOVER_EPOCH
		records[s].burnedEpoch = TAKEOVER_EPOCH - 1;
#endif
		startElection(s);
#ifdef WITHOUT_TAKEOVER_ELECTION
		records[s].primary = IDENTITY(s * 3 + 2)
#endif
	}
	/* (appointPrimary) */
	:: APPOINT(s * 3)
	:: APPOINT(s * 3 + 1)
	:: APPOINT(s * 3 + 2)
	:: APPOINT_AT_FOLLOWER(1)
	:: APPOINT_AT_FOLLOWER(2)
	/* A new arm refuses the previous one. (armEpoch) */
	:: d_step {
		records[s].role == FOLLOWER && armCount[s] < ARM_LIMIT(s) && !isTakenOver ->
		armCount[s]++;
		if
		:: records[s].armEpoch != 0 -> recordRefusal(s, records[s].armEpoch)
		:: else
		fi;
		records[s].armEpoch = MAX(NEXT_EPOCH(s), NEXT_EPOCH(1 - s));
		records[s].burnedEpoch = records[s].armEpoch;
		attempts[records[s].armEpoch].armedIdentity = IDENTITY(AGENT(records[s].primary))
	}
	/* (settleRelease) */
	:: d_step {
		records[s].role == RELEASED && acceptedEpoch[1 - s] >= records[s].releaseEpoch ->
		records[s].role = FOLLOWER;
		records[s].epoch = records[s].releaseEpoch;
		records[s].releaseEpoch = 0;
		refusedEpoch[s] = MAX(refusedEpoch[s], records[s].verdictEpoch)
	}
	:: d_step {
#ifndef WITHOUT_WAIT_FOR_VERDICT
		refusedEpoch[1 - s] >= records[s].releaseEpoch &&
#endif
		records[s].role == RELEASED -> startElection(s)
	}
	od
}

/* The delivery of the messages about epoch e. */

#define ARMED AGENT(attempts[e].armedIdentity)
#define TARGET records[SITE(ARMED)]
#define SOURCE records[1 - SITE(ARMED)]
#define IS_REQUESTED (attempts[e].basisEpoch != 0)

proctype handoff(byte e) {
end:
	do
	/* (releaseOwnership) */
	:: d_step {
		IS_REQUESTED && SOURCE.role == OWNER &&
#ifndef WITHOUT_RELEASE_BASIS
		SOURCE.epoch == attempts[e].basisEpoch &&
#endif
#if defined(WITHOUT_BURNED_EPOCH)
		e > SOURCE.epoch ->
#elif defined(WITHOUT_HIGHER_EPOCH)
		e > SOURCE.burnedEpoch ->
#else
		e >= NEXT_EPOCH(1 - SITE(ARMED)) ->
#endif
		SOURCE.role = RELEASED;
		SOURCE.releaseEpoch = e;
		SOURCE.burnedEpoch = e;
		attempts[e].isReleased = 1
	}
	/* (abortRelease) */
	:: d_step {
		MAY_ABORT && IS_REQUESTED && SOURCE.role == OWNER && SOURCE.epoch == attempts[e].basisEpoch && e > SOURCE.burnedEpoch ->
		SOURCE.burnedEpoch = e
	}
	/* The armed replica sees the release, and requests to accept it. (chooseTargetTransition, canConfirm) */
	:: d_step {
		attempts[e].isReleased && replicas[ARMED].goal == FOLLOW_REMOTE &&
#ifndef WITHOUT_CONFIRMATION
		COVERS(replicas[ARMED].log, attempts[e].finalLog) &&
#ifndef WITHOUT_TARGET_MAJORITY
		COVERS(replicas[ARMED].acknowledgedLog, attempts[e].finalLog) &&
#endif
#endif
		attempts[e].armedIdentity == IDENTITY(ARMED) && !attempts[e].isAcceptRequested ->
		attempts[e].isAcceptRequested = 1
	}
	/* (acceptRelease) */
	:: d_step {
		attempts[e].isAcceptRequested && TARGET.role == FOLLOWER &&
#ifndef WITHOUT_ARM_CHECK
		TARGET.armEpoch == e &&
#endif
		AGENT(TARGET.primary) == ARMED ->
		TARGET.role = OWNER;
		TARGET.epoch = e;
		TARGET.primary = attempts[e].armedIdentity;
		TARGET.minPosition = POSITION(attempts[e].finalLog);
		TARGET.armEpoch = 0;
		TARGET.verdictEpoch = e;
		acceptedEpoch[SITE(ARMED)] = e;
		checkOneOwner();
		checkSavedWritesAreAtSite(SITE(ARMED))
	}
	/* The arm's timeout passes, or the release finds no arm. (refuseRelease) */
	:: d_step {
		MAY_ABORT && attempts[e].armedIdentity != NOBODY && TARGET.role == FOLLOWER && e > TARGET.verdictEpoch ->
		TARGET.armEpoch = (TARGET.armEpoch <= e -> 0 : TARGET.armEpoch);
		recordRefusal(SITE(ARMED), e)
	}
	od
}

/* Site 0 owns the resource in the first epoch, and all six replicas are in step. */
init {
	byte index;
	atomic {
		records[1].role = FOLLOWER;
		records[1].primary = 3;
		acceptedEpoch[0] = FIRST_EPOCH;
		promotedEpochs = 1 << FIRST_EPOCH;
		for (index : 0 .. 5) {
			replicas[index].goal = (index == 0 -> LEAD : (index == 3 -> FOLLOW_REMOTE : SITE(index) * 3));
			replicas[index].acknowledgedLog = (index % 3 == 0 -> FIRST_LOG : 0)
		}
		/* At a site without faults the third replica is down, which keeps the state space small. */
		for (index : 0 .. (ARMS_1 > 0 -> 5 : 2)) {
			if
			:: index % 3 < 2 || FAILOVER_LIMIT(SITE(index)) + RESTART_LIMIT(SITE(index)) > 0 || SITE(index) == SURVIVOR -> run replica(index)
			:: else
			fi
		}
		run siteStore(0);
		run siteStore(1);
		for (index : FIRST_EPOCH + 1 .. EPOCH_COUNT - 1) {
			run handoff(index)
		}
	}
}
