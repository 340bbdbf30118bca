// The escrows and cycles that wait for an unreachable ledger.

import {callApi, readListPage} from '../api.js';
import {createCard, createHeading, createLink, createMutedText} from '../dom.js';
import {createCycleTable, createOpenLegTable, createPartialNotice} from '../widgets/tables.js';

/** @import {Page} from '../types.js' */

const REQUEST = {limit: 50, allowPartial: true};

/** @param {string} title @param {object} filter @param {Record<string, string>} route That of the whole list. */
async function renderCycles(title, filter, route) {
  const response = await readListPage('ListCycles', {...REQUEST, ...filter});
  return [createCard(title, response.nextPageToken ? createLink('cycles', route, 'All of them') : null,
    createPartialNotice(response), createCycleTable(response))];
}

/** @returns {Page} */
export function createAttentionPage() {
  return {
    title: 'Overdue and in doubt',
    sections: [
      () => [
        createHeading('Overdue and in doubt'),
        createMutedText('An escrow is OVERDUE 30 s after its cycle’s final timeout. ',
          'An unreachable ledger cannot report its own escrows; the cycles below give their amounts. ',
          'They end by themselves as soon as that ledger is heard; nobody can force a refund.'),
      ],
      async () => {
        const response = await callApi('ListOpenLegs', {...REQUEST, overdueOnly: true});
        const escrows = {...response, legs: response.legs.filter(({leg}) => !leg.setOff)};
        const setOffs = {...response, legs: response.legs.filter(({leg}) => leg.setOff)};
        return [
          createCard('OVERDUE escrows', null, createPartialNotice(response), createOpenLegTable(escrows)),
          setOffs.legs.length > 0 && createCard('OVERDUE set-off legs', createMutedText('they hold debts, but no funds'),
            createPartialNotice(response), createOpenLegTable(setOffs)),
        ];
      },
      () => renderCycles('IN_DOUBT cycles',
        {selection: 'CYCLE_SELECTION_IN_FLIGHT', status: 'CYCLE_STATUS_IN_DOUBT'}, {status: 'in-doubt'}),
      () => renderCycles('Refused cycles that may be in escrow',
        {selection: 'CYCLE_SELECTION_UNCONFIRMED'}, {view: 'unconfirmed'}),
    ],
  };
}
