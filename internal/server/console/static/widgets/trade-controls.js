// The controls with which a member posts, matches and cancels its trades.

import {createButton, createCard, createElement, createForm, getFormInput} from '../dom.js';
import {getErrorCode, getRefusalMessage} from '../errors.js';
import {describeInvalidAmount, formatEnum, formatMoney, formatTime, parseAmount} from '../format.js';
import {isParticipantWith, session} from '../session.js';
import {rememberTrade} from './trade-table.js';
import {WritePanel, createDateInput, createInput, createLedgerSelect} from './write-panel.js';

/** @import {Trade} from '../types.js' */
/** @import {Write} from '../writes.js' */
/** @import {Outcome} from './write-panel.js' */
/**
 * @typedef {Record<'id' | 'counterparty' | 'payAmount' | 'receiveAmount' | 'valueDate', string> &
 *   Record<'payLedger' | 'receiveLedger' | 'sliceCount', number>} TradePost
 */

/** These replace the messages of errors.js, which speak of debts. @type {Record<string, string>} */
const MESSAGES = {
  ERROR_CODE_ID_CONFLICT: 'That ID has been used with other terms.',
  ERROR_CODE_OBLIGATION_CLOSED: 'The trade is already settled or cancelled.',
};

/** Returns the member's side, and then the other. @param {Pick<Trade, 'first' | 'second'>} trade */
function getSides({first, second}) {
  return first.payer === session.identity.subject ? [first, second] : [second, first];
}

/** @param {object} result @param {Write} write @returns {Outcome} */
function describeTrade(result, {method, attemptCount}) {
  const {trade, duplicate, resent} = /** @type {{trade: Trade, duplicate: boolean, resent: boolean}} */ (result);
  const [state, [own, other]] = [formatEnum(trade.state), getSides(trade)];
  rememberTrade(trade);
  if (method === 'PostTrade' && duplicate && (state === 'cancelled' || (attemptCount === 1 && !resent))) {
    return ['warning', `you have already posted this trade, which is ${state}` +
      `${trade.postedAtMs ? ` and dates from ${formatTime(trade.postedAtMs)}` : ''}. Another trade needs another ID.`];
  }
  if (state === 'matched' && own.cancelRequested) {
    return ['warning', other.cancelRequested ? 'the slices in flight may still settle, and the rest is then cancelled.'
      : `the trade is not cancelled, and keeps settling until ${other.payer} cancels it too.`];
  }
  const progress = state === 'cancelled' && trade.settledSliceCount > 0 ? `, after ${trade.settledSliceCount} of ${trade.sliceCount} slices have settled` : '';
  return ['good', `the trade is ${state}${progress}.`];
}

export function openTradePanel() {
  return WritePanel.openPanel('trades', {describeResult: describeTrade,
    describeRefusal: (error) => ['bad', `refused. ${MESSAGES[getErrorCode(error)] ?? getRefusalMessage(error)}`]});
}

/** The trade's ID makes its post idempotent. @param {WritePanel} panel @param {TradePost} post @param {() => void} [handleResult] */
function postTrade(panel, post, handleResult) {
  const {id, counterparty, payLedger, payAmount, receiveLedger, receiveAmount, valueDate, sliceCount} = post;
  panel.startWrite('PostTrade', post,
    `Post trade ${id}, paying ${counterparty} ${formatMoney(payLedger, payAmount)} on ledger ${payLedger} ` +
    `for ${formatMoney(receiveLedger, receiveAmount)} on ledger ${receiveLedger}` +
    `${valueDate && `, from ${valueDate}`}${sliceCount > 1 ? `, in ${sliceCount} slices` : ''}`, {handleResult});
}

/** @param {WritePanel} panel @param {HTMLFormElement} form */
function submitTrade(panel, form) {
  const getText = (/** @type {string} */ name) => getFormInput(form, name).value.trim();
  const [pay, receive] = ['pay', 'receive'].map((side) => {
    const [ledger, text] = [Number(getText(`${side}Ledger`)), getText(`${side}Amount`)];
    return {ledger, text, amount: parseAmount(ledger, text)};
  });
  const invalid = [pay, receive].find(({amount}) => amount === undefined);
  if (invalid) {
    panel.showNotice('bad', describeInvalidAmount(invalid.ledger, invalid.text));
  } else if (pay.ledger === receive.ledger) {
    panel.showNotice('bad', 'Select two different ledgers.');
  } else {
    const id = getText('tradeId');
    // A refused trade keeps its inputs, and so does the next one if the user has begun it.
    postTrade(panel, {
      id, counterparty: getText('counterparty'), valueDate: getText('valueDate'),
      payLedger: pay.ledger, payAmount: String(pay.amount), receiveLedger: receive.ledger,
      receiveAmount: String(receive.amount), sliceCount: Number(getText('sliceCount')),
    }, () => getText('tradeId') === id && form.reset());
  }
}

/** @param {WritePanel} panel */
export function createTradeCard(panel) {
  const amountAttributes = {required: '', inputmode: 'decimal'};
  return isParticipantWith('funds') ? createCard('Post a trade', null, createForm('trade', (form) => submitTrade(panel, form),
    createInput('tradeId', 'Trade ID'), createInput('counterparty', 'Counterparty'),
    createLedgerSelect('payLedger', 'Pay on ledger'), createInput('payAmount', 'Amount to pay', amountAttributes),
    createLedgerSelect('receiveLedger', 'Receive on ledger'), createInput('receiveAmount', 'Amount to receive', amountAttributes),
    createDateInput('valueDate', 'Value date'), createInput('sliceCount', 'Slices', {type: 'number', min: '1'}),
    createElement('button', {name: 'post', class: 'primary'}, 'Post'))) : false;
}

/**
 * A refresh keeps a button's first listener, so its name has all that the listener depends on.
 * @param {WritePanel} panel
 * @param {Trade} trade
 */
export function createTradeButtons(panel, {id, first, second, valueDate, sliceCount}) {
  const [own, other] = getSides({first, second});
  const [counterparty, revoke] = [other.payer, own.cancelRequested];
  const subject = JSON.stringify([first.ledger, counterparty, id]);
  const matchTrade = () => postTrade(panel, {id, counterparty, valueDate, sliceCount,
    payLedger: own.ledger, payAmount: own.amount, receiveLedger: other.ledger, receiveAmount: other.amount});
  const cancelTrade = () => panel.startWrite('CancelTrade',
    {key: {ledger: first.ledger, counterparty, id}, revoke, requestId: crypto.randomUUID()},
    `${revoke ? 'Take back your request' : 'Ask'} to cancel trade ${id} with ${counterparty}`,
    {warning: revoke ? '' : `If it is matched, it keeps settling until ${counterparty} cancels it too.`});
  return createElement('span', {class: 'row'},
    !own.isPosted && isParticipantWith('funds') && createButton(`Match:${subject}`, 'Match', matchTrade),
    createButton(`${revoke ? 'Keep' : 'Cancel'}:${subject}`, revoke ? 'Keep' : 'Cancel', cancelTrade));
}
