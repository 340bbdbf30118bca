// Conversions of API values to text.

import {session} from './session.js';

/** @param {number | bigint} value */
export function formatCount(value) {
  return value.toLocaleString('en-US', {maximumFractionDigits: 0});
}

/**
 * Formats minor units exactly, also beyond 2^53.
 * @param {number} ledger
 * @param {string | bigint} minorUnits
 */
export function formatAmount(ledger, minorUnits) {
  const {decimalPlaces} = session.network.ledgers[ledger - 1];
  const value = BigInt(minorUnits);
  const magnitude = value < 0n ? -value : value;
  const scale = 10n ** BigInt(decimalPlaces);
  const fraction = decimalPlaces > 0 ? `.${String(magnitude % scale).padStart(decimalPlaces, '0')}` : '';
  return `${value < 0n ? '-' : ''}${formatCount(magnitude / scale)}${fraction}`;
}

/**
 * Converts an amount to minor units, also as formatMoney prints it. Returns undefined unless it is positive and exact.
 * @param {number} ledger
 * @param {string} text
 */
export function parseAmount(ledger, text) {
  const {decimalPlaces, currency} = session.network.ledgers[ledger - 1];
  const number = text.trim().replace(/\s*[a-z]+$/i, (suffix) =>
    (suffix.trim().toUpperCase() === currency ? '' : suffix));
  const [, whole = '0', fraction = ''] = number.match(/^(\d+|[1-9]\d{0,2}(?:,\d{3})+)(?:\.(\d+))?$/) ?? [];
  // With three or more decimal places, "1,000" may also have a decimal comma.
  const isAmbiguous = decimalPlaces >= 3 && /^\d+,\d+$/.test(number);
  const value = BigInt(whole.replaceAll(',', '') + fraction.padEnd(decimalPlaces, '0'));
  return value > 0n && fraction.length <= decimalPlaces && !isAmbiguous ? value : undefined;
}

/** @param {number} ledger @param {string | bigint} minorUnits */
export function formatMoney(ledger, minorUnits) {
  return `${formatAmount(ledger, minorUnits)} ${session.network.ledgers[ledger - 1].currency}`;
}

/** @param {number} durationMs */
export function formatDuration(durationMs) {
  const magnitudeMs = Math.abs(durationMs);
  if (magnitudeMs < 1000) {
    return `${Math.round(durationMs)} ms`;
  }
  if (magnitudeMs < 600_000) {
    return `${Number((durationMs / 1000).toFixed(magnitudeMs < 10_000 ? 2 : 0))} s`;
  }
  return `${Math.round(durationMs / 60_000)} min`;
}

/** @param {number} durationMs */
export function formatOffset(durationMs) {
  return `${durationMs >= 0 ? '+' : ''}${formatDuration(durationMs)}`;
}

/** @param {number} timeMs Unix milliseconds, or 0 for none. */
export function formatTime(timeMs) {
  return timeMs === 0 ? '–' : `${new Date(timeMs).toISOString().slice(0, 23).replace('T', ' ')} UTC`;
}

/** @param {number} timeMs */
export function formatClock(timeMs) {
  return new Date(timeMs).toISOString().slice(11, 19);
}

/**
 * Returns an enum value without its type's two-word prefix, or '' for the zero value.
 * @param {string} name
 */
export function getEnumName(name) {
  const suffix = name.split('_').slice(2).join('_');
  return suffix === 'UNSPECIFIED' ? '' : suffix;
}

/** @param {string} name An enum value, such as REFUSAL_REASON_STALE_BALANCE. */
export function formatEnum(name) {
  return getEnumName(name).toLowerCase().replaceAll('_', ' ');
}

/** @param {string} noun @param {(number | string)[]} items */
export function formatList(noun, items) {
  return `${noun}${items.length > 1 ? 's' : ''} ${items.join(', ')}`;
}

/**
 * Shortens text to maxLength, and keeps the part in which it differs from the most similar of others.
 * @param {string} text
 * @param {number} maxLength
 * @param {string[]} others
 */
export function shortenText(text, maxLength, others) {
  const characters = [...text];
  if (characters.length <= maxLength) {
    return text;
  }
  const differenceIndex = Math.max(0,
    ...others.map((other) => characters.findIndex((character, index) => character !== [...other][index])));
  if (differenceIndex < maxLength - 1) {
    return `${characters.slice(0, maxLength - 1).join('')}…`;
  }
  const tailLength = maxLength - 6;
  const start = Math.min(differenceIndex - 1, characters.length - tailLength);
  const end = start + tailLength;
  return `${characters.slice(0, 4).join('')}…${characters.slice(start, end).join('')}${end < characters.length ? '…' : ''}`;
}

/** Explains why parseAmount has refused text. @param {number} ledger @param {string} text */
export function describeInvalidAmount(ledger, text) {
  return `“${text}” is not a positive amount in this currency. Write it like ${formatMoney(ledger, 12_345_678n)}.`;
}
