"""A client for Abreast, over redis-py. Start with `Cluster`."""

from .cluster import Cluster
from .errors import Unavailable, UncertainWrite
from .session import Block, Result, Session

__all__ = ["Block", "Cluster", "Result", "Session", "Unavailable", "UncertainWrite"]
