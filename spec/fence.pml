/* One replicated group whose members restart with old disks, after
 * internal/replication/replica/core/fence.go, survey.go, voting_record.go, sealed_record.go and exclusion.go.
 *
 * The logs share one tree of entries, and a log is the index of its last entry.
 * A message takes effect in one step, but a candidate keeps the votes and a
 * leader the acknowledgements of a member that has restarted since. */

#ifndef MEMBER_COUNT
#define MEMBER_COUNT 3
#endif
/* MAX_ENTRY and MAX_TERM bound the entries that leaders append, and the terms. */
#ifndef MAX_ENTRY
#define MAX_ENTRY 3
#endif
#ifndef MAX_TERM
#define MAX_TERM 2
#endif
#ifndef MAX_RESTART_COUNT
#define MAX_RESTART_COUNT 2
#endif
#ifndef INITIAL_LEADER
#define INITIAL_LEADER 1
#endif
/* OLD_MEMBERS has the bit 1 << ID for each member that starts with release 0.4.0, which excludes absent members. */
#ifndef OLD_MEMBERS
#define OLD_MEMBERS 0
#endif
/* With CHANGES_RELEASE, each restart can install either release. */
#ifndef CHANGES_RELEASE
#define CHANGES_RELEASE 0
#endif
/* The last member has this standing at the start. */
#ifndef INITIAL_STANDING
#define INITIAL_STANDING INCLUDED
#endif
/* Release 0.4.0 can suspend the members from this ID on, one at a time. */
#ifndef FIRST_SUSPENDABLE
#define FIRST_SUSPENDABLE MEMBER_COUNT
#endif
/* Only the members up to this ID restart, and only they and the last member campaign. */
#ifndef LAST_RESTARTABLE
#define LAST_RESTARTABLE MEMBER_COUNT
#endif
/* The search fails if a fence that skipped a member lifts after this many simultaneous restarts. */
#ifndef FORBIDDEN_FENCED_COUNT
#define FORBIDDEN_FENCED_COUNT 9
#endif
/* Without this check, a negative control runs on until it loses a committed entry. */
#ifndef CHECKS_LEADERS
#define CHECKS_LEADERS 1
#endif
/* With CHECKS_LIVENESS, a majority can become connected at any time, and must be able to commit from then on. */
#ifndef CHECKS_LIVENESS
#define CHECKS_LIVENESS 0
#endif
/* With CONNECTS_ALL_BUT_LAST, the connected members are all but the last, and need no record. */
#ifndef CONNECTS_ALL_BUT_LAST
#define CONNECTS_ALL_BUT_LAST 0
#endif
/* With SKIPS_LAST, the answers of the others can complete a survey without the last member. */
#ifndef SKIPS_LAST
#define SKIPS_LAST 0
#endif
/* With HAS_REPLACEMENT, member 1 can be replaced by an empty successor, in addition to the member that loses data. */
#ifndef HAS_REPLACEMENT
#define HAS_REPLACEMENT 0
#endif
/* With RETURNS_PREDECESSOR, the predecessor's disk can take the successor's place. */
#ifndef RETURNS_PREDECESSOR
#define RETURNS_PREDECESSOR 0
#endif
/* With LOSES_ANY_DISKS, several members can have lost data at one time. A commit then counts while some log holds it. */
#ifndef LOSES_ANY_DISKS
#define LOSES_ANY_DISKS 0
#endif
/* With HAS_RECORDS, members keep voting records. MAX_REBOOT_COUNT of the restarts lose the record. */
#ifndef HAS_RECORDS
#define HAS_RECORDS 0
#endif
#ifndef MAX_REBOOT_COUNT
#define MAX_REBOOT_COUNT 0
#endif
/* With HAS_STALE_RECORD, a later restart can find the first record that was lost, as on a former machine. */
#ifndef HAS_STALE_RECORD
#define HAS_STALE_RECORD 0
#endif
/* With HAS_SEAL, member 1 can seal its record once, with any peer as the guarantor. Any later reboot can find that copy. */
#ifndef HAS_SEAL
#define HAS_SEAL 0
#endif
/* The search fails if a member takes part from a sealed record after a reboot, without an answer of every peer. */
#ifndef FORBIDS_SEALED_START
#define FORBIDS_SEALED_START 0
#endif
/* With HAS_MOVE, member 1 can export its record once. The target of that move imports it, or the source reclaims it. */
#ifndef HAS_MOVE
#define HAS_MOVE 0
#endif
/* The search fails if a fenced member accepts a leadership transfer. */
#ifndef FORBIDS_TRANSFER
#define FORBIDS_TRANSFER 0
#endif
#ifndef FLAW
#define FLAW 0
#endif
#define NO_FENCE 1
#define SKIP_ANY_MEMBER 2
#define TRUST_SUCCESSOR 3
#define ACCEPT_SKIPPED_PEER 4
#define INCLUDE_BEFORE_COMMIT 5
#define APPEND_TO_BLOCKED 6
#define VOTE_OF_BLOCKED 7
#define TRUST_ONE_DISK 8
#define TRUST_ARCHIVE_COPY 9
#define IGNORE_PREDECESSOR_BOUND 10
#define TRUST_UNCONFIRMED_RECORD 11
#define RECORD_OMITS_COMMIT 12
#define RECORD_OMITS_TERM 13
#define WITHDRAW_ACTIVE_SUCCESSOR 14
#define ANY_PEER_ACCEPTS_SEAL 15
#define SEAL_KEEPS_ID 16
#define SOURCE_KEEPS_RECORD 17
#define ACCEPT_ANY_TRANSFER 18

