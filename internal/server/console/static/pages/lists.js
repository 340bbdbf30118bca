// The lists of cycles and of obligations. Filters and the page token are part of the URL.

import {readListPage} from '../api.js';
import {createElement, createHeading, getRoute} from '../dom.js';
import {isParticipant, session} from '../session.js';
import {createPagedCard, getPageRequest} from '../widgets/paging.js';
import {createCycleTable, createObligationTable} from '../widgets/tables.js';

/** @import {Page} from '../types.js' */

const IN_FLIGHT_STATUSES = ['pending', 'in-doubt'];
const FINAL_STATUSES = ['settled', 'refused', 'refunded', 'partial'];
/** The choices of the state filter that select a part of the open obligations. */
const ELIGIBILITIES = [['due', 'open, due'], ['not-due', 'open, not yet due'], ['held', 'open, held']];
const CYCLE_VIEWS = [
  ['newest-first', 'outcomes, newest first'],
  ['in-flight', 'in flight'],
  ['finished', 'outcomes, oldest first'],
  ['unconfirmed', 'refused, awaits a ledger'],
];

/**
 * Shows the URL's parameter in control, and opens the first page when it changes.
 * @param {string} page
 * @param {URLSearchParams} parameters
 * @param {HTMLInputElement | HTMLSelectElement} control
 */
function bindFilter(page, parameters, control) {
  control.value = parameters.get(control.name) ?? '';
  control.addEventListener('change', () => {
    const filters = [...parameters, [control.name, control.value.trim()]].filter(([key]) => key !== 'page');
    location.hash = getRoute(page, Object.fromEntries(filters));
  });
  return control;
}

/**
 * @param {string} page
 * @param {URLSearchParams} parameters
 * @param {string} name
 * @param {string[][]} options Each is a value and its label; the value '' is the default.
 */
export function createFilter(page, parameters, name, options) {
  return bindFilter(page, parameters,
    createElement('select', {name, 'aria-label': name},
      ...options.map(([value, label]) => createElement('option', {value}, label))));
}

/** @param {string} page @param {URLSearchParams} parameters @param {string} name @param {string} placeholder */
export function createTextFilter(page, parameters, name, placeholder) {
  return bindFilter(page, parameters, createElement('input', {name, 'aria-label': name, placeholder}));
}

/** @param {string} page @param {URLSearchParams} parameters */
export function createParticipantFilter(page, parameters) {
  return !isParticipant() && createTextFilter(page, parameters, 'participant', 'any participant');
}

/** @param {string} page @param {URLSearchParams} parameters */
export function createLedgerFilter(page, parameters) {
  const ledgers = session.network.ledgers.map(({ledger}) => [String(ledger), `ledger ${ledger}`]);
  return createFilter(page, parameters, 'ledger', [['', 'every ledger'], ...ledgers]);
}

/** @param {URLSearchParams} parameters */
export function getListRequest(parameters) {
  return {participant: parameters.get('participant') ?? '', ...getPageRequest(parameters)};
}

/** @param {string} prefix @param {string | null} name */
export function getEnumValue(prefix, name) {
  return prefix + (name || 'unspecified').toUpperCase().replaceAll('-', '_');
}

/** @param {string} title @param {URLSearchParams} parameters */
export function getListTitle(title, parameters) {
  return parameters.get('participant') ? `${title} of ${parameters.get('participant')}` : title;
}

/** Lists the views that can hold a cycle with status. The first is the default. @param {string | null} status */
function listCycleViews(status) {
  const isInFlight = IN_FLIGHT_STATUSES.includes(status ?? '');
  return CYCLE_VIEWS.filter(([view]) => !status || (view === 'in-flight') === isInFlight);
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createCyclesPage(parameters) {
  const title = getListTitle('Cycles', parameters);
  const views = listCycleViews(parameters.get('status'));
  const [view] = views.find(([name]) => name === parameters.get('view')) ?? views[0];
  const viewFilter = createFilter('cycles', parameters, 'view', views);
  viewFilter.value = view;
  const request = {
    ...getListRequest(parameters),
    selection: getEnumValue('CYCLE_SELECTION_', view),
    status: getEnumValue('CYCLE_STATUS_', parameters.get('status')),
  };
  const statuses = [...IN_FLIGHT_STATUSES, ...FINAL_STATUSES].map((name) => [name, name.replace('-', ' ')]);
  return {
    title,
    isSnapshot: true,
    controls: [createElement('section', {}, createHeading(title,
      createParticipantFilter('cycles', parameters),
      viewFilter,
      createFilter('cycles', parameters, 'status', [['', 'any status'], ...statuses])))],
    sections: [async () => {
      const response = await readListPage('ListCycles', request);
      return [createPagedCard(`${response.cycles.length} shown`, {page: 'cycles', parameters}, response,
        createCycleTable(response))];
    }],
  };
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createObligationsPage(parameters) {
  const title = getListTitle('Obligations', parameters);
  const state = parameters.get('state');
  const isEligibility = ELIGIBILITIES.some(([name]) => name === state);
  const request = {
    ...getListRequest(parameters),
    ledger: Number(parameters.get('ledger')),
    counterparty: parameters.get('counterparty') ?? '',
    counterpartyId: parameters.get('counterpartyId') ?? '',
    state: getEnumValue('OBLIGATION_STATE_', isEligibility ? 'open' : state),
    eligibility: getEnumValue('OBLIGATION_ELIGIBILITY_', isEligibility ? state : null),
  };
  return {
    title,
    isSnapshot: true,
    controls: [createElement('section', {}, createHeading(title,
      createParticipantFilter('obligations', parameters),
      createTextFilter('obligations', parameters, 'counterparty', 'any counterparty'),
      createTextFilter('obligations', parameters, 'counterpartyId', 'creditor’s invoice ID'),
      createLedgerFilter('obligations', parameters),
      createFilter('obligations', parameters, 'state',
        [['', 'any state'], ['open', 'open'], ...ELIGIBILITIES, ['settled', 'settled'], ['cancelled', 'cancelled']])))],
    sections: [async () => {
      const response = await readListPage('ListObligations', request);
      return [createPagedCard(`${response.obligations.length} shown`, {page: 'obligations', parameters}, response,
        createObligationTable(response))];
    }],
  };
}
