// The list of what operators have done. Filters and the page token are part of the URL.

import {readListPage} from '../api.js';
import {createBadge, createElement, createHeading, createIdText, createTable} from '../dom.js';
import {formatEnum, formatMoney, formatTime} from '../format.js';
import {createPagedCard} from '../widgets/paging.js';
import {createCycleLink, createObligationLink, createParticipantLink, describeSettings, getEmptyText} from '../widgets/tables.js';
import {
  createFilter, createLedgerFilter, createParticipantFilter, createTextFilter, getEnumValue, getListRequest,
  getListTitle,
} from './lists.js';

/** @import {Obligation, OperatorAction, Page} from '../types.js' */

const KINDS = ['post', 'amend', 'cancel', 'pay', 'hold', 'release', 'confirm', 'deposit', 'withdraw', 'transfer', 'configure',
  'lock', 'claim', 'pause', 'resume', 'issue_token', 'revoke_token', 'add_member', 'remove_member',
  'close_day', 'schedule_close', 'confirm_time', 'change_cluster', 'repair', 'retire', 'confirm_withdrawal',
  'void_withdrawal', 'request_approval', 'approve', 'reject', 'set_approval_threshold', 'bind_vault', 'trade', 'move',
  'inject_fault'];

/** For a change of an obligation, action.amount is the total that remains. @param {OperatorAction} action */
function getChangedAmount({kind, amount, obligation}) {
  if (formatEnum(kind) === 'cancel') {
    return obligation?.cancelled ?? '0';
  }
  return ['amend', 'hold', 'release', 'confirm', 'trade'].includes(formatEnum(kind)) ? '0' : amount;
}

/** @param {string} kind @param {Obligation} obligation */
function describeObligationChange(kind, {ledger, debtor, creditor, amount, valueDate, heldByDebtor, heldByCreditor, confirmation}) {
  const holders = [heldByDebtor && debtor, heldByCreditor && creditor].filter(Boolean);
  switch (formatEnum(kind)) {
    case 'amend':
      return ` (total ${formatMoney(ledger, amount)}${valueDate && `, value date ${valueDate}`})`;
    case 'cancel':
      return ' (its whole write-off so far)';
    case 'confirm':
      return ` (total ${formatMoney(ledger, amount)}, at least ${formatMoney(ledger, confirmation?.minAmount ?? '0')})`;
    case 'hold':
    case 'release':
      return ` (held by ${holders.join(' and ') || 'nobody'})`;
    default:
      return '';
  }
}

/** Names what the action has changed, in its state after the action. @param {OperatorAction} action */
function describeAction({ledger, kind, obligation, account, requestId, cycleId, details}) {
  if (obligation) {
    return [createObligationLink(ledger, obligation.debtor, obligation.id), describeObligationChange(kind, obligation)];
  }
  if (account) {
    return [
      account.suspended ? 'suspended' : 'active',
      account.escrowCap === '0' ? 'no cap' : `cap ${formatMoney(ledger, account.escrowCap)}`,
      account.selfLocking ? 'no mandate' : 'mandate',
      describeSettings(account),
    ].filter(Boolean).join(', ');
  }
  return cycleId ? createCycleLink(cycleId) : createIdText(requestId || details);
}

/** @param {URLSearchParams} parameters @returns {Page} */
export function createActionsPage(parameters) {
  const title = getListTitle('Operator actions', parameters);
  const request = {
    ...getListRequest(parameters),
    ledger: Number(parameters.get('ledger')),
    operator: parameters.get('operator') ?? '',
    kind: getEnumValue('ACTION_KIND_', parameters.get('kind')),
  };
  return {
    title,
    isSnapshot: true,
    controls: [createElement('section', {}, createHeading(title,
      createParticipantFilter('actions', parameters),
      createTextFilter('actions', parameters, 'operator', 'any operator'),
      createLedgerFilter('actions', parameters),
      createFilter('actions', parameters, 'kind', [['', 'any action'],
        ...KINDS.map((name) => [name, name.replaceAll('_', ' ')])])))],
    sections: [async () => {
      const response = await readListPage('ListOperatorActions', request);
      return [createPagedCard(`${response.actions.length} shown`, {page: 'actions', parameters}, response, createTable([
        {title: 'Ledger', getCell: ({ledger}) => ledger || undefined},
        {title: 'Time', getCell: ({timeMs}) => formatTime(timeMs)},
        {title: 'Operator', getCell: ({actor}) => createIdText(actor.subject)},
        {title: 'Token', getCell: ({actor}) => createIdText(actor.tokenId)},
        {title: 'Action', getCell: ({kind, details}) => [formatEnum(kind),
          kind === 'ACTION_KIND_APPROVE' && details.startsWith('error=') && createBadge('bad', 'write failed')]},
        {title: 'Participant', getCell: ({participant}) =>
          (participant ? createParticipantLink(participant) : undefined)},
        {title: 'Counterparty', getCell: ({counterparty}) =>
          (counterparty ? createParticipantLink(counterparty) : undefined)},
        {title: 'Amount', isNumeric: true, getCell: (action) =>
          (getChangedAmount(action) === '0' ? undefined : formatMoney(action.ledger, getChangedAmount(action)))},
        {title: 'Details', getCell: describeAction},
      ], response.actions, getEmptyText(response)))];
    }],
  };
}