#define INCLUDED 0
#define SUSPENDED 1
#define EXCLUDED 2

/* UNKNOWN_TERM is above every term. */
#define UNKNOWN_TERM 255

#define FOLLOWER 0
#define CANDIDATE 1
#define LEADER 2

/* Entry 0 is the empty log, and entry 1 the initial one. */
#define ENTRY_COUNT (MAX_ENTRY + 2)
typedef Entry {
  byte term;
  /* prefix has a bit for this entry and for each one before it. */
  byte prefix;
  /* Every member but subject is included. */
  byte subject;
  byte standing
}
/* check_liveness appends one more. */
Entry entries[ENTRY_COUNT + CHECKS_LIVENESS];
byte entry_count = 2;

typedef Record {
  /* id is 0 without a record. */
  byte id;
  /* term is 0 while the member's own term stands for it. */
  byte term;
  byte acknowledged;
  byte peer_ids[MEMBER_COUNT + 1];
  /* sealed_id is 0 without a seal. */
  byte sealed_id;
  byte guarantor
}
Record stale_record, sealed_record, exported_record;
byte stale_member;
byte reboot_count;

typedef Member {
  Record record;
  byte term;
  byte last;
  bool has_voted;
  byte role;
  /* supporters has a bit for each vote of a candidate, or for each member that
   * has acknowledged a leader's last entry. */
  byte supporters;
  bool is_fenced;
  bool is_old;
  /* is_successor is true from a replacement until the fence lifts. */
  bool is_successor;
  /* The member ignores the last member's requests of terms below skipped_peer_term. */
  byte skipped_peer_term;
  /* required_term is 0 until the survey is complete. */
  byte required_term;
  byte required_log;
  bool is_survey_complete;
  /* These fields summarize the survey's answers. */
  byte answered;
  byte confirmers;
  byte highest_term;
  byte best_log;
  byte unconfirmed_log;
  bool has_unfenced_answer;
  bool is_best_log_old;
  bool has_unverified_answer;
  bool has_successor_answer;
  /* predecessor_bound is the required log of a successor that has completed its own survey. */
  byte predecessor_bound;
  /* skipped_with_fenced_count is the number of fenced members when the survey skipped one. */
  byte skipped_with_fenced_count
}
Member members[MEMBER_COUNT + 1];

byte committed = 1;
byte terms_with_leader = 2;
byte restart_count;
/* damaged is the member that has lost data and has not caught up. */
byte damaged;
/* connected has a bit for each member of a majority whose members hear each other and do not restart. */
byte connected;
bool has_checked_liveness, has_replaced, has_moved;
byte predecessor_last, predecessor_term, copy_last;
hidden byte member_id, count, best, skipped, eligible;
hidden byte is_commit_kept, is_leader_unique, is_fence_allowed, is_live;

