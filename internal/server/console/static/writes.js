// Sends a write until its result is known. It keeps its request ID, also over a reload, so it applies at most once.

import {callApi} from './api.js';
import {isResultUnknown, isTemporaryRejection} from './errors.js';
import {session} from './session.js';

/** @import {ObligationKey, WriteResult} from './types.js' */

/**
 * @typedef {object} Write
 * @property {'AmendObligation' | 'HoldObligation' | 'PayObligation'} method
 * @property {{requestId: string, amount?: string, release?: boolean, valueDate?: string}} fields
 */

const RETRY_INTERVAL_MS = 1000;

/** @param {ObligationKey} key */
function getStorageKey({ledger, debtor, id}) {
  return JSON.stringify(['cervane.write', session.identity.subject, ledger, debtor, id]);
}

/** Returns this tab's write of an obligation that has no result. @param {ObligationKey} key @returns {Write | null} */
export function loadUnfinishedWrite(key) {
  return JSON.parse(sessionStorage.getItem(getStorageKey(key)) ?? 'null');
}

/**
 * Resolves to the result of write, or rejects with an error that proves it had no effect.
 * @param {ObligationKey} key
 * @param {Write} write
 * @param {(error: unknown) => void} handleRetry Receives each failure that leaves the result unknown.
 * @returns {Promise<WriteResult>}
 */
export async function executeWrite(key, write, handleRetry) {
  let mayHaveApplied = loadUnfinishedWrite(key) !== null;
  sessionStorage.setItem(getStorageKey(key), JSON.stringify(write));
  try {
    for (;;) {
      try {
        return await callApi(write.method, {...key, ...write.fields});
      } catch (error) {
        if (!isResultUnknown(error) && !(mayHaveApplied && isTemporaryRejection(error))) {
          throw error;
        }
        mayHaveApplied = true;
        handleRetry(error);
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_INTERVAL_MS));
    }
  } finally {
    sessionStorage.removeItem(getStorageKey(key));
  }
}
