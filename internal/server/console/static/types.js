// The API's messages as api.js returns them: times and counts as numbers,
// and amounts as decimal strings of minor units.

/** @typedef {'info' | 'good' | 'warning' | 'bad' | 'neutral'} Tone */
/** @typedef {Node | string | number | false | null | undefined} Child */

/** @typedef {{role: string, subject: string, permissions?: string[], tokenId?: string, isDelegated?: boolean}} Identity */
/** @typedef {{ledger: number, currency: string, decimalPlaces: number, commitDelayMs: number}} LedgerDescription */
/** @typedef {{ledgers: LedgerDescription[], firstTimeoutMs: number, retentionMs: number, faultInjection: boolean}} Network */

/**
 * @typedef {object} Withdrawal
 * @property {number} ledger
 * @property {string} participant
 * @property {string} id
 * @property {string} amount
 * @property {string} beneficiary
 * @property {string} payoutTotal
 * @property {string} reference
 * @property {number} requestedAtMs
 * @property {string} state
 * @property {string} operator
 * @property {number} decidedAtMs
 */

/**
 * @typedef {object} Approval
 * @property {number} ledger
 * @property {string} id
 * @property {string} state
 * @property {{subject: string}} requester
 * @property {number} requestedAtMs
 * @property {string} kind
 * @property {string} participant
 * @property {string} counterparty
 * @property {string} amount
 * @property {string} amendedAmount
 * @property {string} writeId
 * @property {string} details
 * @property {string} operator
 * @property {{message: string} | null} [error]
 */

/**
 * @typedef {object} Account
 * @property {number} ledger
 * @property {string} participant
 * @property {string} balance
 * @property {string} reserved
 * @property {string} escrowed
 * @property {string} escrowCap
 * @property {boolean} selfLocking
 * @property {boolean} suspended
 * @property {{intradayPayments?: boolean, cashReserve?: string, automaticMoves?: string, providerLimit?: string}} [settings]
 */

/**
 * @typedef {object} Obligation
 * @property {number} ledger
 * @property {string} id
 * @property {string} debtor
 * @property {string} creditor
 * @property {string} amount
 * @property {string} pending
 * @property {string} settled
 * @property {string} postedAmount
 * @property {string} cancelled
 * @property {string} reference
 * @property {string} counterpartyId
 * @property {string} valueDate
 * @property {number} dueAtMs
 * @property {boolean} heldByDebtor
 * @property {boolean} heldByCreditor
 * @property {boolean} urgent
 * @property {number} deadlineMs
 * @property {boolean} deadlineMissed
 * @property {{minAmount: string, latestValueDate: string}} [confirmation]
 * @property {string} state
 * @property {number} postedAtMs
 * @property {number} closedAtMs
 */

/** @typedef {{ledger: number, debtor: string, id: string}} ObligationKey */
/** @typedef {{duplicate: boolean, obligation?: Obligation}} WriteResult */
/** @typedef {'amount' | 'unsettled' | 'submissionId' | 'requestId' | 'operator'} PaymentText */
/** @typedef {{timeMs: number, setOff: boolean} & Record<PaymentText, string>} Payment */
/** @typedef {{due: string, notDue: string, held: string, heldDue: string}} DebtSums */
/** @typedef {DebtSums & {obligationCount: number}} DebtTotals */
/** @typedef {{payable: DebtSums, receivable: DebtSums, net: string}} ExactPosition */
/** @typedef {{ledger: number, payable: DebtTotals, receivable: DebtTotals, net: string, exact?: ExactPosition}} Position */
/** @typedef {'obligationId' | 'cycleId' | 'requestId' | 'reference' | 'counterpartyId' | 'operator'} EntryText */
/** @typedef {'amount' | 'balanceChange' | 'balance'} EntryAmount */
/** @typedef {{timeMs: number} & Record<'kind' | 'counterparty' | EntryText | EntryAmount, string>} StatementEntry */
/** @typedef {{openingBalance: string, entries: StatementEntry[], closingBalance: string}} Statement */
/** @typedef {{date: string, phase: string, ledgers: {cutOffAtMs: number}[]}} BusinessDay */

/**
 * @typedef {object} OperatorAction
 * @property {number} ledger
 * @property {number} timeMs
 * @property {{subject: string, tokenId: string}} actor
 * @property {string} kind
 * @property {string} participant
 * @property {string} counterparty
 * @property {string} amount
 * @property {string} requestId
 * @property {string} cycleId
 * @property {string} details
 * @property {Obligation} [obligation]
 * @property {Account} [account]
 */

