// The pending withdrawals, and the operators' writes that await a second operator.

import {callApi, readListPage} from '../api.js';
import {describeApproval, parseDetails} from '../approvals.js';
import {createBadge, createButton, createElement, createHeading, createIdText, createTable} from '../dom.js';
import {formatApiMessage, getErrorCode} from '../errors.js';
import {formatEnum, formatMoney, formatTime} from '../format.js';
import {hasPermission, isOperator, isParticipant, session} from '../session.js';
import {createPagedCard} from '../widgets/paging.js';
import {createParticipantLink, getEmptyText} from '../widgets/tables.js';
import {WritePanel} from '../widgets/write-panel.js';
import {createLedgerFilter, createParticipantFilter, getListRequest, getListTitle} from './lists.js';

/** @import {Approval, Child, Page, Withdrawal} from '../types.js' */
/** @import {Outcome} from '../widgets/write-panel.js' */
/** @import {Write} from '../writes.js' */

/** A ledger stores one approval for all voids of a withdrawal, so one beyond this count only lacks its badge. */
const MAX_SEARCHED_APPROVAL_COUNT = 1000;

/** @param {unknown} error @param {Write} write @returns {Outcome} */
function describeRefusal(error, {fields}) {
  return getErrorCode(error) === 'ERROR_CODE_APPROVAL_PENDING' ? ['info', 'it awaits a second operator.']
    : ['bad', `refused. ${formatApiMessage(Number(fields.ledger), /** @type {Error} */ (error).message)}`];
}

/** Only the request ID that has decided a withdrawal gets its account, also in a repetition. @param {object} result @returns {Outcome} */
function describeWithdrawalDecision(result) {
  const {account, withdrawal} = /** @type {{account?: object, withdrawal: Withdrawal}} */ (result);
  return account ? ['good', 'done.'] : ['warning', `operator ${withdrawal.operator} has already ${formatEnum(withdrawal.state)} it, at ` +
    `${formatTime(withdrawal.decidedAtMs)}.${withdrawal.state === 'WITHDRAWAL_STATE_CONFIRMED' ? ' Check that it was not paid twice.' : ''}`];
}

/** @param {object} result @returns {Outcome} */
function describeApprovalDecision(result) {
  const {ledger, state, error, operator, kind, details} = /** @type {{approval: Approval}} */ (result).approval;
  if (state === 'APPROVAL_STATE_APPROVED' && error) {
    return ['bad', `approved, but the write has failed. ${formatApiMessage(ledger, error.message)}`];
  }
  if (state === 'APPROVAL_STATE_REJECTED' && !error) {
    return ['bad', 'the write had already applied without an approval.'];
  }
  const paidAmount = kind === 'ACTION_KIND_PAY' && parseDetails(details).paid_amount;
  const payment = paidAmount ? ` It has paid ${formatMoney(ledger, paidAmount)}.` : '';
  return operator === session.identity.subject ? ['good', `done.${payment}`]
    : ['warning', `operator ${operator} has already ${formatEnum(state)} it.${payment}`];
}

export function openWithdrawalPanel() {
  return WritePanel.openPanel('withdrawals', {describeResult: describeWithdrawalDecision, describeRefusal, keepsFailures: true});
}

export function openApprovalPanel() {
  return WritePanel.openPanel('approvals', {describeResult: describeApprovalDecision, describeRefusal, keepsFailures: true});
}

/**
 * A refresh keeps a button's first listener, so its name has all that the listener depends on.
 * @param {WritePanel} panel
 * @param {'DecideApproval' | 'DecideWithdrawal'} method
 * @param {object} key Names the withdrawal or the approval.
 * @param {string} subject Describes it.
 * @param {{label: string, state: string, isDisabled?: boolean, warning?: string}[]} choices
 */
function createDecisionButtons(panel, method, key, subject, choices) {
  return isOperator() && hasPermission('funds') && createElement('span', {class: 'row'}, ...choices.map(({label, state, isDisabled, warning}) =>
    createButton(`${label}:${JSON.stringify([key, subject, warning])}`, label, () => panel.startWrite(method,
      {...key, state, requestId: crypto.randomUUID()}, `${label} ${subject}`, {warning}), isDisabled)));
}

/** @param {WritePanel} panel @param {string} title @param {Child[]} filters @param {() => Promise<Child>} renderCard @returns {Page} */
function createDecisionPage(panel, title, filters, renderCard) {
  return {
    title,
    // No row may move under the pointer.
    isSnapshot: true,
    controls: [createElement('section', {class: 'pinned'}, createHeading(title, ...filters), panel.element)],
    sections: [async () => [createElement('div', {class: 'wrapping'}, await renderCard())]],
  };
}

/** Keeps a long text from pushing the buttons out of view. @param {string} text */
function createWrappedText(text) {
  return createElement('span', {class: 'long-id'}, text);
}

