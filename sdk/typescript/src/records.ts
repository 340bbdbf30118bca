// The typed records. Amounts are in minor units; the API's .proto files describe each field.

/** A debt to post. Without a debtor, it is that of the token's participant. */
export interface Obligation {
  id: string;
  ledger: number;
  creditor: string;
  amount: bigint;
  debtor?: string;
  currency?: string;
  valueDate?: string;
  reference?: string;
  counterpartyId?: string;
  attempt?: number;
}

/** The fields that an event shares with the statement's entry for it. */
interface Booking {
  ledger: number;
  timeMs: number;
  counterparty: string;
  amount: bigint;
  balanceChange: bigint;
  obligationId: string;
  cycleId: string;
  requestId: string;
  reference: string;
  counterpartyId: string;
}

/** A FlatEvent. */
export interface Event extends Booking {
  id: string;
  type: string;
  cursor: bigint;
  participant: string;
  currency: string;
  decimalAmount: string;
  debtor: string;
  valueDate: string;
  businessDate: string;
  tradeId: string;
  operator: string;
  note: string;
}

/** An entry of a closed day's statement. */
export interface StatementEntry extends Booking {
  kind: string;
  balance: bigint;
}

/** Where a stream of events resumes. Store all of it, as JSON, with the effects of the events. */
export interface Position {
  /** Keyed by ledger. */
  cursors: Record<number, string>;
  clusterId?: string;
  /** By ledger, a log entry after cursors of which an event has been yielded. */
  startedCursors?: Record<number, string>;
  /** If it is set, a ledger without a cursor starts at this Unix time instead of at its beginning. */
  startTimeMs?: number;
}

/** A closed day. */
export interface BusinessDay {
  date: string;
  previousDate: string;
  /** No payment of the day follows lastCursor, and every payment of a later day follows nextAfterCursor. */
  ledgers: {ledger: number; previousCutOffCursor: bigint; cutOffCursor: bigint; lastCursor: bigint; nextAfterCursor: bigint}[];
}

/** Reports whether event is a payment in the statement of day. */
export function hasPayment(day: BusinessDay, event: Event): boolean {
  const closed = day.ledgers.find(({ledger}) => ledger === event.ledger);
  if (event.balanceChange === 0n || !closed) {
    return false;
  }
  return event.cycleId ? day.previousDate < event.businessDate && event.businessDate <= day.date
    : closed.previousCutOffCursor < event.cursor && event.cursor <= closed.cutOffCursor;
}

/** The JSON form of a record, in which every 64-bit number is a string. */
export type Encoded<Type> = {[Key in keyof Type]: Type[Key] extends bigint ? string : Type[Key]};

const BIG_FIELD = /^(amount|balance|balanceChange|cursor)$|Cursor$/;

export function decodeRecord<Type>(encoded: Encoded<Type>): Type {
  const decodeValue = (name: string, value: unknown) =>
    (BIG_FIELD.test(name) ? BigInt(value as string) : name === 'timeMs' ? Number(value) : value);
  return Object.fromEntries(Object.entries(encoded).map(([name, value]) => [name, decodeValue(name, value)])) as Type;
}
