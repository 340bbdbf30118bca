// The controls that hold, release, pay, postpone and confirm an obligation. They accept one write at a time.

import {readListPage} from '../api.js';
import {
  createButton, createCard, createElement, createForm, createNotice, getFormInput, patchChildren, requestConfirmation,
} from '../dom.js';
import {getErrorMessage, getRefusalMessage} from '../errors.js';
import {describeInvalidAmount, formatClock, formatMoney, formatTime, parseAmount} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {hasPermission, isParticipant, session} from '../session.js';
import {deleteUnfinishedWrite, executeWrite, listUnfinishedWriteKeys, loadUnfinishedWrite} from '../writes.js';
import {createObligationLink} from './tables.js';
import {createDateInput, createInput, createUnfinishedWriteControls} from './write-panel.js';

/** @import {Obligation, ObligationKey, Tone} from '../types.js' */
/** @import {Write} from '../writes.js' */

/**
 * A notice that has isHeld or valueDate is shown only while the debt is open and in that state.
 * @typedef {{tone: Tone, text: string, isHeld?: boolean, valueDate?: string}} Notice
 */

const MAX_SEARCHED_PAYMENT_COUNT = 1000;

/** A panel outlives its page, because its write goes on. @type {Map<string, ActionPanel>} */
const panels = new Map();

/** Shows, on every page, the writes of other pages that are unfinished or whose result the user has not seen. */
export const writeNotices = createElement('aside', {'aria-live': 'polite'});

/**
 * Says what a consent lets the debtor do. A lowest total up to the paid part allows a cancellation.
 * @param {Obligation} obligation
 * @param {bigint} minAmount
 * @param {string} latestValueDate
 */
function describeConsent({ledger, debtor, amount, settled, valueDate}, minAmount, latestValueDate) {
  const [total, paid] = [BigInt(amount), BigInt(settled)];
  const writeOff = minAmount <= paid ? `cancel this debt, which writes off all ${formatMoney(ledger, total - paid)} that are unpaid`
    : `write off up to ${formatMoney(ledger, total - minAmount)} of the ${formatMoney(ledger, total - paid)} that are unpaid`;
  return `Let ${debtor} ${writeOff}${latestValueDate > valueDate ? `, and postpone it until ${latestValueDate}` : ''}?` +
    `${paid > 0n ? `\n\nThe lowest total of ${formatMoney(ledger, minAmount)} includes the ${formatMoney(ledger, paid)} that are paid.` : ''}`;
}

export class ActionPanel {
  element = createElement('div');
  /** @type {Obligation | undefined} */
  #obligation;
  /** Set while a write is being sent; it ends the retries. @type {AbortController | undefined} */
  #retryController;
  /** @type {Notice | undefined} */
  #notice;
  /** The result of a write that ended while another page was shown. @type {Notice | undefined} */
  #unseenResult;
  #key;

  /** Shows the write that a reload or a sign-out has interrupted, if any, and sends nothing. @param {ObligationKey} key */
  constructor(key) {
    this.#key = key;
    const unfinished = loadUnfinishedWrite(key);
    if (unfinished) {
      this.#showUnknownResult(unfinished);
    }
  }

  get #isBusy() {
    return loadUnfinishedWrite(this.#key) !== null;
  }

  /** @param {Obligation} obligation */
  showObligation(obligation) {
    this.#obligation = obligation;
    this.#renderControls();
  }