/** @param {Withdrawal} withdrawal @param {Approval[]} approvals */
function createWithdrawalDecision({ledger, participant, id, amount, beneficiary, payoutTotal}, approvals) {
  if (payoutTotal !== '0') {
    return 'The vault pays it.';
  }
  const isVoidPending = approvals.some((approval) => approval.kind === 'ACTION_KIND_VOID_WITHDRAWAL' &&
    approval.ledger === ledger && approval.participant === participant && approval.writeId === id);
  return [createDecisionButtons(openWithdrawalPanel(), 'DecideWithdrawal', {ledger, participant, id},
    `the payout ${id} of ${formatMoney(ledger, amount)} from ${participant} to ${beneficiary}`, [
      {label: 'Confirm', state: 'WITHDRAWAL_STATE_CONFIRMED', warning: isVoidPending ? 'An operator has asked to void it. This overrules that request.' : ''},
      {label: 'Void', state: 'WITHDRAWAL_STATE_VOIDED', isDisabled: isVoidPending},
    ]), isVoidPending && createBadge('warning', 'void awaits approval')];
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createWithdrawalsPage(parameters) {
  const [page, ledgerFilter] = ['withdrawals', Number(parameters.get('ledger'))];
  const filters = [createParticipantFilter(page, parameters), createLedgerFilter(page, parameters)];
  return createDecisionPage(openWithdrawalPanel(), getListTitle('Pending withdrawals', parameters), filters, async () => {
    const [response, {approvals}] = await Promise.all([
      readListPage('ListWithdrawals', {...getListRequest(parameters), ledger: ledgerFilter}),
      isParticipant() ? {approvals: []} : readListPage('ListApprovals', {ledger: ledgerFilter, limit: MAX_SEARCHED_APPROVAL_COUNT, allowPartial: true}),
    ]);
    return createPagedCard(`${response.withdrawals.length} shown`, {page, parameters}, response, createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Requested', getCell: ({requestedAtMs}) => formatTime(requestedAtMs)},
      {title: 'Participant', getCell: ({participant}) => createParticipantLink(participant)},
      {title: 'ID', getCell: ({id}) => createIdText(id)},
      {title: 'Amount', isNumeric: true, getCell: ({ledger, amount}) => formatMoney(ledger, amount)},
      {title: 'Beneficiary', getCell: ({beneficiary}) => createWrappedText(beneficiary)},
      {title: 'Reference', getCell: ({reference}) => (reference ? createWrappedText(reference) : undefined)},
      {title: 'Decision', getCell: (withdrawal) => createWithdrawalDecision(withdrawal, approvals)},
    ], response.withdrawals, getEmptyText(response)));
  });
}

/** Warns of a deposit to a name that is no member's, which may be misspelt. @param {Approval} approval */
async function readMembershipWarning({kind, participant}) {
  return kind !== 'ACTION_KIND_DEPOSIT' ? '' : callApi('ListMembers', {participant}).then(
    ({members}) => (members.length > 0 ? '' : `${participant} is no member. Check the spelling.`),
    () => `It is unknown whether ${participant} is a member.`);
}

/** @param {Approval & {warning: string}} approval */
function createApprovalDecision(approval) {
  const {ledger, id, requester, warning} = approval;
  const denialReason = (requester.subject === session.identity.subject && 'Another operator must approve your own write.') ||
    (session.identity.isDelegated && 'A token that another token has issued cannot approve.');
  const buttons = createDecisionButtons(openApprovalPanel(), 'DecideApproval', {ledger, id},
    `the request of ${requester.subject} on ledger ${ledger} to ${describeApproval(approval)}`, [
      {label: 'Approve', state: 'APPROVAL_STATE_APPROVED', isDisabled: Boolean(denialReason), warning},
      {label: 'Reject', state: 'APPROVAL_STATE_REJECTED'},
    ]);
  return buttons ? [buttons, denialReason && createElement('div', {class: 'muted'}, denialReason)] : undefined;
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createApprovalsPage(parameters) {
  const page = 'approvals';
  return createDecisionPage(openApprovalPanel(), 'Approvals', [createLedgerFilter(page, parameters)], async () => {
    const {pageToken, limit, allowPartial} = getListRequest(parameters);
    const response = await readListPage('ListApprovals',
      {pageToken, limit, allowPartial, ledger: Number(parameters.get('ledger'))});
    const rows = await Promise.all(response.approvals.map(async (approval) => ({...approval, warning: await readMembershipWarning(approval)})));
    return createPagedCard(`${rows.length} shown`, {page, parameters}, response, createTable([
      {title: 'Ledger', getCell: ({ledger}) => ledger},
      {title: 'Requested', getCell: ({requestedAtMs}) => formatTime(requestedAtMs)},
      {title: 'Operator', getCell: ({requester}) => createIdText(requester.subject)},
      {title: 'Action', getCell: ({kind}) => formatEnum(kind)},
      {title: 'Participant', getCell: ({participant}) => (participant ? createParticipantLink(participant) : undefined)},
      {title: 'Counterparty', getCell: ({counterparty}) => (counterparty ? createParticipantLink(counterparty) : undefined)},
      {title: 'Amount', isNumeric: true, getCell: ({ledger, amount}) => (amount === '0' ? undefined : formatMoney(ledger, amount))},
      {title: 'Details', getCell: (row) => [createWrappedText(describeApproval(row)),
        row.warning && createElement('div', {class: 'notice warning'}, row.warning)]},
      {title: 'Decision', getCell: createApprovalDecision},
    ], rows, getEmptyText(response)));
  });
}
