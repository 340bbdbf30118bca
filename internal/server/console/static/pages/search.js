// Looks one ID up as a cycle, as an obligation and as a participant.

import {callApi, ignoreMissing, readListPage} from '../api.js';
import {createCard, createHeading} from '../dom.js';
import {createAccountTable, createCycleTable, createObligationTable, createPartialNotice} from '../widgets/tables.js';
import {findCycle} from './cycle.js';

/** @import {Page} from '../types.js' */

/** @param {URLSearchParams} parameters @returns {Page} */
export function createSearchPage(parameters) {
  const id = parameters.get('id') ?? '';
  // An empty filter would match everything.
  const lookups = id === '' ? [] : [
    async () => {
      const cycle = await findCycle(id);
      return [createCard('Cycles', null, createCycleTable(cycle ? [cycle] : []))];
    },
    async () => {
      const response = await ignoreMissing(readListPage('ListObligations', {id, allowPartial: true}));
      return [createCard('Obligations', null, createPartialNotice(response ?? {}), createObligationTable(response?.obligations ?? []))];
    },
    async () => {
      const response = await ignoreMissing(callApi('ListAccounts', {participant: id, allowPartial: true}));
      return [createCard('Participants', null, createPartialNotice(response ?? {}), createAccountTable(response?.accounts ?? []))];
    },
  ];
  return {title: `Search ${id}`, sections: [() => [createHeading(`Search for “${id}”`)], ...lookups]};
}