#define M members[m]
#define P members[p]
#define BIT(n) (1 << (n))
#define ALL_MEMBERS (BIT(MEMBER_COUNT + 1) - 2)
#define CONTAINS(log, entry) ((entries[log].prefix & BIT(entry)) != 0)
/* Entries of one term are numbered in log order. */
#define COVERS(a, b) (entries[a].term > entries[b].term || entries[a].term == entries[b].term && a >= b)
#define STANDING(log, id) (entries[log].subject == id -> entries[log].standing : INCLUDED)
#define IS_BLOCKED(log, id) (STANDING(log, id) != INCLUDED)
#define ACCEPTS_TERM(member, t) (!member.is_fenced || member.required_term != 0 && t >= member.required_term)
#define COUNT(b) ((b >> 1 & 1) + (b >> 2 & 1) + (b >> 3 & 1) + (b >> 4 & 1) + (b >> 5 & 1))
#define IS_VERIFIED(member) (!member.is_fenced || member.required_term != 0 && COVERS(member.last, member.required_log))
#define ACCEPTS_SENDER (m != MEMBER_COUNT || M.term >= P.skipped_peer_term || FLAW == ACCEPT_SKIPPED_PEER)
#define INITIAL_PEER_TERM(id) (SKIPS_LAST && id != MEMBER_COUNT -> UNKNOWN_TERM : 0)
#define LATER_LOG(a, b) (COVERS(a, b) -> a : b)
#define MAX(a, b) (a > b -> a : b)
#define IS_RECORD_CURRENT(member) (!member.is_fenced || member.required_term != 0)
#define ACCEPTS_SEAL(receiver, sender) (HAS_SEAL && members[sender].record.sealed_id != 0 && \
  members[receiver].record.peer_ids[sender] == members[sender].record.sealed_id && \
  (members[sender].record.guarantor == receiver || FLAW == ANY_PEER_ACCEPTS_SEAL))
#define OBSERVE_RECORD_ID(receiver, sender) members[receiver].record.peer_ids[sender] = \
  (IS_RECORD_CURRENT(members[sender]) || members[receiver].record.peer_ids[sender] == members[sender].record.id || \
    ACCEPTS_SEAL(receiver, sender) -> \
    members[sender].record.id : 0)
#define IS_RECORD_CONFIRMED (HAS_RECORDS && \
  (2 * (1 + COUNT(M.confirmers)) > MEMBER_COUNT || FLAW == TRUST_UNCONFIRMED_RECORD && M.answered != 0))
#define HAS_JUST_RESTARTED (M.is_fenced && M.required_term == 0 && M.answered == 0)
#define HAS_QUORUM (2 * COUNT(M.supporters) > MEMBER_COUNT)
#define IS_LAST_COMMITTED (entries[M.last].term == M.term && HAS_QUORUM)
#define CAN_APPEND (M.role == LEADER && entry_count < ENTRY_COUNT)
#define IS_CONNECTED(id) ((connected & BIT(id)) != 0)
#define CAN_SEND_APPEND (M.role == LEADER && P.term <= M.term && ACCEPTS_TERM(P, M.term) && ACCEPTS_SENDER && \
  entries[M.last].term == M.term && (!IS_BLOCKED(M.last, p) || FLAW == APPEND_TO_BLOCKED && !M.is_old))
#define CAN_GAIN_VOTE (M.role == CANDIDATE && (P.term < M.term || P.term == M.term && !P.has_voted) && \
  ACCEPTS_TERM(P, M.term) && COVERS(M.last, P.last) && COVERS(M.last, P.required_log) && \
  ACCEPTS_SENDER && (!IS_BLOCKED(M.last, p) || FLAW == VOTE_OF_BLOCKED && !M.is_old))
#define CAN_CAMPAIGN(member) (ACCEPTS_TERM(member, member.term + 1) && COVERS(member.last, member.required_log))
/* The code requires an applied entry of the member's term. A logged one admits more transfers. */
#define ACCEPTS_TRANSFER(member) (CAN_CAMPAIGN(member) && ACCEPTS_TERM(member, member.term) && \
  entries[member.last].term == member.term || FLAW == ACCEPT_ANY_TRANSFER)

#define RAISE_TERM(member, next_term) \
  if \
  :: next_term > member.term -> \
     member.term = next_term; member.has_voted = false; member.role = FOLLOWER; member.supporters = 0 \
  :: else \
  fi

