"""The errors of the API."""

import re
from collections.abc import Sequence
from typing import Any, Self

Message = dict[str, Any]

# These describe one attempt, although they are not retryable.
_ATTEMPT_CODES = {"UNAUTHENTICATED", "INTERNAL", "BATCH_TOO_LARGE", "APPROVAL_PENDING", "UNKNOWN"}
# The UNKNOWN_LEDGER of a retired ledger, and its repetition, are verdicts.
_STORED_UNKNOWN_LEDGER = re.compile(r"ledger=\d+ is retired|was rejected with UNKNOWN_LEDGER")
# Without the API's own detail, these RPC statuses come from a proxy or from a gateway that is stopping.
_TRANSIENT_STATUSES = {"unavailable", "resource_exhausted", "deadline_exceeded", "canceled", "internal", "unknown"}


class CervaneError(Exception):
    """A failed call or item. code is an ErrorCode without its prefix, or UNKNOWN if the gateway has sent none."""

    def __init__(self, code: str, message: str, retryable: bool = False, detail: Message | None = None) -> None:
        super().__init__(f"{code}: {message}")
        self._message, self._detail = message, detail
        self.code = code
        self.retryable = retryable
        self.next_attempt = int((detail or {}).get("nextAttempt", 0))
        self.backup_cursor = int((detail or {}).get("backupCursor", 0))
        self.retry_after_seconds = int((detail or {}).get("retryAfterMs", 0)) / 1000
        self._expired_for_ms = int((detail or {}).get("expiredForMs", 0))

    def __reduce__(self) -> tuple[Any, ...]:
        """Let a worker process return the error."""
        return type(self), (self.code, self._message, self.retryable, self._detail)

    @classmethod
    def from_detail(cls, detail: Message) -> Self:
        """Convert the API's Error message."""
        code = detail["code"].removeprefix("ERROR_CODE_")
        return cls(code, detail.get("message", ""), detail.get("retryable", False), detail)

    @classmethod
    def from_status(cls, status: Message) -> Self:
        """Convert an error of the Connect protocol."""
        for detail in status.get("details", []):
            if detail.get("type") == "cervane.v1.Error":
                return cls.from_detail(detail["debug"])
        is_transient = status.get("code", "unknown") in _TRANSIENT_STATUSES
        return cls("UNAVAILABLE" if is_transient else "UNKNOWN", str(status.get("message", status)), is_transient)

    @property
    def may_have_applied(self) -> bool:
        """Whether the write must be repeated, with the same ID, to learn its result."""
        return self.code in ("UNAVAILABLE", "INTERNAL")

    @property
    def is_verdict(self) -> bool:
        """Whether every repetition of the write gets this error."""
        if self.code == "UNKNOWN_LEDGER":
            return bool(_STORED_UNKNOWN_LEDGER.search(self._message))
        return not self.retryable and self.code not in _ATTEMPT_CODES

    def has_expired_within(self, seconds: float) -> bool:
        """Whether the token was valid at the start of an attempt of that length, which a proxy may have resent."""
        return 0 < self._expired_for_ms <= seconds * 1000 + 1

    def keep_uncertainty(self) -> "CervaneError":
        """Return what to report if an earlier attempt may have applied."""
        if self.is_verdict or self.code in ("UNAVAILABLE", "APPROVAL_PENDING"):
            return self
        return CervaneError("UNAVAILABLE", f"an earlier attempt may have applied; the last failed with {self}", True)

    def renumber_obligations(self, indexes: Sequence[int]) -> "CervaneError":
        """Return the error with the caller's index of each debt, given that of each debt of the request."""
        numbers = {f"obligations[{offset}]": f"obligations[{index}]" for offset, index in enumerate(indexes)}
        message = re.sub(r"obligations\[\d+]", lambda match: numbers.get(match[0], match[0]), self._message, count=1)
        return CervaneError(self.code, message, self.retryable, self._detail)


def mark_resent(response: Message) -> None:
    """Adjust a write's response, and those of its items, if it follows an attempt that may have applied."""
    for result in [response, *response.get("results", ()), *response.get("rejections", ())]:
        if result.get("duplicate") or result.get("duplicateLedgers"):
            result["resent"] = True
        if result.get("error"):
            error = CervaneError.from_detail(result["error"])
            if (reported := error.keep_uncertainty()) is not error:
                result["error"].update(code="ERROR_CODE_UNAVAILABLE", message=reported._message, retryable=True)
