// The operator's view of the whole cluster.

import {createCard, createElement, createLink, createMutedText, createNotice, createTable} from '../dom.js';
import {formatCount, formatDuration, formatList, formatMoney} from '../format.js';
import {getClusterStatus, monitor} from '../monitor.js';
import {describeRefusalReason} from '../reasons.js';
import {hasPermission, isOperator, session} from '../session.js';
import {createChart} from '../widgets/chart.js';
import {createFaultControls, renderFaults} from '../widgets/faults.js';
import {createFinderTable, createLedgerTable, createShardTable, getSupplyGap} from '../widgets/groups.js';
import {createMachineCard, listMachineProblems} from '../widgets/machines.js';
import {createStateBadge} from '../widgets/tables.js';

/** @import {Child, ClusterStatus, OutcomeCount, Page} from '../types.js' */

/**
 * Sums a figure over the groups that answered.
 * @template Status
 * @param {{status?: Status}[]} groups
 * @param {(status: Status) => number} getValue
 */
function sumStatuses(groups, getValue) {
  return groups.reduce((sum, {status}) => sum + (status ? getValue(status) : 0), 0);
}

/**
 * Formats a sum over groups, which is only a lower bound if one did not answer.
 * @template Status
 * @param {{status?: Status}[]} groups
 * @param {(status: Status) => number} getValue
 */
function formatTotal(groups, getValue) {
  return formatSum(groups, sumStatuses(groups, getValue));
}

/** @param {{status?: unknown}[]} groups @param {number} total The sum over those of groups that answered. */
function formatSum(groups, total) {
  if (groups.every(({status}) => status)) {
    return formatCount(total);
  }
  return total === 0 ? 'unknown' : `≥ ${formatCount(total)}`;
}

/** @param {ClusterStatus} cluster */
function listProblems({ledgers, shards, finders, siteRisks}) {
  const gaps = ledgers.flatMap(({description: {ledger}, status}) =>
    (status && getSupplyGap(status) !== 0n ? [`by ${formatMoney(ledger, getSupplyGap(status))} on ledger ${ledger}`]
      : []));
  const pausedLedgers = ledgers.filter(({status}) => status?.paused).map(({description}) => description.ledger);
  const silentNodes = [
    ...[...ledgers, ...shards].flatMap(({replicas}) => replicas.filter(({reachable}) => !reachable)),
    ...finders.filter(({status}) => !status),
  ].map(({name}) => name);
  const inDoubtCount = sumStatuses(shards, (status) => status.inDoubtCount);
  const unconfirmedCount = sumStatuses(shards, (status) => status.unconfirmedCount);
  const silentLedgers = ledgers.filter(({status}) => !status).map(({description}) => description.ledger);
  const silentShards = shards.filter(({status}) => !status).map(({shard}) => shard);
  return [
    gaps.length > 0 && createNotice('bad',
      `Balances plus escrow differ from the supply ${gaps.join(', ')}. Run cervane audit.`),
    silentLedgers.length > 0 && createNotice('bad',
      `No quorum on ${formatList('ledger', silentLedgers)}. New cycles with a leg there are refused, and the totals below leave it out.`),
    silentShards.length > 0 && createNotice('bad',
      `No quorum on ${formatList('coordinator shard', silentShards)}. The ledgers claim or refund its cycles by themselves.`),
    inDoubtCount > 0 && createNotice('bad', `Cycles in doubt: ${formatTotal(shards, (status) => status.inDoubtCount)}. `,
      createLink('attention', {}, 'List them')),
    unconfirmedCount > 0 && createNotice('bad',
      'Refused cycles that await an unreachable ledger: ',
      `${formatTotal(shards, (status) => status.unconfirmedCount)}. `,
      createLink('attention', {}, 'List them')),
    silentNodes.length > 0 && createNotice('warning', `No answer from ${silentNodes.join(', ')}.`),
    ...siteRisks.map((risk) => createNotice('warning', risk)),
    pausedLedgers.length > 0 && createNotice('warning',
      `New cycles are paused on ${formatList('ledger', pausedLedgers)}.`),
    finders.length > 0 && !finders.some(({status}) => status?.active) &&
      createNotice('warning', 'No finder is active, so no new cycles are found.'),
  ];
}

/** @param {string} label @param {string} value @param {Child} note @param {string} [tone] */
function createTile(label, value, note, tone = '') {
  return createElement('section', {class: 'card'}, createMutedText(label),
    createElement('strong', {class: tone}, value), createMutedText(note));
}

