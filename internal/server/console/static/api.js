// Calls of the gateway's HTTP/JSON API, and the token that authorises them.

/** @import {Responses} from './types.js' */

const TOKEN_KEY = 'cervane.token';
const CALL_TIMEOUT_MS = 8000;
const MAX_SKIPPED_PAGES = 4;

/** Fields whose 64-bit values are safe as numbers. Amounts are not, and stay strings. */
const NUMERIC_FIELD = /(^count|Count|Ms|Index|^term)$/;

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
    throw new ApiError(body.code, body.message);
  }
  return /** @type {Responses[Method]} */ (convertValue(body));
}

/**
 * Reads a page of a list. The gateway bounds the scan for one page, so a rare
 * filter yields empty pages; a few of those are skipped.
 * @template {'ListCycles' | 'ListObligations'} Method
 * @param {Method} method
 * @param {object} request
 * @returns {Promise<Responses[Method]>}
 */
export async function readListPage(method, request) {
  /** @param {Responses['ListCycles' | 'ListObligations']} page */
  const isUnfinished = (page) => Boolean(page.nextPageToken) && ('cycles' in page ? page.cycles : page.obligations).length === 0 &&
    (page.unreachableLedgers ?? page.unreachableShards ?? []).length === 0;
  let response = await callApi(method, request);
  for (let skippedCount = 0; isUnfinished(response) && skippedCount < MAX_SKIPPED_PAGES; skippedCount++) {
    response = await callApi(method, {...request, pageToken: response.nextPageToken});
  }
  return {...response, isSearchUnfinished: isUnfinished(response)};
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
