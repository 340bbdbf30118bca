// The controls that hold, release, pay and postpone an obligation. They accept one write at a time.

import {
  createButton, createCard, createElement, createForm, createNotice, getFormInput, patchChildren,
} from '../dom.js';
import {getErrorMessage} from '../errors.js';
import {formatClock, formatMoney, parseAmount} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {isParticipant, session} from '../session.js';
import {executeWrite, loadUnfinishedWrite} from '../writes.js';

/** @import {Obligation, ObligationKey, Tone} from '../types.js' */
/** @import {Write} from '../writes.js' */

/**
 * A notice that has isHeld is shown only while the user's hold is in that state.
 * @typedef {{tone: Tone, text: string, isHeld?: boolean}} Notice
 */

/** A panel outlives its page, because its write goes on. @type {Map<string, ActionPanel>} */
const panels = new Map();

export class ActionPanel {
  element = createElement('div');
  /** @type {Obligation | undefined} */
  #obligation;
  #isBusy = false;
  /** @type {Notice | undefined} */
  #notice;
  #key;

  /** Resumes the write that a reload has interrupted, if any. @param {ObligationKey} key */
  constructor(key) {
    this.#key = key;
    const unfinished = loadUnfinishedWrite(key);
    if (unfinished) {
      this.#sendWrite(unfinished);
    }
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
  #describeWrite({fields: {amount, release, valueDate}}) {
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
  async #sendWrite(write) {
    const [progress, success] = this.#describeWrite(write);
    this.#isBusy = true;
    this.#showNotice('info', `${progress}…`);
    try {
      const result = await executeWrite(this.#key, write, (error) => this.#showNotice('warning',
        `${progress}: no result yet. ${getErrorMessage(error)} Retrying; it applies at most once.`));
      // A duplicate may describe the obligation as it was.
      this.#obligation = (!result.duplicate && result.obligation) || this.#obligation;
      this.#notice = {tone: 'good', text: `${success}. Confirmed at ${formatClock(Date.now())} UTC.`,
        isHeld: write.fields.release === undefined ? undefined : !write.fields.release};
    } catch (error) {
      this.#notice = {tone: 'bad', text: getErrorMessage(error)};
    }
    this.#isBusy = false;
    this.#renderControls();
    requestRefresh();
  }

  /** @param {Write['method']} method @param {Omit<Write['fields'], 'requestId'>} fields */
  #startWrite(method, fields) {
    this.#sendWrite({method, fields: {...fields, requestId: crypto.randomUUID()}});
  }

  /** @param {HTMLFormElement} form */
  #submitPayment(form) {
    if (this.#isBusy) {
      return;
    }
    const text = getFormInput(form, 'amount').value;
    const amount = parseAmount(this.#key.ledger, text);
    if (amount === undefined) {
      const example = formatMoney(this.#key.ledger, 12_345_678n);
      this.#showNotice('bad', `“${text}” is not a positive amount in this currency. Write it like ${example}.`);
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
      createElement('input', {type: 'date', name: 'valueDate', required: '', 'aria-label': 'New value date (UTC)',
        ...this.#isBusy && {readonly: ''}}),
      createElement('button', {name: 'amend', 'aria-disabled': String(this.#isBusy)}, 'Set value date'));
  }

  #renderControls() {
    const [obligation, isBusy] = [this.#obligation, this.#isBusy];
    const isOpen = obligation?.state === 'OBLIGATION_STATE_OPEN';
    const isDebtor = this.#key.debtor === session.identity.subject;
    const isHeld = (isDebtor ? obligation?.heldByDebtor : obligation?.heldByCreditor) ?? false;
    const notice = (this.#notice?.isHeld ?? isHeld) === isHeld ? this.#notice : undefined;
    const card = isParticipant() && (isOpen || notice) && createCard('Actions', null,
      isOpen && createElement('div', {class: 'row'},
        isDebtor && this.#createPaymentForm(),
        createButton('hold', 'Hold', () => this.#startWrite('HoldObligation', {release: false}), isBusy || isHeld),
        createButton('release', 'Release my hold', () => this.#startWrite('HoldObligation', {release: true}),
          isBusy || !isHeld),
        isDebtor && this.#createValueDateForm()),
      createElement('div', {role: 'status'}, notice && createNotice(notice.tone, notice.text)));
    patchChildren(this.element, createElement('div', {}, card));
  }

  /** Returns a new panel, unless the obligation has one with a write in progress. @param {ObligationKey} key */
  static openPanel(key) {
    const id = JSON.stringify(key);
    const earlier = panels.get(id);
    const panel = earlier && earlier.#isBusy ? earlier : new ActionPanel(key);
    panels.set(id, panel);
    return panel;
  }
}