inline clear_answers(id) {
  members[id].answered = 0; members[id].highest_term = 0; members[id].confirmers = 0;
  members[id].best_log = 0; members[id].unconfirmed_log = 0;
  members[id].has_unfenced_answer = false; members[id].is_best_log_old = false;
  members[id].has_unverified_answer = false; members[id].has_successor_answer = false; members[id].predecessor_bound = 0
}

#define APPEND_ENTRY(next_subject, next_standing) \
  entries[entry_count].subject = next_subject; entries[entry_count].standing = next_standing; append_entry()

inline append_entry() {
  entries[entry_count].term = M.term;
  entries[entry_count].prefix = entries[M.last].prefix | BIT(entry_count);
  M.last = entry_count;
  M.supporters = BIT(m);
  entry_count++
}

/* lift_fence takes a member that has applied an entry of an acceptable term. */
inline lift_fence(id) {
  is_fence_allowed = members[id].skipped_with_fenced_count != FORBIDDEN_FENCED_COUNT;
  assert(is_fence_allowed);
  members[id].is_fenced = false; members[id].is_successor = false; members[id].required_term = 0; members[id].required_log = 0;
  members[id].skipped_with_fenced_count = 0; members[id].is_survey_complete = false; clear_answers(id);
  damaged = (damaged == id -> 0 : damaged)
}

inline receive_append() {
  RAISE_TERM(P, M.term);
  P.role = FOLLOWER; P.supporters = 0; P.last = M.last;
  M.supporters = M.supporters | BIT(p);
  P.record.acknowledged = (HAS_RECORDS -> LATER_LOG(P.last, P.record.acknowledged) : 0);
  OBSERVE_RECORD_ID(m, p); OBSERVE_RECORD_ID(p, m);
  if
  :: IS_LAST_COMMITTED ->
     M.record.acknowledged = (HAS_RECORDS && FLAW != RECORD_OMITS_COMMIT -> M.last : M.record.acknowledged);
     is_commit_kept = CONTAINS(M.last, committed) || CONTAINS(committed, M.last);
     assert(is_commit_kept);
     committed = (CONTAINS(M.last, committed) -> M.last : committed);
     lift_fence(m);
     lift_fence(p)
  :: else
  fi
}

inline receive_vote_request() {
  RAISE_TERM(P, M.term);
  P.has_voted = true;
  M.supporters = M.supporters | BIT(p);
  if
  :: HAS_QUORUM ->
     is_leader_unique = !CHECKS_LEADERS || (terms_with_leader & BIT(M.term)) == 0;
     assert(is_leader_unique);
     terms_with_leader = terms_with_leader | BIT(M.term);
     M.role = LEADER;
     M.supporters = 0
  :: else
  fi
}

inline start_campaign(id) {
  members[id].term++; members[id].has_voted = true; members[id].role = CANDIDATE; members[id].supporters = BIT(id)
}

inline record_answer() {
  M.answered = M.answered | BIT(p);
  M.highest_term = (P.term > M.highest_term -> P.term : M.highest_term);
  M.is_best_log_old = M.is_old && (COVERS(P.last, M.best_log) -> P.is_old : M.is_best_log_old);
  M.best_log = LATER_LOG(P.last, M.best_log);
  P.skipped_peer_term = INITIAL_PEER_TERM(p);
  OBSERVE_RECORD_ID(p, m); OBSERVE_RECORD_ID(m, p);
  if
  :: !HAS_RECORDS
  :: HAS_RECORDS && P.record.peer_ids[m] == M.record.id -> M.confirmers = M.confirmers | BIT(p)
  :: else -> M.unconfirmed_log = LATER_LOG(P.last, M.unconfirmed_log)
  fi;
  M.has_unfenced_answer = M.is_old && (M.has_unfenced_answer || !P.is_fenced);
  M.has_successor_answer = M.has_successor_answer || P.is_successor && P.required_term == 0;
  M.predecessor_bound = (P.is_successor && !IS_VERIFIED(P) -> P.required_log : M.predecessor_bound);
  M.has_unverified_answer = HAS_REPLACEMENT && (M.has_unverified_answer || !P.is_successor && !IS_VERIFIED(P))
}

/* select_skipped sets skipped to the members whose answers the survey does not need. Only release 0.4.0 reports or
 * believes an exclusion. */
