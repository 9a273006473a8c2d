"""C code that is preloaded into a node, to stand for a slow disk, a wrong clock or a bad network."""

import atexit
import contextlib
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

PRELUDE = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Whether the calling thread's name contains `name`. A match is noted for `Shim.assert_struck`. */
static inline int on_thread(const char *name) {
    static int is_noted;
    char thread[16] = "";
    if (prctl(PR_GET_NAME, thread) || !strstr(thread, name)) return 0;
    if (!is_noted++) symlink(".", STRUCK);
    return 1;
}
"""


class Shim:
    """A library built from `source`, in which each keyword argument is a macro."""

    def __init__(self, source: str, **macros: object) -> None:
        folder = Path(tempfile.mkdtemp(prefix="abreast-shim-"))
        atexit.register(shutil.rmtree, folder, ignore_errors=True)
        self.library, self.struck = folder / "shim.so", folder / "struck"
        self.needs_thread = "on_thread(" in source
        defines = [f"-D{name}={value}" for name, value in {**macros, "STRUCK": f'"{self.struck}"'}.items()]
        words = ["cc", "-shared", "-fPIC", "-fno-builtin", *defines, "-o", str(self.library), "-xc", "-"]
        subprocess.run(words, input=PRELUDE + source, text=True, check=True)

    @contextlib.contextmanager
    def preloaded(self) -> Iterator[None]:
        """Processes that are started inside this block load the library."""
        os.environ["LD_PRELOAD"] = str(self.library)
        try:
            yield
        finally:
            del os.environ["LD_PRELOAD"]

    def assert_struck(self) -> None:
        """Call this before passing. If a thread is renamed, its fault is never injected, and a pass means nothing."""
        deadline = time.monotonic() + 20  # A script can have its verdict before the thread gets to its first call.
        while self.needs_thread and not self.struck.exists():
            assert time.monotonic() < deadline, "the shim never met the thread that it names"
            time.sleep(0.05)
