// The tables of ledgers, coordinator shards and finders.

import {createBadge, createElement, createMutedText, createTable} from '../dom.js';
import {formatAmount, formatClock, formatCount, formatDuration, formatOffset} from '../format.js';

/** @import {ClusterStatus, LedgerInfo, LedgerStatus, Replica} from '../types.js' */

/** What every ledger's issuer holds at genesis, in minor units. */
const SUPPLY = 2n ** 62n;

/** Lag from which a ledger is highlighted. Ordinary lag is below 1 s. */
const HIGH_LAG_MS = 5000;

/** Returns balances plus escrow minus the supply, which must be 0. @param {LedgerStatus} status */
export function getSupplyGap(status) {
  return BigInt(status.balanceTotal) + BigInt(status.escrowTotal) - SUPPLY;
}

/** @param {Replica} replica @param {number} index */
function createReplicaBadge(replica, index) {
  let [className, state] = replica.leader ? ['good leader', 'leader'] : ['good', 'follower'];
  if (!replica.reachable) {
    [className, state] = ['bad', 'down'];
  } else if (replica.fenced) {
    [className, state] = ['warning', replica.rebuilding ? 'rebuilding' : 'catching up'];
  }
  const details = replica.reachable ? `, term ${replica.term}, applied index ${replica.appliedIndex}` : '';
  const label = replica.site ? `${index + 1}@${replica.site}` : index + 1;
  return createElement('span', {class: `badge ${className}`, title: `${replica.name}: ${state}${details}`},
    state === 'follower' ? label : `${label} ${state}`);
}

/** @param {{replicas: Replica[], status?: object}} group */
function createHealthBadge({replicas, status}) {
  if (!status) {
    return createBadge('bad', 'no quorum');
  }
  return replicas.every((replica) => replica.reachable && !replica.fenced) ? createBadge('good', 'healthy')
    : createBadge('warning', 'degraded');
}

/** Only a leader knows the state of the log archive. @param {{replicas: Replica[]}} group */
function createArchiveBadges({replicas}) {
  const leader = replicas.find((replica) => replica.leader);
  const archive = leader?.logArchive;
  if (!archive) {
    return leader && createBadge('warning', 'none');
  }
  return [
    archive.attached ? createElement('span', {class: 'badge good', title: archive.name}, 'attached')
      : createElement('span', {class: 'badge warning', title: `${archive.name}: ${archive.detachmentReason}`},
        `detached, ${formatDuration(archive.lagMs)} behind`),
    archive.sharesHost && createElement('span',
      {class: 'badge warning', title: `${archive.name} runs on the host of a replica`}, 'shared host'),
  ];
}

/** @param {LedgerInfo} ledger */
function createSupplyBadge({description, status}) {
  return status && (getSupplyGap(status) === 0n
    ? createBadge('good', 'conserved')
    : createBadge('bad', `off by ${formatAmount(description.ledger, getSupplyGap(status))}`));
}

/** @param {ClusterStatus} cluster */
export function createLedgerTable(cluster) {
  return createTable([
    {title: 'Ledger', getCell: ({description}) => [`${description.ledger} `, createMutedText(description.currency)]},
    {title: 'State', getCell: (ledger) =>
      [createHealthBadge(ledger), ledger.status?.paused && createBadge('warning', 'paused'),
        Boolean(ledger.status?.retiredAtMs) && createBadge('neutral', 'retired')]},
    {title: 'Replicas', getCell: ({replicas}) => replicas.map(createReplicaBadge)},
    {title: 'Log archive', getCell: createArchiveBadges},
    {title: 'Supply', getCell: createSupplyBadge},
    {title: 'Clock (UTC)', getCell: ({status}) => status &&
      [`${formatClock(status.timeMs)} `, createMutedText(formatOffset(status.timeMs - cluster.timeMs))]},
    {title: 'Commit delay', isNumeric: true, getCell: ({description}) => formatDuration(description.commitDelayMs)},
    {title: 'Watcher lag', isNumeric: true, getCell: ({status, watcherLagMs}) => status &&
      (watcherLagMs >= HIGH_LAG_MS ? createBadge('warning', formatDuration(watcherLagMs))
        : formatDuration(watcherLagMs))},
    {title: 'Open debts', isNumeric: true, getCell: ({status}) => status && formatCount(status.openObligationCount)},
    {title: 'Locked legs', isNumeric: true, getCell: ({status}) => status && formatCount(status.lockedLegCount)},
    {title: 'In escrow', isNumeric: true, getCell: ({description, status}) => status &&
      formatAmount(description.ledger, status.escrowTotal)},
  ], cluster.ledgers);
}

/** @param {ClusterStatus} cluster */
export function createShardTable(cluster) {
  return createTable([
    {title: 'Shard', getCell: ({shard}) => shard},
    {title: 'State', getCell: createHealthBadge},
    {title: 'Replicas', getCell: ({replicas}) => replicas.map(createReplicaBadge)},
    {title: 'Log archive', getCell: createArchiveBadges},
    {title: 'In flight', isNumeric: true, getCell: ({status}) => status && formatCount(status.inFlightCount)},
    {title: 'Stagger', isNumeric: true, getCell: ({status}) => status && formatDuration(status.staggerMs)},
  ], cluster.shards);
}

/** @param {ClusterStatus} cluster */
export function createFinderTable(cluster) {
  return createTable([
    {title: 'Finder', getCell: ({name, site}) => (site ? `${name}@${site}` : name)},
    {title: 'State', getCell: ({status}) => {
      if (!status) {
        return createBadge('bad', 'down');
      }
      return status.active ? createBadge('good', status.idle ? 'active, idle' : 'active')
        : createBadge('neutral', 'standby');
    }},
    {title: 'Open debts', isNumeric: true, getCell: ({status}) => status && formatCount(status.openObligationCount)},
    {title: 'Searches due', isNumeric: true, getCell: ({status}) =>
      (status?.active ? formatCount(status.pendingSearchCount) : undefined)},
  ], cluster.finders, 'This cluster has no finder.');
}