inline select_skipped() {
  best = LATER_LOG(M.best_log, M.last);
  if
  :: FLAW == SKIP_ANY_MEMBER || SKIPS_LAST && (MEMBER_COUNT > 3 || FLAW == TRUST_ONE_DISK) -> skipped = BIT(MEMBER_COUNT)
  :: entries[best].standing == EXCLUDED && M.has_unfenced_answer && (best != M.best_log || M.is_best_log_old) ->
     skipped = BIT(entries[best].subject)
  :: else -> skipped = 0
  fi
}

/* A quorum of three members can consist of a predecessor and of one member whose disk is rolled back. */
#define IS_SURVEYED(log) (COVERS(M.best_log, log) || COVERS(M.last, log) || FLAW == IGNORE_PREDECESSOR_BOUND)
#define LACKS_PREDECESSOR (FLAW != TRUST_SUCCESSOR && (M.has_successor_answer || !IS_SURVEYED(M.predecessor_bound) || \
  M.is_successor && (M.required_term == 0 || !IS_SURVEYED(M.required_log))) && \
  (M.has_unverified_answer || !M.is_successor && !IS_VERIFIED(M)))

/* start_participation sets the required term, unless the member has one. */
inline start_participation() {
  if
  :: M.required_term == 0 ->
     is_fence_allowed = !FORBIDS_SEALED_START || M.record.sealed_id == 0 || reboot_count == 0 || (M.answered | BIT(m)) == ALL_MEMBERS;
     assert(is_fence_allowed);
     RAISE_TERM(M, M.highest_term);
     RAISE_TERM(M, M.record.term);
     M.required_term = M.term + 1; M.record.term = 0; M.record.sealed_id = 0; M.record.guarantor = 0;
     if
     :: FORBIDDEN_FENCED_COUNT <= MEMBER_COUNT && (M.answered | BIT(m)) != ALL_MEMBERS ->
        for (member_id : 1 .. MEMBER_COUNT) {
          M.skipped_with_fenced_count = M.skipped_with_fenced_count + members[member_id].is_fenced
        }
     :: else
     fi
  :: else
  fi
}

/* resume_from_record needs no further answer. The survey goes on, and may lower the required log. */
inline resume_from_record() {
  M.required_log = LATER_LOG(M.record.acknowledged, M.unconfirmed_log);
  M.record.acknowledged = M.required_log;
  start_participation()
}

inline complete_survey() {
  select_skipped();
  if
  :: (M.answered | BIT(m)) == ALL_MEMBERS && LACKS_PREDECESSOR -> clear_answers(m)
  :: (M.answered | skipped | BIT(m)) == ALL_MEMBERS && !LACKS_PREDECESSOR ->
     best = LATER_LOG(M.record.acknowledged, M.unconfirmed_log);
     M.required_log = (IS_RECORD_CONFIRMED && COVERS(M.best_log, best) -> best : M.best_log);
     /* An acknowledgement of this run has a term that the fence accepts. */
     best = (M.required_term != 0 && entries[M.record.acknowledged].term >= M.required_term -> M.record.acknowledged : 0);
     M.record.acknowledged = (HAS_RECORDS -> LATER_LOG(best, M.required_log) : 0);
     start_participation();
     M.is_survey_complete = true;
     clear_answers(m)
  :: else
  fi
}

inline restart_member() {
  restart_count++;
  M.role = FOLLOWER; M.supporters = 0; M.is_survey_complete = false;
  M.record.term = (HAS_RECORDS && FLAW != RECORD_OMITS_TERM -> MAX(M.term, M.record.term) : 0);
  M.is_fenced = (FLAW != NO_FENCE); M.required_term = 0; M.required_log = 0; M.skipped_with_fenced_count = 0;
  M.skipped_peer_term = INITIAL_PEER_TERM(m);
  clear_answers(m)
}

/* forget_lost_commits lowers committed to its last entry that some log holds, or to the initial entry. */
inline forget_lost_commits() {
  best = 1;
  for (count : 2 .. entry_count - 1) {
    for (member_id : 1 .. MEMBER_COUNT) {
      best = (CONTAINS(committed, count) && CONTAINS(members[member_id].last, count) -> count : best)
    }
  }
  committed = (LOSES_ANY_DISKS -> best : committed)
}

