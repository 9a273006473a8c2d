"""What `register_script` returns."""

from collections.abc import Iterable, Sequence
from typing import Any

import redis.commands.core


class Script(redis.commands.core.Script):  # type: ignore[misc]
    """Sends its text with each call. A block cannot load a script once it has found it missing."""

    def __call__(self, keys: Sequence[Any] | None = None, args: Iterable[Any] | None = None, client: Any = None) -> Any:
        keys = keys or ()
        return (self.registered_client if client is None else client).eval(self.script, len(keys), *keys, *(args or ()))
