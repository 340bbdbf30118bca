"""Single attempts of the Connect protocol, over HTTP/1.1."""

import contextlib
import http.client
import json
import os
import selectors
import struct
import threading
import time
from collections.abc import Callable, Iterator, Sequence

from cervane.errors import CervaneError, Message
from cervane.gateways import Gateways

# The silence after which a gateway is probed. A stream reports progress every 5 s.
_CALL_PROBE_DELAY_SECONDS = 1
_STREAM_PROBE_DELAY_SECONDS = 6
# This is half of a gateway's timeout, so that no request crosses its close.
_MAX_IDLE_SECONDS = 60
_MAX_REQUEST_BYTES = 8 << 20
_END_OF_STREAM_FLAG = 2
_ENVELOPE = struct.Struct(">BI")


def _is_closed_by_peer(connection: http.client.HTTPSConnection) -> bool:
    with selectors.DefaultSelector() as selector:
        selector.register(connection.sock, selectors.EVENT_READ)
        return bool(selector.select(0))


class Transport:
    """Uses one gateway until it fails, and then the next. It is safe for concurrent use, and across a fork."""

    def __init__(self, addresses: Sequence[str], ca_file: str | None) -> None:
        self._gateways = Gateways(addresses, ca_file)
        self._local = threading.local()

    def _acquire_connection(self) -> tuple[int, http.client.HTTPSConnection]:
        """Return this thread's idle connection if that is usable, or else a new one, with the index of its gateway."""
        if idle := self._local.__dict__.pop("idle", None):
            index, connection, process_id, expiry_time = idle
            # On an inherited connection, a forked process could read another one's response.
            is_current = process_id == os.getpid() and index == self._gateways.current_index
            if is_current and time.monotonic() < expiry_time and not _is_closed_by_peer(connection):
                return index, connection
            connection.close()
        return self._gateways.open_connection()

    @contextlib.contextmanager
    def _send_request(
        self, method: str, token: str, content_type: str, body: bytes, probe_delay_seconds: int
    ) -> Iterator[http.client.HTTPResponse]:
        """Yield a successful response, and turn every failure into a CervaneError."""
        if len(body) > _MAX_REQUEST_BYTES:
            raise CervaneError("BATCH_TOO_LARGE", f"request_bytes={len(body)}, expected at most {_MAX_REQUEST_BYTES}")
        index, connection = self._acquire_connection()
        self._gateways.monitor_call(index, connection, probe_delay_seconds)
        is_reusable = False
        try:
            headers = {"Authorization": f"Bearer {token}", "Content-Type": content_type}
            connection.request("POST", f"/cervane.v1.ClearingService/{method}", body, headers)
            response = connection.getresponse()
            if response.status != http.HTTPStatus.OK:
                raise _parse_failure(response.status, response.read())
            yield response
            is_reusable = response.isclosed() and connection.sock is not None
        except (OSError, http.client.HTTPException, struct.error, json.JSONDecodeError, UnicodeDecodeError) as error:
            self._gateways.leave_gateway(index)
            raise CervaneError("UNAVAILABLE", f"address={self._gateways.addresses[index]}: {error!r}", True) from error
        except CervaneError as error:
            if error.code in ("UNAVAILABLE", "UNKNOWN"):
                self._gateways.leave_gateway(index)
            raise
        finally:
            if is_reusable:
                self._local.idle = index, connection, os.getpid(), time.monotonic() + _MAX_IDLE_SECONDS
            else:
                connection.close()

    def call_method(self, method: str, token: str, request: Message) -> Message:
        """Return the response of a unary method."""
        body = json.dumps(request).encode()
        with self._send_request(method, token, "application/json", body, _CALL_PROBE_DELAY_SECONDS) as response:
            message: Message = json.loads(response.read())
        return message

    def read_stream(
        self,
        method: str,
        token: str,
        request: Message,
        accept_response: Callable[[], bool],
        check_message: Callable[[Message, float], None],
    ) -> Iterator[Message]:
        """Yield the messages of an endless stream, until it fails or the process forks.

        accept_response is called when the response headers arrive. If it returns False, nothing is yielded.
        check_message first gets each one with the seconds of the wait for it. Its error counts as the gateway's.
        """
        body, process_id = json.dumps(request).encode(), os.getpid()
        body = _ENVELOPE.pack(0, len(body)) + body
        with self._send_request(
            method, token, "application/connect+json", body, _STREAM_PROBE_DELAY_SECONDS
        ) as response:
            if not accept_response():
                return
            while process_id == os.getpid():
                start_time = time.monotonic()
                flags, size = _ENVELOPE.unpack(response.read(_ENVELOPE.size))
                message = json.loads(response.read(size))
                if flags & _END_OF_STREAM_FLAG:
                    raise CervaneError.from_status(message.get("error", {"code": "unavailable"}))
                check_message(message, time.monotonic() - start_time)
                yield message


def _parse_failure(http_status: int, body: bytes) -> CervaneError:
    with contextlib.suppress(ValueError):
        if isinstance(status := json.loads(body), dict) and isinstance(status.get("code"), str):
            return CervaneError.from_status(status)
    if http_status == http.HTTPStatus.REQUEST_ENTITY_TOO_LARGE:
        return CervaneError("BATCH_TOO_LARGE", "a proxy has refused the request with HTTP status=413")
    code = "unavailable" if http_status == 429 or http_status >= 500 else "unimplemented"
    return CervaneError.from_status({"code": code, "message": f"HTTP status={http_status}, body={body[:200]!r}"})
