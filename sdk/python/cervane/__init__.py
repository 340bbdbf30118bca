"""A member's client for Cervane. It needs only the standard library."""

from cervane.client import Client
from cervane.errors import CervaneError
from cervane.records import BusinessDay, Event, Obligation, Position, StatementEntry

__all__ = ["BusinessDay", "CervaneError", "Client", "Event", "Obligation", "Position", "StatementEntry"]
