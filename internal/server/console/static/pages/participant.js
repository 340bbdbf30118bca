// One participant: its accounts, open legs, open obligations and latest cycles.

import {callApi, readListPage} from '../api.js';
import {createCard, createHeading, createLink} from '../dom.js';
import {createAccountTable, createCycleTable, createObligationTable, createOpenLegTable, createPartialNotice} from '../widgets/tables.js';

/** @import {Page} from '../types.js' */

const PREVIEW_SIZE = 10;

/** @param {URLSearchParams} parameters @returns {Page} */
export function createParticipantPage(parameters) {
  const participant = parameters.get('id') ?? '';
  const request = {participant, allowPartial: true};
  return {
    title: participant,
    sections: [
      () => [createHeading(`Participant ${participant}`)],
      async () => {
        const response = await callApi('ListAccounts', request);
        return [createCard('Accounts', null, createPartialNotice(response), createAccountTable(response.accounts))];
      },
      async () => {
        const response = await readListPage('ListObligations', {...request, state: 'OBLIGATION_STATE_OPEN', limit: PREVIEW_SIZE});
        return [createCard('Open obligations', createLink('obligations', {participant}, 'All obligations'),
          createPartialNotice(response), createObligationTable(response.obligations))];
      },
      async () => {
        const response = await readListPage('ListCycles', {...request, selection: 'CYCLE_SELECTION_RECENT', limit: PREVIEW_SIZE});
        return [createCard('Latest cycles', createLink('cycles', {participant, view: 'finished'}, 'All cycles'),
          createPartialNotice(response), createCycleTable(response.cycles))];
      },
      async () => {
        const response = await callApi('ListOpenLegs', {...request, limit: PREVIEW_SIZE});
        return [createCard('Legs in flight', null, createPartialNotice(response), createOpenLegTable(response.legs))];
      },
    ],
  };
}
