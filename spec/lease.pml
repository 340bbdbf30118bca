/* The lease between a group and its log archive, in discrete time. A leader proposes entries and renews the lease. Its
 * follower may be elected at any time, and then reaches neither it nor the archive. Messages take any time. */

#ifndef ENTRY_COUNT
#define ENTRY_COUNT 3
#endif
#define REPLICA_LEASE 2
#ifndef ARCHIVE_LEASE
#define ARCHIVE_LEASE REPLICA_LEASE
#endif
/* 0: the leader returns a token before the entry that follows it has committed. */
#ifndef NEEDS_COMMIT
#define NEEDS_COMMIT 1
#endif
/* 0: the leader returns a token before the archive has that entry. */
#ifndef NEEDS_CATCH_UP
#define NEEDS_CATCH_UP 1
#endif
/* 0: a follower ignores the entries that renew the lease. */
#ifndef FOLLOWER_COUNTS
#define FOLLOWER_COUNTS 1
#endif
/* 0: the leader tells its follower of commits that wait for the archive. */
#ifndef LIMITS_COMMIT_INDEX
#define LIMITS_COMMIT_INDEX 1
#endif

#define decrement(value) value = (value > 0 -> value - 1 : 0)
#define get_maximum(left, right) (left > right -> left : right)

/* A token is 1 + the rest of the archive's lease that starts at its issue, or 0 if it is absent. */
byte response_token, received_token, entry_token[ENTRY_COUNT + 1];
byte last_index, follower_index, commit_index, archived_index, response_index, acknowledged_index;
/* The highest index that any replica has applied. The elected follower's own entry has ENTRY_COUNT + 1. */
byte applied_index, index;
/* The rest of each lease. */
byte leader_lease, follower_lease, archive_lease;
bool is_follower_elected;
bool is_archive_complete = true, is_never_attached = true, is_never_detached = true;

inline age_token(token) { token = (token > 1 -> token - 1 : token) }

inline pass_time() {
	decrement(leader_lease); decrement(follower_lease); decrement(archive_lease);
	age_token(response_token); age_token(received_token);
	for (index : 1 .. ENTRY_COUNT) { age_token(entry_token[index]) }
}

active proctype run_group() {
	do
	:: atomic {
		if
		:: pass_time()
		:: last_index < ENTRY_COUNT ->
			last_index++;
			entry_token[last_index] = received_token;
			leader_lease = (received_token > 0 -> REPLICA_LEASE : leader_lease);
			received_token = 0
		:: !is_follower_elected && follower_index < last_index ->
			follower_index++;
			follower_lease = (FOLLOWER_COUNTS && entry_token[follower_index] > 0 -> REPLICA_LEASE : follower_lease)
		:: commit_index = follower_index
		:: archived_index < last_index -> archived_index++
		:: response_token = ARCHIVE_LEASE + 1; response_index = archived_index
		:: response_token > 0 -> received_token = response_token; acknowledged_index = response_index; response_token = 0
		:: select (index : 1 .. ENTRY_COUNT);
			if
			:: entry_token[index] > 0 && (!NEEDS_COMMIT || index <= commit_index) && (!NEEDS_CATCH_UP || index <= archived_index) ->
				archive_lease = get_maximum(archive_lease, entry_token[index] - 1)
			:: else
			fi
		/* The leader applies an entry, or its follower does after learning the commit index. */
		:: applied_index < commit_index && (applied_index < acknowledged_index || leader_lease == 0 || !LIMITS_COMMIT_INDEX) ->
			is_never_detached = !(applied_index >= archived_index && acknowledged_index > 0);
			applied_index++
		:: is_follower_elected = true
		:: is_follower_elected && follower_lease == 0 -> applied_index = ENTRY_COUNT + 1
		fi;
		index = 0;
		is_archive_complete = archive_lease == 0 || applied_index <= archived_index;
		assert(is_archive_complete);
#ifdef FIND_ATTACHMENT
		is_never_attached = !(archive_lease > 0 && applied_index > 1);
		assert(is_never_attached);
#endif
#ifdef FIND_DETACHMENT
		assert(is_never_detached);
#endif
		is_never_detached = true
	}
	od
}
