// The failures of API calls, and their descriptions for the user.

import {parseDetails} from './approvals.js';
import {formatMoney} from './format.js';

/**
 * By ErrorCode, or else by RPC status. They replace the API's messages, which name fields and minor units.
 * @type {Record<string, string>}
 */
const MESSAGES = {
  ERROR_CODE_INSUFFICIENT_FUNDS: 'Your free funds on this ledger do not cover that amount.',
  ERROR_CODE_AMOUNT_COMMITTED: 'That is more than is left to pay, apart from cycles in flight.',
  ERROR_CODE_INVALID_AMOUNT: 'That amount is above the limit of this network.',
  ERROR_CODE_OBLIGATION_CLOSED: 'The debt is already settled or cancelled.',
  ERROR_CODE_DISPUTED: 'The creditor holds this debt, so only the operator can postpone it.',
  ERROR_CODE_CONFIRMED: 'The creditor has confirmed this debt, so that needs its consent.',
  ERROR_CODE_TERMS_MISMATCH: 'The debtor has changed the total or the value date. Check the new terms.',
  ERROR_CODE_SUSPENDED: 'An account is suspended. Ask the operator.',
  ERROR_CODE_PAYMENTS_SUSPENDED: 'This ledger was restored or has lost data, and makes no payment until the operator resumes it.',
  ERROR_CODE_CURSOR_EXPIRED: 'That period has expired from the history.',
  ERROR_CODE_UNKNOWN_LEDGER: 'This network has no such ledger.',
  ERROR_CODE_UNAVAILABLE: 'A part of the network does not answer.',
  unavailable: 'The gateway does not answer.',
  invalid_argument: 'The address or the input has an invalid value. Check it, or start from the menu.',
  permission_denied: 'Your token does not give access to this.',
  not_found: 'Not found. It does not exist, has expired from the history, or belongs to other members.',
  resource_exhausted: 'The network is too busy for this request. Try again in a moment.',
};

/** The errors that are not retryable, but depend on the time or the gateway of an attempt. */
const ATTEMPT_ERROR_CODES = ['ERROR_CODE_UNAUTHENTICATED', 'ERROR_CODE_UNKNOWN_LEDGER', 'ERROR_CODE_BATCH_TOO_LARGE'];

/** A quoted string, or a field in minor units. */
const AMOUNT_FIELD = /"(?:[^"\\]|\\.)*"|\b(\w*(?:amount|balance|funds|free|pending|settled|payout|reserve|supply))=(-?\d+)/g;
const NUMBER_PROBLEM = /invalid value for u?int\d+/;
const DAY_PROBLEM = /(no day from|[\d-]{10} is not closed yet;|no account on the closed days) .*[\d-]{10}$/;
/** Text after a quotation mark may be an ID of the user's. */
const FINDER_PROBLEM = /^[^"]*\bfinder/;

export class ApiError extends Error {
  /**
   * @param {string} code The RPC status, such as "not_found".
   * @param {string} message The gateway's own text.
   * @param {{code?: string, retryable?: boolean}} detail The API's Error, if the response has one.
   */
  constructor(code, message, detail = {}) {
    super(message);
    this.code = code;
    this.detail = detail;
  }
}

/** @param {unknown} error @param {...string} codes */
export function hasErrorCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.code);
}

/**
 * Reports whether every attempt of a write with this token would end with error. Any other error describes one attempt alone,
 * and one fetch can be several attempts: the browser or a proxy resends a POST whose connection has closed.
 * @param {unknown} error
 */
export function isVerdict(error) {
  const {code, retryable} = error instanceof ApiError ? error.detail : {};
  // No gateway can decode the request.
  if (code === undefined) {
    return hasErrorCode(error, 'invalid_argument');
  }
  return !retryable && !ATTEMPT_ERROR_CODES.includes(code) &&
    !hasErrorCode(error, 'unavailable', 'deadline_exceeded', 'canceled', 'internal', 'unknown');
}

/** Returns the API's ErrorCode of error, or ''. @param {unknown} error */
export function getErrorCode(error) {
  return (error instanceof ApiError && error.detail.code) || '';
}

/**
 * Converts the minor units in a message of the API. A field such as pay_amount is on the message's pay_ledger, and any other on ledger.
 * @param {number} ledger
 * @param {string} message
 */
export function formatApiMessage(ledger, message) {
  const fields = parseDetails(message);
  /** @param {string} name */
  const getLedger = (name) => (name.endsWith('_amount') && Number(fields[name.replace(/amount$/, 'ledger')])) || ledger;
  return message.replace(AMOUNT_FIELD, (text, name, amount) => (name ? `${name}=${formatMoney(getLedger(name), amount)}` : text));
}

/** Describes the verdict on a write. Only the gateway's text names an invalid input. @param {unknown} error */
export function getRefusalMessage(error) {
  if (error instanceof ApiError && getErrorCode(error) === 'ERROR_CODE_INVALID_ARGUMENT') {
    return `An input is invalid: ${error.message}.`;
  }
  return error instanceof ApiError && NUMBER_PROBLEM.test(error.message) ? 'A number is above the limit of this network.' : getErrorMessage(error);
}

/** Describes an error to the user. @param {unknown} error */
export function getErrorMessage(error) {
  if (!(error instanceof ApiError)) {
    return `The console has failed: ${error}`;
  }
  if (error.code === 'unauthenticated') {
    const cause = error.message.match(/expired|revoked/)?.[0];
    return cause ? `This token is ${cause}. Ask the operator for a new one.`
      : 'This is not a token of this network. Check that it was copied whole.';
  }
  // These messages of final statements name only dates.
  const dayProblem = error.message.match(DAY_PROBLEM)?.[0];
  if (dayProblem && error.code === 'not_found') {
    return `No statement: ${dayProblem}.`;
  }
  if (error.code === 'unavailable' && FINDER_PROBLEM.test(error.message)) {
    return 'The cycle finder cannot answer at the moment.';
  }
  const silentLedger = error.message.match(/^ledger=(\d+) did not answer/)?.[1];
  return silentLedger ? `Ledger ${silentLedger} does not answer.`
    : MESSAGES[error.detail.code ?? ''] ?? MESSAGES[error.code] ?? `The request has failed (${error.code}).`;
}
