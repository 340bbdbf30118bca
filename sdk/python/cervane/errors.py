"""The errors of the API."""

from typing import Any, Self

Message = dict[str, Any]

# These describe one attempt, although they are not retryable.
_ATTEMPT_CODES = {"UNAUTHENTICATED", "INTERNAL", "UNKNOWN_LEDGER", "BATCH_TOO_LARGE", "APPROVAL_PENDING", "UNKNOWN"}
# Without the API's own detail, these RPC statuses come from a proxy or from a gateway that is stopping.
_TRANSIENT_STATUSES = {"unavailable", "resource_exhausted", "deadline_exceeded", "canceled", "internal", "unknown"}


class CervaneError(Exception):
    """A failed call or item. code is an ErrorCode without its prefix, or UNKNOWN if the gateway has sent none."""

    def __init__(self, code: str, message: str, retryable: bool = False, detail: Message | None = None) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.retryable = retryable
        self.next_attempt = int((detail or {}).get("nextAttempt", 0))
        self.backup_cursor = int((detail or {}).get("backupCursor", 0))
        self.retry_after_seconds = int((detail or {}).get("retryAfterMs", 0)) / 1000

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
        return not self.retryable and self.code not in _ATTEMPT_CODES

    def keep_uncertainty(self) -> "CervaneError":
        """Return what to report if an earlier attempt may have applied."""
        if self.is_verdict or self.code in ("UNAVAILABLE", "APPROVAL_PENDING"):
            return self
        return CervaneError("UNAVAILABLE", f"an earlier attempt may have applied; the last failed with {self}", True)
