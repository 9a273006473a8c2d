"""A client for Abreast, over redis-py. Start with `Cluster`."""

from .changes import Change, Changes
from .cluster import Cluster
from .errors import Trimmed, Unavailable, UncertainWrite
from .session import Block, Result, Session

__all__ = ["Block", "Cluster", "Result", "Session", "Unavailable", "UncertainWrite"]
__all__ += ["Change", "Changes", "Trimmed"]
