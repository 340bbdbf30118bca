// Calls of the gateway's HTTP/JSON API, and the token that authorises them.

/** @import {ListResponse, Responses} from './types.js' */

const TOKEN_KEY = 'cervane.token';
const CALL_TIMEOUT_MS = 8000;
const DEFAULT_PAGE_SIZE = 100;
const MAX_CALLS_PER_PAGE = 16;

/** The field that holds the items of each list method. */
const ITEM_FIELDS = {
  ListCycles: 'cycles', ListObligations: 'obligations', ListAccounts: 'accounts', ListPayments: 'payments',
    ListPositions: 'positions',
};

/** Fields whose 64-bit values are safe as numbers. Amounts are not, and stay strings. */
const NUMERIC_FIELD = /(^count|Count|Ms|Index|^term)$/;

/** Replace the API's messages, which name fields and minor units. @type {Record<string, string>} */
const REJECTION_MESSAGES = {
  ERROR_CODE_INSUFFICIENT_FUNDS: 'Your free funds on this ledger do not cover that amount.',
  ERROR_CODE_AMOUNT_COMMITTED: 'That is more than is left to pay, apart from cycles in flight.',
  ERROR_CODE_OBLIGATION_CLOSED: 'The debt is already settled or cancelled.',
  ERROR_CODE_SUSPENDED: 'An account is suspended. Ask the operator.',
  ERROR_CODE_CURSOR_EXPIRED: 'That period has expired from the history.',
};

export class ApiError extends Error {
  /**
   * @param {string} code The RPC status, such as "not_found".
   * @param {string} message
   */
  constructor(code, message) {
    super(message);
    this.code = code;
  }
}

/** @param {unknown} error @param {...string} codes */
export function hasErrorCode(error, ...codes) {
  return error instanceof ApiError && codes.includes(error.code);
}

/** Reports whether a failed request may still have taken effect. @param {unknown} error */
export function isResultUnknown(error) {
  return hasErrorCode(error, 'unavailable', 'deadline_exceeded', 'internal', 'unknown');
}

/** Describes an error to the user. @param {unknown} error */
export function getErrorMessage(error) {
  const message = error instanceof Error ? error.message : String(error);
  if (hasErrorCode(error, 'unauthenticated')) {
    const cause = message.match(/expired|revoked/)?.[0];
    return cause ? `This token is ${cause}. Ask the operator for a new one.`
      : 'This is not a token of this network. Check that it was copied whole.';
  }
  if (hasErrorCode(error, 'permission_denied')) {
    return 'Your token does not give access to this.';
  }
  if (hasErrorCode(error, 'not_found')) {
    return 'Not found. It does not exist, has expired from the history, or belongs to other members.';
  }
  return message;
}

/** The token lives in sessionStorage: it ends with the tab, and no request carries it by itself. */
export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? '';
}

/** @param {string} token An empty token signs out. */
export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/**
 * @param {unknown} value
 * @param {string} [fieldName]
 * @returns {unknown}
 */
function convertValue(value, fieldName = '') {
  if (Array.isArray(value)) {
    return value.map((item) => convertValue(item));
  }
  if (value !== null && typeof value === 'object') {
    return Object.fromEntries(Object.entries(value).map(([name, field]) => [name, convertValue(field, name)]));
  }
  return typeof value === 'string' && NUMERIC_FIELD.test(fieldName) ? Number(value) : value;
}

/**
 * @template {keyof Responses} Method
 * @param {Method} method
 * @param {object} [request]
 * @returns {Promise<Responses[Method]>}
 */
export async function callApi(method, request = {}) {
  let response, body;
  try {
    response = await fetch(`cervane.v1.ClearingService/${method}`, {
      method: 'POST',
      headers: {'Content-Type': 'application/json', 'Authorization': `Bearer ${getToken()}`},
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(CALL_TIMEOUT_MS),
    });
    body = await response.json();
  } catch {
    throw new ApiError('unavailable', 'The gateway does not answer.');
  }
  if (!response.ok) {
    throw new ApiError(body.code, REJECTION_MESSAGES[body.details?.[0]?.debug?.code] ?? body.message);
  }
  return /** @type {Responses[Method]} */ (convertValue(body));
}

/**
 * Reads up to request.limit items of a list. The gateway ends a page at a group's
 * boundary or after a bounded scan, so short pages are concatenated.
 * @template {keyof typeof ITEM_FIELDS} Method
 * @param {Method} method
 * @param {{limit?: number, [field: string]: unknown}} request
 * @returns {Promise<Responses[Method]>}
 */
export async function readListPage(method, request) {
  const {limit = DEFAULT_PAGE_SIZE} = request;
  const items = [];
  /** @type {ListResponse[]} */
  const pages = [];
  let nextPageToken = request.pageToken;
  do {
    /** @type {ListResponse & Record<string, unknown>} */
    const page = {...await callApi(method, {...request, pageToken: nextPageToken, limit: limit - items.length})};
    items.push(.../** @type {unknown[]} */ (page[ITEM_FIELDS[method]]));
    pages.push(page);
    nextPageToken = page.nextPageToken;
  } while (nextPageToken && items.length < limit && pages.length < MAX_CALLS_PER_PAGE);
  return /** @type {Responses[Method]} */ (/** @type {unknown} */ ({
    [ITEM_FIELDS[method]]: items,
    nextPageToken,
    unreachableLedgers: [...new Set(pages.flatMap((page) => page.unreachableLedgers ?? []))],
    unreachableShards: [...new Set(pages.flatMap((page) => page.unreachableShards ?? []))],
    isSearchUnfinished: Boolean(nextPageToken) && items.length < limit,
  }));
}

/**
 * Resolves to undefined if the call names nothing that the token may see.
 * @template T
 * @param {Promise<T>} call
 */
export async function ignoreMissing(call) {
  try {
    return await call;
  } catch (error) {
    if (hasErrorCode(error, 'not_found', 'invalid_argument', 'permission_denied')) {
      return undefined;
    }
    throw error;
  }
}
