// One obligation: its amounts, its payments, and why it is still open.

import {callApi, readListPage} from '../api.js';
import {
  createBadge, createCard, createElement, createFieldList, createHeading, createIdText, createNotice, createTable,
} from '../dom.js';
import {formatAmount, formatEnum, formatMoney, formatTime} from '../format.js';
import {ActionPanel} from '../widgets/actions.js';
import {
  createCycleLink, createNotDueBadge, createObligationLink, createParticipantLink, createStateBadge, createTermBadges,
  getIncrease, getRemainder, listHolders,
} from '../widgets/tables.js';

/** @import {Obligation, ObligationKey, Page} from '../types.js' */

const MAX_PAYMENT_COUNT = 1000;

/** @param {Obligation} obligation */
function createDetails(obligation) {
  const {ledger, confirmation} = obligation;
  const increase = getIncrease(obligation);
  return createCard('Details', null, createFieldList([
    ['Ledger', ledger],
    ['Debtor', createParticipantLink(obligation.debtor)],
    ['Creditor', createParticipantLink(obligation.creditor)],
    ['Reference', obligation.reference],
    ['Counterparty ID', obligation.counterpartyId],
    ['Value date', obligation.valueDate],
    ['Deadline', obligation.deadlineMs && formatTime(obligation.deadlineMs)],
    ['Confirmed total, at least', confirmation && formatMoney(ledger, confirmation.minAmount)],
    ['Confirmed value date, at latest', confirmation?.latestValueDate],
    ['Posted amount', formatMoney(ledger, obligation.postedAmount)],
    ['Raised by', increase !== 0n && formatMoney(ledger, increase)],
    ['Settled', formatMoney(ledger, obligation.settled)],
    ['Cancelled', obligation.cancelled !== '0' && formatMoney(ledger, obligation.cancelled)],
    ['Remainder', formatMoney(ledger, getRemainder(obligation))],
    ['Of that, in cycles in flight', obligation.pending !== '0' && formatMoney(ledger, obligation.pending)],
    ['Posted', formatTime(obligation.postedAtMs)],
    ['Closed', obligation.closedAtMs && formatTime(obligation.closedAtMs)],
  ]));
}

/** @param {ObligationKey} key */
async function renderPayments(key) {
  // Read first, so that a concurrent payment is not taken for an expired one.
  const {settled} = await callApi('GetObligation', key);
  const {payments, nextPageToken} = await readListPage('ListPayments', {...key, limit: MAX_PAYMENT_COUNT});
  const unlisted = payments.reduce((rest, {amount}) => rest - BigInt(amount), BigInt(settled));
  return [createCard('Payments', null,
    unlisted > 0n && createNotice('warning',
      `Earlier payments of ${formatMoney(key.ledger, unlisted)} ${nextPageToken ? 'are not shown' : 'have expired from the history'}.`),
    createTable([
      {title: 'Time', getCell: ({timeMs}) => formatTime(timeMs)},
      {title: 'Amount', isNumeric: true, getCell: ({amount}) => formatMoney(key.ledger, amount)},
      {title: 'Remainder after it', isNumeric: true, getCell: ({unsettled}) => formatAmount(key.ledger, unsettled)},
      {title: 'Paid by', getCell: ({submissionId, requestId, operator, setOff}) => (submissionId
        ? createCycleLink(submissionId)
        : [setOff ? 'set-off ' : 'direct payment ', createIdText(requestId), operator && ` by operator ${operator}`])},
    ], payments, unlisted > 0n ? '' : 'None.'))];
}

/** A section of its own, because it needs a finder and the details do not. @param {ObligationKey} key */
async function renderExplanation(key) {
  const {explanation} = await callApi('ExplainObligation', key);
  return [explanation && createCard('Why it is still open', null,
    createNotice('info', explanation.message || formatEnum(explanation.cause)),
    explanation.blockers.length > 0 && createElement('ul', {'aria-label': 'Blockers'},
      ...explanation.blockers.map(({message, ledger, debtor, obligationId}) => createElement('li', {}, message,
        ...obligationId ? [' ', createObligationLink(ledger, debtor, obligationId)] : []))),
    explanation.cycle.length > 0 && createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Payer', getCell: ({payer}) => createParticipantLink(payer)},
      {title: 'Payee', getCell: ({payee}) => createParticipantLink(payee)},
      {title: 'Owed', isNumeric: true, getCell: ({ledger, remainder}) => formatAmount(ledger, remainder)},
      {title: 'Available funds', isNumeric: true, getCell: ({ledger, availableFunds}) =>
        formatAmount(ledger, availableFunds)},
    ], explanation.cycle))];
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createObligationPage(parameters) {
  const key = {ledger: Number(parameters.get('ledger')), debtor: parameters.get('debtor') ?? '',
    id: parameters.get('id') ?? ''};
  const actions = ActionPanel.openPanel(key);
  async function renderObligation() {
    const obligation = await callApi('GetObligation', key);
    actions.showObligation(obligation);
    return [
      createHeading(`Obligation ${obligation.id}`, createStateBadge(obligation.state),
        ...listHolders(obligation).map((party) => createBadge('warning', `held by the ${party}`)),
        createNotDueBadge(obligation), ...createTermBadges(obligation)),
      createDetails(obligation),
    ];
  }
  return {title: `Obligation ${key.id}`,
    sections: [renderObligation, actions.element, () => renderExplanation(key), () => renderPayments(key)]};
}
