// SPDX-License-Identifier: UNLICENSED
pragma solidity 0.8.37;

/// A worthless token for the demo and the tests. Anybody can mint it, and block a recipient as an issuer can.
contract TestToken {
    mapping(address owner => uint256) public balanceOf;
    mapping(address owner => mapping(address spender => uint256)) public allowance;
    mapping(address recipient => bool) public isBlocked;
    /// Makes a successful transfer return false, as Tether Gold does.
    bool public returnsFalse;

    error Blocked();
    error AllowanceNotZero();

    function mint(address owner, uint256 value) external {
        balanceOf[owner] += value;
    }

    function setBlocked(address recipient, bool value) external {
        isBlocked[recipient] = value;
    }

    function setReturnsFalse(bool value) external {
        returnsFalse = value;
    }

    /// Like USDT, it changes an allowance only from or to 0.
    function approve(address spender, uint256 value) external returns (bool) {
        require(value == 0 || allowance[msg.sender][spender] == 0, AllowanceNotZero());
        allowance[msg.sender][spender] = value;
        return true;
    }

    function transfer(address to, uint256 value) external returns (bool) {
        return moveTokens(msg.sender, to, value) && !returnsFalse;
    }

    function transferFrom(address from, address to, uint256 value) external returns (bool) {
        allowance[from][msg.sender] -= value;
        return moveTokens(from, to, value);
    }

    function decimals() external pure returns (uint8) {
        return 18;
    }

    function moveTokens(address from, address to, uint256 value) private returns (bool) {
        require(!isBlocked[to], Blocked());
        balanceOf[from] -= value;
        balanceOf[to] += value;
        return true;
    }
}