  /** @param {Tone} tone @param {string} text */
  #showNotice(tone, text) {
    this.#notice = {tone, text};
    this.#renderControls();
  }

  /** @param {Write} write @returns {[progress: string, success: string]} */
  #describeWrite({method, fields: {amount, release, valueDate, minAmount, latestValueDate}}) {
    if (minAmount) {
      const bounds = `a total of at least ${formatMoney(this.#key.ledger, minAmount)}${latestValueDate && `, due by ${latestValueDate}`}`;
      return [`Consenting to ${bounds}`, `You have consented to ${bounds}`];
    }
    if (method === 'ConfirmObligation') {
      const terms = `the total of ${formatMoney(this.#key.ledger, amount ?? '0')}${valueDate && ` on ${valueDate}`}`;
      return [`Confirming ${terms}`, `You have confirmed ${terms}`];
    }
    if (valueDate) {
      return [`Setting the value date to ${valueDate}`, `The value date is set to ${valueDate}`];
    }
    if (amount) {
      const money = formatMoney(this.#key.ledger, amount);
      return [`Paying ${money}`, `Paid ${money}`];
    }
    return release ? ['Releasing your hold', 'Your hold is released']
      : ['Placing your hold', 'The debt is on hold, and joins no new cycle'];
  }

  /** @param {Write} write */
  #showSuccess(write) {
    const [progress, success] = this.#describeWrite(write);
    const {release, valueDate} = write.fields;
    this.#showResult({tone: 'good', text: `${success}. Confirmed at ${formatClock(Date.now())} UTC.`, valueDate,
      isHeld: release === undefined ? undefined : !release}, `${progress}: applied.`);
  }

  /** @param {Notice} notice @param {string} summary Stays true whatever happens to the debt afterwards. */
  #showResult(notice, summary = notice.text) {
    this.#notice = notice;
    this.#unseenResult = this.element.isConnected ? undefined : {tone: notice.tone, text: summary};
    this.#renderControls();
    requestRefresh();
  }

  /** A payment is looked up, because its debt lists it with its request ID. @param {Write} write */
  async #showUnknownResult(write) {
    this.#showNotice('warning', `${this.#describeWrite(write)[0]}: result unknown. It may have applied, and this tab ` +
      `no longer sends it.${write.startedAtMs ? ` Requested at ${formatTime(write.startedAtMs)}.` : ''}`);
    if (write.method !== 'PayObligation') {
      return;
    }
    const {requestId} = write.fields;
    const payments = await readListPage('ListPayments', {...this.#key, limit: MAX_SEARCHED_PAYMENT_COUNT})
      .then((response) => response.payments, () => []);
    if (payments.some((payment) => payment.requestId === requestId) && !this.#retryController &&
      loadUnfinishedWrite(this.#key)?.fields.requestId === requestId) {
      deleteUnfinishedWrite(this.#key);
      this.#showSuccess(write);
    }
  }

  /** @param {Write} write */
  async #sendWrite(write) {
    const [progress] = this.#describeWrite(write);
    this.#retryController = new AbortController();
    const attempts = executeWrite(this.#key, write, this.#retryController.signal, (error) => this.#showNotice('warning',
      `${progress}: no result yet. ${getErrorMessage(error)} Retrying; it applies at most once.`));
    this.#showNotice('info', `${progress}…`);
    const [outcome] = await Promise.allSettled([attempts]);
    this.#retryController = undefined;
    if (outcome.status === 'rejected') {
      this.#showResult({tone: 'bad', text: `${progress}: refused. ${getRefusalMessage(outcome.reason)}`});
    } else if (outcome.value) {
      // A duplicate may describe the obligation as it was.
      this.#obligation = (!outcome.value.duplicate && outcome.value.obligation) || this.#obligation;
      this.#showSuccess(write);
    } else {
      this.#showUnknownResult(write);
    }
  }

  /** @param {Write['method']} method @param {Omit<Write['fields'], 'requestId'>} fields */
  #startWrite(method, fields) {
    this.#sendWrite({method, fields: {...fields, requestId: crypto.randomUUID()}, startedAtMs: Date.now()});
  }

  #repeatWrite() {
    const write = loadUnfinishedWrite(this.#key);
    if (write) {
      this.#sendWrite(write);
    }
  }

  #discardWrite() {
    deleteUnfinishedWrite(this.#key);
    this.#showNotice('warning', 'The request is discarded. An earlier attempt may still apply, so check this debt.');
  }

  #stopRetries() {
    this.#retryController?.abort();
    this.#renderControls();
  }

  /** @param {HTMLFormElement} form */
  #submitPayment(form) {
    if (this.#isBusy) {
      return;
    }
    const text = getFormInput(form, 'amount').value;
    const amount = parseAmount(this.#key.ledger, text);
    if (amount === undefined) {
      this.#showNotice('bad', describeInvalidAmount(this.#key.ledger, text));
    } else if (amount > BigInt(this.#obligation?.amount ?? 0)) {
      this.#showNotice('bad', 'That is more than is left to pay.');
    } else {
      // The required input is then empty, so a double click pays once.
      form.reset();
      this.#startWrite('PayObligation', {amount: String(amount)});
    }
  }

  #createPaymentForm() {
    return createForm('payment', (form) => this.#submitPayment(form),
      createElement('input', {name: 'amount', required: '', inputmode: 'decimal', autocomplete: 'off',
        'aria-label': 'Amount', placeholder: 'Amount', ...this.#isBusy && {readonly: ''}}),
      createElement('button', {name: 'pay', class: 'primary', 'aria-disabled': String(this.#isBusy)},
        'Pay from my balance'));
  }

  /** @param {HTMLFormElement} form */
  #submitValueDate(form) {
    const valueDate = getFormInput(form, 'valueDate').value;
    if (!this.#isBusy) {
      form.reset();
      this.#startWrite('AmendObligation', {valueDate});
    }
  }

  #createValueDateForm() {
    return createForm('amendment', (form) => this.#submitValueDate(form),
      createDateInput('valueDate', 'New value date', {required: '', ...this.#isBusy && {readonly: ''}}),
      createElement('button', {name: 'amend', 'aria-disabled': String(this.#isBusy)}, 'Set value date'));
  }

  /** The button's name has the terms, so a refresh that changes them replaces it. @param {Obligation} obligation */
  #createConfirmButton({amount, valueDate, confirmation}) {
    const isConfirmed = confirmation?.minAmount === amount && confirmation.latestValueDate === valueDate;
    return createButton(`confirm-${amount}-${valueDate}`, `Confirm ${formatMoney(this.#key.ledger, amount)}`,
      () => this.#startWrite('ConfirmObligation', {amount, valueDate}), this.#isBusy || isConfirmed);
  }

  /** An empty input keeps its bound. @param {HTMLFormElement} form */
  #submitConsent(form) {
    const obligation = this.#obligation;
    const text = getFormInput(form, 'minAmount').value.trim();
    const minAmount = /^0+(\.0+)?$/.test(text) ? 0n : parseAmount(this.#key.ledger, text);
    if (this.#isBusy || !obligation?.confirmation) {
      return;
    }
    const {amount, valueDate, confirmation} = obligation;
    const lowestTotal = minAmount ?? BigInt(confirmation.minAmount);
    const latestValueDate = getFormInput(form, 'latestValueDate').value || confirmation.latestValueDate;
    if (text !== '' && minAmount === undefined) {
      this.#showNotice('bad', describeInvalidAmount(this.#key.ledger, text));
    } else if (lowestTotal > BigInt(amount)) {
      this.#showNotice('bad', `The lowest total cannot be above the debt’s total of ${formatMoney(this.#key.ledger, amount)}.`);
    } else if (latestValueDate !== '' && latestValueDate < valueDate) {
      this.#showNotice('bad', `The latest value date cannot be before the debt’s value date, ${valueDate}.`);
    } else if (requestConfirmation(describeConsent(obligation, lowestTotal, latestValueDate))) {
      form.reset();
      this.#startWrite('ConfirmObligation', {amount, valueDate, minAmount: String(lowestTotal), latestValueDate});
    }
  }

  #createConsentForm() {
    return createForm('consent', (form) => this.#submitConsent(form),
      createInput('minAmount', 'Lowest total', {inputmode: 'decimal'}),
      createDateInput('latestValueDate', 'Latest value date'),
      createElement('button', {name: 'consent', 'aria-disabled': String(this.#isBusy)}, 'Consent to this change'));
  }

  #renderControls() {
    const [obligation, isBusy] = [this.#obligation, this.#isBusy];
    const isOpen = obligation?.state === 'OBLIGATION_STATE_OPEN';
    const isDebtor = this.#key.debtor === session.identity.subject;
    const isHeld = (isDebtor ? obligation?.heldByDebtor : obligation?.heldByCreditor) ?? false;
    const {isHeld: expectedHeld, valueDate: expectedDate} = this.#notice ?? {};
    const isCurrent = (expectedHeld === undefined || (isOpen && expectedHeld === isHeld)) &&
      (expectedDate === undefined || (isOpen && expectedDate === obligation.valueDate));
    const notice = isCurrent ? this.#notice : undefined;
    const [mayPay, mayChange] = [isDebtor && hasPermission('funds'), hasPermission('post')];
    const card = isParticipant() && ((isOpen && (mayPay || mayChange)) || notice) && createCard('Actions', null,
      isOpen && createElement('div', {class: 'row'}, mayPay && this.#createPaymentForm(), ...mayChange ? [
        createButton('hold', 'Hold', () => this.#startWrite('HoldObligation', {release: false}), isBusy || isHeld),
        createButton('release', 'Release my hold', () => this.#startWrite('HoldObligation', {release: true}),
          isBusy || !isHeld),
        isDebtor ? this.#createValueDateForm() : this.#createConfirmButton(obligation),
        !isDebtor && Boolean(obligation.confirmation) && this.#createConsentForm(),
      ] : []),
      // The notice changes its height, so no control follows it.
      createUnfinishedWriteControls(this.#key, this.#retryController,
        {stop: () => this.#stopRetries(), repeat: () => this.#repeatWrite(), discard: () => this.#discardWrite()}),
      createElement('div', {role: 'status'}, notice && createNotice(notice.tone, notice.text)));
    patchChildren(this.element, createElement('div', {}, card));
    ActionPanel.renderWriteNotices();
  }

  /** Updates writeNotices. */
  static renderWriteNotices() {
    patchChildren(writeNotices, createElement('div', {}, ...[...panels.values()].flatMap((panel) => {
      const notice = panel.#isBusy ? panel.#notice : panel.#unseenResult;
      const {ledger, debtor, id} = panel.#key;
      return notice && !panel.element.isConnected
        ? [createNotice(notice.tone, createObligationLink(ledger, debtor, id), `: ${notice.text}`)] : [];
    })));
  }

  /** Creates a panel for each write that an earlier load of this tab has left unfinished. */
  static restorePanels() {
    listUnfinishedWriteKeys().forEach((key) => ActionPanel.openPanel(key));
  }

  /** Returns a new panel, unless the obligation has one with an unfinished or unseen write. @param {ObligationKey} key */
  static openPanel(key) {
    const id = JSON.stringify(key);
    const earlier = panels.get(id);
    const panel = earlier && (earlier.#isBusy || earlier.#unseenResult) ? earlier : new ActionPanel(key);
    panel.#unseenResult = undefined;
    panels.set(id, panel);
    return panel;
  }
}
