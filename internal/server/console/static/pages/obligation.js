// One obligation, and why it is still open.

import {callApi} from '../api.js';
import {createCard, createFieldList, createHeading, createNotice, createTable} from '../dom.js';
import {formatAmount, formatEnum, formatMoney, formatTime} from '../format.js';
import {createParticipantLink, createStateBadge} from '../widgets/tables.js';

/** @import {Page} from '../types.js' */

/** @param {object} key */
async function renderObligation(key) {
  const obligation = await callApi('GetObligation', key);
  const {ledger} = obligation;
  return [
    createHeading(`Obligation ${obligation.id}`, createStateBadge(obligation.state)),
    createCard('Details', null, createFieldList([
      ['Ledger', ledger],
      ['Debtor', createParticipantLink(obligation.debtor)],
      ['Creditor', createParticipantLink(obligation.creditor)],
      ['Amount', formatMoney(ledger, obligation.amount)],
      ['Pending in cycles', formatMoney(ledger, obligation.pending)],
      ['Settled', formatMoney(ledger, obligation.settled)],
      ['Posted', formatTime(obligation.postedAtMs)],
      ['Closed', obligation.closedAtMs && formatTime(obligation.closedAtMs)],
    ])),
  ];
}

/** A section of its own, because it needs a finder and the details do not. @param {object} key */
async function renderExplanation(key) {
  const {explanation} = await callApi('ExplainObligation', key);
  return [explanation && createCard('Why it is still open', null,
    createNotice('info', explanation.message || formatEnum(explanation.cause)),
    explanation.cycle.length > 0 && createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Payer', getCell: ({payer}) => createParticipantLink(payer)},
      {title: 'Payee', getCell: ({payee}) => createParticipantLink(payee)},
      {title: 'Owed', isNumeric: true, getCell: ({ledger, remainder}) => formatAmount(ledger, remainder)},
      {title: 'Available funds', isNumeric: true, getCell: ({ledger, availableFunds}) => formatAmount(ledger, availableFunds)},
    ], explanation.cycle))];
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createObligationPage(parameters) {
  const key = {ledger: Number(parameters.get('ledger')), debtor: parameters.get('debtor') ?? '', id: parameters.get('id') ?? ''};
  return {title: `Obligation ${key.id}`, sections: [() => renderObligation(key), () => renderExplanation(key)]};
}
