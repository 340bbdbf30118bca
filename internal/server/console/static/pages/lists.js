// The lists of cycles and of obligations. Filters and the page token are part of the URL.

import {readListPage} from '../api.js';
import {createCard, createElement, createHeading, createLink, getRoute} from '../dom.js';
import {session} from '../session.js';
import {createCycleTable, createObligationTable, createPartialNotice} from '../widgets/tables.js';

/** @import {ListResponse, Page} from '../types.js' */

const PAGE_SIZE = 50;

/**
 * @param {string} page
 * @param {URLSearchParams} parameters
 * @param {string} name
 * @param {string[][]} options Each is a value and its label; the value '' is the default.
 */
function createFilter(page, parameters, name, options) {
  const select = createElement('select', {name, 'aria-label': name}, ...options.map(([value, label]) => createElement('option', {value}, label)));
  select.value = parameters.get(name) ?? '';
  select.addEventListener('change', () => {
    const filters = [...parameters, [name, select.value]].filter(([key]) => key !== 'page');
    location.hash = getRoute(page, Object.fromEntries(filters));
  });
  return select;
}

/** @param {string} page @param {URLSearchParams} parameters @param {ListResponse} response */
function createNextLink(page, parameters, {nextPageToken}) {
  return nextPageToken ? createLink(page, {...Object.fromEntries(parameters), page: nextPageToken}, 'Next page') : null;
}

/** @param {URLSearchParams} parameters */
function getListRequest(parameters) {
  return {participant: parameters.get('participant') ?? '', pageToken: parameters.get('page') ?? '', limit: PAGE_SIZE, allowPartial: true};
}

/** @param {string} prefix @param {string | null} name */
function getEnumValue(prefix, name) {
  return prefix + (name || 'unspecified').toUpperCase().replaceAll('-', '_');
}

/** @param {string} title @param {URLSearchParams} parameters */
function getListTitle(title, parameters) {
  return parameters.get('participant') ? `${title} of ${parameters.get('participant')}` : title;
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createCyclesPage(parameters) {
  const title = getListTitle('Cycles', parameters);
  const request = {
    ...getListRequest(parameters),
    selection: getEnumValue('CYCLE_SELECTION_', parameters.get('view') || 'recent'),
    status: getEnumValue('CYCLE_STATUS_', parameters.get('status')),
  };
  const statuses = ['pending', 'in-doubt', 'settled', 'refused', 'refunded', 'partial'].map((name) => [name, name.replace('-', ' ')]);
  return {
    title,
    controls: [createElement('section', {}, createHeading(title,
      createFilter('cycles', parameters, 'view', [['', 'latest outcomes'], ['in-flight', 'in flight'], ['finished', 'all outcomes, oldest first']]),
      createFilter('cycles', parameters, 'status', [['', 'any status'], ...statuses])))],
    sections: [async () => {
      const response = await readListPage('ListCycles', request);
      return [
        createPartialNotice(response),
        createCard(`${response.cycles.length} shown`, createNextLink('cycles', parameters, response), createCycleTable(response.cycles)),
      ];
    }],
  };
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createObligationsPage(parameters) {
  const title = getListTitle('Obligations', parameters);
  const request = {
    ...getListRequest(parameters),
    ledger: Number(parameters.get('ledger')),
    state: getEnumValue('OBLIGATION_STATE_', parameters.get('state')),
  };
  const ledgers = session.network.ledgers.map(({ledger}) => [String(ledger), `ledger ${ledger}`]);
  return {
    title,
    controls: [createElement('section', {}, createHeading(title,
      createFilter('obligations', parameters, 'ledger', [['', 'every ledger'], ...ledgers]),
      createFilter('obligations', parameters, 'state', [['', 'any state'], ...['open', 'settled', 'cancelled'].map((name) => [name, name])])))],
    sections: [async () => {
      const response = await readListPage('ListObligations', request);
      return [
        createPartialNotice(response),
        createCard(`${response.obligations.length} shown`, createNextLink('obligations', parameters, response), createObligationTable(response.obligations)),
      ];
    }],
  };
}