/** @param {number | undefined} value @param {(value: number) => string} format */
function formatSample(value, format) {
  return value === undefined ? '–' : format(value);
}

/** @param {ClusterStatus} cluster */
function createTiles({ledgers, shards}) {
  const latest = monitor.samples.at(-1);
  const overdueText = formatTotal(ledgers, (status) => status.overdueLegCount);
  return createElement('div', {class: 'tiles'},
    createTile('Cycles settled', formatSample(latest?.settled, (rate) => formatSum(shards, rate)), 'per second'),
    createTile('Obligations discharged', formatSample(latest?.discharged, (rate) => formatSum(ledgers, rate)),
      'per second'),
    createTile('Settlement latency', formatSample(latest?.p99Ms, formatDuration), 'p99, from submission'),
    createTile('Cycles in flight', formatTotal(shards, (status) => status.inFlightCount),
      createLink('cycles', {view: 'in-flight'}, 'list')),
    createTile('Open obligations', formatTotal(ledgers, (status) => status.openObligationCount),
      createLink('obligations', {state: 'open'}, 'list')),
    createTile('Overdue legs', overdueText,
      createLink('attention', {}, `cycles in doubt: ${formatTotal(shards, (status) => status.inDoubtCount)}`),
        overdueText === '0' ? '' : 'bad'));
}

function createCharts() {
  return createElement('div', {class: 'columns'},
    createChart('Cycles per second', monitor.samples, [
      {name: 'settled', tone: 'good', getValue: (sample) => sample.settled},
      {name: 'refused or refunded', tone: 'warning', getValue: (sample) => sample.unsettled},
    ], formatCount),
    createChart('Obligations per second', monitor.samples, [
      {name: 'discharged', tone: 'good', getValue: (sample) => sample.discharged},
      {name: 'posted', tone: 'info', getValue: (sample) => sample.posted},
    ], formatCount),
    createChart('Settlement latency', monitor.samples, [
      {name: 'p50', tone: 'info', getValue: (sample) => sample.p50Ms},
      {name: 'p99', tone: 'warning', getValue: (sample) => sample.p99Ms},
    ], formatDuration));
}

/** @param {ClusterStatus} cluster */
function createOutcomeTable({shards}) {
  /** @type {Map<string, OutcomeCount>} */
  const totals = new Map();
  for (const outcome of shards.flatMap(({status}) => status?.outcomes ?? [])) {
    const key = outcome.status + outcome.reason;
    totals.set(key, {...outcome, count: outcome.count + (totals.get(key)?.count ?? 0)});
  }
  const outcomes = [...totals.values()].sort((a, b) => b.count - a.count);
  const total = outcomes.reduce((sum, {count}) => sum + count, 0);
  const isComplete = shards.every(({status}) => status);
  return createTable([
    {title: 'Outcome', getCell: ({status}) => createStateBadge(status)},
    {title: 'Reason', getCell: ({reason}) => describeRefusalReason(reason)},
    {title: 'Cycles', isNumeric: true, getCell: ({count}) => formatSum(shards, count)},
    {title: 'Share', isNumeric: true, getCell: ({count}) =>
      (isComplete ? `${(100 * count / total).toFixed(1)}%` : undefined)},
  ], outcomes, isComplete ? 'No cycle has finished yet.' : 'Unknown: a coordinator shard does not answer.');
}

/** @param {{timeMs: number}} data */
async function renderCluster(data) {
  const {status: cluster, requestedAtMs} = await getClusterStatus();
  data.timeMs = requestedAtMs;
  return [
    ...listProblems(cluster),
    ...listMachineProblems(cluster),
    createTiles(cluster),
    createCharts(),
    createElement('div', {class: 'groups'},
      createCard('Outcomes', createMutedText('since genesis'), createOutcomeTable(cluster)),
      createCard('Coordinators', null, createShardTable(cluster)),
      createCard('Finders', null, createFinderTable(cluster))),
    createCard('Ledgers', null, createLedgerTable(cluster)),
    cluster.machines && createMachineCard(cluster.machines),
  ];
}

/** @returns {Page} */
export function createOverviewPage() {
  return {title: 'Overview', controls: [session.network.faultInjection && isOperator() && hasPermission('admin') && createFaultControls()],
    sections: [renderFaults, renderCluster]};
}