/** @typedef {{ledger: number, payer: string, payee: string, remainder: string, availableFunds: string}} ExplainedHop */
/** @typedef {{message: string, ledger: number, debtor: string, obligationId: string}} Blocker */
/** @typedef {{cause: string, message: string, blockers: Blocker[], cycle: ExplainedHop[]}} Explanation */
/** @typedef {{options: {ledger: number, deposit: string, cleared: string, estimatedCleared: string}[], truncated: boolean, ageMs: number, dueDeposits: DueDeposit[]}} FundingAdvice */
/** @typedef {{ledger: number, due: string, deposit: string, movable: string}} DueDeposit */
/** @typedef {{unpaidCount: number} & Record<'participant' | 'unpaidAmount' | 'blockedAmount' | 'unpaidReceivable', string>} Shortfall */
/** @typedef {Record<'ledger' | 'timeMs' | 'unpaidCount' | 'unpaidDebtorCount', number>} PreviewCounts */
/** @typedef {PreviewCounts & PreviewAmounts & {paused: boolean, omitsMoves: boolean, shortfalls: Shortfall[]}} ClosePreview */
/** @typedef {Record<'cashAmount' | 'setOffAmount' | 'unpaidAmount' | 'movedAmount', string>} PreviewAmounts */

/** @typedef {{obligationId: string, amount: string, purpose?: {tradeId: string} | null}} Allocation */
/** @typedef {{ledger: number, payer: string, payee: string, setOff: boolean, allocations: Allocation[]}} Leg */

/** @typedef {{payer: string, ledger: number, amount: string, isPosted: boolean, cancelRequested: boolean}} TradeSide */

/**
 * @typedef {object} Trade
 * @property {string} id
 * @property {TradeSide} first
 * @property {TradeSide} second
 * @property {string} state
 * @property {string} valueDate
 * @property {number} sliceCount
 * @property {number} settledSliceCount
 * @property {number} closedAtMs
 * @property {number} postedAtMs
 */

/** @typedef {{participant: string, limit: string, provided: string, pending: string, available: string}} Provider */
/** @typedef {{ledger: number, available: string, largestAvailable: string, largestFromLedgers: number[], providers: Provider[]}} LedgerLiquidity */

/**
 * @typedef {object} LegStatus
 * @property {number} legIndex
 * @property {string} state
 * @property {boolean} awaitsPayer
 * @property {number} lockedAtMs
 * @property {number} releasedAtMs
 * @property {number[]} awaitedLedgers
 * @property {boolean} payerSuspended
 * @property {boolean} payeeSuspended
 */

/** @typedef {{terms: {submissionId: string, amount: string}, leg: Leg, status: LegStatus, timeoutMs: number}} OpenLeg */

/**
 * @typedef {object} Cycle
 * @property {string} submissionId
 * @property {string} cycleId
 * @property {string} status
 * @property {string} reason
 * @property {string} amount
 * @property {Leg[]} legs
 * @property {LegStatus[]} legStatuses
 * @property {number} hopCount
 * @property {number} firstTimeoutMs
 * @property {number} staggerMs
 * @property {string[]} legTimeoutsMs
 * @property {number} submittedAtMs
 * @property {number} finishedAtMs
 * @property {string[]} supersededCycleIds
 * @property {boolean} isDerived
 * @property {number} [blockingLegIndex]
 * @property {number[]} awaitedLedgers
 * @property {number[]} unconfirmedLedgers
 * @property {Obligation[]} candidateDebts
 */

/**
 * @typedef {object} LedgerStatus
 * @property {number} timeMs
 * @property {boolean} paused
 * @property {number} retiredAtMs
 * @property {string} balanceTotal
 * @property {string} escrowTotal
 * @property {number} openObligationCount
 * @property {number} lockedLegCount
 * @property {number} overdueLegCount
 * @property {number} postedObligationCount
 * @property {number} dischargedObligationCount
 */

/** @typedef {{name: string, attached: boolean, detachmentReason: string, lagMs: number, sharesHost: boolean}} LogArchive */

/**
 * @typedef {object} Replica
 * @property {string} name
 * @property {string} site
 * @property {boolean} reachable
 * @property {boolean} leader
 * @property {boolean} fenced
 * @property {boolean} rebuilding
 * @property {number} term
 * @property {number} appliedIndex
 * @property {LogArchive} [logArchive]
 */

