#!/usr/bin/env python3
# case: B189 mended
"""All clocks are right. What the primary sends is late, and then it dies. Should: its successor takes a deadline at once.
usage: successor_refuses_deadlines.py ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

import os
import sys
from paths import ROOT

checks = f"{ROOT}/tests/promises/spot_checks.py"
os.execv(sys.executable, [sys.executable, checks, sys.argv[1], "deadlines_after_a_distant_primary"])
