// Calls of the gateway's HTTP/JSON API, and the token that authorises them.

import {ApiError, hasErrorCode} from './errors.js';

/** @import {ListResponse, Responses} from './types.js' */

const TOKEN_KEY = 'cervane.token';
const CALL_TIMEOUT_MS = 8000;
const DEFAULT_PAGE_SIZE = 100;
const MAX_CALLS_PER_PAGE = 16;
/** No page token of the gateway has it. */
const TOKEN_SEPARATOR = '~';

/** The field that holds the items of each list method. */
const ITEM_FIELDS = {
  ListCycles: 'cycles', ListObligations: 'obligations', ListAccounts: 'accounts', ListPayments: 'payments',
  ListPositions: 'positions', ListOperatorActions: 'actions', ListWithdrawals: 'withdrawals',
  ListApprovals: 'approvals', ListTrades: 'trades',
};

/** Fields whose 64-bit values are safe as numbers. Amounts are not, and stay strings. */
const NUMERIC_FIELD = /(^count|Count|Ms|Index|^term)$/;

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
 * @param {number} [timeoutMs]
 * @returns {Promise<Responses[Method]>}
 */
export async function callApi(method, request = {}, timeoutMs = CALL_TIMEOUT_MS) {
  let response, body;
  try {
    response = await fetch(`cervane.v1.ClearingService/${method}`, {
      method: 'POST',
      headers: {'Content-Type': 'application/json', 'Authorization': `Bearer ${getToken()}`},
      body: JSON.stringify(request),
      signal: AbortSignal.timeout(timeoutMs),
    });
    body = await response.json();
  } catch {
    throw new ApiError('unavailable', `${method} has no response`);
  }
  if (!response.ok) {
    throw new ApiError(body.code ?? 'unknown', body.message ?? '', body.details?.[0]?.debug);
  }
  return /** @type {Responses[Method]} */ (convertValue(body));
}

/**
 * Reads up to request.limit items of a list. The gateway ends a page at a group's
 * boundary or after a bounded scan, so short pages are concatenated. It names an unreachable
 * group only in the page that skips it, so the page token carries those groups to the later pages.
 * @template {keyof typeof ITEM_FIELDS} Method
 * @param {Method} method
 * @param {{limit?: number, [field: string]: unknown}} request
 * @returns {Promise<Responses[Method]>}
 */
export async function readListPage(method, request) {
  const {limit = DEFAULT_PAGE_SIZE} = request;
  const items = [];
  const [firstToken, ...skippedGroups] = String(request.pageToken ?? '').split(TOKEN_SEPARATOR);
  const [ledgers, shards] = [0, 1].map((index) => new Set(skippedGroups[index]?.match(/\d+/g)?.map(Number)));
  let [nextPageToken, callCount] = [firstToken, 0];
  do {
    /** @type {ListResponse & Record<string, unknown>} */
    const page = {...await callApi(method, {...request, pageToken: nextPageToken, limit: limit - items.length})};
    items.push(.../** @type {unknown[]} */ (page[ITEM_FIELDS[method]]));
    page.unreachableLedgers?.forEach((ledger) => ledgers.add(ledger));
    page.unreachableShards?.forEach((shard) => shards.add(shard));
    nextPageToken = page.nextPageToken ?? '';
  } while (nextPageToken && items.length < limit && ++callCount < MAX_CALLS_PER_PAGE);
  return /** @type {Responses[Method]} */ (/** @type {unknown} */ ({
    [ITEM_FIELDS[method]]: items,
    nextPageToken: nextPageToken && ledgers.size + shards.size > 0
      ? [nextPageToken, [...ledgers], [...shards]].join(TOKEN_SEPARATOR) : nextPageToken,
    unreachableLedgers: [...ledgers],
    unreachableShards: [...shards],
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
