// The pending withdrawals, and the operators' writes that await a second operator.

import {callApi, readListPage} from '../api.js';
import {createButton, createElement, createHeading, createIdText, createNotice, createTable} from '../dom.js';
import {ApiError, getErrorMessage, isVerdict} from '../errors.js';
import {formatEnum, formatMoney, formatTime} from '../format.js';
import {requestRefresh} from '../refresh.js';
import {isOperator, session} from '../session.js';
import {createPagedCard} from '../widgets/paging.js';
import {createParticipantLink, getEmptyText} from '../widgets/tables.js';
import {createLedgerFilter, createParticipantFilter, getListRequest, getListTitle} from './lists.js';

/** @import {Approval, Child, Page, Tone, Withdrawal} from '../types.js' */

/** Sends decisions, and shows the result of the last. A decision applies once, however often it is sent. */
class DecisionPanel {
  element = createElement('div', {role: 'status'});

  /** @param {Tone} tone @param {string} text */
  #showNotice(tone, text) {
    this.element.replaceChildren(createNotice(tone, text));
  }

  /** @param {'DecideApproval' | 'DecideWithdrawal'} method @param {object} request @param {string} description */
  async #sendDecision(method, request, description) {
    if (!confirm(`${description}?`)) {
      return;
    }
    this.#showNotice('info', `${description}…`);
    try {
      const {approval} = await callApi(method, {...request, requestId: crypto.randomUUID()});
      if (approval?.state === 'APPROVAL_STATE_APPROVED' && approval.error) {
        this.#showNotice('bad', `${description}: approved, but the write has failed. ${approval.error.message}`);
      } else if (approval?.state === 'APPROVAL_STATE_REJECTED' && !approval.error) {
        this.#showNotice('bad', `${description}: the write had already applied without an approval.`);
      } else {
        this.#showNotice('good', `${description}: done.`);
      }
    } catch (error) {
      this.#showFailure(error, description);
    }
    requestRefresh();
  }

  /** @param {unknown} error @param {string} description */
  #showFailure(error, description) {
    const code = error instanceof ApiError ? error.detail.code : undefined;
    if (code === 'ERROR_CODE_APPROVAL_PENDING') {
      this.#showNotice('info', `${description}: it awaits a second operator.`);
    } else if (isVerdict(error) || code === 'ERROR_CODE_PERMISSION_DENIED') {
      this.#showNotice('bad', `${description}: refused. ${/** @type {Error} */ (error).message}`);
    } else {
      this.#showNotice('warning', `${description}: result unknown. ${getErrorMessage(error)} Repeating it is safe.`);
    }
  }

  /**
   * @param {'DecideApproval' | 'DecideWithdrawal'} method
   * @param {object} key Names the withdrawal or the approval.
   * @param {string} subject Describes it.
   * @param {[label: string, state: string, isDisabled?: boolean][]} choices
   */
  createButtons(method, key, subject, choices) {
    const mayDecide = isOperator() && (session.identity.permissions ?? []).includes('funds');
    return mayDecide ? createElement('span', {class: 'row'}, ...choices.map(([label, state, isDisabled]) =>
      createButton(`${label}:${Object.values(key).join(':')}`, label,
        () => this.#sendDecision(method, {...key, state}, `${label} ${subject}`), isDisabled))) : undefined;
  }
}

/**
 * @param {string} name
 * @param {string} title
 * @param {Child[]} filters
 * @param {(panel: DecisionPanel) => Promise<Child>} renderCard
 * @returns {Page}
 */
function createDecisionPage(name, title, filters, renderCard) {
  const panel = new DecisionPanel();
  return {
    title,
    // No row may move under the pointer.
    isSnapshot: true,
    controls: [createElement('section', {id: name}, createHeading(title, ...filters), panel.element)],
    sections: [async () => [await renderCard(panel)]],
  };
}

/** Keeps a long text from pushing the buttons out of view. @param {string} text */
function createWrappedText(text) {
  return createElement('span', {class: 'long-id'}, text);
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createWithdrawalsPage(parameters) {
  const page = 'withdrawals';
  const filters = [createParticipantFilter(page, parameters), createLedgerFilter(page, parameters)];
  return createDecisionPage(page, getListTitle('Pending withdrawals', parameters), filters, async (panel) => {
    const response = await readListPage('ListWithdrawals',
      {...getListRequest(parameters), ledger: Number(parameters.get('ledger'))});
    /** @param {Withdrawal} withdrawal */
    const createDecision = ({ledger, participant, id, amount, beneficiary, payoutTotal}) => payoutTotal !== '0'
      ? 'The vault pays it.' : panel.createButtons('DecideWithdrawal', {ledger, participant, id}, `the payout of ${formatMoney(ledger, amount)} from ${participant} to ${beneficiary}`,
      [['Confirm', 'WITHDRAWAL_STATE_CONFIRMED'], ['Void', 'WITHDRAWAL_STATE_VOIDED']]);
    return createPagedCard(`${response.withdrawals.length} shown`, {page, parameters}, response, createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Requested', getCell: ({requestedAtMs}) => formatTime(requestedAtMs)},
      {title: 'Participant', getCell: ({participant}) => createParticipantLink(participant)},
      {title: 'ID', getCell: ({id}) => createIdText(id)},
      {title: 'Amount', isNumeric: true, getCell: ({ledger, amount}) => formatMoney(ledger, amount)},
      {title: 'Beneficiary', getCell: ({beneficiary}) => createWrappedText(beneficiary)},
      {title: 'Reference', getCell: ({reference}) => (reference ? createWrappedText(reference) : undefined)},
      {title: 'Decision', getCell: createDecision},
    ], response.withdrawals, getEmptyText(response)));
  });
}

/** @param {Approval} approval */
function describeWrite({ledger, writeId, details, amendedAmount}) {
  const parts = [writeId, details, amendedAmount !== '0' && `total ${formatMoney(ledger, amendedAmount)}`];
  return createWrappedText(parts.filter(Boolean).join(', '));
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createApprovalsPage(parameters) {
  const page = 'approvals';
  return createDecisionPage(page, 'Approvals', [createLedgerFilter(page, parameters)], async (panel) => {
    const {pageToken, limit, allowPartial} = getListRequest(parameters);
    const response = await readListPage('ListApprovals',
      {pageToken, limit, allowPartial, ledger: Number(parameters.get('ledger'))});
    /** @param {Approval} approval */
    const createDecision = ({ledger, id, kind, amount, requester, details}) => panel.createButtons('DecideApproval', {ledger, id},
      `${formatEnum(kind)} of ${formatMoney(ledger, amount)} by ${requester.subject}${details ? ` (${details})` : ''}`,
      [['Approve', 'APPROVAL_STATE_APPROVED', requester.subject === session.identity.subject],
        ['Reject', 'APPROVAL_STATE_REJECTED']]);
    return createPagedCard(`${response.approvals.length} shown`, {page, parameters}, response, createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Requested', getCell: ({requestedAtMs}) => formatTime(requestedAtMs)},
      {title: 'Operator', getCell: ({requester}) => createIdText(requester.subject)},
      {title: 'Action', getCell: ({kind}) => formatEnum(kind)},
      {title: 'Participant', getCell: ({participant}) => (participant ? createParticipantLink(participant) : undefined)},
      {title: 'Counterparty', getCell: ({counterparty}) => (counterparty ? createParticipantLink(counterparty) : undefined)},
      {title: 'Amount', isNumeric: true, getCell: ({ledger, amount}) => formatMoney(ledger, amount)},
      {title: 'Details', getCell: describeWrite},
      {title: 'Decision', getCell: createDecision},
    ], response.approvals, getEmptyText(response)));
  });
}
