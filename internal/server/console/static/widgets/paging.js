// The card of a paged list. The page token is part of the URL.

import {createButton, createCard, createElement, createMutedText, getRoute} from '../dom.js';
import {formatClock} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {createPartialNotice} from './tables.js';

/** @import {Child, ListResponse} from '../types.js' */

export const PAGE_SIZE = 50;

/** The API pages only forward, so each page token is mapped to its predecessor. @type {Map<string, string>} */
const previousTokens = new Map();

/** @param {URLSearchParams} parameters */
export function getPageRequest(parameters) {
  return {pageToken: parameters.get('page') ?? '', limit: PAGE_SIZE, allowPartial: true};
}

/**
 * @param {string} title
 * @param {{page: string, parameters: URLSearchParams}} route
 * @param {ListResponse} response
 * @param {Child} table
 */
export function createPagedCard(title, {page, parameters}, response, table) {
  const [token, nextToken] = [parameters.get('page') ?? '', response.nextPageToken ?? ''];
  if (nextToken !== '') {
    previousTokens.set(nextToken, token);
  }
  /** The name keeps the keyboard focus on a link. @param {string} name @param {string} target @param {string} label */
  const createPageLink = (name, target, label) =>
    createElement('a', {name, href: getRoute(page, {...Object.fromEntries(parameters), page: target})}, label);
  const createPageLinks = () => [
    token !== '' && createPageLink('previous', previousTokens.get(token) ?? '',
      previousTokens.has(token) ? 'Previous page' : 'First page'),
    nextToken !== '' && createPageLink('next', nextToken, 'Next page'),
  ];
  const navigation = createElement('span', {class: 'row'},
    createMutedText(`as of ${formatClock(Date.now())} UTC`),
    createButton('refresh', 'Refresh', requestRefresh),
    ...createPageLinks());
  return createCard(title, navigation, createPartialNotice(response), table,
    (token !== '' || nextToken !== '') && createElement('div', {class: 'row pager'}, ...createPageLinks()));
}
