// The lists of cycles and of obligations. Filters and the page token are part of the URL.

import {readListPage} from '../api.js';
import {createElement, createHeading, getRoute} from '../dom.js';
import {isParticipant, session} from '../session.js';
import {createPagedCard, getPageRequest} from '../widgets/paging.js';
import {createCycleTable, createObligationTable} from '../widgets/tables.js';

/** @import {Page} from '../types.js' */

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
function createFilter(page, parameters, name, options) {
  return bindFilter(page, parameters,
    createElement('select', {name, 'aria-label': name},
      ...options.map(([value, label]) => createElement('option', {value}, label))));
}

/** @param {string} page @param {URLSearchParams} parameters */
function createParticipantFilter(page, parameters) {
  return !isParticipant() &&
    bindFilter(page, parameters, createElement('input',
      {name: 'participant', 'aria-label': 'participant', placeholder: 'any participant'}));
}

/** @param {URLSearchParams} parameters */
function getListRequest(parameters) {
  return {participant: parameters.get('participant') ?? '', ...getPageRequest(parameters)};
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
    selection: getEnumValue('CYCLE_SELECTION_', parameters.get('view') || 'newest-first'),
    status: getEnumValue('CYCLE_STATUS_', parameters.get('status')),
  };
  const statuses = ['pending', 'in-doubt', 'settled', 'refused', 'refunded', 'partial'].map((name) =>
    [name, name.replace('-', ' ')]);
  return {
    title,
    isSnapshot: true,
    controls: [createElement('section', {}, createHeading(title,
      createParticipantFilter('cycles', parameters),
      createFilter('cycles', parameters, 'view',
        [['', 'outcomes, newest first'], ['in-flight', 'in flight'], ['finished', 'outcomes, oldest first']]),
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
  const request = {
    ...getListRequest(parameters),
    ledger: Number(parameters.get('ledger')),
    state: getEnumValue('OBLIGATION_STATE_', parameters.get('state')),
  };
  const ledgers = session.network.ledgers.map(({ledger}) => [String(ledger), `ledger ${ledger}`]);
  return {
    title,
    isSnapshot: true,
    controls: [createElement('section', {}, createHeading(title,
      createParticipantFilter('obligations', parameters),
      createFilter('obligations', parameters, 'ledger', [['', 'every ledger'], ...ledgers]),
      createFilter('obligations', parameters, 'state',
        [['', 'any state'], ...['open', 'settled', 'cancelled'].map((name) => [name, name])])))],
    sections: [async () => {
      const response = await readListPage('ListObligations', request);
      return [createPagedCard(`${response.obligations.length} shown`, {page: 'obligations', parameters}, response,
        createObligationTable(response))];
    }],
  };
}
