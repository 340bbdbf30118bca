// Sends a write until its result is known. It keeps its request ID, also over a reload, so it applies at most once.

import {callApi, getToken} from './api.js';
import {getErrorCode, isVerdict} from './errors.js';
import {session} from './session.js';

/** @import {ObligationKey, WriteResult} from './types.js' */

/**
 * @typedef {object} Write
 * @property {'AmendObligation' | 'ConfirmObligation' | 'HoldObligation' | 'PayObligation' | PageMethod} method
 * @property {Partial<Record<TextField, string>> & {release?: boolean, ledger?: number}} fields
 * @property {number} startedAtMs
 * @property {number} [retentionMs] The shortest retention of its attempts. A raised one restores no expired request ID.
 * @property {string} [description]
 * @property {string} [tokenId] The token of all its attempts, or '' if they had several.
 * @property {number} [attemptCount]
 */
/** @typedef {'MoveFunds' | 'PostTrade' | 'CancelTrade' | 'DecideWithdrawal' | 'DecideApproval'} PageMethod */
/** @typedef {'requestId' | 'amount' | 'valueDate' | 'minAmount' | 'latestValueDate'} TextField */
/** The obligation that a write changes, or the name of its page. @typedef {ObligationKey | string} WriteKey */

const STORAGE_PREFIX = 'cervane.write';
const RETRY_INTERVAL_MS = 1000;
/** After this long, only the user repeats a write. */
const RETRY_TIMEOUT_MS = 120_000;

/** @param {WriteKey} key */
function getStorageKey(key) {
  const parts = typeof key === 'string' ? [key] : [key.ledger, key.debtor, key.id];
  return JSON.stringify([STORAGE_PREFIX, session.identity.subject, ...parts]);
}

/** Returns this tab's write with key that has no result. @param {WriteKey} key @returns {Write | null} */
export function loadUnfinishedWrite(key) {
  return JSON.parse(sessionStorage.getItem(getStorageKey(key)) ?? 'null');
}

/** @param {WriteKey} key */
export function deleteUnfinishedWrite(key) {
  sessionStorage.removeItem(getStorageKey(key));
}

/** Lists the obligations for which loadUnfinishedWrite has a write. @returns {ObligationKey[]} */
export function listUnfinishedWriteKeys() {
  return Object.keys(sessionStorage).filter((name) => name.startsWith(`["${STORAGE_PREFIX}"`))
    .map((name) => JSON.parse(name))
    .filter(([, subject, ledger]) => subject === session.identity.subject && typeof ledger === 'number')
    .map(([, , ledger, debtor, id]) => ({ledger, debtor, id}));
}

/** @param {Write} write */
function getRetentionMs(write) {
  return Math.min(write.retentionMs ?? Infinity, session.network.retentionMs);
}

/** Reports whether the ledger still has the request ID of write, which it keeps with its history. @param {Write} write */
export function isRepeatable(write) {
  return Date.now() - write.startedAtMs < getRetentionMs(write);
}

/**
 * Resolves to the result of write, or rejects with an error that proves it had no effect or awaits an approval. If the
 * retries end first, it resolves to undefined, and the write stays unfinished.
 * @param {WriteKey} key
 * @param {Write} write
 * @param {AbortSignal} signal Ends the retries.
 * @param {(error: unknown) => void} handleRetry Receives each failure that leaves the result unknown.
 * @returns {Promise<WriteResult | undefined>}
 */
export async function executeWrite(key, write, signal, handleRetry) {
  const [token, deadlineMs] = [getToken(), Date.now() + RETRY_TIMEOUT_MS];
  write.tokenId = !write.attemptCount || write.tokenId === session.identity.tokenId ? session.identity.tokenId : '';
  while (!signal.aborted && Date.now() < deadlineMs && getToken() === token && isRepeatable(write)) {
    write.retentionMs = getRetentionMs(write);
    write.attemptCount = (write.attemptCount ?? 0) + 1;
    sessionStorage.setItem(getStorageKey(key), JSON.stringify(write));
    try {
      const result = await callApi(write.method, {...typeof key === 'string' ? {} : key, ...write.fields});
      deleteUnfinishedWrite(key);
      return result;
    } catch (error) {
      if (getErrorCode(error) === 'ERROR_CODE_PERMISSION_DENIED' && !write.tokenId) {
        // The token of an earlier attempt may have had the permission.
        return undefined;
      }
      if (isVerdict(error) || getErrorCode(error) === 'ERROR_CODE_APPROVAL_PENDING') {
        deleteUnfinishedWrite(key);
        throw error;
      }
      handleRetry(error);
    }
    await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
  }
  return undefined;
}
