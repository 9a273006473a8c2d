"""C code that is preloaded into a node, to stand for a slow disk, a wrong clock or a bad network."""

import atexit
import contextlib
import functools
import hashlib
import os
import shutil
import subprocess
import sys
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

/* Call this where the fault strikes. The runner passes no case until a node has. It is always true. */
static inline int struck(void) {
    static int is_noted;
    if (is_noted) return 1;
    int before = errno;
    symlink(".", PROOF);
    errno = before;
    return is_noted = 1;
}

/* Whether the calling thread's name contains `name`. A match is noted for `Shim.assert_struck`. */
static inline int on_thread(const char *name) {
    static int is_noted;
    char thread[16] = "";
    if (prctl(PR_GET_NAME, thread) || !strstr(thread, name)) return 0;
    if (!is_noted++) symlink(".", STRUCK);
    return 1;
}
"""

# While the file FLAG exists.
STALLING_SYNC = """
int fdatasync(int fd) {
    while (!access(FLAG, F_OK)) struck(), usleep(9000);
    return syscall(SYS_fdatasync, fd);
}
"""


class Shim:
    """A library built from `source`, in which each keyword argument is a macro."""

    def __init__(self, source: str, **macros: object) -> None:
        folder = Path(tempfile.mkdtemp(prefix="abreast-shim-"))
        atexit.register(shutil.rmtree, folder, ignore_errors=True)
        self.library, self.struck = folder / "shim.so", folder / "struck"
        self.needs_thread = "on_thread(" in source
        # All libraries from one source share a proof, since a script may build one for each node or start.
        proof = Path(os.environ.get("ABREAST_SHIMS", folder), hashlib.sha256(source.encode()).hexdigest())
        if "struck()" in source and "control" not in sys.argv:
            proof.with_suffix(".awaited").write_text(source)
        macros |= {"STRUCK": f'"{self.struck}"', "PROOF": f'"{proof}"'}
        defines = [f"-D{name}={value}" for name, value in macros.items()]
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


@functools.cache
def built(source: str, **macros: object) -> str:
    """The path of a `Shim`, for `LD_PRELOAD`."""
    return str(Shim(source, **macros).library)
