// The controls that hold, release and pay an obligation.

import {callApi, getErrorMessage, isResultUnknown} from '../api.js';
import {createButton, createCard, createElement, createNotice} from '../dom.js';
import {formatMoney, parseAmount} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {isParticipant, session} from '../session.js';

/** @import {Child, Obligation, ObligationKey} from '../types.js' */

/** Returns the function that renders the controls of one obligation. @param {ObligationKey} key */
export function createActionRenderer(key) {
  /** @type {Child} */
  let notice = null;
  let isBusy = false;
  /** A request without a known result keeps its ID, so that a retry cannot apply twice. @type {Map<string, string>} */
  const requestIds = new Map();

  /** @param {'HoldObligation' | 'PayObligation'} method @param {object} fields @param {string} successText */
  async function sendRequest(method, fields, successText) {
    if (isBusy) {
      return;
    }
    isBusy = true;
    const signature = method + JSON.stringify(fields);
    const requestId = requestIds.get(signature) ?? crypto.randomUUID();
    requestIds.delete(signature);
    try {
      await callApi(method, {...key, ...fields, requestId});
      notice = createNotice('good', successText);
    } catch (error) {
      notice = createNotice('bad', getErrorMessage(error));
      if (isResultUnknown(error)) {
        requestIds.set(signature, requestId);
        notice = createNotice('warning', 'Result unknown. Repeating the same request on this page is safe.');
      }
    }
    isBusy = false;
    requestRefresh();
  }

  function createPaymentForm() {
    const input = createElement('input', {name: 'amount', required: '', inputmode: 'decimal', autocomplete: 'off',
      'aria-label': 'Amount', placeholder: 'Amount'});
    const form = createElement('form', {class: 'row'}, input,
      createElement('button', {name: 'pay', class: 'primary'}, 'Pay from my balance'));
    form.addEventListener('submit', (event) => {
      event.preventDefault();
      const amount = parseAmount(key.ledger, input.value);
      if (amount === undefined) {
        notice = createNotice('bad',
          `“${input.value}” is not a positive amount in this currency. Use digits and a decimal point.`);
        requestRefresh();
        return;
      }
      // The required input is then empty, so a double click pays once.
      form.reset();
      sendRequest('PayObligation', {amount}, `Paid ${formatMoney(key.ledger, amount)}.`);
    });
    return form;
  }

  return (/** @type {Obligation} */ obligation) => {
    const isOpen = obligation.state === 'OBLIGATION_STATE_OPEN';
    const isDebtor = obligation.debtor === session.identity.subject;
    const isHeld = isDebtor ? obligation.heldByDebtor : obligation.heldByCreditor;
    const holdButton = isHeld
      ? createButton('release', 'Release my hold', () =>
        sendRequest('HoldObligation', {release: true}, 'Your hold is released.'))
      : createButton('hold', 'Hold', () =>
        sendRequest('HoldObligation', {}, 'The debt is on hold, and joins no new cycle.'));
    return isParticipant() && (isOpen || notice !== null) && createCard('Actions', null,
      isOpen && createElement('div', {class: 'row'}, isDebtor && createPaymentForm(), holdButton),
      notice instanceof Node && notice.cloneNode(true));
  };
}
