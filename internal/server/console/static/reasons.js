// User-facing descriptions of refusal reasons.

import {formatEnum, getEnumName} from './format.js';

/** @type {Record<string, string>} */
const REFUSAL_REASONS = {
  CONTENTION: 'other cycles held the funds or debts',
  STALE_BALANCE: 'a payer lacked funds',
  STALE_OBLIGATION: 'a debt was no longer payable',
  PARTICIPANT_TIMEOUT: 'a payer did not lock in time',
  LEDGER_UNAVAILABLE: 'a ledger was unreachable',
  OVERLOAD: 'the network was overloaded',
  DEADLINE_EXCEEDED: 'the deadline passed',
  COORDINATOR_UNAVAILABLE: 'the coordinator was unreachable',
  PARTICIPANT_SUSPENDED: 'a party was suspended',
  ESCROW_CAP: 'a payer’s escrow cap was too low',
  LEDGER_PAUSED: 'a ledger was paused',
  WATCHER_LAG: 'the ledgers lagged too far behind each other',
  NO_LIQUIDITY: 'no provider offered the amount, or a party had withdrawn its consent',
};

/** @param {string} reason A RefusalReason value; the zero value yields ''. */
export function describeRefusalReason(reason) {
  return REFUSAL_REASONS[getEnumName(reason)] ?? formatEnum(reason);
}
