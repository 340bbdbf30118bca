// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

/// The part of ERC-20 that the vault calls. Some tokens return nothing from a successful transfer, and some false, so
/// only the vault's balance decides whether tokens have moved.
interface IToken {
    function transfer(address to, uint256 value) external returns (bool);
    function transferFrom(address from, address to, uint256 value) external returns (bool);
    function balanceOf(address owner) external view returns (uint256);
}

/// Holds the tokens that back one Cervane ledger. It is custodial: any two attestors together can take all of them.
/// It has had no security review. Amounts are in the ledger's minor units, each of which is SCALE units of the token.
contract Vault {
    /// The ledger's supply. No total can exceed it.
    uint64 private constant MAX_TOTAL = 1 << 62;
    uint256 private constant MAX_NAME_BYTES = 128;
    /// A transfer gets this much gas, so that an estimate of the gas cannot make it fail.
    uint256 private constant TRANSFER_GAS = 200_000;
    uint256 private constant GAS_MARGIN = 30_000;

    /// A vault of release 0.5.0 lacks this. It takes a transfer that returns false for one that has moved nothing.
    bool public constant CHECKS_BALANCE = true;

    IToken public immutable TOKEN;
    uint256 public immutable SCALE;
    uint64 public immutable MIN_DEPOSIT;
    uint256 public immutable FIRST_BLOCK;

    address[3] public attestors;
    /// The number of the last Deposited, Paid or IncarnationStarted, so that a reader notices a missing one.
    uint64 public lastSequence;
    uint64 public depositedTotal;
    /// A ledger that has lost data gets a new ID. Only signatures with this one count.
    uint64 public incarnationId;
    bool private isEntered;

    /// The sum of all payments to each recipient.
    mapping(address recipient => uint64) public paidTotals;
    /// The highest such sum that each attestor has signed.
    mapping(uint64 incarnation => mapping(address attestor => mapping(address recipient => uint64))) private signedTotals;
    mapping(uint64 incarnation => bool) private wasStarted;
    mapping(address attestor => uint64 incarnation) private incarnationVotes;
    /// The replacement that each attestor proposes, as a hash of the attestors and the change.
    mapping(address attestor => bytes32) private proposals;

    event Deposited(uint64 sequence, address sender, uint64 amount, bytes participant);
    event Paid(uint64 sequence, address recipient, uint64 paidTotal);
    event IncarnationStarted(uint64 sequence, address sender, uint64 incarnation);
    event AttestorReplaced(address previous, address successor);

    error InvalidArgument();
    error NotAttestor();
    error OtherIncarnation();
    error Reentered();
    error TransferFailed();
    error InsufficientGas();

    modifier exclusive() {
        require(!isEntered, Reentered());
        isEntered = true;
        _;
        isEntered = false;
    }

    modifier onlyAttestor() {
        require(isAttestor(msg.sender), NotAttestor());
        _;
    }

    constructor(IToken token, uint256 scale, uint64 minDeposit, address[3] memory firstAttestors) {
        require(address(token).code.length > 0 && scale > 0 && minDeposit > 0, InvalidArgument());
        for (uint256 index = 0; index < 3; ++index) {
            require(firstAttestors[index] != address(0) && !isAttestor(firstAttestors[index]), InvalidArgument());
            attestors[index] = firstAttestors[index];
        }
        TOKEN = token;
        SCALE = scale;
        MIN_DEPOSIT = minDeposit;
        FIRST_BLOCK = block.number;
    }

    /// Takes amount from the sender's allowance, for the member with that name. The ledger returns a deposit for any other name.
    function deposit(bytes calldata participant, uint64 amount) external exclusive {
        require(amount >= MIN_DEPOSIT && amount <= MAX_TOTAL - depositedTotal, InvalidArgument());
        require(participant.length <= MAX_NAME_BYTES, InvalidArgument());
        uint256 expectedBalance = TOKEN.balanceOf(address(this)) + amount * SCALE;
        callToken(abi.encodeCall(IToken.transferFrom, (msg.sender, address(this), amount * SCALE)));
        // A token that takes a fee would leave the ledger without full backing.
        require(TOKEN.balanceOf(address(this)) == expectedBalance, TransferFailed());
        depositedTotal += amount;
        emit Deposited(++lastSequence, msg.sender, amount, participant);
    }

    /// Votes for a ledger's new ID. The second vote voids all signatures, also those of transactions that are not yet mined.
    function startIncarnation(uint64 incarnation) external onlyAttestor exclusive returns (uint256 changeCount) {
        require(incarnation != 0, InvalidArgument());
        if (wasStarted[incarnation] || incarnationVotes[msg.sender] == incarnation) {
            return 0;
        }
        incarnationVotes[msg.sender] = incarnation;
        uint256 voteCount = 0;
        for (uint256 voter = 0; voter < 3; ++voter) {
            voteCount += incarnationVotes[attestors[voter]] == incarnation ? 1 : 0;
        }
        if (voteCount >= 2) {
            for (uint256 voter = 0; voter < 3; ++voter) {
                delete incarnationVotes[attestors[voter]];
            }
            (incarnationId, wasStarted[incarnation]) = (incarnation, true);
            emit IncarnationStarted(++lastSequence, msg.sender, incarnation);
        }
        return 1;
    }

    /// Signs that each recipient is owed its total in all, and pays what two attestors have signed and is still unpaid.
    /// A repeated or outdated total changes nothing. A recipient that the token refuses delays no other.
    function signPayouts(uint64 incarnation, address[] calldata recipients, uint64[] calldata totals)
        external
        onlyAttestor
        exclusive
        returns (uint256 changeCount)
    {
        require(incarnation == incarnationId, OtherIncarnation());
        require(recipients.length == totals.length, InvalidArgument());
        mapping(address recipient => uint64) storage ownTotals = signedTotals[incarnation][msg.sender];
        for (uint256 index = 0; index < recipients.length; ++index) {
            address recipient = recipients[index];
            if (totals[index] > ownTotals[recipient] && totals[index] > paidTotals[recipient]) {
                ownTotals[recipient] = totals[index];
                ++changeCount;
            }
            if (payRecipient(recipient)) {
                ++changeCount;
            }
        }
    }

    /// Replaces the attestor at index once two attestors have asked for the same. Its signatures then cease to count.
    function replaceAttestor(uint256 index, address successor) external onlyAttestor {
        require(successor != address(0) && !isAttestor(successor), InvalidArgument());
        bytes32 proposal = keccak256(abi.encode(attestors, attestors[index], successor));
        proposals[msg.sender] = proposal;
        uint256 voteCount = 0;
        for (uint256 voter = 0; voter < 3; ++voter) {
            voteCount += proposals[attestors[voter]] == proposal ? 1 : 0;
        }
        if (voteCount >= 2) {
            for (uint256 voter = 0; voter < 3; ++voter) {
                delete proposals[attestors[voter]];
            }
            emit AttestorReplaced(attestors[index], successor);
            attestors[index] = successor;
        }
    }

    function isAttestor(address account) public view returns (bool) {
        return account == attestors[0] || account == attestors[1] || account == attestors[2];
    }

    function payRecipient(address recipient) private returns (bool isPaid) {
        uint64 first = signedTotals[incarnationId][attestors[0]][recipient];
        uint64 second = signedTotals[incarnationId][attestors[1]][recipient];
        uint64 third = signedTotals[incarnationId][attestors[2]][recipient];
        (uint64 lower, uint64 higher) = first < second ? (first, second) : (second, first);
        uint64 median = third < lower ? lower : (third > higher ? higher : third);
        uint64 paidTotal = paidTotals[recipient];
        if (median <= paidTotal) {
            return false;
        }
        uint256 previousBalance = TOKEN.balanceOf(address(this));
        callToken(abi.encodeCall(IToken.transfer, (recipient, (median - paidTotal) * SCALE)));
        if (TOKEN.balanceOf(address(this)) >= previousBalance) {
            return false;
        }
        // The modifier exclusive keeps the token from calling back.
        // solhint-disable-next-line reentrancy
        paidTotals[recipient] = median;
        emit Paid(++lastSequence, recipient, median);
        return true;
    }

    /// A revert of the token is no revert of the vault.
    function callToken(bytes memory data) private returns (bool hasReturned) {
        require(gasleft() >= TRANSFER_GAS + GAS_MARGIN, InsufficientGas());
        // solhint-disable-next-line avoid-low-level-calls
        (hasReturned,) = address(TOKEN).call{gas: TRANSFER_GAS}(data);
    }
}
