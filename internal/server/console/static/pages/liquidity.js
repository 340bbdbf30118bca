// What the liquidity providers offer for moves between ledgers, and a member's request of one.

import {callApi} from '../api.js';
import {createCard, createElement, createForm, createHeading, createTable, getFormInput} from '../dom.js';
import {getErrorCode, getRefusalMessage} from '../errors.js';
import {describeInvalidAmount, formatAmount, formatEnum, formatMoney, parseAmount} from '../format.js';
import {describeRefusalReason} from '../reasons.js';
import {isParticipantWith} from '../session.js';
import {createPartialNotice, createParticipantLink, getEmptyText} from '../widgets/tables.js';
import {WritePanel, createInput, createLedgerSelect} from '../widgets/write-panel.js';

/** @import {Cycle, Page, Tone} from '../types.js' */

/** @param {object} result @returns {[Tone, string]} */
function describeMove(result) {
  const {status, reason} = /** @type {Cycle} */ (result);
  if (status === 'CYCLE_STATUS_SETTLED') {
    return ['good', 'settled.'];
  }
  return ['CYCLE_STATUS_REFUSED', 'CYCLE_STATUS_REFUNDED'].includes(status)
    ? ['bad', `nothing has moved, because ${describeRefusalReason(reason) || 'it was refunded'}.`]
    : ['warning', `${formatEnum(status)}; follow it among your cycles before you request it again.`];
}

export function openMovePanel() {
  return WritePanel.openPanel('liquidity', {describeResult: describeMove, describeRefusal: (error) => ['bad', `refused. ${
    getErrorCode(error) === 'ERROR_CODE_CURRENCY_MISMATCH' ? 'The two ledgers have different currencies.' : getRefusalMessage(error)}`]});
}

/** @param {WritePanel} panel @param {HTMLFormElement} form */
function submitMove(panel, form) {
  const [fromLedger, toLedger] = ['fromLedger', 'toLedger'].map((name) => Number(getFormInput(form, name).value));
  const text = getFormInput(form, 'amount').value;
  const amount = parseAmount(fromLedger, text);
  if (amount === undefined) {
    panel.showNotice('bad', describeInvalidAmount(fromLedger, text));
  } else if (fromLedger === toLedger) {
    panel.showNotice('bad', 'Select two different ledgers.');
  } else if (panel.startWrite('MoveFunds', {fromLedger, toLedger, amount: String(amount), requestId: crypto.randomUUID()},
    `Move ${formatMoney(fromLedger, amount)} from ledger ${fromLedger} to ledger ${toLedger}`)) {
    form.reset();
  }
}

function createMoveCard() {
  const panel = openMovePanel();
  return createCard('Move your cash', null, createForm('move', (form) => submitMove(panel, form),
    createLedgerSelect('fromLedger', 'From ledger'), createLedgerSelect('toLedger', 'To ledger'),
    createInput('amount', 'Amount', {required: '', inputmode: 'decimal'}),
    createElement('button', {name: 'move', class: 'primary'}, 'Move')), panel.element);
}

async function renderLiquidity() {
  const response = await callApi('GetLiquidity');
  const providers = response.ledgers.flatMap((row) => row.providers.map((provider) => ({ledger: row.ledger, ...provider})));
  return [
    createCard('Ledgers', null, createPartialNotice(response), createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Available', isNumeric: true, getCell: ({ledger, available}) => formatMoney(ledger, available)},
      {title: 'Largest move to it', isNumeric: true, getCell: (row) => formatAmount(row.ledger, row.largestAvailable)},
      {title: 'From ledgers', getCell: ({largestFromLedgers}) => largestFromLedgers.join(', ')},
    ], response.ledgers, getEmptyText(response))),
    providers.length > 0 && createCard('Providers', null, createTable([
      {title: 'Provider', getCell: ({participant}) => createParticipantLink(participant)},
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Limit', isNumeric: true, getCell: ({ledger, limit}) => formatMoney(ledger, limit)},
      {title: 'Provided, net', isNumeric: true, getCell: ({ledger, provided}) => formatAmount(ledger, provided)},
      {title: 'In flight', isNumeric: true, getCell: ({ledger, pending}) => formatAmount(ledger, pending)},
      {title: 'Available', isNumeric: true, getCell: ({ledger, available}) => formatAmount(ledger, available)},
    ], providers)),
  ];
}

/** @returns {Page} */
export function createLiquidityPage() {
  const controls = [createElement('section', {}, createHeading('Liquidity for moves')), isParticipantWith('funds') && createMoveCard()];
  return {title: 'Liquidity', controls, sections: [renderLiquidity]};
}