inline copy_record(destination, source) {
  destination.id = source.id; destination.term = source.term; destination.acknowledged = source.acknowledged;
  destination.sealed_id = source.sealed_id; destination.guarantor = source.guarantor;
  for (member_id : 1 .. MEMBER_COUNT) {
    destination.peer_ids[member_id] = source.peer_ids[member_id]
  }
}

inline lose_record() {
  if
  :: HAS_STALE_RECORD && reboot_count == 0 -> copy_record(stale_record, M.record); stale_member = m
  :: else
  fi;
  reboot_count++;
  for (member_id : 1 .. MEMBER_COUNT) {
    M.record.peer_ids[member_id] = 0
  }
  M.record.id = 1 + reboot_count; M.record.term = 0; M.record.acknowledged = 0; M.record.sealed_id = 0; M.record.guarantor = 0
}

/* seal_record stops the member. SEALED_RUN_ID is the ID of a next run that finds the record in memory. */
#define SEALED_RUN_ID 100
inline seal_record() {
  restart_member(); restart_count--;
  sealed_record.term = M.record.term; sealed_record.acknowledged = M.record.acknowledged;
  sealed_record.sealed_id = M.record.id; sealed_record.guarantor = p;
  if
  :: FLAW != SEAL_KEEPS_ID -> M.record.sealed_id = M.record.id; M.record.guarantor = p; M.record.id = SEALED_RUN_ID
  :: else
  fi
}

/* load_sealed_record is a reboot with a disk that has the copy. Unless that disk is rolled back, the log is the latest. */
inline load_sealed_record() {
  lose_record();
  M.record.term = sealed_record.term; M.record.acknowledged = sealed_record.acknowledged;
  M.record.sealed_id = sealed_record.sealed_id; M.record.guarantor = sealed_record.guarantor
}

/* export_record stops the member for a move. The source can run again before the move is decided, if its disk is rolled back. */
inline export_record() {
  has_moved = true; restart_member(); restart_count--; copy_record(exported_record, M.record);
  if
  :: FLAW != SOURCE_KEEPS_RECORD -> lose_record()
  :: else
  fi
}

/* A majority without logs stays fenced by a rule that is not modelled, so a second disk is rolled back but not wiped. */
#define CAN_LOSE_DATA(entry) (damaged == 0 || damaged == m || LOSES_ANY_DISKS && entry != 0)
#define CAN_RESTART (restart_count < MAX_RESTART_COUNT && m <= LAST_RESTARTABLE && !IS_CONNECTED(m))
/* ROLL_BACK leaves the log that ends at entry, and the term of that entry. */
#define ROLL_BACK(entry) d_step { \
  CAN_RESTART && CAN_LOSE_DATA(entry) && entry < entry_count && \
    (entry == 0 || CONTAINS(M.last, entry)) -> \
  restart_member(); damaged = m; M.last = entry; M.term = entries[entry].term; \
  M.has_voted = false; forget_lost_commits() }

#define LOAD_ARCHIVE_COPY(entry) d_step { \
  M.is_successor && M.last == 0 && M.required_term == 0 -> \
  M.last = entry; M.term = entries[entry].term; M.is_successor = (FLAW != TRUST_ARCHIVE_COPY); clear_answers(m); \
  copy_last = RETURNS_PREDECESSOR * entry }

#define IS_UNUSED_SUCCESSOR (M.term == 0 || M.is_successor && M.last == copy_last && M.term == entries[M.last].term)