/** @typedef {{description: LedgerDescription, replicas: Replica[], status?: LedgerStatus, watcherLagMs: number}} LedgerInfo */
/** @typedef {{status: string, reason: string, count: number}} OutcomeCount */

/**
 * @typedef {object} ShardStatus
 * @property {number} inFlightCount
 * @property {number} inDoubtCount
 * @property {number} unconfirmedCount
 * @property {number} staggerMs
 * @property {OutcomeCount[]} outcomes
 */

/** @typedef {{shard: number, replicas: Replica[], status?: ShardStatus}} ShardInfo */
/** @typedef {{active: boolean, idle: boolean, openObligationCount: number, pendingSearchCount: number, inFlightCycleCount: number}} FinderStatus */
/** @typedef {{name: string, site: string, status?: FinderStatus}} FinderInfo */
/** @typedef {{host: string, site: string, condition: string, nodeCount: number, voter: boolean, controller: boolean, silentMs: number, blockedReason: string, failure: string}} MachineInfo */
/** @typedef {{timeMs: number, repairDelayMs: number, machines: MachineInfo[], changes: {actions: OperatorAction[]}[]}} MachineReport */
/** @typedef {{timeMs: number, ledgers: LedgerInfo[], shards: ShardInfo[], finders: FinderInfo[], siteRisks: string[], machines?: MachineReport}} ClusterStatus */

/**
 * @typedef {object} ListResponse
 * @property {string} [nextPageToken]
 * @property {number[]} [unreachableLedgers]
 * @property {number[]} [unreachableShards]
 * @property {boolean} [truncated]
 * @property {boolean} [isSearchUnfinished] Set by readListPage: the page is short, but not the last.
 */

/**
 * The response of each method that the console calls.
 * @typedef {object} Responses
 * @property {Identity} GetIdentity
 * @property {Network} GetNetwork
 * @property {ClusterStatus} GetClusterStatus
 * @property {Cycle} GetCycle
 * @property {{obligation: Obligation, explanation?: Explanation}} ExplainObligation
 * @property {FundingAdvice} GetFundingAdvice
 * @property {Obligation} GetObligation
 * @property {ListResponse & {cycles: Cycle[]}} ListCycles
 * @property {ListResponse & {obligations: Obligation[]}} ListObligations
 * @property {ListResponse & {accounts: Account[]}} ListAccounts
 * @property {ListResponse & {legs: OpenLeg[]}} ListOpenLegs
 * @property {ListResponse & {trades: Trade[]}} ListTrades
 * @property {ListResponse & {ledgers: LedgerLiquidity[]}} GetLiquidity
 * @property {ListResponse & {payments: Payment[]}} ListPayments
 * @property {ListResponse & {positions: Position[]}} ListPositions
 * @property {ListResponse & {statement: Statement}} GetStatement
 * @property {ListResponse & {actions: OperatorAction[]}} ListOperatorActions
 * @property {ListResponse & {withdrawals: Withdrawal[]}} ListWithdrawals
 * @property {ListResponse & {approvals: Approval[]}} ListApprovals
 * @property {{members: object[]}} ListMembers
 * @property {Trade} GetTrade
 * @property {WriteResult} DecideApproval
 * @property {WriteResult} DecideWithdrawal
 * @property {WriteResult} AmendObligation
 * @property {{days: BusinessDay[], nextFromDate: string, unreachableLedgers: number[]}} ListDays
 * @property {{text: string, nextPageToken: string}} GetDayStatement
 * @property {WriteResult} HoldObligation
 * @property {WriteResult} ConfirmObligation
 * @property {ListResponse & {ledgers: ClosePreview[]}} GetClosePreview
 * @property {WriteResult} PayObligation
 * @property {WriteResult & Cycle} MoveFunds
 * @property {WriteResult} PostTrade
 * @property {WriteResult} CancelTrade
 * @property {object} InjectFault
 */

/**
 * A renderer that shows data from before its call sets data.timeMs to when that was requested.
 * @typedef {(data: {timeMs: number}) => Child[] | Promise<Child[]>} SectionRenderer
 */

/**
 * A page fills its sections independently, so one that waits for an unreachable
 * node holds up no other.
 * @typedef {object} Page
 * @property {string} title
 * @property {(SectionRenderer | HTMLElement)[]} sections A renderer is called periodically; an element updates itself.
 * @property {boolean} [isSnapshot] If true, a section that has loaded is rendered again only on request.
 * @property {Child[]} [controls] Rendered once, above the sections, so that they keep their input.
 */

export {};
