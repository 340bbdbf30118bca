/* The parameters and the state of the model. Override a parameter with -DNAME=value. */

#ifndef LEG_COUNT
#define LEG_COUNT 3 /* 2 to 4 */
#endif
#ifndef MAX_LEDGER_COUNT
#define MAX_LEDGER_COUNT 3 /* 1 to 3 */
#endif
#ifndef ATTEMPT_COUNT
#define ATTEMPT_COUNT 1 /* 2 lets the first attempt be superseded. */
#endif
#ifndef ABANDON
#define ABANDON 0 /* 1 lets a gateway send Abandon at any time. */
#endif
#ifndef GUARD
#define GUARD 1
#endif
#ifndef BOUNDED_DELAY
#define BOUNDED_DELAY 0 /* 1 limits watcher lag and clock skew to one tick each. */
#endif
#ifndef STAGGER
#define STAGGER 1
#endif
#ifndef FLAW
#define FLAW 0 /* One of the negative controls below. */
#endif
#ifndef FORBIDDEN_OUTCOME
#define FORBIDDEN_OUTCOME 0 /* Shows, by a counterexample, that an outcome is reachable. */
#endif

/* Negative controls. Each removes one rule of the protocol. */
#define CANCEL_WITHOUT_ABORT 1
#define NO_NOT_AFTER 2
#define UNGUARDED_REVEAL_ANYWHERE 3
#define REVEAL_NOT_RELAYED 4
#define REJECTED_CLAIM_LEAKS 5
#define WATERMARK_BEFORE_REVEALS 6
#define INCLUSIVE_DEADLINES 7
#define SET_OFF_HAS_OWN_TIMEOUT 8
#define NO_LEASE 9
#define MARKER_AFTER_FIRST_TIMEOUT 10
#define ABANDON_KNOWN_SUBMISSION 11
#define REFUNDED_IF_ANY_LOCKED 12
#define ABORT_REPORTED_WITHOUT_MARKER 13
#define REFUNDED_WITHOUT_LOCK_REPORTS 14
#define REFUND_WITHOUT_OWN_CLOCK 15
#define CANCEL_AFTER_ONE_EXPIRY 16
#define ANSWER_BEFORE_FIRST_TIMEOUT 17
#define ANSWER_WITHOUT_HISTORY 18
#define ANSWER_IGNORES_WATERMARKS 19
#define PARALLEL_REVEAL_WITHOUT_NOT_AFTER 20
#define PARALLEL_REVEAL_NOT_RELAYED 21

/* The lease ends at the first timeout, which is its latest possible end. */
#define FIRST_TIMEOUT 1
#define TIMEOUT(leg) (FIRST_TIMEOUT + (LEG_COUNT - 1 - (leg)) * STAGGER)
#define NEVER 255

/* RELEASED also stands for an absent leg that a cancellation or the end of the lease excludes. */
mtype:leg_state = { ABSENT, RESERVED, LOCKED, CLAIMED, REFUNDED, RELEASED };
mtype:decision = { UNDECIDED, REVEALED, ABORTED };

/* The terms. */
byte ledger_count;
byte ledger_of[4];
bool has_set_off;

/* The shard. */
byte attempt;
mtype:decision phase = UNDECIDED;
byte expired_ledgers; /* One bit for each ledger that has answered the reveal with EXPIRED. */

/* The ledgers. The watermarks matter only in whether they have reached the first timeout. */
byte clock[3];
mtype:leg_state leg_states[ATTEMPT_COUNT * LEG_COUNT] = ABSENT;
bool knows_submission[3];
bool has_marker[3];
byte lock_reports[3]; /* Bit a: at the first timeout, the ledger had its legs of attempt a locked, and no marker. */
byte reveal_time[3] = NEVER;
byte reached_sources[3]; /* One bit for each source. */
bool is_secret_leaked;

/*
 * The watchers' inquiries: by attempt, a bit for each ledger that some answer has excluded from the first claim. All
 * watchers share it for ever, which covers each of them combining any answers of any age.
 */
byte excluded_ledgers[ATTEMPT_COUNT];

#define STATE(a, leg) leg_states[(a) * LEG_COUNT + (leg)]

/* Quantifiers over a predicate of two arguments, the second being the leg or the ledger. */
#define ANY_LEG(p, x) (p(x, 0) || p(x, 1) || (LEG_COUNT > 2 && p(x, 2)) || (LEG_COUNT > 3 && p(x, 3)))
#define ALL_LEGS(p, x) (p(x, 0) && p(x, 1) && (LEG_COUNT <= 2 || p(x, 2)) && (LEG_COUNT <= 3 || p(x, 3)))
#define ANY_LEDGER(p, x) (p(x, 0) || (ledger_count > 1 && p(x, 1)) || (ledger_count > 2 && p(x, 2)))

#define IS_CLAIMED(a, leg) (STATE(a, leg) == CLAIMED)
#define IS_REFUNDED(a, leg) (STATE(a, leg) == REFUNDED)
#define IS_OPEN(a, leg) (STATE(a, leg) == RESERVED || STATE(a, leg) == LOCKED)
/* The coordinator's knowledge may be stale, and no reveal margin is assumed. */
#define WAS_LOCKED(a, leg) (STATE(a, leg) == LOCKED || IS_CLAIMED(a, leg) || IS_REFUNDED(a, leg))
#define FOLLOWS_SAME_LEDGER(unused, leg) (ledger_of[leg] == ledger_of[((leg) + LEG_COUNT - 1) % LEG_COUNT])
#define IS_LAST_LEDGER(ledger) ((ledger) == ledger_of[LEG_COUNT - 1])
#define IS_SET_OFF(leg) (has_set_off && FOLLOWS_SAME_LEDGER(0, leg))

/* The refund guard. */
#define IS_AWAITED(ledger, source) (GUARD && source != ledger && !(reached_sources[ledger] & (1 << source)))

/*
 * With BOUNDED_DELAY, a clock is at most one tick ahead of another, and moves at
 * most one tick past a reveal that has an escrow still to claim.
 */
#define IS_BEHIND(ledger, other) (clock[other] < clock[ledger])
#define AWAITS_RELAY(source, leg) \
  (STATE(attempt, leg) == LOCKED && !IS_SET_OFF(leg) && reveal_time[source] < TIMEOUT(leg))
#define MAY_TICK(ledger) (!BOUNDED_DELAY || \
  (!ANY_LEDGER(IS_BEHIND, ledger) && !(reveal_time[ledger] < clock[ledger] && ANY_LEG(AWAITS_RELAY, ledger))))