proctype run_member(byte m) provided (!has_checked_liveness) {
end:
  do
  :: d_step { CAN_RESTART -> restart_member() }
  :: d_step {
       HAS_REPLACEMENT && m == 1 && !has_replaced ->
       has_replaced = true; restart_member(); restart_count--; lose_record();
       predecessor_last = RETURNS_PREDECESSOR * M.last; predecessor_term = RETURNS_PREDECESSOR * M.term;
       M.is_successor = true; M.last = 0; M.term = 0; M.has_voted = false
     }
  /* The controller has seen an unused successor. One that has taken part since is the member that loses data. */
  :: d_step {
       m == 1 && predecessor_last != 0 && (IS_UNUSED_SUCCESSOR || CAN_LOSE_DATA(0) || FLAW == WITHDRAW_ACTIVE_SUCCESSOR) ->
       restart_member(); restart_count--; lose_record(); damaged = (!IS_UNUSED_SUCCESSOR && damaged == 0 -> m : damaged);
       M.is_successor = false; M.last = predecessor_last; M.term = predecessor_term; M.has_voted = false;
       predecessor_last = 0; predecessor_term = 0; copy_last = 0
     }
  /* The log archive has the initial entry if the group has been detached since, and otherwise every commit. */
  :: LOAD_ARCHIVE_COPY(1) :: LOAD_ARCHIVE_COPY(committed)
  :: d_step { CHANGES_RELEASE && HAS_JUST_RESTARTED -> M.is_old = !M.is_old }
  :: d_step { HAS_JUST_RESTARTED && reboot_count < MAX_REBOOT_COUNT -> lose_record() }
  :: d_step { HAS_JUST_RESTARTED && reboot_count < MAX_REBOOT_COUNT && m == 1 && sealed_record.sealed_id != 0 -> load_sealed_record() }
  :: d_step { HAS_MOVE && m == 1 && !has_moved && !IS_CONNECTED(m) -> export_record() }
  :: d_step { HAS_JUST_RESTARTED && m == 1 && exported_record.id != 0 -> copy_record(M.record, exported_record); exported_record.id = 0 }
  :: d_step { HAS_JUST_RESTARTED && stale_member == m -> copy_record(M.record, stale_record); stale_member = 0 }
  :: d_step { M.is_fenced && M.required_term == 0 && IS_RECORD_CONFIRMED -> resume_from_record() }
  :: ROLL_BACK(0) :: ROLL_BACK(1) :: ROLL_BACK(2) :: ROLL_BACK(3) :: ROLL_BACK(4) :: ROLL_BACK(5) :: ROLL_BACK(6)
  :: d_step { M.term < MAX_TERM && STANDING(M.last, m) != EXCLUDED && CAN_CAMPAIGN(M) -> start_campaign(m) }
  /* An ordinary entry keeps the standing. */
  :: d_step {
       CAN_APPEND && (entries[M.last].term != M.term || HAS_QUORUM) ->
       APPEND_ENTRY(entries[M.last].subject, entries[M.last].standing)
     }
  :: d_step { CAN_APPEND && entries[M.last].standing == EXCLUDED -> APPEND_ENTRY(entries[M.last].subject, SUSPENDED) }
  :: d_step {
       CAN_APPEND && M.is_old && entries[M.last].standing == SUSPENDED && entries[M.last].subject != m && IS_LAST_COMMITTED ->
       APPEND_ENTRY(entries[M.last].subject, EXCLUDED)
     }
  :: d_step {
       CAN_APPEND && entries[M.last].standing == SUSPENDED &&
         (IS_LAST_COMMITTED || FLAW == INCLUDE_BEFORE_COMMIT && !M.is_old) ->
       APPEND_ENTRY(0, INCLUDED)
     }
  od
}

/* run_link performs the steps of member m that concern its peer p. */
proctype run_link(byte m; byte p) provided (!has_checked_liveness) {
end:
  do
  :: d_step {
       CAN_APPEND && M.is_old && p >= FIRST_SUSPENDABLE && !IS_CONNECTED(p) && entries[M.last].standing == INCLUDED ->
       APPEND_ENTRY(p, SUSPENDED)
     }
  :: d_step { HAS_SEAL && m == 1 && sealed_record.sealed_id == 0 && IS_RECORD_CURRENT(M) && !IS_CONNECTED(m) -> seal_record() }
  :: d_step { p == MEMBER_COUNT && M.skipped_peer_term == UNKNOWN_TERM -> M.skipped_peer_term = P.term + 1 }
  :: d_step { CAN_SEND_APPEND -> receive_append() }
  /* A request can arrive at any time of the campaign, so this step also covers its repetitions. */
  :: d_step { CAN_GAIN_VOTE -> receive_vote_request() }
  /* A fenced member accepts a leadership transfer. To an unfenced one, that is an ordinary campaign. */
  :: d_step {
       P.is_fenced && M.role == LEADER && P.term <= M.term && M.term < MAX_TERM && !IS_BLOCKED(M.last, p) && ACCEPTS_TRANSFER(P) ->
       is_fence_allowed = !FORBIDS_TRANSFER; assert(is_fence_allowed);
       P.term = M.term; start_campaign(p)
     }
  :: d_step {
       M.is_fenced && !M.is_survey_complete && (M.answered & BIT(p)) == 0 && !(SKIPS_LAST && p == MEMBER_COUNT) ->
       record_answer(); complete_survey()
     }
  od
}

