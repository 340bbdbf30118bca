// The errors of the API.

/** The API's Error message. */
export interface ErrorDetail {
  code: string;
  message?: string;
  retryable?: boolean;
  nextAttempt?: number;
  backupCursor?: string;
  retryAfterMs?: string;
  expiredForMs?: string;
}

/** An error of the Connect protocol. */
export interface RpcStatus {
  code?: string;
  message?: string;
  details?: {type?: string; debug: ErrorDetail}[];
}

/** These describe one attempt, although they are not retryable. */
const ATTEMPT_CODES = ['UNAUTHENTICATED', 'INTERNAL', 'BATCH_TOO_LARGE', 'APPROVAL_PENDING', 'UNKNOWN'];
/** The UNKNOWN_LEDGER of a retired ledger, and its repetition, are verdicts. */
const STORED_UNKNOWN_LEDGER = /ledger=\d+ is retired|was rejected with UNKNOWN_LEDGER/;
/** Without the API's own detail, these RPC statuses come from a proxy or from a gateway that is stopping. */
const TRANSIENT_STATUSES = ['unavailable', 'resource_exhausted', 'deadline_exceeded', 'canceled', 'internal', 'unknown'];

/** A failed call or item. */
export class CervaneError extends Error {
  /** An ErrorCode without its prefix, or UNKNOWN if the gateway has sent none. */
  readonly code: string;
  readonly retryable: boolean;
  readonly nextAttempt: number;
  readonly backupCursor: bigint;
  readonly retryAfterMs: number;
  readonly #expiredForMs: number;

  constructor(detail: ErrorDetail) {
    const code = detail.code.replace('ERROR_CODE_', '');
    super(`${code}: ${detail.message}`);
    this.code = code;
    this.retryable = detail.retryable ?? false;
    this.nextAttempt = detail.nextAttempt ?? 0;
    this.backupCursor = BigInt(detail.backupCursor ?? 0);
    this.retryAfterMs = Number(detail.retryAfterMs ?? 0);
    this.#expiredForMs = Number(detail.expiredForMs ?? 0);
  }

  static fromStatus({code = 'unknown', message = code, details = []}: RpcStatus): CervaneError {
    const retryable = TRANSIENT_STATUSES.includes(code);
    return new CervaneError(details.find(({type}) => type === 'cervane.v1.Error')?.debug ??
      {code: retryable ? 'UNAVAILABLE' : 'UNKNOWN', message, retryable});
  }

  /** Whether the write must be repeated, with the same ID, to learn its result. */
  get mayHaveApplied(): boolean {
    return this.code === 'UNAVAILABLE' || this.code === 'INTERNAL';
  }

  /** Whether every repetition of the write gets this error. */
  get isVerdict(): boolean {
    return this.code === 'UNKNOWN_LEDGER' ? STORED_UNKNOWN_LEDGER.test(this.message)
      : !this.retryable && !ATTEMPT_CODES.includes(this.code);
  }

  /** Whether the token was valid at the start of an attempt of durationMs, which a proxy may have resent. */
  hasExpiredWithin(durationMs: number): boolean {
    return this.#expiredForMs > 0 && this.#expiredForMs <= durationMs + 1;
  }

  /** Returns what to report if an earlier attempt may have applied. */
  keepUncertainty(): CervaneError {
    return this.isVerdict || this.code === 'UNAVAILABLE' || this.code === 'APPROVAL_PENDING' ? this
      : CervaneError.fromStatus({message: `an earlier attempt may have applied; the last failed with ${this.message}`});
  }
}

/** A write's response, or that of one of its items. */
export interface WriteResult {
  error?: ErrorDetail;
  duplicate?: boolean;
  duplicateLedgers?: number[];
  resent?: boolean;
  results?: WriteResult[];
  rejections?: WriteResult[];
}

/** Adjusts response, and those of its items, if it follows an attempt that may have applied. */
export function markResent(response: WriteResult): void {
  for (const result of [response, ...response.results ?? [], ...response.rejections ?? []]) {
    if (result.duplicate || result.duplicateLedgers?.length) {
      result.resent = true;
    }
    const error = result.error && new CervaneError(result.error);
    const reported = error?.keepUncertainty();
    if (reported !== error) {
      result.error = {...result.error, code: 'ERROR_CODE_UNAVAILABLE', message: reported?.message, retryable: true};
    }
  }
}
