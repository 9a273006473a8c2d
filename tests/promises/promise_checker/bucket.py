"""A real S3 server, SeaweedFS, inside the run's own network."""

import os
import subprocess
import urllib.request
from pathlib import Path

from .testbed import SceneFailed, wait_for

URL = "s3://shelf"
TOOLS = Path(__file__).resolve().parents[3] / "target/tools/bin"


def start(folder: str) -> subprocess.Popen[bytes]:
    """Starts it, and points this process and its children at it and at no other."""
    for name in [name for name in os.environ if name.startswith("AWS_") or name.lower().endswith("_proxy")]:
        del os.environ[name]
    os.environ.update(AWS_ACCESS_KEY_ID="tester", AWS_SECRET_ACCESS_KEY="secret", AWS_ALLOW_HTTP="true")
    os.environ.update(AWS_ENDPOINT_URL="http://127.0.0.1:8333", PATH=f"{TOOLS}:{os.environ['PATH']}")
    options = ["-s3", "-dir=.", "-ip=127.0.0.1", "-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0"]
    options += ["-volume.max=100", "-master.volumeSizeLimitMB=256", "-volume.minFreeSpace=0"]
    options += ["-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
    os.mkdir(home := f"{folder}/bucket")
    with open(f"{folder}/bucket.txt", "ab") as log:
        server = subprocess.Popen(["weed", "server", *options], cwd=home, stdout=log, stderr=log)

    def makes_bucket() -> bool:
        request = urllib.request.Request("http://127.0.0.1:8888/buckets/shelf/first", b"made", method="PUT")
        try:
            with urllib.request.build_opener().open(request, timeout=10):
                return True
        except OSError:
            return False

    if not wait_for(makes_bucket, 90):
        raise SceneFailed("SeaweedFS did not start")
    return server