/* select_eligible sets eligible to the members that are unfenced, or have a record and their data. */
inline select_eligible() {
  eligible = ALL_MEMBERS;
  for (member_id : 1 .. MEMBER_COUNT) {
    eligible = eligible & ~(members[member_id].is_fenced && !CONNECTS_ALL_BUT_LAST &&
      (!HAS_RECORDS || damaged == member_id) -> BIT(member_id) : 0)
  }
}

/* commit_in_next_term lets the connected member with the most complete log campaign, append and replicate, with the
 * usual rules and without any other member. */
inline commit_in_next_term() {
  for (m : 1 .. MEMBER_COUNT) {
    if
    :: IS_CONNECTED(m) && M.is_fenced && M.required_term == 0 ->
       for (p : 1 .. MEMBER_COUNT) {
         if
         :: p != m && IS_CONNECTED(p) -> record_answer()
         :: else
         fi
       }
       if
       :: IS_RECORD_CONFIRMED -> resume_from_record()
       :: else -> complete_survey()
       fi;
       is_live = M.required_term != 0;
       assert(is_live)
    :: else
    fi
  }
  m = 0;
  for (p : 1 .. MEMBER_COUNT) {
    m = (IS_CONNECTED(p) && (m == 0 || COVERS(P.last, M.last)) -> p : m)
  }
  M.term = MAX_TERM + 1; M.has_voted = true; M.role = CANDIDATE; M.supporters = BIT(m);
  for (p : 1 .. MEMBER_COUNT) {
    if
    :: p != m && IS_CONNECTED(p) && CAN_GAIN_VOTE -> receive_vote_request()
    :: else
    fi
  }
  APPEND_ENTRY(entries[M.last].subject, entries[M.last].standing);
  for (p : 1 .. MEMBER_COUNT) {
    if
    :: p != m && IS_CONNECTED(p) && CAN_SEND_APPEND -> receive_append()
    :: else
    fi
  }
  is_live = committed == M.last;
  assert(is_live)
}

/* check_liveness connects majority at any time. At any later time the other members fall silent for ever. */
proctype check_liveness(byte majority) {
  byte m, p;
end:
  do
  :: d_step { connected == 0 -> select_eligible(); connected = ((majority & ~eligible) == 0 -> majority : 0) }
  :: d_step { connected == majority && !has_checked_liveness -> commit_in_next_term(); has_checked_liveness = true }
  od
}

init {
  byte m, p;
  atomic {
    entries[1].term = 1; entries[1].prefix = BIT(1);
    entries[1].standing = INITIAL_STANDING; entries[1].subject = (INITIAL_STANDING == INCLUDED -> 0 : MEMBER_COUNT);
    for (m : 1 .. MEMBER_COUNT) {
      M.term = 1; M.has_voted = true; M.record.id = HAS_RECORDS; M.is_old = (OLD_MEMBERS & BIT(m)) != 0;
      if
      :: !IS_BLOCKED(1, m) ->
         M.last = 1; M.record.acknowledged = HAS_RECORDS;
         members[INITIAL_LEADER].supporters = members[INITIAL_LEADER].supporters | BIT(m)
      :: else
      fi;
      if
      :: m <= LAST_RESTARTABLE || m == MEMBER_COUNT -> run run_member(m)
      :: else
      fi;
      for (p : 1 .. MEMBER_COUNT) {
        if
        :: p != m -> M.record.peer_ids[p] = HAS_RECORDS; run run_link(m, p)
        :: else
        fi
      }
    }
    for (m : 2 .. ALL_MEMBERS) {
      if
      :: CHECKS_LIVENESS && m % 2 == 0 &&
           (CONNECTS_ALL_BUT_LAST -> m == ALL_MEMBERS - BIT(MEMBER_COUNT) : COUNT(m) == MEMBER_COUNT / 2 + 1) ->
         run check_liveness(m)
      :: else
      fi
    }
    members[INITIAL_LEADER].role = LEADER
  }
}
